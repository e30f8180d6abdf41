"""Which model an exploring request gets: the eligible one with the highest utility plus bonus.

A bonus is the utility that one more grade of the model is worth. It is stated in logits, and a decision multiplies it
by `quality * (1 - quality)`, to which a grade's information is proportional. See journal/routing-exploration.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.table import EXTENDED_FORMAT_VERSION, NO_EVIDENCE_MARGIN, TableData
from fedrouter.policy.table.reference import apply_quality_link

# A model without evidence outranks all others.
_NEW_MODEL_BONUS = 1e9
# The bonus for an estimate's error grows with its cube, and equals the error at this standard deviation of quality.
_UNIT_DEVIATION = 0.15
# A wider margin expresses distrust of the evidence, and no larger error.
_MAX_MARGIN_DEVIATION = 0.15
_MIN_DERIVATIVE = 0.1
# The monitoring bonus of a model that has probably improved.
FOLLOW_UP_BONUS = 1.5
# From this many graded rows per period on, a firm monitors all models.
_FULL_MONITORING_ROW_COUNT = 600
# This many times as many small firms take part in a follow-up.
_FOLLOW_UP_FIRM_FACTOR = 4


def compute_bonuses(table: TableData) -> NDArray[np.float32]:
    """Return the bonuses [K + 1, M]. In format version 2 they are the margins, which a decision does not multiply."""
    arrays, margins = table.arrays, table.arrays.quality_margins
    if table.header.format_version < EXTENDED_FORMAT_VERSION:
        return margins
    errors = np.maximum(arrays.quality_deviations, np.minimum(margins, _MAX_MARGIN_DEVIATION))
    quality = apply_quality_link(arrays.quality_scores)
    error_bonuses = (
        errors * np.square(errors / _UNIT_DEVIATION) / (np.maximum(quality * (1 - quality), _MIN_DERIVATIVE))
    )
    # Several models without evidence are assigned to the regions in round-robin order.
    is_new = margins >= NO_EVIDENCE_MARGIN
    ranks = is_new.cumsum(axis=1)
    is_assigned = ranks == 1 + np.arange(len(ranks))[:, None] % np.maximum(ranks[:, -1:], 1)
    new_bonuses = _NEW_MODEL_BONUS * np.where(is_assigned, _NEW_MODEL_BONUS, 1)
    return np.where(is_new, new_bonuses, np.maximum(error_bonuses, arrays.monitoring_bonuses)).astype(np.float32)


def select_firm_bonuses(bonuses: NDArray[np.float32], period_row_count: int, seed: int) -> NDArray[np.float32]:
    """Return a firm's part of the monitoring `bonuses`. A small firm takes few models, so that its rows fill cells."""
    model_count, ratio = bonuses.shape[1], period_row_count / _FULL_MONITORING_ROW_COUNT
    positions = (np.arange(model_count) / model_count + seed / 2**32) % 1
    shares = ratio * ratio * np.where(bonuses == FOLLOW_UP_BONUS, _FOLLOW_UP_FIRM_FACTOR, 1)
    return np.asarray(bonuses * (positions < shares))
