"""RouterBench's score with and without the name filter.

python -m benchmarks.privacy.routerbench routerbench.npz routerbench_text.parquet
"""

import argparse
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow.parquet

from benchmarks.embedders.quality import score_vectors
from benchmarks.policy.routerbench_protocol import load_data_set
from benchmarks.privacy.embedding import load_public_embedder, load_unfiltered_embedder
from fedrouter.simulation.workers import create_worker_pool

_FIRST_SEED = 301
_SEED_COUNTS = {"The paper's 10 firms": 20, "60 firms of 6,500 rows": 8}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_path", type=Path)
    parser.add_argument("text_path", type=Path)
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    data, texts = load_data_set(arguments.data_path), pyarrow.parquet.read_table(arguments.text_path)["query"]
    embedders = load_unfiltered_embedder(), load_public_embedder()
    variants = [embedder.embed_texts(texts.to_pylist()) for embedder in embedders]
    print("| Cooperative | Seeds | Every word | Name filter | Difference ± standard error |\n|---|---|---|---|---|")
    with create_worker_pool(arguments.workers) as pool:
        for name, count in _SEED_COUNTS.items():
            seeds = range(_FIRST_SEED, _FIRST_SEED + count)
            scorers = (partial(score_vectors, data, name, logged=vectors, routed=vectors) for vectors in variants)
            before, after = (np.array(list(pool.map(scorer, seeds))) for scorer in scorers)
            difference = f"{(after - before).mean():+.4f} ± {(after - before).std(ddof=1) / count**0.5:.4f}"
            print(f"| {name} | {count} | {before.mean():.4f} | {after.mean():.4f} | {difference} |", flush=True)


if __name__ == "__main__":
    main()
