"""Directs exploration to the models and topics in which a silent improvement would otherwise go unnoticed.

See journal/routing-exploration.md.
"""

import numpy as np

from fedrouter.formats.table import TableArrays
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.grouping import combine_keys
from fedrouter.policy.builder.incremental.residuals import TableResiduals, find_new_topics, find_regions
from fedrouter.policy.table.exploration import FOLLOW_UP_BONUS

# With one period, a bonus and the count that it causes would oscillate.
_PERIOD_COUNT = 2
# A firm adds at most this many evaluations per period and model, because a change must show in several firms.
_MAX_FIRM_SAMPLE_COUNT = 100
# Added to a window's evaluations per period. It bounds the expected delay of a detection.
_PRIOR_SAMPLE_COUNT = 30
# A bonus saturates at _MAX_BONUS logits, and is half of that at this value of an evaluation.
_HALF_BONUS_VALUE, _MAX_BONUS, _BONUS_STEP = 0.25, 0.9, 1 / 32
# A topic is followed up if its Bayes factor for an improvement and its bonus exceed these.
_MIN_FOLLOW_UP_FACTOR, _MIN_FOLLOW_UP_BONUS = 2.0, 0.8
# A larger cooperative needs no more rows than one with this many evaluations per period. It monitors fewer regions.
_SUFFICIENT_PERIOD_SIZE = 25_000
# A model with almost no evaluations is too far behind for these bonuses. One such model gets _PROBE_BONUS in regions
# with _PROBED_SAMPLE_COUNT evaluations per period in all, if those are at most _MAX_PROBED_SHARE of the traffic.
_PROBE_BONUS, _PROBED_SAMPLE_COUNT, _MAX_PROBED_SHARE = 4.0, 5000, 0.04


def compute_monitoring_bonuses(arrays: TableArrays, residuals: TableResiduals, bayes_factors: Array) -> Array:
    """Return logits [K + 1, M] for the new `arrays`. `bayes_factors` [M, window_count] are for an improvement.

    An unnoticed improvement loses utility for a time that is inversely proportional to the model's evaluations in its
    window. The derivative of that expected loss is the value of one more evaluation.
    """
    topics, windows = residuals.topics, residuals.topics.scan.windows
    counts, period_size = _count_recent_evaluations(residuals)
    weights = topics.scan.priors * np.sqrt(windows @ topics.query_shares) * min(period_size, _SUFFICIENT_PERIOD_SIZE)
    values = windows.T @ ((1 + bayes_factors.T) * weights[:, None] / (windows @ counts + _PRIOR_SAMPLE_COUNT) ** 2)
    bonuses = np.rint(_MAX_BONUS * values / (values + _HALF_BONUS_VALUE) / _BONUS_STEP) * _BONUS_STEP
    is_suspected = (bayes_factors * topics.scan.priors @ windows).T > _MIN_FOLLOW_UP_FACTOR
    bonuses[is_suspected & (bonuses > _MIN_FOLLOW_UP_BONUS)] = FOLLOW_UP_BONUS
    centers = arrays.region_centers.astype(np.float32)
    bonuses = bonuses[topics.region_topics[regions := find_regions(residuals.table.arrays, centers)]]
    # In a topic that the previous table lacks, only other topics vouch for a model with few evaluations.
    is_new_topic = find_new_topics(residuals.table.arrays, centers, regions)
    bonuses[is_new_topic[:, None] & (arrays.sample_counts[:-1] < _PRIOR_SAMPLE_COUNT)] = FOLLOW_UP_BONUS

    # In a random order of the regions, `positions` is the share of the traffic up to the middle of each.
    rng, positions = np.random.default_rng(residuals.periods[-1]), -arrays.region_weights / 2
    order = rng.permutation(len(positions))
    positions[order] += arrays.region_weights[order].cumsum()
    bonuses[positions**2 * period_size > _SUFFICIENT_PERIOD_SIZE] = 0
    unobserved_models = np.flatnonzero(counts.sum(axis=0) < _PRIOR_SAMPLE_COUNT)
    if len(unobserved_models) and _MAX_PROBED_SHARE * period_size >= _PROBED_SAMPLE_COUNT:
        is_probed = positions <= max(_PROBED_SAMPLE_COUNT / period_size, positions.min())
        bonuses[is_probed, rng.choice(unobserved_models)] = _PROBE_BONUS
    return np.pad(bonuses, ((0, 1), (0, 0))).astype(np.float32)


def _count_recent_evaluations(residuals: TableResiduals) -> tuple[Array, float]:
    """Return the evaluations per period: [topic_count, M] with each firm's capped, and in all."""
    evidence, period_count = residuals.evidence, np.clip(len(residuals.periods) - 1, 1, _PERIOD_COUNT)
    is_recent = residuals.cell_periods >= max(len(residuals.periods) - period_count, 1)
    counts, topic_counts = evidence.cell_counts * is_recent / period_count, np.zeros(residuals.topics.quality.shape)
    sources = combine_keys([evidence.firms[evidence.cell_centroids], evidence.cell_models])
    cells = residuals.topics.region_topics[residuals.cell_regions], evidence.cell_models
    np.add.at(topic_counts, cells, counts / (1 + np.bincount(sources, counts)[sources] / _MAX_FIRM_SAMPLE_COUNT))
    return topic_counts, float(counts.sum())
