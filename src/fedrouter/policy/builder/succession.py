"""What one round's table takes from the previous one, apart from the regions of absent firms."""

from collections.abc import Sequence
from concurrent.futures import Executor
from dataclasses import replace

import msgspec
import numpy as np

from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.period_sums import INITIAL_PERIOD
from fedrouter.formats.table import TableData
from fedrouter.numerics.arrays import Array
from fedrouter.policy.builder.changes import ChangeAnalysis
from fedrouter.policy.builder.evidence import Evidence, list_common_periods, merge_periods
from fedrouter.policy.builder.regions import Metric
from fedrouter.policy.builder.residuals import TableResiduals
from fedrouter.policy.builder.sequential import add_new_regions, adopt_models, update_scores

# The update is sequential once unrouted evidence is below this share of its peak, and routed rows have replaced it.
_MIN_UNROUTED_SHARE, _MIN_ROUTED_SHARE = 0.8, 1 / 3


class Succession:
    """Fit a table to `evidence`, which is restated at the models' present levels, and pass it to `complete_table`.

    If `is_sequential`, that fit supplies only new models and new topics.
    """

    def __init__(
        self,
        evidence: Evidence,
        previous: TableData | None,
        pool: Sequence[ModelSpec],
        version: int,
        executor: Executor,
    ) -> None:
        self._previous_period = previous.header.latest_period if previous else INITIAL_PERIOD
        self._latest_period = int(list_common_periods(evidence).max(initial=self._previous_period))
        recent_counts = evidence.cell_counts * (
            evidence.cell_periods > np.clip(self._latest_period - 1, INITIAL_PERIOD, self._previous_period)
        )
        self._recent_counts = np.bincount(evidence.cell_models, recent_counts, len(pool)).astype(np.float32)
        self._strengths, self.is_sequential = _measure_unrouted_evidence(evidence), False
        self._analysis = None
        if previous is None or (self._latest_period == INITIAL_PERIOD and not _has_changes(previous, pool)):
            self.evidence = merge_periods(evidence, np.zeros_like(evidence.cell_models))
            return
        self._residuals = TableResiduals(evidence, previous, pool, executor)
        # Absent firms lower the peak too.
        firm_share = min(len(evidence.firm_ids) / max(previous.header.firm_count, 1), 1)
        peaks = np.maximum(self._residuals.table.arrays.unrouted_strengths * firm_share, self._strengths)
        has_lost_evidence = self._strengths.sum() < _MIN_UNROUTED_SHARE * peaks.sum()
        routed_share = np.average(evidence.cell_is_routed, weights=evidence.cell_counts)
        self.is_sequential = bool(has_lost_evidence and routed_share >= _MIN_ROUTED_SHARE)
        if self.is_sequential or not has_lost_evidence:
            self._strengths = peaks
        self._analysis = ChangeAnalysis(
            evidence, self._residuals, previous.header.models, version, self.is_sequential, executor
        )
        self.evidence = self._analysis.restate_evidence()

    def complete_table(self, fitted: TableData, metric: Metric) -> TableData:
        changes, arrays = tuple(self._analysis.changes if self._analysis else ()), fitted.arrays
        header = msgspec.structs.replace(fitted.header, model_changes=changes, latest_period=self._latest_period)
        if self._analysis and self.is_sequential:
            previous, periods = self._residuals.table, self._residuals.periods
            first_period = int(periods.searchsorted(self._previous_period, "right"))
            arrays = update_scores(
                self._residuals, self._analysis.table_steps, first_period, fitted.arrays.input_token_costs
            )
            # The fit has lost nothing of a model whose evidence is all routed and still growing.
            is_adopted = (arrays.unrouted_strengths == 0) & (
                fitted.arrays.sample_counts[-1] >= arrays.sample_counts[-1]
            )
            arrays = adopt_models(arrays, fitted.arrays, is_adopted)
            arrays = add_new_regions(TableData(header, arrays), fitted.arrays, metric)
            provisional_models = tuple(
                model.name
                for model, is_new in zip(header.models, is_adopted, strict=True)
                if model.name in (fitted if is_new else previous).header.provisional_models
            )
            header = msgspec.structs.replace(header, provisional_models=provisional_models, is_sequential=True)
        return TableData(
            header, replace(arrays, recent_sample_counts=self._recent_counts, unrouted_strengths=self._strengths)
        )


def _has_changes(previous: TableData, pool: Sequence[ModelSpec]) -> bool:
    return bool(previous.header.model_changes) or previous.header.models != tuple(pool)


def _measure_unrouted_evidence(evidence: Evidence) -> Array:
    """Return, per model, the sum over firms of the root of their unrouted samples, in which no firm dominates."""
    counts = np.zeros((len(evidence.firm_ids), evidence.model_count))
    sources = evidence.firms[evidence.cell_centroids], evidence.cell_models
    np.add.at(counts, sources, evidence.cell_counts * ~evidence.cell_is_routed)
    return np.asarray(np.sqrt(counts).sum(axis=0), np.float32)
