"""The compiled decision function equals its NumPy specification, bit for bit, on every path."""

import dataclasses

import numpy as np
import pytest

from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableData
from fedrouter.policy import kernels, matrix_product, reference
from fedrouter.policy.table import RoutingTable
from tests.support.routing import create_embeddings
from tests.support.samples import create_table_data


def create_difficult_table(model_count, dimension, feature_count):
    """It has tied regions, extreme vectors, and models without evidence."""
    data = create_table_data(1, [f"m{index}" for index in range(model_count)], 300, dimension, feature_count)
    vectors, margins = data.arrays.region_vectors.copy(), data.arrays.quality_margins.copy()
    vectors[200:], vectors[0], vectors[1] = vectors[100:200], 127, -127
    margins[np.random.default_rng(1).random(margins.shape) < 0.3] = NO_EVIDENCE_MARGIN
    return TableData(data.header, dataclasses.replace(data.arrays, region_vectors=vectors, quality_margins=margins))


@pytest.mark.parametrize("shape", [(14, 256, 12), (1, 3, 0), (17, 385, 33), (64, 1536, 2)])
@pytest.mark.parametrize("limits", [{}, {"min_quality": 0.55, "max_cost": 0.02}])
def test_decisions_equal_the_reference_at_every_batch_size(shape, limits):
    data = create_difficult_table(*shape)
    table, embeddings = RoutingTable(data), create_embeddings(400, shape[1])
    embeddings[:4] = np.float32([1, -1, 1e-40, 3e38])[:, None]
    allowed_models = table.models[::-2]
    fields = table.parse_parameters(7, limits.get("min_quality"), limits.get("max_cost"), allowed_models, False)
    parameters = np.array([fields], kernels.PARAMETER_DTYPE)
    decisions = table.decide(embeddings, parameters)[1]
    for size in (1, 3, 7, 129):
        parts = [table.decide(embeddings[start : start + size], parameters)[1] for start in range(0, 400, size)]
        assert np.concatenate(parts).tobytes() == decisions.tobytes()
    estimates = reference.compute_estimates(data, embeddings)
    expected_models = reference.choose_models(data, estimates, 7, allowed_models, **limits)
    assert np.array_equal(decisions["region"], estimates.regions)
    assert np.array_equal(decisions["ranking"] & 255, expected_models & 255)
    rows = np.flatnonzero(expected_models >= 0)
    assert np.array_equal(decisions["quality"][rows], estimates.quality[rows, expected_models[rows]])
    assert np.array_equal(decisions["cost"][rows], estimates.cost[rows, expected_models[rows]])
    assert (
        table.route(embeddings[rows[0]], 7, allowed_models=allowed_models, **limits).region
        == estimates.regions[rows[0]]
    )


@pytest.mark.parametrize("saturating_kinds", [(), (True,), (True, False)])
def test_every_fallback_product_is_exact(monkeypatch, saturating_kinds):
    is_exact = matrix_product.is_onnx_product_exact
    monkeypatch.setattr(
        matrix_product, "is_onnx_product_exact", lambda kind: kind not in saturating_kinds and is_exact(kind)
    )
    matrix = create_difficult_table(3, 256, 4).arrays.region_vectors
    queries = np.random.default_rng(0).choice(np.uint8([1, 2, 128, 255]), (50, 256))
    queries[0] = 255
    expected = (queries.astype(np.int64) - kernels.QUERY_ZERO_POINT) @ matrix.T.astype(np.int64)
    assert np.array_equal(matrix_product.create_matrix_product(matrix)(queries), expected)
