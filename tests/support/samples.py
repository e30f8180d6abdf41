"""Small valid tables and summaries with random content."""

import msgspec
import numpy as np

from fedrouter.formats.federation import EmbeddingSpace, parse_model_pool
from fedrouter.formats.summary import Summary
from fedrouter.formats.table import TableArrays, TableData, TableHeader


def create_table_data(
    version=1, models=("a", "b", "c"), region_count=32, dimension=256, feature_count=4, seed=0, curvature_count=0
):
    rng = np.random.default_rng(seed)
    row_shape, slope_shape = (region_count + 1, len(models)), (2, feature_count, len(models))
    region_vectors = rng.integers(-127, 128, (region_count, dimension), np.int8)
    arrays = TableArrays(
        region_vectors=region_vectors,
        min_region_scores=np.full(region_count, 110, np.float32),
        feature_vectors=rng.integers(-127, 128, (feature_count, dimension), np.int8),
        feature_means=rng.normal(0, 10, (region_count + 1, feature_count)).astype(np.float32),
        slope_groups=rng.integers(0, 2, region_count + 1, np.int32),
        quality_slopes=rng.normal(0, 0.002, slope_shape).astype(np.float32),
        cost_slopes=rng.normal(0, 0.002, slope_shape).astype(np.float32),
        quality_scores=rng.normal(0.3, 0.5, row_shape).astype(np.float32),
        quality_margins=rng.uniform(0, 0.05, row_shape).astype(np.float32),
        costs=rng.uniform(0.0005, 0.03, row_shape).astype(np.float32),
        sample_counts=rng.integers(5, 1000, row_shape, np.uint32),
        firm_counts=rng.integers(3, 30, row_shape, np.uint16),
        region_centers=(0.8 * region_vectors / np.linalg.norm(region_vectors, axis=1)[:, None]).astype(np.float16),
        region_weights=np.full(region_count, 1 / region_count, np.float32),
        region_ages=np.zeros(region_count, np.uint8),
        curvature_directions=rng.normal(0, 0.01, (2, feature_count, curvature_count)).astype(np.float32),
        quality_curvatures=rng.normal(0, 0.1, (2, curvature_count, len(models))).astype(np.float32),
    )
    space = EmbeddingSpace(dimension=dimension)
    return TableData(TableHeader(version=version, models=parse_model_pool(models), embedding_space=space), arrays)


def change_table(data, **changes):
    """Return `data` with other header fields and arrays. A value is broadcast to its array's shape."""
    arrays = {
        name: np.broadcast_to(changes.pop(name, array), array.shape).astype(array.dtype, order="C")
        for name, array in data.arrays.get_mapping().items()
    }
    return TableData(msgspec.structs.replace(data.header, **changes), TableArrays(**arrays))


def add_tasks(data, tasks=("draft", "review"), feature_count=3, seed=0):
    """Return `data` with a list of task tags that change its decisions."""
    rng, (model_count, dimension) = (
        np.random.default_rng(seed),
        (len(data.header.models), data.header.embedding_space.dimension),
    )
    arrays = data.arrays.get_mapping() | {
        "task_scores": rng.normal(0, 1, (len(tasks), 2, model_count)).astype(np.float32),
        "task_vectors": rng.integers(-127, 128, (feature_count, dimension), np.int8),
        "task_means": rng.normal(0, 10, feature_count).astype(np.float32),
        "task_slopes": rng.normal(0, 0.002, (feature_count, 2, model_count)).astype(np.float32),
    }
    return TableData(msgspec.structs.replace(data.header, tasks=tuple(tasks)), TableArrays(**arrays))


def add_atoms(data, atom_count=40, seed=0):
    """Return `data` with atoms that change its decisions. The last two are equal, and so tie."""
    rng, arrays = np.random.default_rng(seed), data.arrays
    vectors = rng.integers(-127, 128, (atom_count, data.header.embedding_space.dimension))
    vectors[-1] = vectors[-2]
    return data.replace_arrays(
        {
            "atom_vectors": vectors,
            "atom_means": np.append(rng.normal(0, 10, atom_count - 2), [0, 0]),
            "atom_overlaps": np.where(np.eye(atom_count), 127, rng.integers(-30, 60, (atom_count, atom_count))),
            "atom_ramps": np.column_stack([rng.uniform(0, 2000, atom_count), np.full(atom_count, 1e-3)]),
            "atom_scores": rng.normal(0, 0.5, (atom_count, 2, len(data.header.models))),
            "atom_offsets": np.pad(rng.normal(0, 0.3, arrays.costs[:-1].shape), ((0, 1), (0, 0))),
            "slope_dampings": np.full(max(len(arrays.task_vectors) + len(arrays.feature_vectors) - 1, 0), 0.7),
        }
    )


def add_input_costs(data, seed=0):
    """Return `data` with the optional arrays that decisions use."""
    rng, shape = np.random.default_rng(seed), data.arrays.costs.shape
    return change_table(
        data,
        input_token_costs=rng.uniform(1e-7, 5e-6, shape[1]),
        typical_input_tokens=rng.uniform(200, 2000, shape[0]),
        has_assumed_split=np.arange(shape[1], dtype=np.uint8) % 2,
        quality_deviations=rng.uniform(0.01, 0.1, shape),
        monitoring_bonuses=rng.uniform(0, 1.5, shape),
    )


def create_summary(firm_id="firm-0", models=("a", "b", "c"), centroid_count=8, dimension=256, seed=0, **identifiers):
    """Each centroid summarizes 100 queries, so the summarized weight is 100 * centroid_count."""
    rng = np.random.default_rng(seed)
    centroids = rng.normal(size=(centroid_count, dimension))
    counts = np.full((centroid_count, len(models)), max(5, 100 // len(models)))
    return Summary(
        firm_id=firm_id,
        models=tuple(models),
        embedding_space=EmbeddingSpace(dimension=dimension),
        centroids=(0.8 * centroids / np.linalg.norm(centroids, axis=1, keepdims=True)).astype(np.float32),
        sizes=np.full(centroid_count, 100),
        counts=counts,
        quality_sums=counts * rng.uniform(0.2, 0.9, counts.shape),
        cost_sums=counts * np.geomspace(0.0005, 0.03, len(models)) * rng.uniform(0.8, 1.2, counts.shape),
        **identifiers,
    )
