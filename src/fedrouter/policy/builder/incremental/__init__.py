"""What one round's table takes from the previous one."""

from collections.abc import Callable, Sequence
from concurrent.futures import Executor, Future
from dataclasses import replace
from itertools import compress

import msgspec
import numpy as np

from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.period_sums import INITIAL_PERIOD
from fedrouter.formats.table import ModelChange, TableData
from fedrouter.numerics.arrays import Array
from fedrouter.policy.builder.bills import detect_billed_changes
from fedrouter.policy.builder.evidence import Evidence, merge_periods
from fedrouter.policy.builder.incremental.changes import ChangeAnalysis
from fedrouter.policy.builder.incremental.joining import fill_missing_models
from fedrouter.policy.builder.incremental.monitoring import compute_monitoring_bonuses
from fedrouter.policy.builder.incremental.periods import list_common_periods, select_period_starts
from fedrouter.policy.builder.incremental.residuals import TableResiduals, find_regions
from fedrouter.policy.builder.incremental.reused_uploads import shift_reused_uploads
from fedrouter.policy.builder.incremental.sequential import (
    add_new_estimates,
    attach_prior,
    restore_prior,
    update_scores,
)
from fedrouter.policy.builder.regions import Metric
from fedrouter.policy.builder.screening import Fault
from fedrouter.policy.builder.screening.flags import list_billing_faults
from fedrouter.policy.builder.screening.recent import list_recent_faults
from fedrouter.policy.derivation import derive_table_data, list_billed_changes

# The update is sequential once unrouted evidence is below this share of its peak, and routed rows have replaced it.
_MIN_UNROUTED_SHARE, _MIN_ROUTED_SHARE = 0.8, 1 / 3


class IncrementalUpdate:
    """Fit a table to `evidence`, which is restated at the models' present levels, and pass it to `complete_table`.

    If `is_sequential`, that fit supplies only new models and new topics. Changes show against a table's predictions.
    `fit_first_table` supplies them for a model that returns with several periods of evidence.
    """

    def __init__(
        self,
        evidence: Evidence,
        previous: TableData | None,
        pool: Sequence[ModelSpec],
        version: int,
        fit_first_table: Callable[[], TableData],
        executor: Executor,
    ) -> None:
        self._version, self._executor = version, executor
        previous_period = previous.header.latest_period if previous else INITIAL_PERIOD
        self._latest_period = int(list_common_periods(evidence).max(initial=previous_period))
        self._first_corrected_period = (
            previous.header.first_corrected_period if previous else 0
        ) or previous_period + 1
        self._strengths, self.is_sequential = _measure_unrouted_evidence(evidence), False
        self._analysis, self.has_new_change = None, np.zeros(len(pool), bool)
        self.changes: tuple[ModelChange, ...] = ()
        self._retired_changes: tuple[ModelChange, ...] = ()
        known_changes = list_billed_changes(previous.header, pool) if previous else ()
        billed_changes = detect_billed_changes(evidence.bills, pool, known_changes, len(evidence.firm_ids), version)
        dollar_models = {model.name for model in compress(pool, ~evidence.has_token_costs)}
        self._billed_changes = tuple(change for change in billed_changes if change.model not in dollar_models)
        self._billing_faults = list(list_billing_faults(evidence.bills, pool, self._billed_changes))
        self._recent_faults: Future[list[Fault]] | None = None
        if previous:
            changes = tuple(change for change in previous.header.model_changes if not change.is_billed)
            previous = TableData(msgspec.structs.replace(previous.header, model_changes=changes), previous.arrays)
        if previous is None or not (self._latest_period or evidence.cell_periods.any() or _has_changes(previous, pool)):
            self.evidence = merge_periods(evidence, np.zeros_like(evidence.cell_models))
            if previous and evidence.is_reused.any():
                self.evidence = shift_reused_uploads(self.evidence, previous, executor)
            return
        table = derive_table_data(previous, pool, version=previous.header.version, parent_digest="")
        if _has_returning_model(table, evidence):
            table = TableData(table.header, fill_missing_models(table.arrays, fit_first_table().arrays))
        # Absent firms lower the peak too.
        firm_share = min(len(evidence.firm_ids) / max(previous.header.firm_count, 1), 1)
        peaks = np.maximum(table.arrays.unrouted_strengths * firm_share, self._strengths)
        has_lost_evidence = self._strengths.sum() < _MIN_UNROUTED_SHARE * peaks.sum()
        routed_share = np.average(evidence.cell_is_routed, weights=evidence.cell_counts)
        self.is_sequential = bool(has_lost_evidence and routed_share >= _MIN_ROUTED_SHARE)
        if self.is_sequential or not has_lost_evidence:
            self._strengths = peaks
        # The fit has lost nothing of a model whose evidence is all routed and still growing.
        sample_counts = np.rint(np.bincount(evidence.cell_models, evidence.cell_counts, len(pool)))
        self._is_adopted = (table.arrays.unrouted_strengths == 0) & (sample_counts >= table.arrays.sample_counts[-1])
        is_updated = self.is_sequential & ~self._is_adopted
        self._residuals = TableResiduals(evidence, table, self.is_sequential, executor)
        self._analysis = ChangeAnalysis(self._residuals, previous.header.models, version, is_updated, executor)
        self.changes = tuple(self._analysis.changes)
        self._recent_faults = executor.submit(list, list_recent_faults(self._residuals, self._analysis.shifts))
        # A summary from before a declared change holds bills at the replaced list prices.
        declared_versions = {change.model: change.since_version for change in self.changes if change.is_declared}
        self._billed_changes = tuple(
            change for change in self._billed_changes if change.since_version >= declared_versions.get(change.model, 0)
        )
        pool_changes = table.header.list_pool_changes()
        self._retired_changes = tuple(change for change in table.header.model_changes if change not in pool_changes)
        changed_models = [change.model for change in self.changes if change.detected_version == version]
        self.has_new_change = np.array([model.name in changed_models for model in pool])
        self.evidence = self._analysis.restate_evidence()
        if evidence.is_reused.any() and routed_share < _MIN_ROUTED_SHARE:
            self.evidence = shift_reused_uploads(self.evidence, table, executor)

    def list_faults(self) -> list[Fault]:
        return self._billing_faults + (self._recent_faults.result() if self._recent_faults else [])

    def complete_table(self, fitted: TableData, metric: Metric) -> TableData:
        arrays = fitted.arrays
        changes = self.changes + self._billed_changes + self._retired_changes
        header = msgspec.structs.replace(fitted.header, model_changes=changes, latest_period=self._latest_period)
        if self._analysis is None:
            return TableData(header, replace(arrays, unrouted_strengths=self._strengths))
        if self.is_sequential:
            table = self._correct_prior(TableData(header, arrays), self._analysis.table_steps, metric)
            header, arrays = table.header, table.arrays
        period_starts = select_period_starts(
            self._residuals.evidence, self._residuals.periods, header.first_corrected_period
        )
        bonuses = compute_monitoring_bonuses(arrays, self._residuals, self._analysis.improvement_factors)
        arrays = replace(arrays, monitoring_bonuses=bonuses, unrouted_strengths=self._strengths)
        return TableData(msgspec.structs.replace(header, period_starts=period_starts), arrays)

    def _correct_prior(self, fitted: TableData, steps: Array, metric: Metric) -> TableData:
        # Changes show against the corrected table, so that a lasting error of the prior does not pass for one.
        previous, header = restore_prior(self._residuals.table), fitted.header
        residuals = TableResiduals(self._residuals.evidence, previous, True, self._executor)
        start_versions = dict.fromkeys((model.name for model in header.models), self._first_corrected_period)
        for change in self.changes:
            if change.metric == "quality":
                start_versions[change.model] = max(start_versions[change.model], change.since_version)
        first_periods = self._residuals.periods.searchsorted([*start_versions.values()])
        occupied_regions = find_regions(previous.arrays, self.evidence.centroids, self._executor)
        is_kept = np.isin(np.arange(len(previous.arrays.region_weights)), occupied_regions)
        prior, posterior = (
            add_new_estimates(arrays, is_kept, fitted, self._is_adopted, metric)
            for arrays in update_scores(residuals, steps, first_periods)
        )
        provisional_models = tuple(
            model.name
            for model, is_new in zip(header.models, self._is_adopted, strict=True)
            if model.name in (fitted if is_new else previous).header.provisional_models
        )
        header = msgspec.structs.replace(
            header,
            provisional_models=provisional_models,
            is_sequential=True,
            first_corrected_period=self._first_corrected_period,
        )
        return TableData(header, attach_prior(posterior, prior))


def _has_changes(previous: TableData, pool: Sequence[ModelSpec]) -> bool:
    return bool(previous.header.model_changes) or previous.header.models != tuple(pool)


def _has_returning_model(table: TableData, evidence: Evidence) -> bool:
    missing_models = np.flatnonzero(table.arrays.sample_counts[-1] == 0)
    return any(len(np.unique(evidence.cell_periods[evidence.cell_models == model])) > 1 for model in missing_models)


def _measure_unrouted_evidence(evidence: Evidence) -> Array:
    """Return, per model, the sum over firms of the root of their unrouted samples, in which no firm dominates."""
    counts = np.zeros((len(evidence.firm_ids), evidence.model_count))
    sources = evidence.firms[evidence.cell_centroids], evidence.cell_models
    np.add.at(counts, sources, evidence.cell_counts * ~evidence.cell_is_routed)
    return np.asarray(np.sqrt(counts).sum(axis=0), np.float32)
