"""Tells a score or cost that another export has rounded from one that is merely similar."""

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.arrays import Array

_FLOAT32_DIGIT_COUNT, _FLOAT32_TOLERANCE = 6, 1e-7
_FLOAT16_TOLERANCE = 2.0**-11
# A truncated value moves by less than one step. Two different values of one precision differ by a whole step.
_MAX_STEP_SHARE = 0.99


def compute_rounding_errors(values: Array) -> NDArray[np.float64]:
    """Return just under the unit of the last nonzero decimal digit of each float32 value >= 0. That of 0 is 1."""
    values = values.astype(np.float64)
    steps = 10.0 ** np.floor(np.log10(np.where(values > 0, values, 1) * (1 + _FLOAT32_TOLERANCE)))
    for _ in range(_FLOAT32_DIGIT_COUNT):
        steps[np.abs(np.rint(values / steps) * steps - values) > _FLOAT32_TOLERANCE * values] /= 10
    return np.asarray(_MAX_STEP_SHARE * steps)


class LabeledValues:
    """Float32 values >= 0 with uint64 labels. Rounding moves each by at most its entry of `max_errors`."""

    def __init__(self, labels: Array, values: Array, max_errors: Array) -> None:
        self._labels = np.unique(labels)
        keys = self._compute_keys(labels, values)
        order = np.argsort(keys)
        self._keys, self._columns = keys[order], (labels[order], values[order], max_errors[order])

    def match_values(self, labels: Array, values: Array) -> NDArray[np.bool_]:
        """Return which `values` equal a stored value of their label, up to the rounding of either."""
        positions = np.searchsorted(self._keys, self._compute_keys(labels, values))
        new_errors = compute_rounding_errors(values)
        is_match = np.zeros(len(values), np.bool_)
        for neighbors in (positions - 1, positions % len(self._keys)):
            old_labels, old_values, max_errors = (column[neighbors] for column in self._columns)
            errors = np.minimum(np.maximum(new_errors, compute_rounding_errors(old_values)), max_errors)
            is_near = np.abs(values - old_values) <= np.maximum(errors, _FLOAT16_TOLERANCE * old_values)
            is_match |= is_near & (labels == old_labels)
        return is_match

    def _compute_keys(self, labels: Array, values: Array) -> Array:
        """The bits of floats >= 0 have the order of their values."""
        return np.asarray((np.searchsorted(self._labels, labels) << 32) | np.abs(values).view(np.uint32))


def measure_agreement(
    labels: Array, column: tuple[Array, Array], models: Array, rows: Array, is_old: Array
) -> tuple[float, float]:
    """Return the share of `rows` with a value of an old row of their label, and the share that chance explains.

    `column` holds the values and their `max_errors`.
    """
    values, max_errors = column
    old_values = LabeledValues(labels[is_old], values[is_old], max_errors[is_old])
    share, chance_share = (
        float(old_values.match_values(labels[rows], values[value_rows]).mean())
        for value_rows in (rows, select_chance_rows(rows, models))
    )
    return share, chance_share


def select_chance_rows(rows: Array, models: Array) -> Array:
    """Return, for each of `rows`, the previous one of its model, which has the same default cost."""
    order, chance_rows = np.argsort(models[rows], kind="stable"), np.empty_like(rows)
    chance_rows[order] = np.roll(rows[order], 1)
    return chance_rows
