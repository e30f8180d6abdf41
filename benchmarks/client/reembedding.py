"""How reliably the ledger recognizes a query that is embedded again, and how often it confuses distinct ones.

    python -m benchmarks.client.reembedding [--rows 200000] [--seed 7]
    python -m benchmarks.client.reembedding --rows 2000000 --whole-log

`--whole-log` times the search for a shuffled log of which every row is embedded again.
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from fedrouter.cli.output import format_value
from fedrouter.client.identity.encoding import compute_origin, compute_signatures
from fedrouter.client.identity.query_index import QueryIndex
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.summarize.windows import get_window_row_count
from fedrouter.numerics.cores import count_usable_cores
from fedrouter.simulation.world import create_world

COSINES = (0.99999, 0.9999, 0.999, 0.997, 0.99, 0.9)
PROBE_COUNT = 20_000


def add_noise(embeddings, cosine, rng):
    """Return a copy of each of the unit `embeddings` at `cosine` to it."""
    standard_deviation = np.float32(np.sqrt((1 / cosine**2 - 1) / embeddings.shape[1]))
    return embeddings + standard_deviation * rng.standard_normal(embeddings.shape, np.float32)


def time_whole_log(family, row_count, seed):
    world, rng, origin = create_world(family, seed), np.random.default_rng(seed), None
    parts = {cosine: [] for cosine in (1, 0.99, 0.9)}
    for batch in world.get_log(11, row_count).read_batches(world.models, world.embedding_space):
        embeddings = batch.embeddings / np.linalg.norm(batch.embeddings, axis=1, keepdims=True)
        origin = compute_origin([embeddings]) if origin is None else origin
        for cosine, signatures in parts.items():
            signatures.append(compute_signatures(add_noise(embeddings, cosine, rng), origin))
    originals, step = np.concatenate(parts.pop(1)), get_window_row_count(len(origin))
    for cosine, signatures in parts.items():
        ledger, copies = Ledger(), rng.permutation(np.concatenate(signatures))
        QueryIndex(ledger, row_count, np.zeros(0, bool)).identify_rows(originals, None)
        query_count, start = ledger.signatures.count, time.perf_counter()
        with ThreadPoolExecutor(count_usable_cores()) as executor:
            index = QueryIndex(ledger, row_count, np.ones(query_count, bool), executor)
            queries = np.concatenate(
                [index.identify_rows(copies[row:][:step], None) for row in range(0, row_count, step)]
            )
        seconds, share = time.perf_counter() - start, np.mean(queries < query_count)
        yield {"family": family, "cosine": cosine, "seconds": round(seconds, 1), "recognized": f"{share:.2%}"}


def measure_family(family, row_count, seed):
    embeddings = create_world(family, seed).sample_queries(0, row_count).embeddings
    embeddings = np.unique(embeddings / np.linalg.norm(embeddings, axis=1, keepdims=True), axis=0)
    rng = np.random.default_rng(seed)
    rng.shuffle(embeddings)
    origin = compute_origin([embeddings])
    signatures = compute_signatures(embeddings, origin)
    for scenario in ("copy appended", "log replaced", "same query_id"):
        id_hashes = rng.integers(1, 2**63, len(embeddings), np.uint64) * np.uint64(scenario == "same query_id")
        result = {"family": family, "scenario": scenario}
        for cosine in COSINES:
            ledger = Ledger()
            indices = QueryIndex(ledger, len(embeddings), np.zeros(0, bool)).identify_rows(signatures, id_hashes)
            if id_hashes.any():
                records = ledger.query_ids.extend(len(indices))
                records["hash"], records["query"] = id_hashes, indices
            query_count, probes = ledger.signatures.count, embeddings[:PROBE_COUNT]
            index = QueryIndex(ledger, len(embeddings), np.full(query_count, scenario == "log replaced"))
            copies = compute_signatures(add_noise(probes, cosine, rng), origin)
            queries = index.identify_rows(copies, id_hashes[: len(probes)])
            result["merged"] = f"{1 - query_count / len(embeddings):.2%}"
            result[f"cosine {cosine}"] = f"{np.mean(queries < query_count):.2%}"
        yield result


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--whole-log", action="store_true")
    options = parser.parse_args()
    families, measure = ("default", "anisotropic"), time_whole_log if options.whole_log else measure_family
    print(format_value([row for family in families for row in measure(family, options.rows, options.seed)]))


if __name__ == "__main__":
    main()
