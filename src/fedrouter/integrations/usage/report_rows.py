"""A month's totals and their sums as arrays, because a large firm has too many for an object each."""

import collections
import itertools
import operator
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Any, cast, overload

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.firm_store.usage_totals import UsageTotal
from fedrouter.formats.usage import Outcome
from fedrouter.integrations.usage.spellings import SPELLED_NAMES, choose_spellings, fold_spelling

LABEL_NAMES = ("model", "client", "matter", "user", "team")
_COUNT_NAMES = ("call_count", "estimated_count", "input_tokens", "cached_tokens", "output_tokens", "grade_count")
_AMOUNT_NAMES = ("cost", "quality_sum")
_TEXT_NAMES, _SUM_NAMES = (*LABEL_NAMES, "outcome"), (*_COUNT_NAMES, *_AMOUNT_NAMES)
# A text is stored as its index in a list.
_TOTAL_DTYPE = np.dtype(
    [(name, np.int32) for name in _TEXT_NAMES]
    + [(name, np.int64) for name in _COUNT_NAMES]
    + [(name, np.float64) for name in (*_AMOUNT_NAMES, "saving")]
)
_PAGE_ROW_COUNT = 4096


class ReportRow(msgspec.Struct, frozen=True):
    """`saving` is what the tokens of the row's answers would have cost on the baseline model, less `cost`.

    A judge's call, or a call without an answer, counts in every sum but `request_count`.
    """

    model: str
    client: str
    matter: str
    request_count: int
    estimated_count: int
    input_tokens: int
    cached_tokens: int
    output_tokens: int
    cost: float
    saving: float | None
    user: str
    team: str
    grade_count: int
    quality_sum: float


class ReportRows(Sequence[ReportRow]):
    """Creates each row when it is read. `columns` has the fields of ReportRow, and lacks `saving` if that is None."""

    def __init__(self, columns: dict[str, NDArray[Any]], texts: NDArray[np.object_]) -> None:
        self._columns, self._texts = columns, texts

    def __len__(self) -> int:
        return len(self._columns["cost"])

    @overload
    def __getitem__(self, index: int) -> ReportRow: ...
    @overload
    def __getitem__(self, index: slice) -> list[ReportRow]: ...
    def __getitem__(self, index: int | slice) -> ReportRow | list[ReportRow]:
        selection = index if isinstance(index, slice) else [index]
        values = {
            name: (self._texts[column[selection]] if name in LABEL_NAMES else column[selection]).tolist()
            for name, column in self._columns.items()
        }
        rows = list(map(ReportRow, *(values.get(name, itertools.repeat(None)) for name in ReportRow.__struct_fields__)))
        return rows if isinstance(index, slice) else rows[0]

    def __iter__(self) -> Iterator[ReportRow]:
        return itertools.chain.from_iterable(self.iterate_pages())

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Sequence) and len(self) == len(other) and all(map(operator.eq, self, other))

    def iterate_pages(self) -> Iterator[list[ReportRow]]:
        return (self[start : start + _PAGE_ROW_COUNT] for start in range(0, len(self), _PAGE_ROW_COUNT))


class TotalEncoder:
    """Converts the totals that have one of `outcomes` to arrays. The text with index 0 is empty."""

    def __init__(self, outcomes: Collection[Outcome]) -> None:
        self._outcomes, self.indices = outcomes, collections.defaultdict(itertools.count(1).__next__, {"": 0})

    def encode_totals(self, totals: Sequence[UsageTotal]) -> NDArray[Any]:
        totals = [total for total in totals if total.outcome in self._outcomes]
        array = np.zeros(len(totals), _TOTAL_DTYPE)
        for name in (*_TEXT_NAMES, *_SUM_NAMES):
            values = map(operator.attrgetter(name), totals)
            array[name] = list(map(self.indices.__getitem__, values) if name in _TEXT_NAMES else values)
        return array


class TotalArray:
    """The totals of `month`, from the arrays of a TotalEncoder. All spellings of a label count as one."""

    def __init__(self, month: str, pages: list[NDArray[Any]], indices: dict[str, int]) -> None:
        self._month, self._totals, self._texts = month, np.concatenate(pages), np.array(list(indices), object)
        self._is_answer, self._has_savings = self._totals["outcome"] == indices.get("answer", -1), False
        for name in SPELLED_NAMES:
            used_indices, positions = np.unique(self._totals[name], return_inverse=True)
            labels, costs = self._texts[used_indices], np.bincount(positions, self._totals["cost"]).tolist()
            spellings = choose_spellings(dict(zip(labels, costs, strict=True)))
            self._totals[name] = np.array([indices[spellings[fold_spelling(label)]] for label in labels])[positions]

    def __len__(self) -> int:
        return len(self._totals)

    def sum_by_model(self) -> list[UsageTotal]:
        """Return a total for each model and outcome."""
        return [
            UsageTotal(self._month, model, outcome=outcome, **{name: part[name].sum().item() for name in _SUM_NAMES})
            for model, outcome, _, part in self._split_by_model()
        ]

    def set_savings(self, estimate_saving: Callable[[UsageTotal], float]) -> None:
        """`estimate_saving` gets a total of one model and outcome, whose sums are arrays."""
        for model, outcome, is_selected, part in self._split_by_model():
            sums: dict[str, Any] = {name: part[name] for name in _SUM_NAMES}
            total = UsageTotal(self._month, model, outcome=outcome, **sums)
            self._totals["saving"][is_selected], self._has_savings = estimate_saving(total), True

    def group_rows(self, label_names: Sequence[str]) -> ReportRows:
        """Return the sums by `label_names`, in descending order of cost. The other labels are empty."""
        totals, (first_indices, groups) = self._totals, self._find_groups(label_names)

        def sum_values(values: NDArray[Any]) -> NDArray[Any]:
            np.add.at(sums := np.zeros(len(first_indices), values.dtype), groups, values)
            return sums

        order = np.lexsort((first_indices, -sum_values(totals["cost"])))
        columns = {name: totals[name][first_indices[order]] * (name in label_names) for name in LABEL_NAMES}
        columns["request_count"] = sum_values(totals["call_count"] * self._is_answer)[order]
        for name in (*_SUM_NAMES[1:], *["saving"] * self._has_savings):
            columns[name] = sum_values(totals[name])[order]
        return ReportRows(columns, self._texts)

    def _find_groups(self, names: Sequence[str]) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """Return the index of each group's first total, and the group of each total."""
        first_indices, groups = np.arange(min(len(self), 1)), np.zeros(len(self), np.intp)
        for name in names:
            keys = groups * len(self._texts) + self._totals[name]
            _, first_indices, groups = np.unique(keys, return_index=True, return_inverse=True)
        return first_indices, groups

    def _split_by_model(self) -> Iterator[tuple[str, Outcome, NDArray[np.bool_], NDArray[Any]]]:
        first_indices, groups = self._find_groups(("model", "outcome"))
        for group, total in enumerate(self._totals[first_indices]):
            model, outcome = self._texts[total["model"]], cast(Outcome, self._texts[total["outcome"]])
            yield model, outcome, (is_selected := groups == group), self._totals[is_selected]
