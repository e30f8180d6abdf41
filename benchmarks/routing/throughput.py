"""Single-query decisions per second over HTTP, each reply checked against the NumPy reference."""

import argparse

from benchmarks.routing.federation import open_federation
from benchmarks.routing.load import run_load
from benchmarks.routing.traffic import Traffic, sample_embeddings


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--form", choices=("base64", "floats", "raw"), default="base64")
    parser.add_argument("--rate", type=float, default=0, help="requests per second; 0 is a closed loop")
    arguments = parser.parse_args()
    with open_federation() as federation, federation.run_node(arguments.workers) as node:
        figures = run_load(
            node,
            Traffic(sample_embeddings(federation.world, 65536), arguments.form),
            seconds=arguments.seconds,
            rate=arguments.rate,
            connection_count=(4 if arguments.form == "raw" else 128) * arguments.workers,
            get_table_data=federation.get_table_data,
        )
        arrays = federation.get_table_data(federation.get_latest_version()).arrays
    print(f"{len(arrays.region_vectors)} regions, {len(arrays.feature_vectors)} features: {figures}")
    print(f"{figures['decisions_per_second']} checked decisions/s on {arguments.workers} core(s)")


if __name__ == "__main__":
    main()
