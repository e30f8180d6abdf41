"""The blend: a shared table corrected, inside a firm, by its errors on a sample of the firm's log.

A blend holds rows and no region, so it applies to any table of its embedding space. This package uses only operations
that round identically on every CPU, in a fixed order, so audit replay reproduces its decisions. A change to its
arithmetic therefore needs a new format version of the audit log. See journal/firm-posterior.md.
"""

from dataclasses import replace

import msgspec
import numpy as np
import xxhash
from threadpoolctl import threadpool_limits

from fedrouter.errors import InvalidInputError
from fedrouter.formats.table import EXTENDED_FORMAT_VERSION, TableData
from fedrouter.policy.table.blend.costs import correct_costs
from fedrouter.policy.table.blend.outdated_grades import find_current_grades, find_valid_grades
from fedrouter.policy.table.blend.posterior import Grades, compute_prior, fit_posterior
from fedrouter.policy.table.blend.predictions import Predictions, predict_rows
from fedrouter.policy.table.blend.rows import Blend, BlendHeader, RowDetails, load_blend
from fedrouter.policy.table.blend.stated_prices import apply_prices, price_unlisted_models
from fedrouter.policy.table.blend.topics import add_preferences
from fedrouter.policy.table.blend.uncertainty import add_uncertainty, find_deferred_rows
from fedrouter.policy.table.exploration import select_firm_bonuses

__all__ = ["Blend", "BlendHeader", "RowDetails", "apply_blend", "load_blend"]


def apply_blend(
    table: TableData, blend: Blend, has_audit_6_rules: bool = False, has_audit_7_costs: bool = False
) -> TableData:
    """Return `table` with the firm's preferences, margins, costs and own prices. The version stays the same.

    `has_audit_6_rules` replays audit logs of format version 6, whose blends had no slope and deferred no rows.
    `has_audit_7_costs` replays those up to version 7, whose blends took earlier, shorter prompts for a discount.
    """
    with threadpool_limits(1):
        table, rows, grades = apply_costs(table, blend, has_audit_7_costs)
        return _apply_grades(blend, table, rows, grades, has_audit_6_rules) if len(blend.quality) else table


def _apply_grades(
    blend: Blend, table: TableData, rows: Predictions, grades: Grades, has_audit_6_rules: bool
) -> TableData:
    versions = blend.get_details().table_versions
    period_row_count = int(np.unique(versions[versions > 0], return_counts=True)[1].max(initial=0))
    # A minimum over the rows seldom changes, so the firm monitors the same models for several rounds.
    seed = xxhash.xxh32_intdigest(min(map(bytes, blend.queries), default=b""))
    arrays = replace(
        table.arrays, monitoring_bonuses=select_firm_bonuses(table.arrays.monitoring_bonuses, period_row_count, seed)
    )
    prior, routed_count = compute_prior(table), int(grades.is_routed.sum())
    posterior = fit_posterior(prior, grades, may_have_slope=not has_audit_6_rules)
    if not has_audit_6_rules and (is_deferred := find_deferred_rows(prior, posterior)).any():
        full_means, rows, grades = posterior.means, rows.select_rows(~is_deferred), grades.select_rows(~is_deferred)
        posterior = fit_posterior(prior, grades)
        # The deferred rows attract only exploration, which confirms or refutes them.
        gains = np.maximum(full_means - posterior.means, 0).astype(np.float32)
        arrays = replace(arrays, monitoring_bonuses=arrays.monitoring_bonuses + gains)
    if not posterior.row_counts.any():
        return TableData(table.header, arrays)
    is_current = find_current_grades(table, rows, blend.get_details().select_rows(rows.blend_rows))
    current = posterior._replace(
        gradients=posterior.gradients * is_current, precisions=posterior.precisions * is_current
    )
    arrays = add_preferences(arrays, current, blend.queries[rows.blend_rows], rows.table_rows)
    region_counts = np.zeros(arrays.quality_margins.shape, np.intp)
    np.add.at(region_counts, (rows.table_rows, rows.models), current.precisions > 0)
    table = TableData(table.header, arrays)
    return add_uncertainty(table, blend, posterior, region_counts, routed_count, period_row_count)


def apply_costs(
    table: TableData, blend: Blend, has_audit_7_costs: bool = False
) -> tuple[TableData, Predictions, Grades]:
    """Return `table` with the firm's costs, and the result of `select_grades`."""
    table.header.embedding_space.check_match(blend.header.embedding_space, "the blend")
    if table.header.blend_digest:
        raise InvalidInputError(f"table already has blend_digest={table.header.blend_digest}, expected a shared table")
    predictions = predict_rows(table, blend)
    details = blend.get_details().select_rows(predictions.blend_rows)
    format_version = max(table.header.format_version, EXTENDED_FORMAT_VERSION)
    header = msgspec.structs.replace(table.header, blend_digest=blend.digest, format_version=format_version)
    shared, prices = TableData(header, table.arrays), blend.header.prices
    table = apply_prices(correct_costs(shared, predictions, details, prices, has_audit_7_costs), prices)
    table = price_unlisted_models(table, shared, predictions, details, prices)
    return table, *select_grades(table, blend, predictions)


def select_grades(table: TableData, blend: Blend, predictions: Predictions) -> tuple[Predictions, Grades]:
    """Return the rows that no reported change in their model's quality has outdated."""
    details = blend.get_details().select_rows(predictions.blend_rows)
    is_current = find_valid_grades(table, predictions, details)
    rows, is_routed = predictions.select_rows(is_current), details.table_versions[is_current] > 0
    return rows, Grades(rows.models, rows.predicted_quality, rows.observed_quality, is_routed)
