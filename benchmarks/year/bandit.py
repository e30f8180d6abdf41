"""A bandit per firm, after ParetoBandit (arXiv 2604.00136): LinUCB on principal components, with forgetting.

It starts from the firm's first log, routes its own traffic among all models, knows the prompt lengths and the list
prices, and learns from each grade within the period. The setting with the lowest regret over the year is reported.
"""

import itertools
from concurrent.futures import Executor
from functools import partial

import numpy as np

from benchmarks.year.loop import TEST_REQUEST_COUNT, Run, compute_regrets
from fedrouter.simulation.models import MODEL_NAMES
from fedrouter.simulation.scoring import get_model_indices

COMPONENT_COUNT = 25
_UPDATES_PER_PERIOD = 20

# All settings run in this many firms, of all sizes, and then the best few in every firm.
_TUNING_FIRM_COUNT, _FINAL_SETTING_COUNT = 12, 5


class Bandits:
    """One bandit for each of `settings`."""

    # (width of the confidence bound, share of the evidence that is kept per period, penalty of the slopes)
    SETTINGS = tuple(itertools.product((0.03, 0.1, 0.3, 1.0), (1.0, 0.85, 0.6), (30.0, 300.0, 3000.0)))

    def __init__(self, settings: list, period_row_count: int) -> None:
        self._widths, self._kept_shares, penalties = np.array(settings).T
        self._priors = penalties[:, None, None, None] * np.eye(COMPONENT_COUNT + 1)
        self._priors[..., -1, -1] = 1
        self._moments = np.zeros((len(settings), len(MODEL_NAMES), COMPONENT_COUNT + 1))
        self._grams = np.zeros((*self._moments.shape, COMPONENT_COUNT + 1))

    def choose_models(self, features: np.ndarray, cost_terms: np.ndarray) -> np.ndarray:
        """Return [setting, n], given the weighted costs [n, model_count] of the pool."""
        model_count = cost_terms.shape[1]
        products = features @ self._inverses[:, :model_count]
        bounds = np.einsum("smnf,smf->smn", products, self._moments[:, :model_count])
        bounds += self._widths[:, None, None] * np.sqrt(np.einsum("smnf,nf->smn", products, features))
        return (bounds - cost_terms.T).argmax(axis=1)

    def add_grades(self, features: np.ndarray, models: np.ndarray, grades: np.ndarray) -> None:
        """`models` and `grades` are [setting, n], or [1, n] for all settings."""
        factors = (self._kept_shares ** (1 / _UPDATES_PER_PERIOD))[:, None, None]
        selected = (models[:, None] == np.arange(len(MODEL_NAMES))[:, None])[:, :, None] * features.T
        self._grams = factors[..., None] * self._grams + selected @ features
        self._moments = factors * self._moments + np.einsum("smfn,sn->smf", selected, grades)
        self._inverses = np.linalg.inv(self._grams + self._priors)

    def route_graded_requests(self, features: np.ndarray, cost_terms: np.ndarray, grades: np.ndarray) -> None:
        """Choose a model for each request, and learn its entry of `grades` [n, model_count]."""
        choices = self.choose_models(features, cost_terms)
        self.add_grades(features, choices, grades[np.arange(len(grades)), choices])


def score_firm(run: Run, bandit_class: type, settings: list, firm_index: int) -> np.ndarray:
    """Return the mean regrets [setting, round]."""
    year, log, row_count = run.year, run.year.create_first_log(firm_index), run.year.count_graded_requests(firm_index)
    bandits = bandit_class(settings, row_count)
    models = get_model_indices(log["model"].to_pylist())
    embeddings = log["embedding"].flatten().to_numpy().reshape(len(models), -1)
    variances, directions = np.linalg.eigh(np.cov(embeddings.T))
    origin, basis = embeddings.mean(axis=0), directions[:, -COMPONENT_COUNT:] / np.sqrt(variances[-COMPONENT_COUNT:])

    def compute_features(values: np.ndarray) -> np.ndarray:
        return np.column_stack([(values - origin) @ basis, np.ones(len(values))])

    mean_grade, features = log["quality"].mean(), compute_features(embeddings)
    bandits.add_grades(features, models[None], log["quality"][None] - mean_grade)
    output_tokens = log.get("output_tokens", 1e6 * log["cost"] / year.output_prices[models])
    length_slopes = np.linalg.lstsq(features, output_tokens)[0]
    regret_sums = np.zeros((len(settings), run.round_count))
    for period in range(1, run.round_count + 1):
        parts = [year.sample_test_requests(firm_index, period, TEST_REQUEST_COUNT)]
        regrets = compute_regrets(year, firm_index, period, parts[0])
        grades = np.empty((row_count, regrets.shape[1]))
        if row_count:
            parts.append(year.sample_requests(firm_index, period, row_count))
            for model in range(regrets.shape[1]):
                columns = year.grade_answers(firm_index, period, parts[1], np.full(row_count, model), model)
                grades[:, model] = columns["quality"] - mean_grade
        features = compute_features(np.concatenate([part.embeddings for part in parts]))
        cost = np.outer(np.maximum(features @ length_slopes, 1), year.output_prices * year.get_price_factors(period))
        cost = cost / 1e6 + year.event.has_token_counts * np.concatenate([part.input_cost for part in parts])
        cost_terms = year.get_cost_weight(firm_index) * cost[:, : regrets.shape[1]]
        for update in range(_UPDATES_PER_PERIOD):
            test_rows = np.arange(update, TEST_REQUEST_COUNT, _UPDATES_PER_PERIOD)
            choices = bandits.choose_models(features[test_rows], cost_terms[test_rows])
            regret_sums[:, period - 1] += regrets[test_rows, choices].sum(axis=1)
            if row_count:
                rows = slice(TEST_REQUEST_COUNT + update, None, _UPDATES_PER_PERIOD)
                bandits.route_graded_requests(features[rows], cost_terms[rows], grades[update::_UPDATES_PER_PERIOD])
    return regret_sums / TEST_REQUEST_COUNT


def score_bandit(run: Run, executor: Executor, bandit_class: type = Bandits) -> tuple[np.ndarray, tuple]:
    """Return the mean regret in each round, and the setting."""
    order = np.argsort(run.year.world.row_counts)
    firm_indices = [int(part[len(part) // 2]) for part in np.array_split(order, _TUNING_FIRM_COUNT) if len(part)]
    score_settings = partial(score_firm, run, bandit_class, bandit_class.SETTINGS)
    tuning_regrets = np.mean(list(executor.map(score_settings, firm_indices)), axis=(0, 2))
    settings = [bandit_class.SETTINGS[index] for index in tuning_regrets.argsort()[:_FINAL_SETTING_COUNT]]
    regrets = np.mean(run.map_firms(score_firm, executor, bandit_class, settings), axis=0)
    best_index = int(regrets.mean(axis=1).argmin())
    return regrets[best_index], settings[best_index]
