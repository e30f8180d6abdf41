"""CPU seconds to apply a full blend, beside the time of its two large matrix products on this CPU.

python -m benchmarks.decisions.blend_speed --models 14 --tried 11 --cache DIRECTORY
python -m benchmarks.decisions.blend_speed --models 512 --tried 60 512 --cache DIRECTORY

The blend has token counts, routed rows and preferences that are linear in the embedding, so every step runs.
"""

import argparse
import time
from functools import partial
from pathlib import Path

import numpy as np
from scipy.special import expit, logit

import fedrouter
from benchmarks.policy.cache import summarize_firm
from benchmarks.policy.results import format_table
from benchmarks.routing.batch_tables import replace_regions
from fedrouter.client.logs.row_sample import BLEND_ROW_COUNT
from fedrouter.numerics.matrix_product import create_matrix_product
from fedrouter.policy.table.blend import Blend, BlendHeader, RowDetails
from fedrouter.policy.table.reference import compute_estimates, quantize_embeddings
from fedrouter.simulation.world import World, create_world

_FIRM_COUNT, _REGION_COUNT = 60, 1024


def create_full_blend(world: World, table: fedrouter.RoutingTable, tried_count: int) -> Blend:
    rng, pool, rows = np.random.default_rng(0), table.header.models, np.arange(BLEND_ROW_COUNT)
    embeddings = np.concatenate(
        [world.sample_queries(0, 4096, 2 + part).embeddings for part in range(len(rows) // 4096)]
    )
    queries, models = quantize_embeddings(embeddings), rng.permutation(len(pool))[rows % tried_count]
    slopes = rng.normal(0, 0.5, (len(pool), embeddings.shape[1]))
    scores = logit(compute_estimates(table.data, queries).quality[rows, models]) + rng.normal(0, 0.5, len(pool))[models]
    quality = rng.random(len(rows)) < expit(scores + (embeddings * slopes[models]).sum(axis=1))
    tokens = rng.integers(100, 4000, (2, len(rows)), np.uint64)
    costs = (np.array([(model.input_price, model.output_price) for model in pool])[models] * tokens.T).sum(axis=1) / 1e6
    details = RowDetails(*np.zeros((len(RowDetails._fields), len(rows)), np.uint64))._replace(
        input_tokens=tokens[0], output_tokens=tokens[1], table_versions=rng.integers(0, 2, len(rows), np.uint64)
    )
    header = BlendHeader(table.models, table.embedding_space)
    return Blend(header, queries, models.astype(np.uint16), *np.array([quality, costs], np.float32), details)


def measure_seconds(function) -> list[float]:
    durations = []
    for _ in range(5):
        start_time = time.process_time()
        function()
        durations.append(time.process_time() - start_time)
    return sorted(durations)


def multiply_rows(queries: np.ndarray, floats: np.ndarray, multiply_regions) -> None:
    """The products with the regions and the Gram matrix, in 8 bits and in float32."""
    for chunk, values in zip(np.split(queries, 32), np.split(floats, 32), strict=True):
        multiply_regions(chunk), values.T @ values


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--models", type=int, default=14)
    parser.add_argument("--tried", type=int, nargs="+", default=[11])
    parser.add_argument("--cache", type=Path, required=True, help="directory for the table")
    options = parser.parse_args()
    world = create_world("heterogeneous", 1, _FIRM_COUNT, 0.01, model_count=options.models)
    if not (path := options.cache / f"{options.models}.table").exists():
        summaries = [summarize_firm(world, index) for index in range(world.firm_count)]
        data = fedrouter.build_table(summaries, world.model_specs).data
        embeddings = np.concatenate([world.sample_queries(index, 100).embeddings for index in range(_FIRM_COUNT)])
        fedrouter.RoutingTable(replace_regions(data, embeddings, _REGION_COUNT)).save(path)
    table, rows = fedrouter.load_table(path), []
    for tried_count in options.tried:
        blend = create_full_blend(world, table, tried_count)
        seconds = measure_seconds(partial(table.apply_blend, blend))
        multiply_regions = create_matrix_product(table.data.arrays.region_vectors)
        factors = blend.queries.view(np.uint8), blend.queries.astype(np.float32), multiply_regions
        row = {"Models": options.models, "Tried": tried_count, "Regions": table.region_count}
        row |= {"Median": f"{seconds[2]:.3f}", "Slowest": f"{seconds[-1]:.3f}"}
        rows.append(row | {"Products alone": f"{measure_seconds(partial(multiply_rows, *factors))[2]:.3f}"})
    print(format_table(rows))


if __name__ == "__main__":
    main()
