"""The encoding kernels against NumPy. A ledger recognizes its queries only while their signatures are unchanged."""

import numpy as np
import pytest

from fedrouter.client.identity import encoding
from fedrouter.client.ledger.state import FIXED_POINT_SCALE


@pytest.mark.parametrize("dimension", [2, 33, 256])
@pytest.mark.parametrize("mean", [0, 2])
def test_fixed_point_embeddings_and_signatures_equal_those_from_numpy(dimension, mean):
    values = np.random.default_rng(0).standard_normal((11_000, dimension), np.float32) + mean
    origin = encoding.compute_origin([values])
    rows = encoding.encode_rows([values[:5], values[5:]], origin)

    norms = np.sqrt(np.einsum("ij,ij->i", values, values), dtype=np.float64)
    expected_embeddings = np.rint(values * (FIXED_POINT_SCALE / norms[:, None]).astype(np.float32))
    offsets = expected_embeddings - origin
    quantized = np.rint(offsets * (127 / np.abs(offsets).max(axis=1, keepdims=True))) + 128
    products = encoding._get_projection(dimension)(quantized.astype(np.uint8))
    np.testing.assert_array_equal(rows.embeddings, expected_embeddings)
    np.testing.assert_array_equal(rows.signatures, np.packbits(products < 0, axis=1).view(np.uint64))


def test_selected_rows_get_the_nearest_center_and_exact_sums():
    rng = np.random.default_rng(1)
    centers, labels = np.eye(37)[:19], rng.integers(0, 19, 12_000)
    values = (centers[labels] + rng.normal(0, 0.05, (len(labels), 37))).astype(np.float32)
    origin, indices = encoding.compute_origin([values]), rng.permutation(len(labels))[:11_000]
    embeddings = encoding.encode_rows([values], origin).embeddings
    assignment = encoding.CenterAssigner(centers, origin).assign_rows(embeddings, indices, None)

    selected_rows, expected_labels = embeddings[indices], labels[indices]
    expected_distances = np.square(selected_rows / FIXED_POINT_SCALE - centers[expected_labels]).sum(axis=1)
    expected_sums = [selected_rows[expected_labels == label].sum(axis=0) for label in range(len(centers))]
    np.testing.assert_array_equal(assignment.labels, expected_labels)
    np.testing.assert_array_equal(assignment.sums, expected_sums)
    np.testing.assert_allclose(assignment.distances, expected_distances, atol=0.03)
