"""A simulated firm: what it asks, which models it tried, and how it grades."""

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit, logit

from fedrouter.simulation.families import WorldSettings
from fedrouter.simulation.models import SimulatedModels
from fedrouter.simulation.topics import LatentQueries, TopicSpace, compute_zipf_shares, sample_latent_queries

MIN_ROW_COUNT, MAX_ROW_COUNT = 20_000, 2_000_000
_TEMPLATE_COUNT = 200
# Distance of a varied template from its original, relative to the spread of a topic.
_TEMPLATE_VARIATION = 0.25
_COST_TAIL_INDEX = 2.2


class SimulatedFirm:
    """`model_popularity` is the probability that a firm tries each model of the pool first."""

    def __init__(
        self,
        settings: WorldSettings,
        topics: TopicSpace,
        models: SimulatedModels,
        model_popularity: NDArray[np.float64],
        firm_index: int,
        rng: np.random.Generator,
    ) -> None:
        self._settings = settings
        self.full_row_count = round(MIN_ROW_COUNT * (MAX_ROW_COUNT / MIN_ROW_COUNT) ** rng.random())
        self.topic_shares = topics.sample_mixture(rng)
        self._past_topic_shares = topics.sample_mixture(rng) if settings.topic_drift_share else self.topic_shares
        tried_count = rng.integers(3, 7) if rng.random() < 0.9 or models.catalog else rng.integers(7, 12)
        self.tried_models = np.sort(rng.choice(len(model_popularity), tried_count, replace=False, p=model_popularity))
        ranks = models.prices[:-1].argsort().argsort()
        self._price_ranks = ((ranks - ranks.mean()) / ranks.std())[self.tried_models]
        self._model_shares = rng.dirichlet(np.ones(tried_count))
        self._grader_offset = rng.normal(0, settings.grader_offset_std)
        # Means of standardized ranks over a firm's models have a standard deviation near 0.5.
        mean_price_rank = 2 * self._model_shares @ self._price_ranks
        self._leniency = -settings.grader_price_effect * mean_price_rank
        self._score_step_count = 4 if firm_index % 2 else 1
        self.preferences = models.sample_affinities(rng, settings.firm_preference_std, ())
        self._template_seed = rng.integers(2**63)

    def sample_queries(self, times: NDArray[np.float64], rng: np.random.Generator) -> LatentQueries:
        queries = self._sample_new_queries(times, rng)
        if not self._settings.template_share:
            return queries
        rows = np.flatnonzero(rng.random(len(times)) < self._settings.template_share)
        templates = self._sample_new_queries(np.ones(_TEMPLATE_COUNT), np.random.default_rng(self._template_seed))
        templates = templates.select_rows(_sample_indices(compute_zipf_shares(_TEMPLATE_COUNT), len(rows), rng))
        variations = (_TEMPLATE_VARIATION * rng.integers(2, size=len(rows))).astype(np.float32)
        queries.topics[rows], queries.noise_shares[rows] = templates.topics, variations
        queries.latents[rows] = templates.latents + variations[:, None] * queries.latents[rows]
        queries.noise_keys[rows, 0] = templates.noise_keys[:, 0]
        return queries

    def sample_logged_models(
        self, queries: LatentQueries, models: SimulatedModels, rng: np.random.Generator
    ) -> NDArray[np.int32]:
        """Return the index of the model that the firm tried on each query."""
        row_count = len(queries.topics)
        if self._settings.selection_effect:
            slopes = self._settings.selection_effect * self._price_ranks
            log_odds = np.log(self._model_shares) + np.outer(models.compute_difficulties(queries), slopes)
            choices = np.argmax(log_odds + rng.gumbel(size=log_odds.shape), axis=1)
        else:
            choices = _sample_indices(self._model_shares, row_count, rng)
        return np.asarray(self.tried_models[choices], np.int32)

    def sample_outcomes(
        self, expected_quality: NDArray[np.float64], expected_cost: NDArray[np.float64], rng: np.random.Generator
    ) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return the quality that this firm's grader gives and the cost that it pays. The cost is unbiased."""
        mean = expit(logit(expected_quality) + self._leniency) if self._leniency else expected_quality
        mean = np.clip(mean + self._grader_offset, 0.01, 0.99)
        quality = rng.beta(2 * mean, 2 - 2 * mean)
        if self._settings.score_type == "discrete":
            # Randomized rounding keeps the mean.
            quality = np.floor(quality * self._score_step_count + rng.random(len(mean))) / self._score_step_count
        if self._settings.has_heavy_tailed_costs:
            cost_factors = (1 + rng.pareto(_COST_TAIL_INDEX, len(mean))) * (1 - 1 / _COST_TAIL_INDEX)
        else:
            cost_factors = rng.lognormal(-0.08, 0.4, len(mean))
        return np.minimum(quality, 1), expected_cost * cost_factors

    def _sample_new_queries(self, times: NDArray[np.float64], rng: np.random.Generator) -> LatentQueries:
        row_count = len(times)
        topics = _sample_indices(self.topic_shares, row_count, rng)
        if self._settings.topic_drift_share:
            is_past = rng.random(row_count) < self._settings.topic_drift_share * (1 - times)
            topics = np.where(is_past, _sample_indices(self._past_topic_shares, row_count, rng), topics)
        return sample_latent_queries(topics, times, rng)


def _sample_indices(shares: NDArray[np.float64], count: int, rng: np.random.Generator) -> NDArray[np.intp]:
    """Draw as `rng.choice(len(shares), count, p=shares)` does, without its binary search for each draw."""
    return rng.permutation(np.repeat(np.arange(len(shares)), rng.multinomial(count, shares)))
