"""Simulated language models: the expected quality and cost of each model on a query."""

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit

from fedrouter.simulation.catalog import MAX_PRICE, MIN_PRICE, Catalog
from fedrouter.simulation.families import WorldSettings
from fedrouter.simulation.topics import LATENT_COUNT, LatentQueries, TopicSpace

# In ascending order of price, except for the last, which no firm has tried.
MODEL_NAMES = tuple(f"model-{number:02d}" for number in range(1, 16))
POOL_SIZE = len(MODEL_NAMES) - 1
# The held-back model is a new generation: the price of a cheap model with the skill of a mid-priced one.
_HELD_BACK_PRICE, _HELD_BACK_SKILL, _HELD_BACK_SENSITIVITY = 0.002, 1.3, 0.85
_FEATURE_COUNT = 4
_MEAN_MAGNITUDE = float(np.sqrt(2 / np.pi))


def compute_sensitivities(skills: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the logits that each model loses per unit of difficulty."""
    return np.interp(skills, (-0.1, 1.9), (1.2, 0.5))


class SimulatedModels:
    """Expensive models are better on average and lose less on hard queries. Each has strong and weak topics.

    Without `catalog`, they are the unrelated models of MODEL_NAMES.
    """

    def __init__(
        self, settings: WorldSettings, topics: TopicSpace, rng: np.random.Generator, catalog: Catalog | None = None
    ) -> None:
        self._settings, self._areas, self.catalog = settings, topics.areas, catalog
        self.names = catalog.names if catalog else MODEL_NAMES
        model_count, areas, area_count = len(self.names), topics.areas, topics.area_count
        self.prices = np.append(np.geomspace(MIN_PRICE, MAX_PRICE, POOL_SIZE), _HELD_BACK_PRICE)
        self.skills = np.append(np.linspace(-0.1, 1.9, POOL_SIZE) + rng.normal(0, 0.2, POOL_SIZE), _HELD_BACK_SKILL)
        self._sensitivities = np.append(np.linspace(1.2, 0.5, POOL_SIZE), _HELD_BACK_SENSITIVITY)
        if catalog:
            self.prices, self.skills = catalog.compute_mean_costs(), catalog.skills
            self._sensitivities = compute_sensitivities(catalog.skills)
        self._difficulties = rng.normal(0, 0.6, area_count)[areas] + rng.normal(0, 0.4, len(areas))
        area_affinities = self.sample_affinities(rng, 0.35, (area_count,))
        self._topic_logits = self.skills + area_affinities[areas] + self.sample_affinities(rng, 0.25, (len(areas),))
        self._topic_lengths = rng.lognormal(0, 0.5, len(areas))
        # Features: difficulty, two skills that the query needs, and length.
        self._feature_indices = np.argsort(rng.random((area_count, LATENT_COUNT)), axis=1)[:, :_FEATURE_COUNT]
        self._skill_weights = (
            catalog.sample_affinities(rng, 0.25, (area_count, 2)).mT
            if catalog
            else rng.normal(0, 0.25, (area_count, model_count, 2))
        )
        if not settings.is_nonlinear:
            self._skill_weights[:] = self._skill_weights[0]
        self._skill_drifts = rng.normal(0, settings.skill_drift_std, model_count)
        self.price_factors, self.price_change_times = np.ones(model_count), rng.uniform(0.3, 0.9, model_count)
        repriced_models = rng.permutation(model_count - 1)[: len(settings.price_change_factors)]
        self.price_factors[repriced_models] = settings.price_change_factors

    def sample_affinities(self, rng: np.random.Generator, std: float, shape: tuple[int, ...]) -> NDArray[np.float64]:
        """Return normal values [*shape, model_count], which are correlated within a catalog's families."""
        if self.catalog:
            return self.catalog.sample_affinities(rng, std, shape)
        return rng.normal(0, std, (*shape, len(self.names)))

    def compute_difficulties(self, queries: LatentQueries) -> NDArray[np.float64]:
        """Return the difficulty [n] that a firm's staff would judge."""
        return self._add_topic_difficulties(queries, self._compute_features(queries))

    def compute_expectations(
        self, queries: LatentQueries, model_indices: NDArray[np.integer], preferences: NDArray[np.float64]
    ) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return expected quality and cost in USD, both [n, m], for `model_indices` of shape [n, m] or [1, m].

        `preferences` [model_count] are the logits that the asking firm adds to each model.
        """
        features, topics, times = self._compute_features(queries), queries.topics[:, None], queries.times[:, None]
        logits = self._topic_logits[topics, model_indices] + preferences[model_indices]
        logits -= self._add_topic_difficulties(queries, features)[:, None] * self._sensitivities[model_indices]
        logits += np.einsum("nmf,nf->nm", self._skill_weights[self._areas[topics], model_indices], features[:, 1:3])
        costs = self._topic_lengths[topics] * np.exp(0.5 * features[:, 3:]) * self.prices[model_indices]
        if self._settings.has_drift:
            logits += (times - 1) * self._skill_drifts[model_indices]
            costs *= np.where(times >= self.price_change_times[model_indices], self.price_factors[model_indices], 1)
        return expit(logits), costs

    def _add_topic_difficulties(self, queries: LatentQueries, features: NDArray[np.float64]) -> NDArray[np.float64]:
        return np.asarray(self._difficulties[queries.topics] + features[:, 0])

    def _compute_features(self, queries: LatentQueries) -> NDArray[np.float64]:
        """Return [n, _FEATURE_COUNT], each with mean 0 and the standard deviation `query_effect`."""
        features = queries.latents[:, :_FEATURE_COUNT].astype(np.float64)
        if self._settings.is_nonlinear:
            features[:] = np.take_along_axis(queries.latents, self._feature_indices[self._areas[queries.topics]], 1)
            features[:, 1] = (np.abs(features[:, 1]) - _MEAN_MAGNITUDE) / np.sqrt(1 - _MEAN_MAGNITUDE**2)
            features[:, 2] *= np.sign(features[:, 3])
        return self._settings.query_effect * features
