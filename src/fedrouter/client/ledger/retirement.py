"""Decides which groups and cells the next release holds.

Erasure is permanent. Every other retirement is decided anew in each pass: releasing a frozen sum again reveals
nothing, so a pass over an incomplete or wrong log loses no evidence.

Routed rows hold only the chosen model, so they cannot replace the rows that a rotation drops. In a ledger that has
any, or if the firm sets `expired_round_count`, the released sums of the oldest rows therefore expire instead of
retiring: they stay in the uploads, outside the totals. See journal/expiring-logs.md.
"""

from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.feedback_copies import FeedbackCopies
from fedrouter.client.identity.key_table import MAX_DUPLICATE_DISTANCE
from fedrouter.client.identity.missing_queries import MissingQueries
from fedrouter.client.ledger.renamed_models import list_moved_evaluations
from fedrouter.client.ledger.state import (
    CELL_DTYPE,
    LABEL_BITS,
    NO_INDEX,
    UNKNOWN_LABEL_BIT,
    GrowableArray,
    Ledger,
    WithholdReason,
    is_in_last_release,
)
from fedrouter.embedders.text_digest import apply_digest_key
from fedrouter.formats.erasure_log import ErasedSet, ErasureEntry
from fedrouter.formats.identifiers import Identifier, IdentifierKind
from fedrouter.formats.packed_sets import merge_digests
from fedrouter.numerics.arrays import Array

_ABSENT_ROWS_PER_REMAINING_ROW = 2
_MIN_ROTATED_ROW_COUNT = 20


class Liveness(NamedTuple):
    """The groups or cells that are not retired, and those of them whose rows were rotated out of the log."""

    is_live: NDArray[np.bool_]
    is_expired: NDArray[np.bool_]


def find_tagged_queries(table: GrowableArray, hashes: Collection[int]) -> NDArray[np.intp]:
    """Return the queries with one of `hashes` in `table`, one of the ledger's identifier tables."""
    records = table.values
    return np.unique(records["query"][merge_digests(hashes).find_members(records["hash"])]).astype(np.intp)


def find_erased_queries(ledger: Ledger, erased_set: ErasedSet) -> NDArray[np.intp]:
    """Return the queries that had a row with an erased query ID, client or matter, or that have an erased text."""
    digests = apply_digest_key(erased_set.text_fingerprints.values, ledger.header.text_key)
    queries = (
        find_tagged_queries(ledger.query_ids, erased_set.get_digests("query_id")),
        find_tagged_queries(ledger.clients_and_matters, erased_set.all_digests),
        find_tagged_queries(ledger.text_digests, digests),
    )
    return np.unique(np.concatenate(queries))


def find_known_identifiers(ledger: Ledger, identifiers: Collection[Identifier]) -> frozenset[Identifier]:
    """Return those of `identifiers` that a row of the ledger had."""
    digests = np.array([digest for _, digest in identifiers], np.uint64)
    columns = ledger.query_ids.values["hash"], ledger.clients_and_matters.values["hash"]
    ids, labels = (set(column[np.isin(column, digests)].tolist()) for column in columns)
    return frozenset(
        Identifier(kind, digest)
        for kind, digest in identifiers
        if digest in labels or (digest in ids and kind not in LABEL_BITS)
    )


def find_frozen_sums(ledger: Ledger, query_indices: Array) -> tuple[Array, Array]:
    """Return the indices of the groups and of the cells that hold one of the queries."""
    is_selected, evaluations = np.zeros(ledger.queries.count, np.bool_), ledger.evaluations.values
    is_selected[query_indices] = True
    groups = np.unique(ledger.queries.values["group"][query_indices])
    cells = np.unique(evaluations["cell"][is_selected[evaluations["query"]]])
    return groups[groups >= 0], cells[cells >= 0]


def erase_frozen_sums(ledger: Ledger, query_indices: Array) -> None:
    """Retire forever every group and cell that holds one of the queries."""
    groups, cells = find_frozen_sums(ledger, query_indices)
    ledger.groups.values["is_erased"][groups] = True
    ledger.group_means.values[groups] = 0
    ledger.cells.values["is_erased"][cells] = True
    ledger.drop_waiting_queries(np.isin(ledger.waiting_queries.values, query_indices))


def find_feedback_pairs(ledger: Ledger, query_indices: Array) -> Array:
    """Return pairs [2, n]: one of `query_indices`, and a query that may be the other record of its request."""
    indices = np.flatnonzero(np.isin(ledger.evaluations.values["query"], query_indices))
    return FeedbackCopies(ledger).find_pairs(indices)


def add_feedback_copies(ledger: Ledger, query_indices: Array) -> Array:
    """Return `query_indices` and the queries under which the feedback or the log has the same requests.

    A query of another client counts only within MAX_DUPLICATE_DISTANCE, as it does in the query index.
    It is another's only if it has every kind of label that the query of `query_indices` has, and shares no label.
    """
    pairs, signatures = find_feedback_pairs(ledger, query_indices), ledger.signatures.values
    is_copy = np.bitwise_count(signatures[pairs[0]] ^ signatures[pairs[1]]).sum(axis=1) <= MAX_DUPLICATE_DISTANCE
    evaluations, kinds = ledger.evaluations.values, np.zeros(ledger.queries.count, np.int64)
    np.bitwise_or.at(kinds, evaluations["query"], evaluations["label_kinds"] & sum(LABEL_BITS.values()))
    is_copy |= (kinds[pairs[0]] & ~kinds[pairs[1]] != 0) | (kinds[pairs[0]] & LABEL_BITS["client"] == 0)
    distant_pairs, records = pairs[:, ~is_copy], ledger.clients_and_matters.values
    labels: defaultdict[int, set[int]] = defaultdict(set)
    for value, query in records[np.isin(records["query"], distant_pairs)].tolist():
        labels[query].add(value)
    is_copy[~is_copy] = [not labels[own].isdisjoint(labels[other]) for own, other in distant_pairs.T]
    return np.union1d(query_indices, pairs[1, is_copy])


def add_erased_copies(ledger: Ledger, query_indices: Array) -> Array:
    """Return `query_indices`, the repeats that only a declared key tells from them, and all their feedback copies.

    A repeat is within MAX_DUPLICATE_DISTANCE and has no other text, like a later row that counts as an erased query.
    """
    signatures, has_text = ledger.signatures.values, np.zeros(ledger.signatures.count, np.bool_)
    has_text[ledger.text_digests.values["query"]] = True
    is_erased, parts = np.zeros_like(has_text), [query_indices]
    is_erased[query_indices] = True
    for is_source, is_candidate in ((is_erased, ~has_text), (is_erased & ~has_text, has_text)):
        if is_source.any() and len(candidates := np.flatnonzero(is_candidate & ~is_erased)):
            search = MissingQueries(signatures, is_source, None)
            candidates = candidates[search.create_neighbor_filter()(signatures)[candidates]]
            matches = search.find_nearest_queries(signatures[candidates], MAX_DUPLICATE_DISTANCE)
            parts.append(candidates[matches != NO_INDEX])
    return add_feedback_copies(ledger, np.concatenate(parts))


def record_erased_digests(ledger: Ledger, keyed_digests: Array) -> None:
    """Add an erasure entry for the texts that none has, such as those of rows that were unread at the erasure."""
    header = ledger.header
    known_digests = ErasedSet(header.erasures).text_fingerprints.values
    new_digests = np.setdiff1d(
        keyed_digests, np.append(known_digests, apply_digest_key(known_digests, header.text_key))
    )
    header.add_erasures([ErasureEntry().add_texts(new_digests[new_digests != 0], [header.text_key])])


def withdraw_queries(ledger: Ledger, query_indices: Array, reason: WithholdReason) -> None:
    """Call `erase_frozen_sums`, and keep the queries out of all later sums too."""
    if reason == WithholdReason.ERASED and len(query_indices):
        records = ledger.text_digests.values
        record_erased_digests(ledger, records["hash"][np.isin(records["query"], query_indices)])
        query_indices = add_erased_copies(ledger, query_indices)
        # It would confirm a guess of the words, and only a member of a new sum needs it.
        ledger.queries.values["word_digest"][query_indices] = 0
    ledger.withhold_queries(query_indices, reason)
    erase_frozen_sums(ledger, query_indices)


def count_absent_passes(ledger: Ledger, row_counts: Array) -> None:
    """Update, once per pass, the number of consecutive passes in which each evaluation had no row."""
    counts = ledger.evaluations.values["absent_pass_count"]
    max_count, header = np.iinfo(counts.dtype).max, ledger.header
    counts[:] = np.where(row_counts > 0, 0, np.minimum(counts, max_count - 1) + 1)
    if kinds := [kind for kind, count in header.passes_since_erasure.items() if count == 0]:
        # A row that was deleted around an erasure may have got the erased label first. Its return restores the bit.
        evaluations, moved_evaluations = ledger.evaluations.values, list_moved_evaluations(ledger)
        is_rotated = _find_rotated_evaluations(evaluations, moved_evaluations)
        is_deleted = (counts == 1) & ~(is_rotated & (np.count_nonzero(is_rotated) >= _MIN_ROTATED_ROW_COUNT))
        is_deleted[moved_evaluations[0]] = False
        evaluations["label_kinds"][is_deleted] &= ~np.uint32(
            sum(LABEL_BITS[kind] for kind in kinds) | UNKNOWN_LABEL_BIT
        )
    header.passes_since_erasure = {
        kind: min(count + 1, max_count) for kind, count in header.passes_since_erasure.items()
    }


def find_unlabeled_evaluations(ledger: Ledger, kind: IdentifierKind) -> NDArray[np.bool_]:
    """Return the evaluations of which no row had a label of `kind`."""
    return np.asarray(ledger.evaluations.values["label_kinds"] & (LABEL_BITS[kind] | UNKNOWN_LABEL_BIT) == 0)


def find_unattributed_evaluations(ledger: Ledger, required_kinds: Collection[IdentifierKind]) -> NDArray[np.bool_]:
    """Return the unlabeled evaluations whose rows left the log before an erasure or exclusion could be applied to them.

    Such a row may have got the erased label after the last pass that read it.
    """
    counts = ledger.evaluations.values["absent_pass_count"]
    is_unattributed = np.zeros(len(counts), np.bool_)
    for kind, min_count in (ledger.header.passes_since_erasure | dict.fromkeys(required_kinds, 1)).items():
        is_unattributed |= find_unlabeled_evaluations(ledger, kind) & (counts >= min_count)
    return is_unattributed


class LogCoverage:
    """Which evaluations and queries the log still has, and which of the others a rotation dropped.

    A sum retires if it is erased, if a member is too old or unattributed, or if most members are deleted or edited.
    A settled sum is in the totals, and does not count as live.
    `required_kinds` are the kinds of label without which a row may not be released.
    """

    def __init__(
        self,
        ledger: Ledger,
        is_edited: Array,
        is_discarded: Array,
        min_time_ms: int,
        expired_round_count: int | None,
        required_kinds: Collection[IdentifierKind],
    ) -> None:
        self._ledger, self.is_edited, self._min_time_ms = ledger, is_edited, min_time_ms
        self.is_discarded = is_discarded
        self.is_too_old = ledger.evaluations.values["oldest_time_seconds"] < min_time_ms // 1000
        absent_pass_counts = ledger.evaluations.values["absent_pass_count"]
        self.is_evaluation_present = absent_pass_counts == 0
        self._moved_evaluations = list_moved_evaluations(ledger)
        self.is_evaluation_rotated = _find_rotated_evaluations(ledger.evaluations.values, self._moved_evaluations)
        if expired_round_count is None:
            self.is_evaluation_rotated &= ledger.evaluations.values["is_routed"].any()
        else:
            self.is_evaluation_rotated &= absent_pass_counts <= expired_round_count
        self.is_query_present = self._find_queries(self.is_evaluation_present)
        self._is_query_rotated = self._find_queries(self.is_evaluation_rotated)
        self._is_unattributed = find_unattributed_evaluations(ledger, required_kinds)

    def classify_groups(self) -> Liveness:
        queries = self._ledger.queries.values
        is_withheld = queries["time_seconds"] < self._min_time_ms // 1000
        # A query that the log still has belongs to the owner of that row too.
        is_withheld |= self._find_queries(self._is_unattributed) & ~self.is_query_present
        groups = self._ledger.groups.values
        liveness = _classify_sums(groups, queries["group"], self.is_query_present, self._is_query_rotated, is_withheld)
        for flags in liveness:
            flags[: self._ledger.totals.settled_group_count] = False
        liveness.is_live[self._find_copied_groups()] = False
        return liveness

    def _find_copied_groups(self) -> NDArray[np.bool_]:
        """Return the unreleased groups in which most members are held as near copies: the mean may be one query."""
        ledger, groups = self._ledger, self._ledger.groups.values
        if not (hold_ids := [hold.hold_id for hold in ledger.header.holds if hold.cause == "near_copies"]):
            return np.zeros(len(groups), np.bool_)
        is_held = self._find_queries(np.isin(ledger.evaluations.values["hold_id"], hold_ids))
        held_groups = ledger.queries.values["group"][is_held]
        held_counts = np.bincount(held_groups[held_groups >= 0], minlength=len(groups))
        return np.asarray((2 * held_counts > groups["size"]) & (groups["first_sequence"] == 0))

    def classify_cells(self) -> Liveness:
        evaluations, cells = self._ledger.evaluations.values, self._ledger.cells.values
        is_unchanged = self.is_evaluation_present & ~self.is_edited
        is_withheld = self.is_too_old | self._is_unattributed
        is_live, is_expired = _classify_sums(
            cells, evaluations["cell"], is_unchanged, self.is_evaluation_rotated, is_withheld
        )
        # A cell of which exactly half the rows have moved to another model would be live under both models.
        old_cells, new_cells = evaluations["cell"][self._moved_evaluations]
        ranks = np.arange(len(cells)) - len(cells) * is_expired
        is_replaced = is_live[new_cells] & (ranks[new_cells] > ranks[old_cells])
        is_live &= 2 * np.bincount(old_cells[is_replaced], minlength=len(cells)) < np.maximum(cells["size"], 1)
        is_live &= self._ledger.find_unsettled_cells()
        return Liveness(is_live, is_live & is_expired)

    def _find_queries(self, is_evaluation_selected: Array) -> NDArray[np.bool_]:
        is_selected = np.zeros(self._ledger.queries.count, np.bool_)
        is_selected[self._ledger.evaluations.values["query"][is_evaluation_selected]] = True
        return is_selected


def _find_rotated_evaluations(evaluations: Array, moved_evaluations: Array) -> NDArray[np.bool_]:
    """Return the absent evaluations before the point in time that best separates the absent from the present ones.

    A row that has moved to another model counts once, at the time of its first evaluation.
    """
    is_absent, (old_indices, new_indices) = evaluations["absent_pass_count"] > 0, moved_evaluations
    if not is_absent.any():
        return np.asarray(is_absent)
    keys = np.arange(len(evaluations)), evaluations["time_ms"].copy(), evaluations["period"].copy()
    for values in keys:
        np.minimum.at(values, new_indices, values[old_indices])
    # Few rows of a rotated span remain, such as those of a query that was asked again.
    weights = np.where(is_absent, 1, -_ABSENT_ROWS_PER_REMAINING_ROW)
    weights[old_indices] = 0
    order, is_rotated = np.lexsort(keys), np.zeros_like(is_absent)
    is_rotated[order[: np.append(0, np.cumsum(weights[order])).argmax()]] = True
    return np.asarray(is_rotated & (weights > 0))


def _classify_sums(
    records: Array, memberships: Array, is_present: Array, is_rotated: Array, is_withheld: Array
) -> Liveness:
    """`memberships` holds each member's index into `records`, or a negative value."""
    bins = np.maximum(memberships + 1, 0, dtype=np.intp)
    # Few members are absent or withheld.
    member_counts, absent_counts, lost_counts, withheld_counts = (
        np.bincount(part, minlength=len(records) + 1)[1:]
        for part in (bins, bins[~is_present], bins[~(is_present | is_rotated)], bins[is_withheld])
    )
    present_counts, retained_counts = member_counts - absent_counts, member_counts - lost_counts
    is_allowed = (records["is_erased"] == 0) & (withheld_counts == 0)
    is_in_log = 2 * present_counts >= member_counts
    was_live = is_in_last_release(records) | (records.dtype == CELL_DTYPE and records["is_suspended"] > 0)
    is_expired = ~is_in_log & (2 * retained_counts >= member_counts) & was_live
    return Liveness(is_allowed & (is_in_log | is_expired), is_allowed & is_expired)
