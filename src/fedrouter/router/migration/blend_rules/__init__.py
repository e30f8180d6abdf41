"""How releases up to 0.3.4 applied blends of format versions 1 to 3. Only the replay of their audit logs uses this.

Recorded decisions depend on every bit of these results, so the arithmetic of this package must not change.
"""

from dataclasses import replace

import msgspec
import numpy as np
import xxhash

from fedrouter.formats.table import EXTENDED_FORMAT_VERSION, TableData
from fedrouter.policy.table.blend import Blend
from fedrouter.policy.table.exploration import select_firm_bonuses
from fedrouter.router.migration.blend_rules.costs import apply_prices, correct_costs
from fedrouter.router.migration.blend_rules.predictions import predict_rows
from fedrouter.router.migration.blend_rules.quality import correct_quality
from fedrouter.router.migration.blend_rules.risk import RISK_SETTINGS, add_preference_errors
from fedrouter.router.migration.blend_rules.version_1 import correct_arrays

LAST_AUDIT_FORMAT_VERSION = 4


def apply_released_rules(table: TableData, blend: Blend) -> TableData:
    header, predictions = msgspec.structs.replace(table.header, blend_digest=blend.digest), predict_rows(table, blend)
    if blend.details is None:
        return TableData(header, correct_arrays(table, predictions))
    versions = blend.details.table_versions
    period_row_count = int(np.unique(versions[versions > 0], return_counts=True)[1].max(initial=0))
    seed = xxhash.xxh32_intdigest(min(map(bytes, blend.queries), default=b""))
    bonuses = select_firm_bonuses(table.arrays.monitoring_bonuses, period_row_count, seed)
    header = msgspec.structs.replace(header, format_version=max(header.format_version, EXTENDED_FORMAT_VERSION))
    table = TableData(header, replace(table.arrays, monitoring_bonuses=bonuses))
    details = blend.details.select_rows(predictions.blend_rows)
    table, errors = correct_quality(table, predictions, details, RISK_SETTINGS[blend.format_version])
    table = apply_prices(correct_costs(table, predictions, details, blend.header.prices), blend.header.prices)
    return add_preference_errors(table, blend, errors, period_row_count)
