from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.testing import assert_allclose, assert_array_equal

from fedrouter.numerics.clustering import compute_cluster_means, find_nearest_centers, fit_clusters


def test_center_is_the_weighted_mean():
    centers, labels = fit_clusters(np.float32([[0], [10]]), 1, np.array([80, 20]))
    assert_allclose(centers, [[2.0]])  # An unweighted mean gives 5.
    assert labels.tolist() == [0, 0]


def test_nearest_center_ties_go_to_the_lowest_index():
    labels, distances = find_nearest_centers(np.float32([[0, 0], [3, 4]]), np.float32([[1, 0], [-1, 0], [3, 2]]))
    assert labels.tolist() == [0, 2]
    assert distances.tolist() == [1, 4]


def test_empty_clusters_are_removed():
    centers, labels = compute_cluster_means(np.float32([[1], [3], [8]]), np.array([0, 0, 5]), np.ones(3))
    assert centers.tolist() == [[2], [8]]
    assert labels.tolist() == [0, 0, 1]


def test_identical_points_give_one_cluster():
    assert fit_clusters(np.ones((50, 3), np.float32), 8).centers.shape == (1, 3)


def test_warm_start_keeps_the_order_of_centers_and_seeds_a_new_cluster():
    points = np.float32([[0], [0], [10], [10], [50], [50]])
    centers, _ = fit_clusters(points, 3, initial_centers=np.float32([[10], [0]]))
    assert centers.tolist() == [[10], [0], [50]]


def test_result_does_not_depend_on_threads():
    points = np.random.default_rng(0).normal(size=(10_000, 8)).astype(np.float32)
    with ThreadPoolExecutor(3) as executor:
        parallel = fit_clusters(points, 200, iteration_count=3, executor=executor)
    serial = fit_clusters(points, 200, iteration_count=3)
    assert_array_equal(parallel.centers, serial.centers)
    assert_array_equal(parallel.labels, serial.labels)
