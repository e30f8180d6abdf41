"""The first table's regret on generated legal text, with and without the name filter.

python -m benchmarks.privacy.regret [--firms 100] [--seeds 301 302 303]
"""

import argparse
import logging
import tempfile
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow.parquet

import fedrouter
from benchmarks.privacy.embedding import embed_log, load_public_embedder, load_unfiltered_embedder
from fedrouter.simulation.legal import LegalWorld, score_legal_table
from fedrouter.simulation.scoring import concatenate_scores
from fedrouter.simulation.workers import create_worker_pool

_QUERY_COUNT = 500


def run_firm(world: LegalWorld, firm_index: int, is_filtered: bool = True):
    """Return the firm's summary, its held-out queries, and the vectors on which its nodes would route those."""
    logging.getLogger("fedrouter").setLevel(logging.ERROR)
    firm = world.get_firm(firm_index)
    log, queries = firm.generate_log(), firm.sample_queries(_QUERY_COUNT)
    with tempfile.TemporaryDirectory() as directory:
        pyarrow.parquet.write_table(log if is_filtered else embed_log(log), path := Path(directory, "log.parquet"))
        summary = fedrouter.summarize_log(
            path,
            firm_id=firm.firm_id,
            models=world.model_specs,
            state_directory=Path(directory, "state"),
            embedder="default" if is_filtered else None,
        )
        embedder = load_public_embedder() if is_filtered else load_unfiltered_embedder()
    return summary, queries, embedder.embed_texts(queries.texts)


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--seeds", type=int, nargs="+", default=[301, 302, 303])
    parser.add_argument("--firms", type=int, default=100)
    parser.add_argument("--max-rows", type=int, default=20_000)
    parser.add_argument("--workers", type=int, default=4)
    return parser


def compare_variants(arguments: argparse.Namespace, variants: dict) -> None:
    """`variants` maps a name to a function like `run_firm`."""
    print("| Variant | Regret x 1,000 | Each seed |\n|---|---|---|")
    with create_worker_pool(arguments.workers) as pool:
        for name, run_variant in variants.items():
            regrets = []
            for seed in arguments.seeds:
                world = LegalWorld(seed, arguments.firms, max_row_count=arguments.max_rows)
                results = list(pool.map(partial(run_variant, world), range(world.firm_count)))
                table = fedrouter.build_table([summary for summary, *_ in results], world.model_specs)
                scores = (score_legal_table(table, queries, vectors) for _, queries, vectors in results)
                regrets.append(1000 * concatenate_scores(scores).mean_regret)
            print(f"| {name} | {np.mean(regrets):.1f} | {' '.join(f'{value:.1f}' for value in regrets)} |", flush=True)


if __name__ == "__main__":
    variants = {"Every word": partial(run_firm, is_filtered=False), "Name filter": run_firm}
    compare_variants(create_parser(__doc__).parse_args(), variants)
