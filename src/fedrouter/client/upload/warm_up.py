"""Pays the fixed costs of a process's first upload while no round is open. See journal/round-latency.md."""

import random
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from fedrouter.client.ledger.state import Ledger
from fedrouter.client.logs.config import load_log_config
from fedrouter.client.logs.source import open_log
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.embedders import load_embedder
from fedrouter.embedders.lexicon import BOILERPLATE_WORDS
from fedrouter.formats.messages import FederationStatus
from fedrouter.http.transport import CoordinatorConnection

_ROW_COUNT, _WORD_COUNT, _WORDS_PER_TEXT = 300, 100, 8


def warm_up_client(log_config: Path | None, connection: CoordinatorConnection, status: FederationStatus) -> None:
    """Summarize generated texts in memory, which fetches the federation's embedder and loads it and the kernels.

    This reads neither the firm's log nor its state directory, and sends only the requests for the embedder's files.
    """
    config = load_log_config(log_config) if log_config else None
    if status.embedder is None or (config and (config.embedder or config.embeddings)):
        return
    # Words outside the allowlist would cause a warning that seems to describe the firm's log.
    rng, word_filter = random.Random(0), load_embedder(status.embedder, fetch_file=connection.fetch_file).word_filter
    words = rng.choices(sorted(word_filter.allowed_words if word_filter else BOILERPLATE_WORDS), k=_WORD_COUNT)
    rows = [
        {
            "query": " ".join(rng.sample(words, _WORDS_PER_TEXT)),
            "model": status.models[0].name,
            "quality": rng.random(),
            "cost": rng.uniform(0.001, 0.01),
            "matter": f"M-{index}",
        }
        for index in range(_ROW_COUNT)
    ]
    with tempfile.TemporaryDirectory() as directory:
        pq.write_table(pa.Table.from_pylist(rows), path := Path(directory, "log.parquet"))
        source = open_log(path, cache_directory=directory)
        source.set_default_embedder(status.embedder, connection.fetch_file)
        space = status.embedding_space
        summarize_with_ledger(Ledger(), source, firm_id="warm-up", models=status.models, embedding_space=space)
