"""CPU microseconds per text of the default embedder, beside the `tokenizers` library's tokenization alone.

taskset -c 0-3 python -m benchmarks.embedders.speed routerbench_text.parquet

The Parquet file has a column `query`. Only the last line uses more than one core.
"""

import argparse
import copy
import functools
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow.parquet
from tokenizers import Tokenizer

from fedrouter.embedders import fetch_embedder_files, load_embedder, resolve_embedder
from fedrouter.numerics.cores import count_usable_cores
from tests.support.prompts import PREAMBLES, create_document

_RUN_COUNT, _LOG_ROW_COUNT, _LOG_BATCH_SIZE = 5, 2_000_000, 2000


def measure_microseconds(function: Callable[[list[str]], object], texts: list[str], batch_size: int) -> str:
    """Return the median and range per text. Each run has other texts."""
    times = []
    for run in range(_RUN_COUNT):
        run_texts = texts[run::_RUN_COUNT]
        batches = [run_texts[start : start + batch_size] for start in range(0, len(run_texts), batch_size)]
        start_time = time.thread_time()
        for batch in batches:
            function(batch)
        times.append(1e6 * (time.thread_time() - start_time) / len(run_texts))
    return f"{np.median(times):,.1f} ({min(times):,.1f} to {max(times):,.1f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("text_path", type=Path)
    questions = pyarrow.parquet.read_table(parser.parse_args().text_path)["query"].to_pylist()
    rng = np.random.default_rng(0)
    rng.shuffle(questions)
    spec = resolve_embedder("default")
    embedder, tokenizer = (
        load_embedder(spec),
        Tokenizer.from_file(str(fetch_embedder_files(spec)[spec.files[0].digest])),
    )
    cases = {
        f"Questions of {np.mean(list(map(len, questions))):.0f} characters": questions,
        "A question after 250 words": [f"{PREAMBLES['hospital']}\n\n{text}" for text in questions[:5000]],
        "A question after 150 KB": [
            f"{create_document('judgment', row, 150_000)}\n\n{questions[row]}" for row in range(160)
        ],
    }
    embed_batch = functools.partial(embedder.embed_into, vectors=np.empty((32, spec.dimension), np.float32))
    unfiltered_embedder = copy.copy(embedder)
    unfiltered_embedder.word_filter = None
    embed_unfiltered = functools.partial(unfiltered_embedder.embed_into, **embed_batch.keywords)
    print("| Text | One at a time | In batches of 32 | The same without the filter | The library's tokenization |")
    print("|---|---|---|---|---|")
    for name, texts in cases.items():
        expected = [embedder.compute_reference_vector(text) for text in texts[:50]]
        np.testing.assert_array_equal(embedder.embed_texts(texts[:50]), expected)
        cells = [measure_microseconds(embed_batch, texts, batch_size) for batch_size in (1, 32)]
        cells.append(measure_microseconds(embed_unfiltered, texts, 32))
        cells.append(measure_microseconds(lambda batch: tokenizer.encode(batch[0]), texts[: len(texts) // 30], 1))
        print(f"| {name} | {' | '.join(cells)} |", flush=True)
    starts = rng.integers(len(questions) - _LOG_BATCH_SIZE, size=_LOG_ROW_COUNT // _LOG_BATCH_SIZE)
    start_time = time.perf_counter()
    with ThreadPoolExecutor(count_usable_cores()) as executor:
        row_count = sum(
            executor.map(lambda start: len(embedder.embed_texts(questions[start : start + _LOG_BATCH_SIZE])), starts)
        )
    print(f"\n{row_count:,} questions on {count_usable_cores()} threads: {time.perf_counter() - start_time:.1f} s")


if __name__ == "__main__":
    main()
