"""Estimates what a router would have scored on rows where the log may have used another model.

The estimate is doubly robust: a predicted outcome, corrected by the prediction's error on the rows where the log
used the router's model, weighted by the inverse probability of that. See journal/off-policy-evaluation.md.
"""

from collections.abc import Sequence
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


def compute_cluster_shares(cluster_counts: Floats) -> Floats:
    """`cluster_counts` [n, m] counts each model's rows in the row's cluster."""
    totals = cluster_counts.sum(axis=0) + 1
    counts = cluster_counts + _CLUSTER_PRIOR_COUNT * totals / totals.sum()
    return np.asarray(counts / counts.sum(axis=1, keepdims=True))


def estimate_propensities(model_features: Floats, features: Floats, logged_models: NDArray[np.intp]) -> Floats:
    """Return the probability [n, m] that the log uses each model, by multinomial logistic regression.

    Each of `model_features` [n, m, k] has one coefficient for all models. The first holds the logits that apply
    without any evidence. `features` [n, f] holds what firms tend to choose by, such as difficulty and length.
    """
    _, model_count, shared_count = model_features.shape
    standardized = (features - features.mean(axis=0)) / (features.std(axis=0) + 1e-9)
    # The saturating terms fit a threshold rule, such as "long queries go to the large model".
    design = np.column_stack([np.ones(len(features)), standardized, np.tanh(4 * standardized)])
    fitted = slice(0, None, -(-len(design) // _MAX_FIT_ROW_COUNT))
    targets = np.eye(model_count)[logged_models[fitted]]

    def compute_logits(parameters: Floats, rows: slice) -> Floats:
        logits = model_features[rows, :, 0] + model_features[rows] @ parameters[:shared_count]
        return np.asarray(logits + design[rows] @ parameters[shared_count:].reshape(-1, model_count))

    def compute_loss(parameters: Floats) -> tuple[float, Floats]:
        log_probabilities = special.log_softmax(compute_logits(parameters, fitted), axis=1)
        errors = np.exp(log_probabilities) - targets
        gradient = np.append(np.tensordot(errors, model_features[fitted]), design[fitted].T @ errors)
        penalty = _PENALTY * parameters
        return parameters @ penalty / 2 - (targets * log_probabilities).sum(), gradient + penalty

    initial = np.zeros(shared_count + design.shape[1] * model_count)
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
    training_counts: Floats  # [n, m]; the training rows that the model would have, if all clusters were like the row's.

    def estimate_outcomes(self, choices: NDArray[np.integer]) -> Floats:
        """Return [2, n] terms whose means estimate the quality and the cost of routing by `choices`."""
        rows = np.arange(len(choices))
        weights = (choices == self.logged_models) / np.maximum(self.propensities[rows, choices], MIN_PROPENSITY)
        predicted = self.predicted[:, rows, choices]
        return np.asarray(predicted + weights * (self.observed - predicted))

    def estimate_outcome(self, choices: NDArray[np.integer], coefficients: Sequence[float]) -> Estimate:
        """Return the mean of quality and cost, weighted by `coefficients`, under routing by `choices`."""
        estimate = self._estimate_mean(np.array(coefficients) @ self.estimate_outcomes(choices))
        variance = self._compute_prediction_variances(choices, self._estimate_variances(coefficients)).sum()
        return Estimate(estimate.mean, float(np.hypot(estimate.margin, _Z_95 * np.sqrt(variance))))

    def compute_unmeasurable_share(self, choices: NDArray[np.integer]) -> float:
        return float(np.mean(self.propensities[np.arange(len(choices)), choices] < MIN_PROPENSITY))

    def estimate_gain(
        self, choices: NDArray[np.integer], other_choices: NDArray[np.integer], cost_weight: float
    ) -> Estimate:
        """Return the utility of `choices` minus that of `other_choices`."""
        rows, coefficients, is_different = np.arange(len(choices)), (1, -cost_weight), choices != other_choices
        differences = self.estimate_outcomes(choices) - self.estimate_outcomes(other_choices)
        gain, variances = (
            self._estimate_mean(np.array(coefficients) @ differences),
            self._estimate_variances(coefficients),
        )
        # Rows of a rarely logged model carry most of the variance, and a sample often has too few of them to show
        # it. The variance that the propensities imply does not depend on that.
        implied_variance = prediction_variance = 0.0
        for entry in (choices, other_choices):
            row_variances = variances[entry] / np.maximum(self.propensities[rows, entry], MIN_PROPENSITY)
            implied_variance += row_variances[is_different].sum() / len(rows) ** 2
            prediction_variance += self._compute_prediction_variances(entry, variances)[is_different].sum()
        variance = max((gain.margin / _Z_95) ** 2, implied_variance) + prediction_variance
        return Estimate(gain.mean, _Z_95 * float(np.sqrt(variance)))

    def _estimate_variances(self, coefficients: Sequence[float]) -> Floats:
        """Return each model's variance of an outcome around its prediction."""
        predicted = self.predicted[:, np.arange(len(self.logged_models)), self.logged_models]
        squares, model_count = (
            np.square(np.array(coefficients) @ (self.observed - predicted)),
            self.propensities.shape[1],
        )
        row_counts = np.bincount(self.logged_models, minlength=model_count)
        return np.asarray((np.bincount(self.logged_models, squares, model_count) + squares.mean()) / (row_counts + 1))

    def _compute_prediction_variances(self, choices: NDArray[np.integer], variances: Floats) -> Floats:
        """Return each row's part in the variance that no held-out row corrects, and that more of them do not lower."""
        cells = np.arange(len(choices)), choices
        uncorrected_shares = np.maximum(1 - self.propensities[cells] / MIN_PROPENSITY, 0)
        return np.asarray(uncorrected_shares**2 * variances[choices] / self.training_counts[cells] / len(choices))

    def _estimate_mean(self, terms: Floats) -> Estimate:
        mean = float(terms.mean())
        query_sums = np.bincount(self.query_indices, terms - mean)
        return Estimate(mean, _Z_95 * float(np.linalg.norm(query_sums)) / len(terms))
