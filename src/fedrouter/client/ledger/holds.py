"""Holds doubtful rows until the firm answers. A held row is in no group or cell, so either answer is still possible."""

from typing import NamedTuple

import msgspec
import numpy as np

from fedrouter.client.identity.suspected_duplicates import find_suspected_duplicates
from fedrouter.client.ledger.cells import count_current_rows
from fedrouter.client.ledger.state import (
    DATED_BIT,
    DELETED_BIT,
    NO_INDEX,
    Hold,
    HoldCause,
    HoldResolution,
    Ledger,
    LedgerHeader,
    WithholdReason,
)
from fedrouter.client.log_source import LogSource, get_row_identity, is_declared
from fedrouter.client.settings import ReleaseSettings, RowIdentity
from fedrouter.errors import ConflictError, NotFoundError
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.signatures import compute_digest
from fedrouter.numerics.arrays import Array

# These holds are about single rows, and not about those that have left the log.
_SINGLE_ROW_CAUSES = "undeclared", "near_copies", "similar_rows", "erased_text"
DECLARATION_ADVICE = (
    "If no row is ever added to the log again in a rewritten form, set append_only = true in the log config, or "
    "FEDROUTER_APPEND_ONLY=1. If rewritten rows keep their query_id or timestamp, set row_identity"
)


class LedgerSizes(NamedTuple):
    """The sizes before a pass. No later record has been released."""

    query_count: int
    evaluation_count: int
    group_count: int
    hold_count: int


def get_ledger_sizes(ledger: Ledger) -> LedgerSizes:
    return LedgerSizes(ledger.queries.count, ledger.evaluations.count, ledger.groups.count, len(ledger.header.holds))


def hold_new_queries(ledger: Ledger, sizes: LedgerSizes) -> bool:
    """Hold the doubtful queries of a pass. Return whether the log must be read again, to group the others."""
    if sizes.query_count in (0, ledger.queries.count):
        return False
    _hold_suspected_duplicates(ledger, ledger.evaluations.values["query"] >= sizes.query_count)
    return _dissolve_groups(ledger, sizes.group_count)


def _hold_suspected_duplicates(ledger: Ledger, is_new: Array) -> None:
    queries, is_withheld = ledger.evaluations.values["query"], ledger.queries.values["withhold_reasons"] > 0
    for cause, indices in find_suspected_duplicates(ledger, is_new).items():
        if len(indices := indices[~is_withheld[queries[indices]]]):
            is_withheld[queries[indices]] = True
            hold_queries(ledger, queries[indices], cause)


def hold_queries(ledger: Ledger, query_indices: Array, cause: HoldCause) -> None:
    ledger.withhold_queries(query_indices, WithholdReason.SUSPECTED_DUPLICATE)
    hold_evaluations(ledger, np.flatnonzero(np.isin(ledger.evaluations.values["query"], query_indices)), cause)
    ledger.drop_waiting_queries(np.isin(ledger.waiting_queries.values, query_indices))


def extend_step_hold(ledger: Ledger) -> None:
    """Hold the evaluations that a step of a first log has added to the held queries of earlier steps."""
    evaluations = ledger.evaluations.values
    reasons = ledger.queries.values["withhold_reasons"][evaluations["query"]]
    is_added = (reasons & WithholdReason.SUSPECTED_DUPLICATE.value > 0) & (evaluations["hold_id"] == 0)
    # No other cause holds a query of a first log.
    hold_evaluations(ledger, np.flatnonzero(is_added), "similar_rows")


def hold_evaluations(ledger: Ledger, indices: Array, cause: HoldCause) -> None:
    if not len(indices):
        return
    if cause not in _SINGLE_ROW_CAUSES:
        ledger.require_all_records("rows are held")
    evaluations, holds = ledger.evaluations.values, ledger.header.holds
    # The steps of a first log share their holds, so that the firm answers once.
    if not (hold := next((hold for hold in holds if ledger.is_later_step and hold.cause == cause), None)):
        holds.append(hold := Hold(len(holds) + 1, get_time_ms(), cause, 0, None, None))
    evaluations["hold_id"][indices] = hold.hold_id
    times_ms = evaluations["time_ms"][indices][evaluations["label_kinds"][indices] & DATED_BIT > 0].tolist()
    times_ms += [time_ms for time_ms in (hold.first_timestamp_ms, hold.last_timestamp_ms) if time_ms is not None]
    hold.first_timestamp_ms, hold.last_timestamp_ms = min(times_ms, default=None), max(times_ms, default=None)
    hold.evaluation_count += len(indices)


def describe_pending_holds(header: LedgerHeader) -> str:
    """Return what the firm must do, or an empty string."""
    if not (count := sum(hold.evaluation_count for hold in header.holds if hold.resolution is None)):
        return ""
    text = f"{count} evaluations are held, because they may be copies of other rows; see `fedrouter client holds list`"
    if _list_undeclared_holds(header):
        return f"{text}. {DECLARATION_ADVICE}"
    return text + ("" if header.row_identity else ", or set row_identity in the log config")


def _list_undeclared_holds(header: LedgerHeader) -> list[Hold]:
    return [hold for hold in header.holds if hold.cause == "undeclared" and hold.resolution is None]


def resolve_hold(ledger: Ledger, hold_id: int, resolution: HoldResolution) -> Hold:
    """Record the firm's answer. It also explains the rows that have left the log, which then cause no further hold."""
    header, evaluations = ledger.header, ledger.evaluations.values
    if not 0 < hold_id <= len(header.holds):
        raise NotFoundError(f"hold_id={hold_id} does not exist; `fedrouter client holds list` shows the holds")
    hold = header.holds[hold_id - 1]
    if hold.resolution == resolution:
        return hold
    if hold.resolution == "new":
        raise ConflictError(f"hold_id={hold_id} has resolution='new', so its rows may be uploaded; use `client erase`")
    hold.resolution = resolution
    if hold.cause not in _SINGLE_ROW_CAUSES:
        evaluations["label_kinds"][count_current_rows(ledger) == 0] |= DELETED_BIT
    indices = np.flatnonzero(evaluations["hold_id"] == hold_id)
    if resolution == "new":
        _release_evaluations(ledger, indices)
        if hold.cause == "near_copies":
            # The answer also covers the queries that these seemed to copy.
            clusters = ledger.get_query_clusters(np.arange(ledger.queries.count))
            ledger.queries.values["is_anonymous"][np.isin(clusters, clusters[evaluations["query"][indices]])] = False
    # Two copies of a ledger that get one answer stay the same ledger.
    key = header.text_key, [release.ledger_digest for release in header.releases[-1:]], hold_id, resolution
    content = msgspec.json.encode([key, len(indices), _sum_query_hashes(ledger, indices)])
    header.append_release("resolution", ledger_digest=compute_digest(content))
    return hold


def _sum_query_hashes(ledger: Ledger, indices: Array) -> list[tuple[str, int]]:
    """Return, by model, a sum that identifies the queries of the evaluations `indices`, in any order and at any score.

    A text's digest takes precedence, because a hosted embedder need not repeat a signature.
    """
    queries, models = (ledger.evaluations.values[name][indices] for name in ("query", "model"))
    texts, hashes = ledger.text_digests.values, np.zeros(ledger.queries.count, np.uint64)
    np.add.at(hashes, texts["query"], texts["hash"])
    hashes = np.where(hashes[queries] > 0, hashes[queries], ledger.signatures.values[queries].sum(axis=1))
    return sorted((ledger.header.models[model], int(hashes[models == model].sum())) for model in np.unique(models))


def apply_declarations(ledger: Ledger, source: LogSource, settings: ReleaseSettings) -> None:
    """Call this before a pass. Rows that have waited for a declaration are then checked as if they had just arrived."""
    _declare_row_identity(ledger, get_row_identity(source, settings))
    if not (is_declared(source, settings) and (holds := _list_undeclared_holds(ledger.header))):
        return
    ledger.require_all_records("held rows are declared")
    evaluations = ledger.evaluations.values
    indices = np.flatnonzero(np.isin(evaluations["hold_id"], [hold.hold_id for hold in holds]))
    _release_evaluations(ledger, indices)
    for hold in holds:
        hold.resolution = "new"
    _hold_suspected_duplicates(ledger, np.isin(evaluations["query"], evaluations["query"][indices]))


def _declare_row_identity(ledger: Ledger, row_identity: RowIdentity | None) -> None:
    """Record the firm's declaration. A new one releases the held rows that it proves new."""
    header, evaluations = ledger.header, ledger.evaluations.values
    if header.row_identity == row_identity:
        return
    ledger.require_all_records("row_identity has changed")
    # The next pass verifies every row's key.
    header.row_identity, header.segments, ledger.row_times.count = row_identity, [], 0
    if row_identity == "timestamp":
        dated = evaluations[(evaluations["label_kinds"] & DATED_BIT > 0) & (evaluations["hold_id"] == 0)]
        records = ledger.row_times.extend(len(dated))
        records["hash"], records["query"] = dated["time_ms"] + 1, dated["query"]
    if row_identity is None:
        return
    # A timestamp identifies a row, but does not show whether two rows have one query.
    ledger.queries.values["is_anonymous"] &= row_identity == "timestamp"
    for hold in (hold for hold in header.holds if hold.resolution is None):
        if hold.cause == "near_copies" and row_identity != "timestamp":
            hold.resolution = "new"
            _release_evaluations(ledger, np.flatnonzero(evaluations["hold_id"] == hold.hold_id))
        elif hold.cause not in ("undeclared", "near_copies", "replaced_model", "erased_text"):
            indices = np.flatnonzero(evaluations["hold_id"] == hold.hold_id)
            is_later_hold = evaluations["hold_id"] >= hold.hold_id
            doubtful = np.concatenate([indices[:0], *find_suspected_duplicates(ledger, is_later_hold).values()])
            is_doubtful = np.isin(evaluations["query"][indices], evaluations["query"][doubtful])
            _release_evaluations(ledger, indices[~is_doubtful])
            if is_doubtful.any():
                hold.evaluation_count = int(is_doubtful.sum())
            else:
                hold.resolution = "new"


def _release_evaluations(ledger: Ledger, indices: Array) -> None:
    evaluations = ledger.evaluations.values
    evaluations["hold_id"][indices] = 0
    reasons, queries = ledger.queries.values["withhold_reasons"], evaluations["query"][indices]
    # The cluster of a held query may have merged for lack of members, so the next pass assigns it again.
    is_ungrouped = (reasons[queries] > 0) & (ledger.queries.values["group"][queries] == NO_INDEX)
    ledger.queries.values["cluster"][queries[is_ungrouped]] = NO_INDEX
    reasons[queries] &= ~np.uint16(WithholdReason.SUSPECTED_DUPLICATE)
    # The ledger keeps no embedding of a held query.
    ledger.header.segments = []


def _dissolve_groups(ledger: Ledger, first_group: int) -> bool:
    """Undo the groups from `first_group` on if one has a held member. Return whether they had other members."""
    queries = ledger.queries.values
    is_member = queries["group"] >= first_group
    is_held = queries["withhold_reasons"] & WithholdReason.SUSPECTED_DUPLICATE.value > 0
    if not (is_member & is_held).any():
        return False
    queries["group"][is_member] = NO_INDEX
    ledger.groups.count = ledger.group_means.count = first_group
    if has_other_members := bool((is_member & ~is_held).any()):
        ledger.header.segments = []
    return has_other_members
