import numpy as np
from numpy.testing import assert_allclose
from scipy.linalg import block_diag

from fedrouter.policy.builder.model.shrinkage import TreeSolver, create_covariance, update_covariance


def test_unobserved_leaf_takes_the_posterior_of_its_parent():
    # Leaf 0 has prior variance 1 + 1 and one observation of 3 with variance 1; the root gets half of its mean.
    solver = TreeSolver([np.array([0, 0])], [np.eye(1)] * 2, np.array([[1.0], [0.0]]))
    posterior = solver.compute_posterior(np.array([[3.0], [0.0]]))
    assert_allclose(posterior.means, [[2], [1]])
    assert_allclose(posterior.variances.ravel(), [2 / 3, 5 / 3])


def test_message_passing_equals_the_dense_solution():
    rng = np.random.default_rng(0)
    tree = [np.array([0, 0, 1, 1, 1]), np.array([0, 0])]
    covariances = [factor @ factor.T + 0.1 * np.eye(3) for factor in rng.normal(size=(3, 3, 3))]
    precisions = rng.uniform(0, 5, (5, 3)) * (rng.random((5, 3)) < 0.7)
    weighted_sums = precisions * rng.normal(size=(5, 3))
    prior = block_diag(*[covariances[0]] * 5) + np.kron(tree[0][:, None] == tree[0], covariances[1])
    prior += np.kron(np.ones((5, 5)), covariances[2])
    outlier_variances = rng.uniform(0, 2, (5, 3)) * (rng.random((5, 3)) < 0.3)
    prior += np.diag(outlier_variances.ravel())
    expected_covariance = np.linalg.inv(np.linalg.inv(prior) + np.diag(precisions.ravel()))

    covariances[0] = covariances[0] + outlier_variances[:, :, None] * np.eye(3)
    posterior = TreeSolver(tree, covariances, precisions).compute_posterior(weighted_sums)
    assert_allclose(posterior.means.ravel(), expected_covariance @ weighted_sums.ravel())
    assert_allclose(posterior.variances.ravel(), expected_covariance.diagonal())


def test_covariance_is_recovered_from_noisy_and_missing_observations():
    rng = np.random.default_rng(0)
    expected = np.array([[1.0, 0.8, 0.0], [0.8, 1.0, 0.0], [0.0, 0.0, 0.25]])
    precisions = 1.0 * (rng.random((4000, 3)) < 0.7)
    observations = rng.multivariate_normal(np.zeros(3), expected, 4000) + rng.normal(size=(4000, 3))
    covariance = create_covariance(3, 0.1, 0.03)
    for _ in range(20):
        solver = TreeSolver([np.zeros(4000, int)], [covariance, np.eye(3)], precisions)
        posterior = solver.compute_posterior(precisions * observations)
        covariance = update_covariance(covariance, posterior.deviations[0], 1)
    assert_allclose(covariance, expected, atol=0.12)
