"""How reliably the ledger recognizes a query that is embedded again, and how often it confuses distinct ones.

python -m benchmarks.client.reembedding [--rows 200000] [--seed 7]
"""

import argparse

import numpy as np

from fedrouter.cli.output import format_value
from fedrouter.client.encoding import compute_origin, compute_signatures
from fedrouter.client.ledger import Ledger
from fedrouter.client.query_index import QueryIndex
from fedrouter.simulation.world import create_world

COSINES = (0.99999, 0.9999, 0.999, 0.997, 0.99, 0.9)
PROBE_COUNT = 20_000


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
            noise = rng.normal(0, np.sqrt((1 / cosine**2 - 1) / probes.shape[1]), probes.shape).astype(np.float32)
            queries = index.identify_rows(compute_signatures(probes + noise, origin), id_hashes[: len(probes)])
            result["merged"] = f"{1 - query_count / len(embeddings):.2%}"
            result[f"cosine {cosine}"] = f"{np.mean(queries < query_count):.2%}"
        yield result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--seed", type=int, default=7)
    options = parser.parse_args()
    families = ("default", "anisotropic")
    print(format_value([row for family in families for row in measure_family(family, options.rows, options.seed)]))


if __name__ == "__main__":
    main()
