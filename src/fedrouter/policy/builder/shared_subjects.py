"""Gives a specialist's centroids back the subjects that other firms have too.

`private_directions` compares volumes, so it also removes a shared subject that one firm asks about far more often.
See journal/bug-template-rule-raises-regret.md.
"""

import numpy as np

from fedrouter.numerics.arrays import Array
from fedrouter.policy.builder.regions import MIN_REGION_FIRM_COUNT

# Another firm's centroid has the same subject, or a related one, from these shares of the specialist's typical score.
# For a template of one or two firms, the share was at most 0.22.
_MIN_EQUAL_RATIO, _MIN_RELATED_RATIO = 0.8, 0.35
# A score counts less this many deviations of its sampling noise.
_NOISE_DEVIATION_COUNT = 2.0
# It must also be this many times the other firms' RMS score. The mean of centroids that score high by chance would
# restore a part of a weak template.
_MIN_STANDARD_SCORE = 5.0
# A subject's scores have one sign. Those of a template that only a part of a removed subject has are of both signs.
_MIN_SKEW = 0.8


class SharedSubjects:
    """Records the directions that are removed from the centroids of `firms` [N]."""

    def __init__(self, firms: Array) -> None:
        self._firms, self._has_private_direction = firms, np.zeros(firms.max() + 1, np.bool_)
        # For each direction: the rows that lose it, their score ratios, and the other firms' rows of its subject.
        self._subjects: list[tuple[Array, Array, Array]] = []

    def record_removal(self, rows: Array, scores: Array, deviations: Array) -> None:
        """`scores` [N] are along a direction that `rows` lose, and `deviations` [N] are their sampling noise."""
        firms, cubes = self._firms, scores[rows] ** 3
        typical_score = np.copysign(np.abs(cubes).sum(), cubes.sum()) / np.sum(scores[rows] ** 2)
        ratios = scores / typical_score
        bounds = ratios - _NOISE_DEVIATION_COUNT * deviations / abs(typical_score)
        bounds[bounds < _MIN_STANDARD_SCORE * np.sqrt(np.mean(np.delete(ratios, rows) ** 2))] = 0
        is_subject = abs(cubes.sum()) >= _MIN_SKEW * np.abs(cubes).sum()
        if not is_subject or len(np.unique(firms[bounds >= _MIN_EQUAL_RATIO])) < MIN_REGION_FIRM_COUNT:
            self._has_private_direction[firms[rows]] = True
        bounds[rows] = 0
        if firms[rows[0]] == firms[rows[-1]]:
            # The nearest other firm may be the second one with a template.
            bounds[firms == firms[bounds.argmax()]] = 0
        source_rows = np.flatnonzero(bounds >= _MIN_RELATED_RATIO)
        if len(np.unique(firms[source_rows])) >= MIN_REGION_FIRM_COUNT - 1:
            self._subjects.append((rows, ratios[rows], source_rows))

    def restore_subjects(self, centroids: Array, originals: Array, mean: Array) -> None:
        """Give `originals` back to each firm that has lost only subjects of three firms.

        Any direction of another firm may hold a part of its template, so it gets the other firms' mean of the subject.
        """
        firms, is_private = self._firms, self._has_private_direction[self._firms]
        np.copyto(centroids, originals, where=~is_private[:, None])
        for rows, ratios, source_rows in self._subjects:
            weights = 1 / np.bincount(firms[source_rows])[firms[source_rows]]
            subject = np.average(centroids[source_rows] - mean, axis=0, weights=weights)
            centroids[rows] += np.outer(ratios * is_private[rows], subject)
