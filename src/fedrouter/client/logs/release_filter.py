"""Decides which rows of a log a firm may use. Uploads, blends, checks and calibration all read through this."""

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.logs.config import Exclusions
from fedrouter.client.logs.labels import RowLabels
from fedrouter.client.logs.report import Problem, mark_rows
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.numerics.arrays import Array


class ReleaseFilter:
    """`is_reset` is for a ledger reset, which must learn every row that may have been released."""

    def __init__(self, exclusions: Exclusions, erased_set: ErasedSet, is_reset: bool = False) -> None:
        self._exclusions, self.erased_set, self._is_reset = exclusions, erased_set, is_reset
        self.excluded_hashes = set(exclusions.list_hashes())

    def mark_rows(self, labels: RowLabels, is_unterminated: NDArray[np.bool_]) -> NDArray[np.uint8]:
        """Return the Problem of each row that is excluded, or whose label may be cut.

        The ledger must read an erased label's rows, because it may have released them before they had the label.
        """
        row_count = len(is_unterminated)
        problems, is_erased = np.zeros(row_count, np.uint8), self.find_erased_rows(labels, None, row_count)
        if self.excluded_hashes:
            problems[labels.possible.find_rows(self.excluded_hashes)] = Problem.EXCLUDED
            problems[is_erased] = Problem.NONE
        if self._exclusions.unlabeled_rows == "exclude":
            self._mark_unlabeled_rows(labels, problems, Problem.UNLABELED)
        if self.excluded_hashes or (self.erased_set and not self._is_reset):
            # A label that is cut or still missing would match nothing.
            problem = Problem.UNLABELED if self._is_reset else Problem.INCOMPLETE_LINE
            mark_rows(problems, is_unterminated & ~is_erased, problem)
        return problems

    def find_cut_rows(self, labels: RowLabels, is_unterminated: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Return a last CSV row without a line break. A cut value would stay in its sum, and only the writer knows."""
        return is_unterminated & ~self.find_erased_rows(labels, None, len(is_unterminated)) & (not self._is_reset)

    def mark_undecided_rows(self, labels: RowLabels, problems: NDArray[np.uint8]) -> None:
        """Mark the unlabeled rows, if the firm has not said what to do with them."""
        if self._exclusions.unlabeled_rows is None:
            self._mark_unlabeled_rows(labels, problems, Problem.UNDECIDED_LABEL)

    def find_erased_rows(self, labels: RowLabels, id_hashes: Array | None, row_count: int) -> NDArray[np.bool_]:
        """Return which rows have an erased client or matter, or an erased one of `id_hashes`."""
        is_erased, erased_ids = np.zeros(row_count, np.bool_), self.erased_set.query_id_digests
        if id_hashes is not None and erased_ids:
            is_erased = erased_ids.find_members(id_hashes)
        for kind, kind_labels in labels.by_kind.items() if self.erased_set else ():
            is_erased[kind_labels.find_rows(self.erased_set.get_digests(kind))] = True
        return is_erased

    def _mark_unlabeled_rows(self, labels: RowLabels, problems: NDArray[np.uint8], problem: Problem) -> None:
        """Mark the rows that lack a kind of label of which `[exclude]` has entries, and have no erased label."""
        for kind in self._exclusions.get_labels():
            is_unlabeled = labels.by_kind[kind].find_unlabeled_rows(kind, len(problems))
            mark_rows(problems, is_unlabeled & ~self.find_erased_rows(labels, None, len(problems)), problem)
