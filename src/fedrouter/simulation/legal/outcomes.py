"""The expected quality, tokens and cost of each model on a legal query."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit

from fedrouter.embedders import estimate_token_count
from fedrouter.simulation.catalog import (
    OUTPUT_PRICE_RATIO,
    TYPICAL_INPUT_TOKENS,
    TYPICAL_OUTPUT_TOKENS,
    compute_input_prices,
)
from fedrouter.simulation.legal.vocabulary import DIFFICULTIES, SUBJECTS, TASKS
from fedrouter.simulation.models import SimulatedModels, compute_sensitivities


@dataclass(frozen=True, repr=False)
class LegalQueries:
    """Queries with their ground truth, for the models of the pool and then the held-back model."""

    texts: list[str]
    tasks: NDArray[np.intp]  # [n]; indices into TASKS.
    subjects: NDArray[np.intp]  # [n]; indices into SUBJECTS.
    difficulties: NDArray[np.intp]  # [n]; indices into DIFFICULTIES.
    input_tokens: NDArray[np.int64]  # [n]; includes attachments, which the text does not show.
    output_tokens: NDArray[np.float64]  # [n, model_count + 1]; expected.
    quality: NDArray[np.float64]  # [n, model_count + 1]; expected, free of any grader's bias.
    cost: NDArray[np.float64]  # [n, model_count + 1]; expected, in USD.


class LegalOutcomes:
    """Logits add a model's affinities for the task, for the subject and, with `interaction_std`, for their pair."""

    def __init__(self, models: SimulatedModels, interaction_std: float, rng: np.random.Generator) -> None:
        catalog, pair_shape = models.catalog, (len(TASKS), len(SUBJECTS))
        # USD per million tokens.
        self.input_prices = compute_input_prices((catalog or models).prices)
        self.output_prices = OUTPUT_PRICE_RATIO * self.input_prices
        self._pair_logits = (
            models.skills
            + models.sample_affinities(rng, 0.35, (len(TASKS), 1))
            + models.sample_affinities(rng, 0.35, (len(SUBJECTS),))
            + interaction_std * models.sample_affinities(rng, 1, pair_shape)
        )
        self._pair_difficulties = rng.normal(0, 0.5, (len(TASKS), 1)) + rng.normal(0, 0.4, len(SUBJECTS))
        self._levels = np.linspace(-1.2, 1.2, len(DIFFICULTIES))
        self._sensitivities = compute_sensitivities(models.skills)
        self._attachment_tokens = 0.7 * TYPICAL_INPUT_TOKENS * rng.lognormal(0, 0.5, len(TASKS))
        self._output_tokens = TYPICAL_OUTPUT_TOKENS * np.outer(
            rng.lognormal(-0.125, 0.5, len(TASKS)), np.exp(models.sample_affinities(rng, 0.15, ()))
        )
        self._output_tokens *= catalog.length_factors if catalog else 1

    def add_ground_truth(
        self,
        texts: list[str],
        tasks: NDArray[np.intp],
        subjects: NDArray[np.intp],
        difficulties: NDArray[np.intp],
        rng: np.random.Generator,
    ) -> LegalQueries:
        levels = self._levels[difficulties]
        total_difficulties = self._pair_difficulties[tasks, subjects] + levels
        quality = expit(self._pair_logits[tasks, subjects] - np.outer(total_difficulties, self._sensitivities))
        input_tokens = np.fromiter(map(estimate_token_count, texts), np.int64, len(texts))
        input_tokens += (self._attachment_tokens[tasks] * rng.lognormal(0, 0.7, len(texts))).astype(np.int64)
        output_tokens = self._output_tokens[tasks] * np.exp(0.3 * levels)[:, None]
        cost = self.compute_costs(input_tokens[:, None], output_tokens, np.arange(len(self.input_prices)))
        return LegalQueries(texts, tasks, subjects, difficulties, input_tokens, output_tokens, quality, cost)

    def compute_costs(
        self, input_tokens: NDArray[np.number], output_tokens: NDArray[np.number], model_indices: NDArray[np.intp]
    ) -> NDArray[np.float64]:
        """Return USD at list prices. The arguments broadcast."""
        micro_usd = input_tokens * self.input_prices[model_indices] + output_tokens * self.output_prices[model_indices]
        return np.asarray(micro_usd / 1e6, np.float64)
