"""The three embedders that are compared: without a filter, with the allowlist, and with a firm's word list too."""

from functools import cache
from pathlib import Path

import pyarrow as pa

from fedrouter.client.logs import open_log
from fedrouter.embedders import Embedder, load_embedder, resolve_embedder
from fedrouter.embedders.decoding import remove_word_filter


@cache
def load_public_embedder(name: str = "default") -> Embedder:
    return load_embedder(resolve_embedder(name))


def load_unfiltered_embedder(name: str = "default") -> Embedder:
    """Return the model without its allowlist, which embeds a text as release 0.3.4 does."""
    return remove_word_filter(load_public_embedder(name))


def load_firm_embedder(log_path: Path, name: str = "default") -> Embedder:
    """Return the embedder of a node whose blend was made from `log_path`."""
    source = open_log(log_path)
    source.set_default_embedder(resolve_embedder(name))
    return source.embedder.apply_word_mask(source.word_list.mask)


def embed_log(log: pa.Table, embedder: Embedder | None = None) -> pa.Table:
    """Replace the texts by their vectors, by default without any filter."""
    vectors = (embedder or load_unfiltered_embedder()).embed_texts(log["query"].to_pylist())
    column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), vectors.shape[1])
    return log.drop(["query"]).append_column("embedding", column)
