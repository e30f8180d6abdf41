"""Converts ledgers of earlier format versions, whose records have only the leading fields of the current ones."""

import msgspec
import numpy as np

from fedrouter.client.identity.feedback_copies import FeedbackCopies
from fedrouter.client.ledger.cells import count_current_rows, record_logged_values
from fedrouter.client.ledger.holds import hold_queries
from fedrouter.client.ledger.price_spans import STATED, record_spans
from fedrouter.client.ledger.retirement import add_feedback_copies, find_erased_queries, find_feedback_pairs
from fedrouter.client.ledger.state import (
    CELL_DTYPE,
    DATED_BIT,
    EVALUATION_DTYPE,
    FEEDBACK_BIT,
    LOG_BIT,
    NO_INDEX,
    QUERY_DTYPE,
    ROW_DTYPE,
    UNKNOWN_LABEL_BIT,
    UNKNOWN_ROW_COUNT,
    UNVERIFIED_PRICE_BIT,
    GrowableArray,
    Ledger,
    LedgerHeader,
    WithholdReason,
    is_feedback_only,
)
from fedrouter.client.ledger.token_sums import mark_shared_queries
from fedrouter.formats.erasure_log import ErasedSet, ErasureEntry
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.identifiers import Identifier
from fedrouter.numerics.arrays import Array

LEDGER_FORMAT_VERSION = 9
# Up to version 6, a cell had one span and one price factor for all its members.
_CELL_FIELDS = [*CELL_DTYPE.descr[:12], ("span_ms", "<2i8"), ("price_factor", "<f8"), *CELL_DTYPE.descr[12:]]
# Array name -> its current dtype, its earlier fields, and the number of those by format version.
_RECORD_TYPES = {
    "queries": (QUERY_DTYPE, QUERY_DTYPE.descr, dict.fromkeys(range(1, 9), 6)),
    "evaluations": (EVALUATION_DTYPE, EVALUATION_DTYPE.descr, {1: 8, 2: 13, 3: 19, 4: 21, 5: 21, 6: 22}),
    "rows": (ROW_DTYPE, ROW_DTYPE.descr, {1: 3, 2: 4, 3: 6, 4: 6, 5: 7}),
    "cells": (CELL_DTYPE, _CELL_FIELDS, {1: 7, 2: 10, 3: 12, 4: 12, 5: 14, 6: 18}),
}
# Up to version 4, `withhold_reasons` was a flag, and `is_anonymous` held an index of the first reason.
_REASONS_BY_CAUSE = np.array(
    [
        *(WithholdReason.BARRED_BEFORE_UPGRADE, WithholdReason.ERASED, WithholdReason.LEDGER_RESET),
        *(WithholdReason.SUSPECTED_DUPLICATE, WithholdReason.ABSENT_AT_EMBEDDER_CHANGE),
    ],
    np.uint16,
)


class EarlierHeader(LedgerHeader):
    """Decodes an earlier header, and `restrictions.json`. The second list also held the erased texts."""

    erased_hashes: tuple[int, ...] = ()
    erased_decision_hashes: tuple[int, ...] = ()


def upgrade_header(old_header: EarlierHeader) -> LedgerHeader:
    header = msgspec.convert(msgspec.structs.asdict(old_header), LedgerHeader)
    identifiers = frozenset(Identifier("untyped", digest) for digest in old_header.erased_hashes)
    digests = frozenset(old_header.erased_decision_hashes)
    header.add_erasures(
        [ErasureEntry(identifiers=identifiers), ErasureEntry(decision_digests=digests, text_digests=digests)]
    )
    return header


def create_empty_ledger(header: LedgerHeader, format_version: int) -> Ledger:
    """Return a ledger with the record types of `format_version`. Fill it, then call `upgrade_ledger`."""
    ledger = Ledger(header)
    for name, (_, fields, field_counts) in _RECORD_TYPES.items():
        if format_version in field_counts:
            setattr(ledger, name, GrowableArray(fields[: field_counts[format_version]]))
    return ledger


def upgrade_ledger(ledger: Ledger, format_version: int) -> None:
    old_cells = ledger.cells.values
    for name, (dtype, _, field_counts) in _RECORD_TYPES.items():
        if format_version not in field_counts:
            continue
        old_records, array = getattr(ledger, name).values, GrowableArray(dtype)
        names = [field for field in old_records.dtype.names if field in (dtype.names or ())]
        array.replace(np.zeros(len(old_records), dtype))
        array.values[names] = old_records[names]
        setattr(ledger, name, array)
    # Version 8 has only added the hold causes "undeclared" and "erased_text", and the packed fields of an erasure.
    # Version 9 has only added `word_digest`.
    if format_version >= 7:
        return
    if format_version < 6:
        # The next pass reads the whole log again, for the new fields.
        ledger.header.segments = []
    if format_version < 5:
        _upgrade_to_version_5(ledger, format_version)
    _fill_version_7_fields(ledger, old_cells if format_version >= 5 else None)


def _fill_version_7_fields(ledger: Ledger, old_cells: Array | None) -> None:
    """`old_cells` have the recorded prices, if any. `verify_price_factors` completes those."""
    evaluations, queries = ledger.evaluations.values, ledger.queries.values
    record_spans(ledger, 0, get_time_ms())
    members, evaluations["price_factor"] = np.flatnonzero(evaluations["row_count"] > 0), 1
    evaluations["price_factor"][members] = np.nan
    if old_cells is not None:
        prices = old_cells[["span_ms", "price_factor"]][evaluations["cell"][members]]
        evaluations["price_factor"][members], is_stated = prices["price_factor"], prices["span_ms"][:, 0] == STATED
        evaluations["span_ms"][members[is_stated]], members = STATED, members[~is_stated]
    evaluations["label_kinds"][members] |= UNVERIFIED_PRICE_BIT
    queries["is_anonymous"] = ledger.header.row_identity != "embedding"
    for identified in (ledger.query_ids.values, ledger.text_digests.values, evaluations[is_feedback_only(evaluations)]):
        queries["is_anonymous"][identified["query"]] = False


def _upgrade_to_version_5(ledger: Ledger, format_version: int) -> None:
    rows = ledger.rows.values
    if format_version >= 3:
        # This position held the logged cost, beside one at the registered price.
        rows["cost"] = rows["cached_tokens"]
    rows["cached_tokens"] = rows["output_tokens"] = np.nan
    if format_version < 3:
        _fill_version_3_fields(ledger, format_version)
    _fill_version_5_fields(ledger)


def _fill_version_5_fields(ledger: Ledger) -> None:
    evaluations, queries = ledger.evaluations.values, ledger.queries.values
    reasons = np.where(queries["withhold_reasons"], _REASONS_BY_CAUSE[queries["is_anonymous"]], 0)
    queries["withhold_reasons"], queries["is_anonymous"] = reasons, False
    # The time of a pass also passes for a timestamp. Its rows share it, so it identifies none.
    is_version_time = (evaluations["is_routed"] > 0) & (evaluations["time_ms"] == evaluations["period"])
    evaluations["label_kinds"][~is_version_time] |= DATED_BIT
    _fill_cost_fields(ledger)
    _recover_decision_hashes(ledger)
    if len(suspects := np.flatnonzero(reasons == WithholdReason.SUSPECTED_DUPLICATE)):
        _hold_suspected_duplicates(ledger, suspects)


def _fill_cost_fields(ledger: Ledger) -> None:
    """A cell that has sent dollars never gets token sums, whose difference from those could be a single row's."""
    evaluations = ledger.evaluations.values
    evaluations["cached_tokens"] = evaluations["output_tokens"] = np.where(evaluations["row_count"] > 0, np.nan, 0)


def _recover_decision_hashes(ledger: Ledger) -> None:
    """Record the query IDs by which release 0.3.1 erased queries, but which it did not store."""
    header, queries, query_ids = ledger.header, ledger.queries.values, ledger.query_ids.values
    if not (is_unexplained := queries["withhold_reasons"] == WithholdReason.ERASED).any():
        return
    tagged_queries = find_erased_queries(ledger, ErasedSet(header.erasures))
    # A query that was withheld as the other record of a request may be another client's.
    is_unexplained[np.append(tagged_queries, find_feedback_pairs(ledger, tagged_queries)[1])] = False
    # A query's second ID can be another client's, and an ID of several queries is a reused one.
    is_unexplained &= np.bincount(query_ids["query"], minlength=len(queries)) == 1
    is_selected = is_unexplained[query_ids["query"]]
    hashes = np.setdiff1d(query_ids["hash"][is_selected], query_ids["hash"][~is_selected])
    header.add_erasures([ErasureEntry(decision_digests=frozenset(hashes.tolist()))])


def _hold_suspected_duplicates(ledger: Ledger, suspects: Array) -> None:
    """Only a query's first reason was recorded, so each other one that may apply is set before its hold can end."""
    queries, evaluations, groups = ledger.queries.values, ledger.evaluations.values, ledger.groups.values
    erased_queries = add_feedback_copies(ledger, find_erased_queries(ledger, ErasedSet(ledger.header.erasures)))
    ledger.withhold_queries(np.intersect1d(suspects, erased_queries), WithholdReason.ERASED)
    ledger.withhold_queries(FeedbackCopies(ledger).find_copies(suspects), WithholdReason.DUPLICATE)
    if any(release.kind == "reset" for release in ledger.header.releases):
        ledger.withhold_queries(suspects, WithholdReason.LEDGER_RESET)
    suspects = suspects[queries["withhold_reasons"][suspects] == WithholdReason.SUSPECTED_DUPLICATE]
    # Their groups were retired in the pass that made them, so the members can join others.
    own_groups = np.unique(queries["group"][suspects])
    own_groups = own_groups[own_groups >= 0]
    queries["group"][np.isin(queries["group"], own_groups[groups["first_sequence"][own_groups] == 0])] = NO_INDEX
    is_logged = np.isin(evaluations["query"], suspects) & (evaluations["label_kinds"] & FEEDBACK_BIT == 0)
    evaluations["label_kinds"][is_logged] |= LOG_BIT
    hold_queries(ledger, suspects, "before_upgrade")


def _fill_version_3_fields(ledger: Ledger, format_version: int) -> None:
    evaluations = ledger.evaluations.values
    if format_version == 1:
        evaluations["offsets"] = ledger.cells.values["offsets"] = np.nan
        evaluations["input_tokens"][evaluations["row_count"] > 0] = np.nan
    # These costs are divided by a price factor if one was in force. The next pass replaces those of present rows.
    evaluations["logged_quality"], evaluations["logged_cost"] = evaluations["quality"], evaluations["cost"]
    record_logged_values(ledger)
    evaluations["frozen_logged_cost"] = np.nan
    evaluations["oldest_time_seconds"] = np.minimum(evaluations["time_ms"] // 1000, 2**32 - 1)
    is_labeled = np.isin(evaluations["query"], ledger.clients_and_matters.values["query"])
    evaluations["label_kinds"][is_labeled] = UNKNOWN_LABEL_BIT
    has_all_rows = evaluations["row_count"] == count_current_rows(ledger)
    evaluations["row_count"][is_labeled & has_all_rows & _has_equal_rows(ledger)] = UNKNOWN_ROW_COUNT
    mark_shared_queries(ledger)


def _has_equal_rows(ledger: Ledger) -> Array:
    """Return which evaluations have two rows with the same score and cost, as a row and its label copy had."""
    rows = ledger.rows.values
    rows = rows[np.lexsort((rows["cost"], rows["quality"], rows["evaluation"]))][["evaluation", "quality", "cost"]]
    return np.isin(np.arange(ledger.evaluations.count), rows["evaluation"][1:][rows[1:] == rows[:-1]])
