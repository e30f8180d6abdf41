"""Estimates what a router would have scored on rows where the log may have used another model.

The estimate is doubly robust: a predicted outcome, corrected by the prediction's error on the rows where the log
used the router's model, weighted by the inverse probability of that. See journal/off-policy-evaluation.md.
"""

from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray
from scipy import optimize, special

from fedrouter.client.evaluation.shrinkage import Floats

# A decision for a model that the log uses more rarely than this, on such queries, is not measurable.
MIN_PROPENSITY = 0.01
_Z_95 = 1.96
_CLUSTER_PRIOR_COUNT = 50
# Pulls the fit toward the cluster counts alone, which matters in a small log.
_PENALTY = 20.0
_MAX_FIT_ROW_COUNT = 20_000


class Estimate(msgspec.Struct, frozen=True):
    """A mean and the half-width of its 95% confidence interval."""

    mean: float
    margin: float

    def __str__(self) -> str:
        return f"{self.mean:.4g} +/- {self.margin:.2g}"


def estimate_propensities(cluster_counts: Floats, features: Floats, logged_models: NDArray[np.intp]) -> Floats:
    """Return the probability [n, m] that the log uses each model, by multinomial logistic regression.

    `cluster_counts` [n, m] counts each model's training rows in the row's cluster. `features` [n, f] holds
    what firms tend to choose by, such as predictions of difficulty and length.
    """
    totals, model_count = cluster_counts.sum(axis=0) + 1, cluster_counts.shape[1]
    log_counts = np.log(cluster_counts + _CLUSTER_PRIOR_COUNT * totals / totals.sum())
    standardized = (features - features.mean(axis=0)) / (features.std(axis=0) + 1e-9)
    # The saturating terms fit a threshold rule, such as "long queries go to the large model".
    design = np.column_stack([np.ones(len(features)), standardized, np.tanh(4 * standardized)])
    fitted = slice(0, None, -(-len(design) // _MAX_FIT_ROW_COUNT))
    targets = np.eye(model_count)[logged_models[fitted]]

    def compute_logits(parameters: Floats, rows: slice) -> Floats:
        return np.asarray(
            (1 + parameters[0]) * log_counts[rows] + design[rows] @ parameters[1:].reshape(-1, model_count)
        )

    def compute_loss(parameters: Floats) -> tuple[float, Floats]:
        log_probabilities = special.log_softmax(compute_logits(parameters, fitted), axis=1)
        errors = np.exp(log_probabilities) - targets
        gradient = np.append((errors * log_counts[fitted]).sum(), design[fitted].T @ errors)
        penalty = _PENALTY * parameters
        return parameters @ penalty / 2 - (targets * log_probabilities).sum(), gradient + penalty

    initial = np.zeros(1 + design.shape[1] * model_count)
    result = optimize.minimize(compute_loss, initial, jac=True, method="L-BFGS-B", options={"maxiter": 60})
    return np.asarray(special.softmax(compute_logits(result.x, slice(None)), axis=1))


@dataclass(frozen=True, repr=False)
class OutcomeEstimator:
    """n held-out rows and the m models that the firm tried."""

    query_indices: NDArray[np.intp]  # [n]; rows of one query are not independent.
    logged_models: NDArray[np.intp]  # [n]
    observed: Floats  # [2, n]; quality and cost.
    predicted: Floats  # [2, n, m]
    propensities: Floats  # [n, m]

    def estimate_outcomes(self, choices: NDArray[np.integer]) -> Floats:
        """Return [2, n] terms whose means estimate the quality and the cost of routing by `choices`."""
        rows = np.arange(len(choices))
        weights = (choices == self.logged_models) / np.maximum(self.propensities[rows, choices], MIN_PROPENSITY)
        predicted = self.predicted[:, rows, choices]
        return np.asarray(predicted + weights * (self.observed - predicted))

    def compute_unmeasurable_share(self, choices: NDArray[np.integer]) -> float:

        return float(np.mean(self.propensities[np.arange(len(choices)), choices] < MIN_PROPENSITY))

    def estimate_gain(
        self, choices: NDArray[np.integer], other_choices: NDArray[np.integer], cost_weight: float
    ) -> Estimate:
        """Return the utility of `choices` minus that of `other_choices`."""
        rows, coefficients = np.arange(len(choices)), np.array([1, -cost_weight])
        gain = self.estimate_mean(
            coefficients @ (self.estimate_outcomes(choices) - self.estimate_outcomes(other_choices))
        )
        # Rows of a rarely logged model carry most of the variance, and a sample often has too few of them to show
        # it. The variance that the propensities imply does not depend on that.
        errors = coefficients @ (self.observed - self.predicted[:, rows, self.logged_models])
        model_count = self.propensities.shape[1]
        row_counts = np.bincount(self.logged_models, minlength=model_count)
        variances = (np.bincount(self.logged_models, errors**2, model_count) + np.mean(errors**2)) / (row_counts + 1)
        row_variances = sum(
            variances[entry] / np.maximum(self.propensities[rows, entry], MIN_PROPENSITY)
            for entry in (choices, other_choices)
        )
        implied_margin = _Z_95 * float(np.sqrt(np.sum(row_variances * (choices != other_choices)))) / len(rows)
        return Estimate(gain.mean, max(gain.margin, implied_margin))

    def estimate_mean(self, terms: Floats) -> Estimate:
        mean = float(terms.mean())
        query_sums = np.bincount(self.query_indices, terms - mean)
        return Estimate(mean, _Z_95 * float(np.linalg.norm(query_sums)) / len(terms))
