"""Gives a specialist's centroids back the subject that other firms have too, as those firms' centroids show it.

`private_directions` compares volumes, so it also removes a shared subject that one firm asks about far more often.
See journal/bug-template-rule-raises-regret.md.
"""

from typing import NamedTuple

import numpy as np

from fedrouter.numerics.arrays import Array
from fedrouter.policy.builder.regions import MIN_REGION_FIRM_COUNT

# Another firm's centroid has the subject if its score, less this many deviations of its sampling noise, is this share
# of the specialist's typical score. For a template of one or two firms, the share was at most 0.22.
_NOISE_DEVIATION_COUNT, _MIN_SCORE_RATIO = 2.0, 0.35
# It must also be this many times the other firms' RMS score. The mean of centroids that score high by chance would
# restore a part of a weak template.
_MIN_STANDARD_SCORE = 5.0


class SharedSubject(NamedTuple):
    rows: Array  # The centroids that lose the direction.
    amounts: Array  # For each of `rows`; 1 for a typical centroid of the subject.
    source_rows: Array  # The other firms' centroids of the subject.
    source_weights: Array  # Each firm has the same total.


def find_shared_subject(scores: Array, deviations: Array, firms: Array, rows: Array) -> SharedSubject | None:
    """`scores` [N] are along a direction that is removed from `rows`, and `deviations` [N] are their sampling noise."""
    cubes = scores[rows] ** 3
    typical_score = np.copysign(np.abs(cubes).sum(), cubes.sum()) / np.sum(scores[rows] ** 2)
    ratios = scores / typical_score
    min_ratio = max(_MIN_SCORE_RATIO, _MIN_STANDARD_SCORE * np.sqrt(np.mean(np.delete(ratios, rows) ** 2)))
    is_source = ratios - _NOISE_DEVIATION_COUNT * deviations / abs(typical_score) >= min_ratio
    is_source[rows] = False
    source_counts = np.bincount(firms[is_source])
    if np.count_nonzero(source_counts) < MIN_REGION_FIRM_COUNT - 1:
        return None
    return SharedSubject(rows, ratios[rows], np.flatnonzero(is_source), 1 / source_counts[firms[is_source]])


def add_shared_subjects(centroids: Array, mean: Array, subjects: list[SharedSubject]) -> None:
    """Call this after the last removal, so that no source has a private direction of its own."""
    for rows, amounts, source_rows, source_weights in subjects:
        centroids[rows] += np.outer(amounts, np.average(centroids[source_rows] - mean, axis=0, weights=source_weights))
