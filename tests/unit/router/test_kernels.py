"""The compiled decision function equals its NumPy specification, bit for bit, on every path."""

import dataclasses
import functools
import sys
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.migrations.table_views import convert_to_version_2
from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableData
from fedrouter.numerics import matrix_product
from fedrouter.numerics.arrays import QUERY_ZERO_POINT
from fedrouter.numerics.compilation import njit
from fedrouter.policy.table import kernels, packing, projections, reference
from fedrouter.policy.table import routing_table as table_module
from fedrouter.policy.table.reference_decisions import decide_rows
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.routing import create_embeddings, fail_writing
from tests.support.samples import add_atoms, add_input_costs, add_tasks, change_table, create_table_data


@pytest.fixture(params=["search", "product", "both"])
def batch_path(request, monkeypatch):
    """Large batches take each path on every CPU."""
    monkeypatch.setattr(table_module, "has_fast_product", lambda: request.param == "product")
    monkeypatch.setattr(table_module, "_MAX_CANDIDATE_SHARE", np.inf if request.param == "search" else 0)


def create_table_with_regions(vectors):
    data = create_table_data(1, ["a", "b"], *vectors.shape, feature_count=1)
    return TableData(data.header, dataclasses.replace(data.arrays, region_vectors=vectors.astype(np.int8)))


def find_regions(data, embeddings):
    """Return the regions from the pruned search, whatever the CPU."""
    table = RoutingTable(data)
    buffers, parameters = (
        table.allocate_buffers(len(embeddings)),
        table_module.create_parameters(0, 0, 1, 1, 1, 3, False),
    )
    table.decide_into(np.ascontiguousarray(embeddings, np.float32), parameters, len(embeddings), buffers)
    return buffers.decisions["region"]


def create_difficult_table(model_count, dimension, feature_count):
    """It has tied regions, extreme vectors, and models without evidence."""
    data = create_table_data(1, [f"m{index}" for index in range(model_count)], 300, dimension, feature_count)
    vectors, margins = data.arrays.region_vectors.copy(), data.arrays.quality_margins.copy()
    vectors[200:], vectors[0], vectors[1] = vectors[100:200], 127, -127
    margins[np.random.default_rng(1).random(margins.shape) < 0.3] = NO_EVIDENCE_MARGIN
    return TableData(data.header, dataclasses.replace(data.arrays, region_vectors=vectors, quality_margins=margins))


@pytest.mark.parametrize("shape", [(14, 256, 12), (1, 3, 0), (17, 385, 33), (64, 1536, 2), (512, 64, 5)])
@pytest.mark.parametrize("limits", [{}, {"min_quality": 0.55, "max_cost": 0.02}])
def test_decisions_equal_the_reference_at_every_batch_size(batch_path, shape, limits):
    data = create_difficult_table(*shape)
    table, embeddings = RoutingTable(data), create_embeddings(400, shape[1])
    embeddings[:4] = np.float32([1, -1, 1e-40, 3e38])[:, None]
    allowed_models = table.models[::-2]
    fields = table.parse_parameters(7, limits.get("min_quality"), limits.get("max_cost"), allowed_models, False)
    parameters = table_module.create_parameters(*fields)
    decisions = table.decide(embeddings, parameters)[1]
    for size in (1, 3, 7, 129):
        parts = [table.decide(embeddings[start : start + size], parameters)[1] for start in range(0, 400, size)]
        assert np.concatenate(parts).tobytes() == decisions.tobytes()
    estimates = reference.compute_estimates(data, embeddings)
    expected_models = reference.choose_models(data, estimates, 7, allowed_models, **limits)
    assert np.array_equal(decisions["region"], estimates.regions)
    assert np.array_equal(decisions["ranking"] & kernels.NO_MODEL, expected_models & kernels.NO_MODEL)
    rows = np.flatnonzero(expected_models >= 0)
    assert np.array_equal(decisions["quality"][rows], estimates.quality[rows, expected_models[rows]])
    assert np.array_equal(decisions["cost"][rows], estimates.cost[rows, expected_models[rows]])
    assert (
        table.route(embeddings[rows[0]], 7, allowed_models=allowed_models, **limits).region
        == estimates.regions[rows[0]]
    )


@pytest.mark.parametrize(
    ("model_count", "dimension", "feature_count", "atom_count"), [(14, 256, 12, 373), (1, 3, 0, 2), (40, 64, 5, 512)]
)
@pytest.mark.parametrize("is_extreme", [False, True])
def test_matching_pursuit_equals_the_reference(
    batch_path, model_count, dimension, feature_count, atom_count, is_extreme
):
    """With extreme means and overlaps, each step doubles the values, which must not overflow."""
    plain_data = add_tasks(create_difficult_table(model_count, dimension, feature_count))
    data, embeddings = add_atoms(plain_data, atom_count), create_embeddings(300, dimension)
    if is_extreme:
        data = change_table(data, atom_means=-1e9, atom_overlaps=-128)
    parameters = table_module.create_parameters(7, 0, np.inf, 1, 1, 2**model_count - 1, False).repeat(300)
    parameters["task"], parameters["ignores_embedding"][::7] = np.arange(300) % 3, 1
    table, (_, expected_decisions, estimates) = RoutingTable(data), decide_rows(data, embeddings, parameters)
    for size in (1, 300):
        rows = [slice(start, start + size) for start in range(0, 300, size)]
        decisions = np.concatenate([table.decide(embeddings[part], parameters[part])[1] for part in rows])
        assert decisions.tobytes() == expected_decisions.tobytes()
    is_unchanged = decisions == RoutingTable(plain_data).decide(embeddings, parameters)[1]
    assert not is_unchanged[~estimates.is_unfamiliar].any() and is_unchanged[estimates.is_unfamiliar].all()


@pytest.mark.parametrize(
    ("dimension", "feature_count", "atom_count"), [(256, 12, 373), (3, 0, 2), (64, 5, 512), (1500, 3, 0)]
)
@pytest.mark.parametrize("is_extreme", [False, True])
def test_projector_gives_the_reference_estimates(monkeypatch, dimension, feature_count, atom_count, is_extreme):
    data = add_input_costs(add_tasks(create_difficult_table(14, dimension, feature_count)))
    data = add_atoms(data, atom_count) if atom_count else data
    if is_extreme:
        data = change_table(data, atom_means=-1e9, atom_overlaps=-128)
    queries, tasks = reference.quantize_embeddings(create_embeddings(700, dimension)), np.arange(700) % 3
    queries[::5] //= 3
    queries[1] = -128
    monkeypatch.setattr(projections, "_MIN_PRODUCT_COUNT", 0)
    monkeypatch.setattr(projections, "project_queries", None)
    project = projections.create_projector(data.arrays)
    for rows, models in ((slice(None), None), (slice(None, None, 2), np.arange(350) % 14), (slice(0), None)):
        compute = functools.partial(reference.compute_estimates, data, queries[rows], task_numbers=tasks[rows])
        for values, expected in zip(compute(models=models, project=project), compute(models=models), strict=True):
            assert (values.dtype, values.tobytes()) == (expected.dtype, expected.tobytes())


def test_lengths_give_the_reference_costs_and_exclude_small_contexts(batch_path):
    data = add_input_costs(create_difficult_table(17, 64, 5))
    pool = tuple(ModelSpec(f"m{index}", 4000 * (index % 3) or None) for index in range(17))
    data = TableData(msgspec.structs.replace(data.header, models=pool), data.arrays)
    embeddings, lengths = create_embeddings(400, 64), np.random.default_rng(0).integers(0, 12, 400) * 1000
    parameters = table_module.create_parameters(7, 0, 0.05, 1, 1, 2**17 - 1, False).repeat(400)
    parameters["input_tokens"] = lengths
    decisions = RoutingTable(data).decide(embeddings, parameters)[1]
    estimates = reference.compute_estimates(data, embeddings, lengths)
    expected_models = reference.choose_models(data, estimates, 7, max_cost=0.05, input_tokens=lengths)
    assert np.array_equal(decisions["ranking"] & kernels.NO_MODEL, expected_models)
    assert np.array_equal(decisions["cost"], estimates.cost[np.arange(400), expected_models])
    assert set(expected_models[lengths > 8000] % 3) == {0}


@pytest.mark.parametrize("term_count", [8, 32, 96])
@pytest.mark.parametrize(
    ("dimension", "rank", "noise"), [(2, 2, 0), (40, 5, 0), (256, 20, 3), (256, 90, 20), (4096, 6, 1)]
)
def test_pruning_keeps_the_best_region_among_near_ties(monkeypatch, term_count, dimension, rank, noise):
    """Regions in a subspace have tight bounds, and a query between two regions scores almost equally with both."""
    monkeypatch.setattr(packing, "_TERM_COUNTS", (term_count,))
    rng = np.random.default_rng(dimension + term_count)
    vectors = rng.normal(size=(700, rank)) @ rng.normal(size=(rank, dimension))
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    vectors = np.clip(np.rint(127 * vectors / np.abs(vectors).max() + rng.normal(0, noise, vectors.shape)), -128, 127)
    data, pairs = create_table_with_regions(vectors), vectors[rng.integers(700, size=(2, 500))]
    embeddings = np.concatenate([pairs[0], pairs[0] + pairs[1] + 0.1, -pairs[1], create_embeddings(500, dimension)])
    assert np.array_equal(find_regions(data, embeddings), reference.compute_estimates(data, embeddings).regions)


@pytest.mark.parametrize("term_count", [8, 96])
def test_region_whose_bound_is_rounded_below_its_score_wins_its_tie(monkeypatch, term_count):
    """Each of the first 100 regions has a tight bound, and 6 copies whose residuals raise their bounds only."""
    monkeypatch.setattr(packing, "_TERM_COUNTS", (term_count,))
    rng = np.random.default_rng(0)
    vectors, embeddings = np.zeros((7, 100, 512)), np.zeros((1000, 512))
    vectors[:, :, :4], vectors[1:4, :, 4:256] = rng.integers(-127, 128, (100, 4)), rng.choice([-4, 4], (3, 100, 252))
    vectors[4:, :, 4:] = -vectors[1:4, :, 4:]
    embeddings[:, :4], embeddings[:, 256:] = rng.normal(0, 100, (1000, 4)), rng.normal(0, 20, (1000, 256))
    data = create_table_with_regions(vectors.reshape(700, 512))
    expected_regions = reference.compute_estimates(data, embeddings).regions
    assert expected_regions.max() < 100
    assert np.array_equal(find_regions(data, embeddings), expected_regions)


@pytest.mark.parametrize("vectors", [np.zeros((40, 9)), np.full((40, 4096), -128), np.ones((1, 2))])
def test_equal_regions_give_the_lowest_index(vectors):
    embeddings = np.concatenate([create_embeddings(20, vectors.shape[1]), np.ones((1, vectors.shape[1]))])
    assert not find_regions(create_table_with_regions(vectors), embeddings).any()


def test_only_a_batch_that_defeats_pruning_is_multiplied_in_full(monkeypatch):
    monkeypatch.setattr(table_module, "has_fast_product", lambda: False)
    rng = np.random.default_rng(0)
    vectors = np.rint(np.repeat(rng.normal(0, 20, (20, 256)), 20, axis=0) + rng.normal(0, 10, (400, 256)))
    table = RoutingTable(create_table_with_regions(vectors))
    table.route_batch(vectors + rng.normal(0, 10, vectors.shape))
    assert table._multiply_regions is None
    table.route_batch(create_embeddings(400, seed=1))
    assert table._multiply_regions is not None


def test_fallbacks_are_the_choices_without_the_earlier_models():
    data, embeddings = create_difficult_table(14, 64, 5), create_embeddings(200, 64)
    table, estimates = RoutingTable(data), reference.compute_estimates(data, embeddings)
    for row, embedding in enumerate(embeddings):
        row_estimates = reference.Estimates(*(values[row : row + 1] for values in estimates))
        known_models = [
            name
            for name, margin in zip(table.models, estimates.margins[row], strict=True)
            if margin < NO_EVIDENCE_MARGIN
        ]
        expected_models = []
        while known_models and len(expected_models) < kernels.RANKING_LENGTH:
            expected_models.append(table.models[reference.choose_models(data, row_estimates, 7, known_models)[0]])
            known_models.remove(expected_models[-1])
        decision = table.route(embedding, 7)
        assert [decision.model, *decision.fallback_models] == expected_models


def test_threads_share_a_table(batch_path):
    data, embeddings = create_difficult_table(14, 64, 5), create_embeddings(8 * 600, 64).reshape(8, 600, 64)
    table, expected_table = RoutingTable(data), RoutingTable(data)

    def route_rows(source, rows):
        return [source.route(row) for row in rows], source.route_batch(rows)

    switch_interval = sys.getswitchinterval()
    sys.setswitchinterval(1e-6)
    try:
        with ThreadPoolExecutor(8) as executor:
            results = list(executor.map(route_rows, [table] * 8, embeddings))
    finally:
        sys.setswitchinterval(switch_interval)
    assert results == [route_rows(expected_table, rows) for rows in embeddings]


@pytest.mark.parametrize(("shape", "parameter_count"), [((2, 64), 3), ((3, 63), 3), ((3, 64), 2), ((3, 64), 0)])
def test_kernels_refuse_arrays_that_are_too_small(shape, parameter_count):
    table, parameters = (
        RoutingTable(create_difficult_table(3, 64, 5)),
        np.zeros(parameter_count, kernels.PARAMETER_DTYPE),
    )
    with pytest.raises(ValueError, match="row_count"):
        table.decide_into(np.ones(shape, np.float32), parameters, 3, table.allocate_buffers(3))


@pytest.mark.parametrize("saturating_kinds", [(), (True,), (True, False)])
def test_every_fallback_product_is_exact(monkeypatch, saturating_kinds):
    is_exact = matrix_product.is_onnx_product_exact
    monkeypatch.setattr(
        matrix_product, "is_onnx_product_exact", lambda kind: kind not in saturating_kinds and is_exact(kind)
    )
    matrix = create_difficult_table(3, 256, 4).arrays.region_vectors
    queries = np.random.default_rng(0).choice(np.uint8([1, 2, 128, 255]), (50, 256))
    queries[0] = 255
    expected = (queries.astype(np.int64) - QUERY_ZERO_POINT) @ matrix.T.astype(np.int64)
    assert np.array_equal(matrix_product.create_matrix_product(matrix)(queries), expected)


@pytest.mark.parametrize("model_count", [1, 14, 64, 300, 512])
@pytest.mark.parametrize("format_version", [2, 3])
def test_records_equal_the_reference_for_random_parameters(batch_path, model_count, format_version):
    rng, row_count = np.random.default_rng(model_count), 3000
    data = add_input_costs(create_difficult_table(model_count, 48, 5))
    data = change_table(data, cached_shares=np.arange(301) % 7 / 7)
    data = convert_to_version_2(data) if format_version == 2 else data
    embeddings, parameters = create_embeddings(row_count, 48), np.zeros(row_count, kernels.PARAMETER_DTYPE)
    embeddings[:20], embeddings[20:40, 3] = 0, np.nan
    choices = {
        "cost_weight": [0, 3, 30], "min_quality": [0, 0, 0.6], "max_cost": [np.inf, 0.02, 0.002],
        "explore": [0, 1], "ignores_embedding": [0, 0, 0, 1], "input_tokens": [0, 1, 5000],
        "cached_tokens": [kernels.UNKNOWN_CACHED_TOKENS, 0, 700],
    }  # fmt: skip
    for name, values in choices.items():
        parameters[name] = rng.choice(values, row_count)
    parameters["allowed_mask"] = np.bitwise_and.reduce(rng.integers(2**32, size=(2, *parameters["allowed_mask"].shape)))
    queries, decisions = RoutingTable(data).decide(embeddings, parameters)
    expected_queries, expected_decisions, _ = decide_rows(data, embeddings, parameters)
    assert np.array_equal(queries, expected_queries)
    assert decisions.tobytes() == expected_decisions.tobytes()


def test_kernel_is_compiled_although_its_cache_cannot_be_written(monkeypatch):
    monkeypatch.setattr("numba.core.caching.IndexDataCacheFile.load", fail_writing)
    monkeypatch.setattr("numba.core.caching.IndexDataCacheFile.save", fail_writing)

    def add_one(value):
        return value + 1

    assert njit(cache=True)(add_one)(1) == 2
