"""Detects changes in a model's quality or cost, and restates older evidence at the model's present level.

A table records only when a model changed. Where and by how much is estimated anew in each round, so no evidence
counts twice, and evidence that has left the uploads has no effect. See journal/learning-in-operation.md.
"""

from collections.abc import Sequence
from concurrent.futures import Executor
from dataclasses import replace
from functools import partial
from itertools import chain

import msgspec
import numpy as np
from scipy.special import expit

from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.table import ModelChange
from fedrouter.numerics.arrays import Array
from fedrouter.policy.builder.bills import FULL_PAYER_COUNT
from fedrouter.policy.builder.evidence import Evidence, merge_periods
from fedrouter.policy.builder.incremental.contrasts import COST, QUALITY, ContrastFunction, Metric, PeriodComparison
from fedrouter.policy.builder.incremental.residuals import TableResiduals
from fedrouter.policy.builder.settings import FALSE_POSITIVE_RATE

# An unchanged model's Bayes factor reaches 1 / p with at most probability p, however often it is computed.
_MIN_RECORDED_LOG_BAYES_FACTOR = -np.log(FALSE_POSITIVE_RATE)
# The prior odds of a change. One with too little evidence for a record is applied in proportion to its probability.
_CHANGE_LOG_ODDS = np.log(0.07)
# Log Bayes factors, and the largest steps of such a change at them. A small step brings an improved model the traffic
# that settles the question, and costs little if it is wrong.
_UNRECORDED_STEP_LIMITS = (0.0, 4.0, 7.0), (0.2, 0.45, 1.1)
# The latest improvement is applied at this many standard errors above its estimate: feedback soon corrects an overrated
# model, but not an underrated one. A standard error counts as at most the second number times the step.
_OPTIMISM, _MAX_RELATIVE_ERROR = 2.0, 1 / 3
# The most deviating firms add at most this much evidence, and alter the size of a change by at most this share.
_MAX_TRIMMED_LOG_BAYES_FACTOR, _MAX_TRIMMED_STEP_SHARE = 3.0, 0.3
# Most of the tolerance cancels between routed periods that no change separates. See journal/cadence.md.
_ROUTED_TOLERANCE_FACTOR = 0.4
_MAX_CHANGES_PER_MODEL = 8
_MAX_CANDIDATE_COUNT = 48


class ChangeAnalysis:
    """Compares the latest periods with the earlier ones or, for a quality that `is_sequential`, with the table.

    `changes` lists every recorded change. `table_steps` [2, model_count, topic_count] are the changes of quality and
    of cost that a sequential update must add to the previous table's scores. `improvement_factors` [model_count,
    window_count] are the Bayes factors for an improvement that is not recorded.
    """

    def __init__(
        self,
        residuals: TableResiduals,
        previous_pool: Sequence[ModelSpec],
        version: int,
        is_sequential: Array,
        executor: Executor,
    ) -> None:
        evidence, self._residuals, topics = residuals.evidence, residuals, residuals.topics
        is_candidate = np.zeros((evidence.model_count, len(residuals.periods)), np.bool_)
        is_candidate[evidence.cell_models, residuals.cell_periods] = True
        is_candidate[:, 0] = False
        self.shifts = np.zeros((2, evidence.model_count, len(residuals.periods), len(topics.query_shares)))
        self.table_steps = np.zeros_like(self.shifts[:, :, 0])
        self.improvement_factors = np.zeros((evidence.model_count, len(topics.scan.priors)))

        def analyze_model(index: int, comparison: PeriodComparison, model: int) -> _ModelHistory:
            candidates = np.flatnonzero(is_candidate[model])[-_MAX_CANDIDATE_COUNT:].tolist()
            history = _ModelHistory(residuals, comparison, model, version)
            if comparison.metric is COST:
                self.table_steps[index, model] = history.record_price_change(previous_pool, candidates)
            if is_sequential[model] and comparison.metric is QUALITY:
                self.table_steps[index, model] = history.compare_with_table(candidates)
            else:
                history.compare_with_earlier_periods(candidates)
            return history

        def analyze_metric(index: int, metric: Metric) -> list[ModelChange]:
            comparison, changes = residuals.compare_periods(metric, topics.region_topics), []
            unmixed_comparison = None
            if metric is QUALITY and residuals.is_overstated.any():
                unmixed_comparison = residuals.compare_periods(metric, topics.region_topics, omits_overstated=True)
            for model in range(evidence.model_count):
                history = analyze_model(index, comparison, model)
                # Overstated cells can show a loss, but a gain must show without them.
                gains = self.table_steps[index, model] - history.shifts[0]
                if unmixed_comparison and gains @ topics.query_shares > 0:
                    history = analyze_model(index, unmixed_comparison, model)
                if metric is QUALITY:
                    self.improvement_factors[model] = history.increase_factors
                self.shifts[index, model] = history.shifts
                changes += history.changes
            return changes

        self.changes = list(chain(*executor.map(analyze_metric, range(2), (QUALITY, COST))))

    def restate_evidence(self) -> Evidence:
        """Return the evidence at the models' present levels, with its periods merged between changes of quality."""
        evidence, residuals = self._residuals.evidence, self._residuals
        names = [model.name for model in residuals.table.header.models]
        cells = evidence.cell_models, residuals.cell_periods
        epochs = np.zeros(self.shifts.shape[1:3], np.intp)
        for change in self.changes:
            epochs[names.index(change.model), residuals.periods >= change.since_version] += change.metric == "quality"
        quality_shifts, cost_shifts = self.shifts[:, *cells, residuals.topics.region_topics[residuals.cell_regions]]
        evidence = replace(
            evidence,
            cell_quality_offsets=evidence.cell_quality_offsets + quality_shifts,
            cell_costs=evidence.cell_costs * np.exp(-cost_shifts),
            cell_cost_offsets=evidence.cell_cost_offsets + cost_shifts * (evidence.cell_dollars > 0),
        )
        return merge_periods(evidence, epochs[cells])


class _ModelHistory:
    """One model's `changes` in one metric, in order, and its past minus its present scores, `shifts` [period, topic].

    Periods are indices into `residuals.periods`.
    """

    def __init__(self, residuals: TableResiduals, comparison: PeriodComparison, model: int, version: int) -> None:
        self._comparison, self._model, self._version = comparison, model, version
        self._table, self._periods, self._topics = residuals.table, residuals.periods, residuals.topics
        self._key = self._table.header.models[model].name, comparison.metric.name
        self.changes = [entry for entry in self._table.header.model_changes if (entry.model, entry.metric) == self._key]
        self.shifts = np.zeros((len(self._periods), len(self._topics.query_shares)))
        self.increase_factors: Array = np.zeros_like(self._topics.scan.priors)

    def record_price_change(self, previous_pool: Sequence[ModelSpec], candidates: list[int]) -> float:
        """Record list prices that were replaced without a PriceChange. Return the logarithm of the cost's factor."""
        arrays, new = self._table.arrays, self._table.header.models[self._model]
        old = next((model for model in previous_pool if model.name == new.name), new)
        prices = [(old.input_price, new.input_price), (old.output_price, new.output_price)]
        ratios = [new_price / old_price if old_price and new_price else 1.0 for old_price, new_price in prices]
        if ratios == [1, 1]:
            return 0.0
        parts = arrays.typical_input_tokens[-1] * arrays.input_token_costs[self._model], arrays.costs[-1, self._model]
        step = float(np.log(np.average(ratios, weights=np.add(parts, 1e-30))))
        since_version = self._table.header.version + 1
        # The operator may have entered the prices some rounds late.
        for period in reversed(candidates):
            if self.changes and self._periods[period] < self.changes[-1].since_version:
                break
            if not self._shows_steps(range(period, period + 1), step):
                break
            since_version = int(self._periods[period])
        change = self._describe_change(since_version, self._version, np.full(self.shifts.shape[1], step), True)
        self._record_change(change)
        # Token costs are at the new prices already. Only a blend needs their change, to tell outdated bills.
        return 0.0 if arrays.has_token_costs[self._model] else step

    def compare_with_earlier_periods(self, candidates: list[int]) -> None:
        """Estimate the recorded changes, and add further ones until none is significant."""
        for _ in range(len(candidates) + 1):
            self._estimate_changes()
            known_periods = self._periods.searchsorted([0, *(change.since_version for change in self.changes)])
            candidates = [period for period in candidates if period not in known_periods]
            compare = partial(self._comparison.compare_periods, self._model, shifts=self.shifts)
            first = int(known_periods.max()) + 1
            later = [period for period in candidates if period > first]
            tests = [compare(first, period, tolerance_factor=_ROUTED_TOLERANCE_FACTOR) for period in later]
            strict = self._select_change(later, tests)
            period, steps, is_significant = self._select_change(candidates, [compare(0, entry) for entry in candidates])
            # A doubtful gain in quality from the stricter comparison is mostly noise.
            is_larger = self._comparison.metric is COST and np.abs(strict[1]).sum() > np.abs(steps).sum()
            if not is_significant and (strict[2] or is_larger):
                period, steps, is_significant = strict
            if not is_significant:
                self.shifts[:period] -= steps
                return
            candidates.remove(period)
            self._record_change(self._describe_change(int(self._periods[period]), self._version, steps))

    def compare_with_table(self, candidates: list[int]) -> Array:
        """Test for a change of quality that the table lacks, and return its steps."""
        first_version = max((change.since_version for change in self.changes), default=0)
        candidates = [period for period in candidates if self._periods[period] >= first_version]
        spans = [range(period, len(self._periods)) for period in candidates]
        variances = self._topics.variances[:, self._model]
        tests = [self._comparison.compare_with_table(self._model, span, variances) for span in spans]
        period, steps, is_significant = self._select_change(candidates, tests)
        if is_significant:
            change = self._describe_change(int(self._periods[period]), self._version, steps)
            if self.changes and change.since_version <= self.changes[-1].detected_version:
                # It corrects the first estimate of the latest change.
                latest = self.changes.pop()
                change = msgspec.structs.replace(latest, size=latest.size + change.size)
            elif self._shows_steps(range(candidates[0], period), steps):
                # The table was wrong before `period` too, so the model has not changed.
                return steps
            self._record_change(change)
        # The table would keep a doubtful step, which a new fit estimates again in each round.
        return steps * is_significant

    def _shows_steps(self, periods: range, steps: Array | float) -> bool:
        """Return whether the results of `periods` are clearly more likely with `steps` added to the table."""
        levels = self._comparison.compare_with_table(self._model, periods)(True)
        return bool(levels.precisions @ ((levels.differences - steps / 2) * steps) > 1)

    def _record_change(self, change: ModelChange) -> None:
        self.changes = sorted([*self.changes, change], key=lambda entry: entry.since_version)[-_MAX_CHANGES_PER_MODEL:]

    def _select_change(self, candidates: list[int], tests: list[ContrastFunction]) -> tuple[int, Array, bool]:
        """Return the first period and the expected steps of the most probable change, and whether to record it."""
        scan, log_factors = self._topics.scan, []
        self.increase_factors[:] = 0
        for compute_contrast in tests:
            contrast = compute_contrast(False)
            self.increase_factors = np.maximum(self.increase_factors, scan.compute_increase_factors(contrast))
            if (log_factor := scan.compute_log_bayes_factor(contrast)) > 0:
                window = scan.find_window(contrast)
                trimmed_log_factor = scan.compute_log_bayes_factor(compute_contrast(window), window)
                log_factor = min(log_factor, trimmed_log_factor + _MAX_TRIMMED_LOG_BAYES_FACTOR)
            log_factors.append(log_factor)
        if max(log_factors, default=0) <= 0:
            return 0, np.zeros(self.shifts.shape[1]), False
        best = int(np.argmax(log_factors))
        steps = expit(_CHANGE_LOG_ODDS + log_factors[best]) * self._estimate_steps(tests[best])
        if self._comparison.metric is COST and steps @ self._topics.query_shares < 0:
            # A few firms that still pay in full show that the others have a new discount.
            starts = self._periods.searchsorted([0, *(change.since_version for change in self.changes)])
            periods = int(starts[starts < candidates[best]].max(initial=0)), candidates[best]
            if self._comparison.count_unchanged_firms(self._model, periods[0], periods[1], steps) >= FULL_PAYER_COUNT:
                return 0, np.zeros_like(steps), False
        # People chose the first logs' models, often by a query's difficulty, so all later periods can differ from them.
        is_after_first_logs = candidates[best] == 1 and self._comparison.metric is QUALITY
        if log_factors[best] >= _MIN_RECORDED_LOG_BAYES_FACTOR * (1 + is_after_first_logs):
            return candidates[best], steps, True
        limit = np.interp(log_factors[best], *_UNRECORDED_STEP_LIMITS)
        # A doubtful loss of quality would take away the traffic that can confirm or refute it.
        has_recorded_loss = any(change.size < 0 for change in self.changes[-1:])
        may_decrease = self._comparison.metric is COST or has_recorded_loss or is_after_first_logs
        return candidates[best], np.clip(steps, -limit * may_decrease, limit), False

    def _estimate_changes(self) -> None:
        """Align the periods between two changes with all later ones, beginning with the latest."""
        self.shifts[:] = 0
        periods = self._periods.searchsorted([0, *(change.since_version for change in self.changes)]).tolist()
        for index, change in reversed(list(enumerate(self.changes))):
            first_period, period = periods[index : index + 2]
            if change.is_declared:
                self.shifts[:period] -= np.log1p(change.size) * (not self._table.arrays.has_token_costs[self._model])
            elif first_period < period < len(self._periods):
                is_in_table = change.detected_version != self._version
                compare = partial(
                    self._comparison.compare_periods, self._model, shifts=self.shifts, is_in_table=is_in_table
                )
                tests = [compare(first_period, period)]
                # A loss shows in routed rows, and the tolerance for the first logs would shrink its step.
                if change.metric == "quality" and change.size < 0 and first_period + 1 < period:
                    tests.append(compare(first_period + 1, period, tolerance_factor=_ROUTED_TOLERANCE_FACTOR))
                steps = self._estimate_steps(max(tests, key=lambda test: test(False).precisions.sum()))
                self.shifts[:period] -= steps
                self.changes[index] = self._describe_change(change.since_version, change.detected_version, steps)

    def _estimate_steps(self, compute_contrast: ContrastFunction) -> Array:
        contrast = compute_contrast(False)
        full, trimmed = map(self._topics.scan.estimate_shifts, (contrast, compute_contrast(True)))
        limits = _MAX_TRIMMED_STEP_SHARE * np.abs(trimmed)
        steps = np.clip(full, trimmed - limits, trimmed + limits)
        relative_error = (contrast.precisions @ steps**2 + _MAX_RELATIVE_ERROR**-2) ** -0.5
        gains = np.maximum(steps, 0) * (self._comparison.metric is QUALITY and not self.shifts.any())
        return np.asarray(steps + _OPTIMISM * relative_error * gains)

    def _describe_change(
        self, since_version: int, detected_version: int, steps: Array, is_declared: bool = False
    ) -> ModelChange:
        """A topic counts as changed if its step is at least half of the typical step."""
        (name, metric), shares, quality = self._key, self._topics.query_shares, self._topics.quality[:, self._model]
        shares = shares * (np.abs(steps) >= np.average(np.abs(steps), weights=shares * steps**2 + 1e-30) / 2)
        # The table predates a new change, and reflects an older one.
        scores = QUALITY.link(quality) - steps * (detected_version != self._version)
        sizes = expit(scores + steps) - expit(scores) if metric == "quality" else np.expm1(steps)
        return ModelChange(
            model=name,
            metric=metric,
            since_version=since_version,
            detected_version=detected_version,
            size=float(np.average(sizes, weights=shares)),
            query_share=round(float(shares.sum()), 3),
            is_declared=is_declared,
        )
