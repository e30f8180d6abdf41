"""Times both passes over a text log without the ledger: the word counts, and the rows with the blend's sample.

    taskset -c 0 python -m benchmarks.logs.text_passes SMALL_LOG LOG...

The first log loads the kernels. `benchmarks.client.first_round` generates logs. The digest covers the vectors, the
text digests and the first labels, so it shows whether two versions or two formats give the same rows.
"""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np
import xxhash

from benchmarks.client.first_round import open_firm_log
from fedrouter.embedders import resolve_embedder


def time_passes(path, state_directory):
    (log := open_firm_log(path, state_directory)).set_default_embedder(resolve_embedder("default"))
    models, space, digests, row_count = log.list_model_cells(), log.detect_embedding_space(), {}, 0
    selection, start_time = log.list_segments(models, space).find_changes([]).unread, time.process_time()
    assert log.word_list is not None
    word_seconds, start_time = time.process_time() - start_time, time.process_time()
    for _, batch in log.read_segments(models, space, selection):
        digest_start_time, is_row = time.process_time(), ~np.isnan(batch.quality)
        for name in ("embeddings", "text_hashes", "text_digests", "client_hashes", "matter_hashes"):
            if (values := getattr(batch, name)) is not None:
                digests.setdefault(name, xxhash.xxh3_64()).update(values if is_row.all() else values[is_row])
        row_count, start_time = row_count + is_row.sum(), start_time + time.process_time() - digest_start_time
    word_time, row_time = (1e6 * seconds / row_count for seconds in (word_seconds, time.process_time() - start_time))
    digest = xxhash.xxh32_hexdigest(b"".join(digests[name].digest() for name in sorted(digests)))
    print(f"{path.name}: {word_time:.2f} + {row_time:.2f} = {word_time + row_time:.2f} CPU µs per row, {digest=}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("logs", type=Path, nargs="+")
    for path in parser.parse_args().logs:
        with tempfile.TemporaryDirectory() as name:
            time_passes(path, Path(name))


if __name__ == "__main__":
    main()
