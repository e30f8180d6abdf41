"""Which model an exploring request gets. See journal/routing-exploration.md.

Each eligible model gets a weight. The request explores with the sum of the weights as its probability, and then
draws a model in proportion to them. The functions on `Any` serve both the reference's arrays and the kernel's scalars.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableData

HASH_RANGE = 2**32
# A model without evidence outweighs all others.
_NEW_MODEL_WEIGHT = 1e9
# A model that ties with the best has a weight of 1 at this standard deviation of its quality.
_FULL_WEIGHT_DEVIATION = 0.1
# A wider margin expresses distrust of the evidence, and no larger error.
_MAX_MARGIN_DEVIATION = 0.15
# A model is monitored on the queries that it would win after a silent improvement of this size, in log-odds. The
# size grows with the priority, because a model without traffic is close to winning on few queries.
_MONITORED_IMPROVEMENT, _IMPROVEMENT_PER_PRIORITY = 0.75, 0.15
# This many evaluations in a period show such an improvement, so they halve a model's priority.
_SUFFICIENT_SAMPLE_COUNT = 200
_FULL_PRIORITY = 4.0
# A loss of this much quality doubles a model's priority, because it may be undone.
_DOUBLING_LOSS = 0.15
# With more evaluations per period, a cooperative needs a smaller share of them for monitoring.
_SMALL_COOPERATIVE_SAMPLE_COUNT = 20_000
# With fewer, explored rows seldom fill a cell, so monitoring costs more than it can find.
_MIN_MONITORING_SAMPLE_COUNT = 5000
# Before any feedback, a period is assumed to bring this share of the first logs, and each model to have this
# multiple of the sufficient count.
_PERIOD_SHARE, _INITIAL_SAMPLE_RATIO = 0.1, 3.0


def compute_priorities(table: TableData) -> NDArray[np.float32]:
    """Return each model's need for monitoring [M]. It exceeds _FULL_PRIORITY only for a model that got worse."""
    counts = table.arrays.recent_sample_counts.astype(np.float64)
    period_count = math.fsum(counts) or _PERIOD_SHARE * math.fsum(table.arrays.sample_counts[-1])
    intensity = _FULL_PRIORITY / math.sqrt(max(period_count / _SMALL_COOPERATIVE_SAMPLE_COUNT, 1))
    intensity *= min(period_count / _MIN_MONITORING_SAMPLE_COUNT, 1)
    losses = dict.fromkeys((model.name for model in table.header.models), 0.0)
    for change in table.header.model_changes:
        if change.metric == "quality" and change.model in losses:
            losses[change.model] = max(losses[change.model] - change.size, 0)
    factors = intensity * (1 + np.array(list(losses.values())) / _DOUBLING_LOSS)
    ratios = counts / _SUFFICIENT_SAMPLE_COUNT if counts.any() else _INITIAL_SAMPLE_RATIO
    return np.asarray(factors / (1 + ratios * ratios), np.float32)


def compute_weight(utility_gap: Any, quality: Any, margin: Any, deviation: Any, priority: Any) -> Any:
    """Return the weight of a model whose expected utility is `utility_gap` below the chosen model's. All are float64.

    The first term approximates the knowledge gradient, which grows with the cube of the estimate's error. The second
    monitors the model where that costs least, because a change of a model shows on any query.
    """
    gap = np.maximum(utility_gap, 0.0)
    error = np.maximum(deviation, np.minimum(margin, _MAX_MARGIN_DEVIATION)) + 1e-9
    error_overlap = np.maximum(1 - gap / (2 * error), 0.0)
    # Priority beyond the full value widens the monitored range at a lower rate.
    excess = np.maximum(priority / _FULL_PRIORITY, 1.0)
    improvement, rate = _MONITORED_IMPROVEMENT + _IMPROVEMENT_PER_PRIORITY * priority, priority / (excess * excess)
    change_overlap = np.maximum(1 - gap / (improvement * quality * (1 - quality) + 1e-9), 0.0)
    scale = error / _FULL_WEIGHT_DEVIATION
    weight = scale * scale * scale * error_overlap * error_overlap + rate * change_overlap * change_overlap
    return weight + _NEW_MODEL_WEIGHT * (margin >= NO_EVIDENCE_MARGIN)


def mix_bits(value: Any) -> Any:
    """Hash int64 values to 0 to HASH_RANGE - 1. No product overflows."""
    for _ in range(3):
        value = value & (HASH_RANGE - 1)
        value = (value ^ (value >> 16)) * 0x45D9F3B
    return (value ^ (value >> 16)) & (HASH_RANGE - 1)


def compute_draw_score(weight: Any, model_hash: Any) -> Any:
    """Divide `weight` by an approximately exponential variate. The highest score is then a draw by weight.

    Requests that share their variates mostly draw the same model. A small firm uses few sets of them, so that its
    explored rows reach the minimum count of a cell, while different firms still cover all models.
    """
    uniform = (model_hash + 0.5) / HASH_RANGE
    return weight * np.sqrt(uniform) / (1 - uniform)
