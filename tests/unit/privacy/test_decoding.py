import numpy as np
import pytest

from fedrouter.embedders.decoding import MIN_WORD_SCORE, Means, WordDecoder, subtract_uploads


def test_decoder_finds_the_words_of_a_noisy_sum_and_few_others():
    rng = np.random.default_rng(0)
    word_vectors = rng.standard_normal((3000, 256), np.float32)
    supports = [rng.choice(3000, 10, replace=False) for _ in range(300)]
    sums = np.array([word_vectors[support].sum(axis=0) for support in supports])
    scores = WordDecoder(word_vectors).score_words(sums + rng.standard_normal(sums.shape, np.float32))
    is_decoded = scores >= MIN_WORD_SCORE
    assert np.take_along_axis(is_decoded, np.array(supports), axis=1).all()
    assert is_decoded.sum() < 1.05 * np.size(supports)


@pytest.mark.parametrize("dimension", [2, 3, 8])
def test_scores_are_finite_with_few_dimensions_and_words(dimension):
    word_vectors = np.random.default_rng(0).standard_normal((2, dimension), np.float32)
    assert np.isfinite(WordDecoder(word_vectors).score_words(word_vectors)).all()


def test_difference_of_uploads_is_the_mean_of_the_new_queries():
    earlier = Means(np.float32([[1, 0], [0.8, 0], [0, 1]]), np.array([20, 20, 30]))
    # The first two clusters merge and gain 20 queries at (0.6, 0.3). The third is unchanged.
    later = Means(np.float32([[0, 1], [0.8, 0.1]]), np.array([30, 60]))
    difference = subtract_uploads(later, earlier)
    assert difference.sizes.tolist() == [20]
    np.testing.assert_allclose(difference.centroids, [[0.6, 0.3]], atol=1e-6)
