import numpy as np
from numpy.testing import assert_allclose
from scipy.linalg import block_diag

from fedrouter import ModelSpec
from fedrouter.policy.builder.model.shrinkage import TreeSolver
from fedrouter.policy.builder.model.similarity import MAX_BLOCK_SIZE, ModelCovariance, Similarity


def create_similarity(families):
    return Similarity([ModelSpec(f"m{index}", family=family) for index, family in enumerate(families)])


def test_unobserved_leaf_takes_the_posterior_of_its_parent():
    # Leaf 0 has prior variance 1 + 1 and one observation of 3 with variance 1; the root gets half of its mean.
    solver = TreeSolver([np.array([0, 0])], [np.eye(1)] * 2, np.array([[1.0], [0.0]]), create_similarity([None]))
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

    solver = TreeSolver(tree, covariances, precisions, create_similarity([None] * 3), own_variances=outlier_variances)
    posterior = solver.compute_posterior(weighted_sums)
    assert_allclose(posterior.means.ravel(), expected_covariance @ weighted_sums.ravel())
    assert_allclose(posterior.variances.ravel(), expected_covariance.diagonal())


def test_covariance_is_recovered_from_noisy_and_missing_observations():
    rng = np.random.default_rng(0)
    expected = np.array([[1.0, 0.8, 0.0], [0.8, 1.0, 0.0], [0.0, 0.0, 0.25]])
    precisions = 1.0 * (rng.random((4000, 3)) < 0.7)
    observations = rng.multivariate_normal(np.zeros(3), expected, 4000) + rng.normal(size=(4000, 3))
    similarity = create_similarity([None] * 3)
    covariance = ModelCovariance(similarity, 0.1, 0.03, 1)
    for _ in range(20):
        solver = TreeSolver([np.zeros(4000, int)], [covariance.matrix, np.eye(3)], precisions, similarity)
        posterior = solver.compute_posterior(precisions * observations)
        covariance.update(posterior.deviations[0])
    assert_allclose(covariance.matrix, expected, atol=0.12)


def test_blocks_with_a_shared_factor_approximate_the_dense_solution():
    rng, similarity = np.random.default_rng(0), create_similarity([f"f{index % 10}" for index in range(70)])
    tree, loadings = [np.arange(12) // 3, np.zeros(4, int)], rng.uniform(0.6, 1.4, 70)
    covariance = 0.3 * np.outer(loadings, loadings) + 0.1 * similarity.kernels[0] + 0.03 * np.eye(70)
    covariances = [covariance, covariance, 25 * np.eye(70)]
    precisions = rng.uniform(0, 50, (12, 70)) * (rng.random((12, 70)) < 0.3)
    prior = np.kron(np.eye(12) + (tree[0][:, None] == tree[0]), covariance) + np.kron(np.ones((12, 12)), covariances[2])
    weighted_sums = precisions * (np.linalg.cholesky(prior) @ rng.normal(size=12 * 70)).reshape(12, 70)
    expected_covariance = np.linalg.inv(np.linalg.inv(prior) + np.diag(precisions.ravel()))
    posterior = TreeSolver(tree, covariances, precisions, similarity, loadings).compute_posterior(weighted_sums)
    deviations = np.sqrt(expected_covariance.diagonal())
    assert len(similarity.blocks) == 5
    assert np.abs((posterior.means.ravel() - expected_covariance @ weighted_sums.ravel()) / deviations).mean() < 0.1
    assert_allclose(np.sqrt(posterior.variances.ravel()), deviations, rtol=0.15)


def test_blocks_list_each_model_once_and_split_only_an_oversized_family():
    similarity = create_similarity([*["large"] * 20, *(f"f{index % 9}" for index in range(50)), None, None])
    assert similarity.blocks.shape[1] == MAX_BLOCK_SIZE
    assert similarity.blocks.ravel()[similarity.positions].tolist() == list(range(72))
    assert np.count_nonzero(similarity.blocks >= 0) == 72
    rows = similarity.positions[20:] // MAX_BLOCK_SIZE
    assert (rows[:, None] == rows)[similarity.kernels[0, 20:, 20:] > 0].all()


def test_families_are_stated_or_follow_equal_list_prices():
    prices = {"input_price": 1.0, "output_price": 4.0}
    pool = [ModelSpec("a"), ModelSpec("b", family="a", **prices), ModelSpec("c", **prices), ModelSpec("d", **prices)]
    assert Similarity([*pool, ModelSpec("e"), ModelSpec("f")]).kernels[0].argmax(axis=1).tolist() == [0, 0, 2, 2, 4, 5]


def test_correlated_models_merge_unless_they_are_stated_to_be_of_two_families():
    rng, similarity = np.random.default_rng(0), create_similarity([None, None, None, "a", "b", None])
    gradients = rng.normal(size=(300, 3))[:, [0, 0, 0, 1, 1, 2]] + rng.normal(size=(300, 6))
    assert similarity.merge_families(gradients)
    assert similarity.kernels[0].argmax(axis=1).tolist() == [0, 0, 0, 3, 4, 5]
    assert not similarity.merge_families(gradients)
