"""The tables and queries of the batch benchmark."""

import numpy as np
from sklearn.cluster import KMeans

from benchmarks.routing.federation import LOG_SCALE, open_federation
from benchmarks.routing.traffic import sample_embeddings
from fedrouter.formats.table import ARRAY_SPECS, TableArrays, TableData, decode_table
from fedrouter.simulation.world import create_world

QUERY_COUNT = 16384
# `minimal` leaves only the costs that no region search can remove.
_REGION_COUNTS = {"large": 2048, "minimal": 1}


def load_default_table(path):
    """Without `path`, return the table of the routing benchmark's round of 400 firms."""
    if path:
        return decode_table(path.read_bytes())[0]
    with open_federation() as federation:
        return federation.get_table_data(federation.get_latest_version())


def replace_regions(table, embeddings, region_count):
    """Return `table` with regions from k-means on `embeddings`. They repeat its estimates, which cost the same time."""
    centers = (
        KMeans(region_count, init="random", n_init=1, max_iter=10, random_state=0).fit(embeddings).cluster_centers_
    )
    directions, old_count = centers / np.linalg.norm(centers, axis=1, keepdims=True), len(table.arrays.region_vectors)
    rows = np.arange(region_count) % old_count
    selections = {"K": rows, "K+1": np.append(rows, old_count)}
    arrays = {
        name: array[selections.get(ARRAY_SPECS[name].axes[0], slice(None))]
        for name, array in table.arrays.get_mapping().items()
    }
    arrays["region_vectors"] = np.rint(127 * directions / np.abs(directions).max()).astype(np.int8)
    arrays["min_region_scores"] = np.zeros(region_count, np.float32)
    return TableData(table.header, TableArrays(**arrays))


def create_workload(name, table, routerbench_path):
    """Return a table and queries that it was not built from."""
    if name == "noise":
        shape = QUERY_COUNT, table.header.embedding_space.dimension
        return table, np.random.default_rng(0).standard_normal(shape, np.float32)
    if name == "routerbench":
        embeddings = np.random.default_rng(0).permutation(np.load(routerbench_path)["embeddings"].astype(np.float32))
        region_count = len(table.arrays.region_vectors)
        return replace_regions(table, embeddings[QUERY_COUNT:], region_count), embeddings[:QUERY_COUNT]
    world = create_world(seed=101, scale=LOG_SCALE)
    if name in _REGION_COUNTS:
        table = replace_regions(table, sample_embeddings(world, 2 * QUERY_COUNT, seed=1), _REGION_COUNTS[name])
    return table, sample_embeddings(world, QUERY_COUNT)
