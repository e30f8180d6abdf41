"""Counts the generated histories in which a log without `row_identity` releases a rewritten copy of a row.

    python -m benchmarks.client.copies [--histories 2000] [--first-seed 0] [--append-only] [--output FILE]

Each history has two passes. In the second, some rows return with another text or vector, beside or in place of their
originals, among new rows. No hold is answered. FILE lists the seeds that leak, so that two versions can be compared.
With --append-only, the firm wrongly states that the log has no copies, so only the checks of that statement remain.
"""

import argparse
import json
from collections import Counter
from contextlib import suppress
from pathlib import Path

import numpy as np

from fedrouter.client.ledger.state import Ledger
from fedrouter.client.log_source import LogBatch
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.errors import InvalidLogError
from fedrouter.formats.federation import EmbeddingSpace

DIMENSION = 64
ROW_DTYPE = np.dtype(
    [
        *[("embedding", "f4", DIMENSION), ("model", "i4"), ("quality", "f4"), ("cost", "f8"), ("time_ms", "i8")],
        *[("query_id", "u8"), ("text", "u8"), ("identity", "u8")],
    ]
)
OPTIONS = {
    "content": ["text", "vector"],
    "noise": [0, 0.02, 0.1, 0.4, 100],
    "position": ["beside", "in_place"],
    "query_id": ["none", "kept", "new"],
    "timestamp": ["none", "kept", "new"],
    "values": ["exact", "binary", "flat"],
    "edit": ["none", "rounded", "regraded", "both"],
    "copy_count": [1, 3, 30, 200],
}


class Log:
    def __init__(self, rows, has_texts):
        self._rows, self._has_texts = rows, has_texts

    def estimate_row_count(self):
        return len(self._rows)

    def read_batches(self, models, embedding_space):
        columns = {name: self._rows[name].copy() for name in ROW_DTYPE.names}
        yield LogBatch(
            *(columns[name] for name in ("embedding", "model", "quality", "cost")),
            query_id_hashes=columns["query_id"],
            timestamps_ms=columns["time_ms"],
            client_hashes=columns["identity"],
            text_digests=columns["text"] if self._has_texts else None,
        )


def create_rows(rng, row_count, start_ms, options):
    rows = np.zeros(row_count, ROW_DTYPE)
    rows["embedding"], rows["model"] = rng.normal(size=(row_count, DIMENSION)), rng.integers(2, size=row_count)
    rows["query_id"], rows["text"], rows["identity"] = rng.integers(1, 2**64, (3, row_count), np.uint64)
    rows["quality"] = rng.random(row_count) if options["values"] == "exact" else rng.random(row_count) < 0.7
    rows["cost"] = 0.01 if options["values"] == "flat" else rng.uniform(0.002, 0.02, row_count)
    rows["time_ms"] = -1 if options["timestamp"] == "none" else start_ms + np.arange(row_count)
    rows["query_id"] *= options["query_id"] != "none"
    return rows


def run_history(seed, append_only=False):
    """Return the history's options, whether a copy was released, and the number of held new rows."""
    rng = np.random.default_rng(seed)
    options = {name: values[rng.integers(len(values))] for name, values in OPTIONS.items()}
    rows, new_rows = create_rows(rng, 300, 0, options), create_rows(rng, 200, 1000, options)
    selection = np.sort(rng.permutation(300)[: options["copy_count"]])
    copies, other = rows[selection], create_rows(rng, len(selection), 2000, options)
    copies["embedding"] += options["noise"] * other["embedding"]
    changes = {"query_id": options["query_id"] == "new", "time_ms": options["timestamp"] == "new", "text": True}
    changes |= {"quality": options["edit"] in ("regraded", "both"), "cost": options["edit"] == "both"}
    for name in filter(changes.get, changes):
        copies[name] = other[name]
    copies["cost"] = copies["cost"].round(3 if options["edit"] == "rounded" else 20)
    kept_rows, ledger = rows if options["position"] == "beside" else np.delete(rows, selection), Ledger()
    arguments = {"firm_id": "firm", "models": ["a", "b"], "embedding_space": EmbeddingSpace(dimension=DIMENSION)}
    for log in (rows, np.concatenate([kept_rows, copies, new_rows])):
        with suppress(InvalidLogError):
            settings = ReleaseSettings(thread_count=1, max_centroid_count=2, append_only=append_only)
            summarize_with_ledger(ledger, Log(log, options["content"] == "text"), settings=settings, **arguments)
    labels, is_withheld = ledger.clients_and_matters.values, ledger.queries.values["withhold_reasons"] > 0
    is_copy = np.isin(labels["hash"], copies["identity"]) & (labels["query"] >= len(rows))
    held_count = is_withheld[labels["query"][np.isin(labels["hash"], new_rows["identity"])]].sum()
    return options, bool((~is_withheld[labels["query"][is_copy]]).any()), int(held_count)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--histories", type=int, default=2000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--append-only", action="store_true")
    parser.add_argument("--output", type=Path)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.histories)
    results = {seed: run_history(seed, arguments.append_only) for seed in seeds}
    leaks = {seed: options for seed, (options, has_leak, _) in results.items() if has_leak}
    print(f"{len(leaks)} of {len(results)} histories release a copy")
    print(f"{sum(count > 0 for *_, count in results.values())} hold a new row")
    for name in OPTIONS:
        print(name, dict(Counter(options[name] for options in leaks.values())))
    if arguments.output:
        arguments.output.write_text(json.dumps(leaks))


if __name__ == "__main__":
    main()
