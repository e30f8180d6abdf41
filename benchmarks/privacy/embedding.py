"""The embedders that are compared, without a filter and with the allowlist, and logs of their vectors."""

from functools import cache

import pyarrow as pa

from fedrouter.embedders import Embedder, load_embedder, resolve_embedder
from fedrouter.embedders.decoding import remove_word_filter
from fedrouter.embedders.excerpts import create_excerpts
from fedrouter.embedders.text_digest import compute_text_digest
from fedrouter.formats.identifiers import format_hash


@cache
def load_public_embedder(name: str = "default") -> Embedder:
    return load_embedder(resolve_embedder(name))


def load_unfiltered_embedder(name: str = "default") -> Embedder:
    """Return the model without its allowlist, which embeds a text as release 0.3.4 does."""
    return remove_word_filter(load_public_embedder(name))


def embed_log(log: pa.Table, embedder: Embedder | None = None) -> pa.Table:
    """Replace the texts by their vectors, by default without any filter."""
    vectors = (embedder or load_unfiltered_embedder()).embed_texts(log["query"].to_pylist())
    column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), vectors.shape[1])
    return log.drop(["query"]).append_column("embedding", column)


def convert_to_feedback(log: pa.Table, embedder: Embedder) -> pa.Table:
    """Replace the texts by what a node records of them."""
    texts = log["query"].to_pylist()
    columns = {
        "embedding_space": [embedder.embedding_space.name] * len(texts),
        "text_digest": [format_hash(compute_text_digest(text)) for text in texts],
        "excerpt": [excerpt.decode() for excerpt in create_excerpts(texts, embedder.word_filter)],
    }
    log = embed_log(log, embedder)
    return pa.table({**dict(zip(log.column_names, log.columns, strict=True)), **columns})
