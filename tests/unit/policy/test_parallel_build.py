"""The builder's kernels and its task pool give the results of plain NumPy, on any number of threads."""

import threading

import numpy as np
import pytest

from fedrouter.formats.federation import ModelSpec
from fedrouter.numerics.clustering import compute_cluster_means
from fedrouter.numerics.grouping import find_first_rows, rank_keys
from fedrouter.numerics.task_pool import TaskPool
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.builder.atoms.pursuit import pursue_atoms
from fedrouter.policy.builder.model.cell_kernels import multiply_row_pairs, sum_normal_equations
from fedrouter.policy.builder.model.shrinkage import TreeSolver
from fedrouter.policy.builder.model.similarity import Similarity
from fedrouter.policy.builder.regions import normalize_rows
from tests.unit.policy.test_atoms import MODELS, get_summaries


@pytest.fixture(params=[1, 3])
def executor(request):
    with TaskPool(request.param) as pool:
        yield pool


def test_nested_tasks_finish_with_fewer_threads_than_levels_and_each_runs_once(executor):
    leaves = []

    def count_leaves(depth):
        if not depth:
            leaves.append(threading.get_ident())
            return 1
        future = executor.submit(count_leaves, depth - 1)
        return sum(executor.map(count_leaves, [depth - 1] * 2)) + future.result()

    assert count_leaves(5) == len(leaves) == 3**5


def test_error_of_a_nested_task_reaches_the_caller(executor):
    future = executor.submit(lambda: list(executor.map(lambda value: 1 / value, [2, 0, 1])))
    with pytest.raises(ZeroDivisionError):
        future.result()


def test_table_with_atoms_is_the_same_on_one_thread_and_on_eight(monkeypatch):
    monkeypatch.setattr("fedrouter.policy.builder._MIN_PARALLEL_CELL_COUNT", 0)
    tables = []
    for core_count in (1, 8):
        monkeypatch.setattr("fedrouter.policy.builder.count_usable_cores", lambda count=core_count: count)
        tables.append(build_table_data(get_summaries("shared"), MODELS, None, version=1).data.arrays.get_mapping())
    assert len(tables[0]["atom_vectors"])
    for name, values in tables[0].items():
        np.testing.assert_array_equal(values, tables[1][name], name)


@pytest.mark.parametrize("key_count", [1, 50, 10**12])
def test_ranks_and_first_rows_are_those_of_a_sort(key_count):
    keys = np.random.default_rng(0).integers(key_count, size=80)
    _, first_rows, ranks = np.unique(keys, return_index=True, return_inverse=True)
    assert (rank_keys(keys).tolist(), find_first_rows(ranks).tolist()) == (ranks.tolist(), first_rows.tolist())
    assert find_first_rows(rank_keys(keys[:0])).tolist() == []


def test_cluster_means_in_parallel_are_the_serial_ones(executor):
    rng = np.random.default_rng(0)
    inputs = rng.normal(size=(40_000, 5)).astype(np.float32), 2 * rng.integers(300, size=40_000), rng.random(40_000)
    assert np.array_equal(compute_cluster_means(*inputs, executor).centers, compute_cluster_means(*inputs).centers)


@pytest.mark.parametrize("feature_count", [1, 4, 19])
def test_cell_kernels_match_numpy_across_chunks(executor, feature_count):
    rng, cell_count = np.random.default_rng(0), 70_000
    features, slopes = (rng.normal(size=(count, feature_count)).astype(np.float32) for count in (500, 8))
    rows, labels = rng.integers(500, size=cell_count), np.sort(rng.choice([1, 2, 6], cell_count))
    responses, weights = rng.random((2, cell_count), np.float32)
    grams, moments = sum_normal_equations(features, rows, responses, weights, labels, 8, executor)
    for label in range(8):
        weighted = features[rows].T * (weights * (labels == label)).astype(float)
        np.testing.assert_allclose(grams[label], weighted @ features[rows], rtol=1e-5, atol=0.01)
        np.testing.assert_allclose(moments[label], weighted @ responses, rtol=1e-5, atol=0.01)
    products = multiply_row_pairs(features, rows, slopes, labels, executor)
    np.testing.assert_allclose(products, (features[rows] * slopes[labels]).sum(axis=1), atol=1e-5)


@pytest.mark.parametrize("row", [-1, 3])
def test_cell_kernels_refuse_an_index_outside_their_array(row):
    features, rows, values = np.ones((3, 2)), np.array([0, row]), np.ones(2)
    with pytest.raises(ValueError, match="from 0 to 2"):
        sum_normal_equations(features, rows, values, values, 0 * rows, 1, None)
    with pytest.raises(ValueError, match="from 0 to 2"):
        multiply_row_pairs(features, 0 * rows, features, rows, None)


@pytest.mark.parametrize("atom_count", [1, 37])
def test_pursuit_matches_numpy(executor, atom_count):
    rng = np.random.default_rng(0)
    atoms, points = (
        normalize_rows(rng.normal(size=(atom_count, 12)).astype("f")),
        rng.normal(size=(2500, 12)).astype("f"),
    )
    products, expected, rows = points @ atoms.T, np.zeros((2500, atom_count)), np.arange(2500)
    for _ in range(5):
        best = products.argmax(axis=1)
        amounts = np.maximum(products[rows, best] - 0.4, 0)
        expected[rows, best] += amounts
        products -= amounts[:, None] * (atoms @ atoms.T)[best]
    np.testing.assert_allclose(pursue_atoms(points, atoms, 5, 0.4, executor).toarray(), expected, atol=1e-4)


@pytest.mark.parametrize("model_count", [1, 3, 14, 16])
def test_tree_solver_matches_a_dense_posterior(model_count):
    rng, tree = np.random.default_rng(0), [np.array([0, 1, 1, 2, 0]), np.array([0, 0, 1]), np.array([0, 0])]
    roots = rng.normal(size=(4, model_count, model_count))
    covariances = list(roots @ roots.mT + 0.1 * np.eye(model_count))
    precisions, own_variances = rng.lognormal(0, 3, (2, 5, model_count)) * rng.integers(2, size=(2, 5, model_count))
    sums, nodes, prior = precisions * rng.normal(size=precisions.shape), np.arange(5), np.diag(own_variances.ravel())
    for covariance, parents in zip(covariances, [*tree, np.array([0])], strict=True):
        prior, nodes = prior + np.kron(nodes[:, None] == nodes, covariance), parents[nodes]
    expected = np.linalg.inv(np.linalg.inv(prior) + np.diag(precisions.ravel()))
    similarity = Similarity([ModelSpec(f"m{index}") for index in range(model_count)])
    posterior = TreeSolver(tree, covariances, precisions, similarity, None, own_variances).compute_posterior(sums)
    np.testing.assert_allclose(posterior.means.ravel(), expected @ sums.ravel(), atol=1e-6)
    np.testing.assert_allclose(posterior.variances.ravel(), expected.diagonal(), rtol=1e-6)
