"""Decides when totals can stand for the records that a pass does not load. See journal/round-cost.md.

A pass over a partial ledger gives the result of one over the whole ledger, or raises PartialLedgerError.
"""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import partial

import msgspec
import numpy as np
import xxhash

from fedrouter.client.identity.encoding import compute_signatures
from fedrouter.client.identity.key_index import create_key_filter
from fedrouter.client.identity.missing_queries import MissingQueries
from fedrouter.client.identity.row_identifier import key_text_digests
from fedrouter.client.identity.suspected_duplicates import list_witnesses
from fedrouter.client.ledger.partial import PartialLedger, find_changed_records
from fedrouter.client.ledger.price_spans import list_paid_prices
from fedrouter.client.ledger.registration import find_present_queries
from fedrouter.client.ledger.renamed_models import list_moved_evaluations
from fedrouter.client.ledger.retirement import Liveness, LogCoverage
from fedrouter.client.ledger.state import (
    EDITED_BIT,
    NO_INDEX,
    VALUE_FIELDS,
    Ledger,
    Totals,
)
from fedrouter.client.log_source import DescribedLogSource, LogBatch, LogSource
from fedrouter.client.summarize.segments import LogRead
from fedrouter.client.summarize.windows import read_windows
from fedrouter.client.summarize.withheld import count_unsent_evaluations
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.period_sums import SumFlag, has_flag
from fedrouter.numerics.arrays import Array

# The new rows of a partial pass are in memory at once.
_MAX_EMBEDDING_SIZE = 512 << 20
# A pass over the whole ledger deletes the rows of departed segments.
_MAX_DROPPED_ROW_SHARE, _MAX_DROPPED_SEGMENT_COUNT = 0.25, 4096


def hash_conditions(*values: object) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.json.encode(values))


def count_records(ledger: Ledger) -> Counter[str]:
    """Return the numbers for the whole ledger, after `count_absent_passes`."""
    counts = Counter(ledger.totals.unloaded_counts)
    counts.update(
        queries=ledger.queries.count,
        evaluations=ledger.evaluations.count,
        rows=ledger.count_log_rows(),
        present_queries=int(np.count_nonzero(find_present_queries(ledger))),
        absent_evaluations=int(np.count_nonzero(ledger.evaluations.values["absent_pass_count"])),
    )
    return counts


def load_affected_records(
    ledger: PartialLedger, source: LogSource, pool: Sequence[ModelSpec], conditions: int, min_time_ms: int
) -> LogRead:
    """Read the log's new rows, and load each query that one of them may be, copy or contradict."""
    header = ledger.totals.header
    if conditions != header.conditions or header.price_digest not in (None, hash_conditions(pool)):
        ledger.require_all_records("the settings or the pool have changed")
    if header.paid_price_digest != hash_conditions(list_paid_prices(ledger, pool, ledger.totals.cells)):
        ledger.require_all_records("a price is backdated")
    if not header.min_time_range[0] <= min_time_ms // 1000 <= header.min_time_range[1]:
        ledger.require_all_records("a row has passed the maximum age")
    has_many_rows = header.dropped_row_count > _MAX_DROPPED_ROW_SHARE * header.counts["rows"]
    if has_many_rows or len(header.dropped_segment_ids) > _MAX_DROPPED_SEGMENT_COUNT:
        ledger.require_all_records("the rows of departed segments must be deleted")
    log_read = LogRead(ledger.header, source, pool, max(header.dropped_segment_ids, default=-1) + 1)
    queries = ledger.find_departed_queries(log_read.changes.departed_ids)
    batches, size = [], 0
    for batch in log_read.batches:
        batches.append(batch)
        if (size := size + batch.embeddings.nbytes) > _MAX_EMBEDDING_SIZE:
            ledger.require_all_records("the log has many new rows")
    ledger.load_queries(np.concatenate([queries, *_find_related_queries(ledger, batches, source, log_read)]))
    ledger.totals.unloaded_counts = Counter(header.counts) - count_records(ledger)
    log_read.batches = (batches.pop(0) for _ in range(len(batches)))
    return log_read


def _find_related_queries(
    ledger: PartialLedger, batches: list[LogBatch], source: LogSource, log_read: LogRead
) -> Iterator[Array]:
    embeddings, no_keys = [], np.empty(0, np.uint64)
    id_hashes, digests, times = [no_keys], [no_keys], [no_keys]
    for window in read_windows(batches, ledger.origin.count):
        embeddings += window.embedding_parts
        if (previous := window.previous_embeddings) is not None:
            if ledger.header.find_unfiltered_space():
                ledger.require_all_records("a row may be known only by its vector from before the name filter")
            embeddings.append(previous[previous.any(axis=1)])
        id_hashes.append(no_keys if window.query_id_hashes is None else window.query_id_hashes)
        digests.append(no_keys if window.text_digests is None else window.text_digests)
        times.append(np.maximum(window.timestamps_ms[~window.is_feedback] + 1, 0).astype(np.uint64))
    if isinstance(source, DescribedLogSource) and source.get_excluded_hashes():
        assert ledger.header.embedding_space is not None
        id_hashes.append(
            np.array(source.report.excluded_query_id_hashes if hasattr(source, "report") else [], np.uint64)
        )
        log_read.excluded_queries = list(source.read_excluded_queries(ledger.header.embedding_space, is_new=True))
        embeddings += [entry.embeddings for entry in log_read.excluded_queries]
        digests += [entry.text_digests for entry in log_read.excluded_queries]
    if embeddings := [part for part in embeddings if len(part)]:
        signatures = np.concatenate([compute_signatures(part, ledger.origin.values) for part in embeddings])
        search = MissingQueries(signatures, np.ones(len(signatures), np.bool_), None)
        yield ledger.find_queries("signatures", search.create_neighbor_filter())
    keys_by_name = {"query_ids": id_hashes, "text_digests": [key_text_digests(ledger, np.concatenate(digests))]}
    for name, parts in (keys_by_name | {"row_times": times}).items():
        if len(keys := np.concatenate([part[part != 0] for part in parts])):
            yield ledger.find_queries(name, partial(_has_key, create_key_filter(keys)))
    keys = keys[keys <= ledger.totals.header.max_time_ms + 1]
    if len(keys) and ledger.header.row_identity in (None, "timestamp"):
        has_time = create_key_filter(keys)
        yield ledger.find_queries("evaluations", lambda part: has_time((part["time_ms"] + 1).astype(np.uint64)))


def _has_key(key_filter: Callable[[Array], Array], identifiers: Array) -> Array:
    return key_filter(identifiers["hash"])


def check_settled_records(ledger: PartialLedger) -> None:
    """Call this before the release. Require that the pass has changed nothing of which the totals are a result."""
    totals, old = ledger.totals, ledger.loaded
    queries, evaluations, groups, cells = (
        getattr(ledger, name).values[: len(old[name])] for name in ("queries", "evaluations", "groups", "cells")
    )

    def has_changed(name: str, records: Array, selection: Array | slice, *fields: str) -> bool:
        pairs = ((records[field][selection], old[name][field][selection]) for field in fields)
        return any(find_changed_records(*pair).any() for pair in pairs)

    was_absent = old["evaluations"]["absent_pass_count"] > 0
    was_query_present = np.isin(np.arange(len(queries)), evaluations["query"][~was_absent])
    is_frozen, new = old["evaluations"]["cell"] != NO_INDEX, ledger.evaluations.values[len(evaluations) :]
    end_period, end_time_ms = totals.header.rotation_end
    conditions = {
        "a row has left the log or has returned": (was_absent != (evaluations["absent_pass_count"] > 0)).any()
        or (was_query_present != find_present_queries(ledger)[: len(queries)]).any()
        or has_changed("evaluations", evaluations, was_absent, "label_kinds"),
        "a frozen value has changed": has_changed(
            "evaluations", evaluations, is_frozen, "cell", "row_count", "frozen_logged_cost", *VALUE_FIELDS
        )
        or ((evaluations["label_kinds"] ^ old["evaluations"]["label_kinds"]) & EDITED_BIT).any(),
        "a sum is withdrawn": has_changed("queries", queries, slice(None), "withhold_reasons")
        or has_changed("groups", groups, slice(None), "is_erased")
        or has_changed("cells", cells, slice(None), "is_erased"),
        "the age of a row has changed": totals.header.min_time_range[0] > 0
        and (
            has_changed("queries", queries, slice(None), "time_seconds")
            or has_changed("evaluations", evaluations, slice(None), "oldest_time_seconds")
        ),
        "a new row precedes a rotated one": (
            (new["period"] < end_period) | ((new["period"] == end_period) & (new["time_ms"] < end_time_ms))
        ).any(),
        "a row has moved to another model": ledger.find_unsettled_cells()[
            ledger.evaluations.values["cell"][list_moved_evaluations(ledger)]
        ].any(),
        "a row that others are compared with has changed": not set(totals.header.witness_names)
        <= list_witnesses(ledger).keys(),
    }
    for reason in (reason for reason, has_occurred in conditions.items() if has_occurred):
        ledger.require_all_records(reason)


def settle_records(
    ledger: Ledger, totals: Totals, coverage: LogCoverage, groups: Liveness, cells: Liveness, models: Sequence[str]
) -> tuple[Counter[str], dict[str, int]]:
    """Add the newly settled evaluations to `totals`. Return the whole ledger's counts, and the withheld ones."""
    earlier, evaluations, counts = ledger.totals, ledger.evaluations.values, count_records(ledger)
    counts["retired_groups"] += int(np.count_nonzero(~groups.is_live[earlier.settled_group_count :]))
    counts["retired_cells"] += int(np.count_nonzero(~cells.is_live & ledger.find_unsettled_cells()))
    is_waiting = coverage.is_evaluation_present & ~coverage.is_too_old & ~coverage.is_discarded
    is_waiting &= evaluations["hold_id"] == 0
    is_waiting &= ledger.queries.values["withhold_reasons"][evaluations["query"]] == 0
    # The spare last entry is for NO_INDEX.
    is_open = ~np.append(totals.is_cell_settled, True)[evaluations["cell"]] | (
        is_waiting & (evaluations["cell"] == NO_INDEX)
    )
    was_settled = np.pad(earlier.is_evaluation_settled, (0, len(evaluations) - len(earlier.is_evaluation_settled)))
    settled_counts = count_unsent_evaluations(ledger, coverage, models, ~was_settled & ~is_open)
    settled_counts.update(earlier.header.withheld_counts)
    totals.is_evaluation_settled, totals.header.counts = ~is_open, dict(counts)
    totals.header.withheld_counts = dict(settled_counts)
    return counts, dict(sorted((settled_counts + count_unsent_evaluations(ledger, coverage, models, is_open)).items()))


def complete_totals(
    ledger: Ledger,
    totals: Totals,
    coverage: LogCoverage,
    has_expired_sums: bool,
    pool: Sequence[ModelSpec],
    min_time_ms: int,
) -> None:
    """Fill in what a later pass needs of the records that it does not load."""
    header, earlier, evaluations = totals.header, ledger.totals.header, ledger.evaluations.values
    cells, witnesses = ledger.cells.values, list_witnesses(ledger)
    totals.is_query_open = np.zeros(ledger.queries.count, np.bool_)
    totals.is_query_open[evaluations["query"][~totals.is_evaluation_settled]] = totals.is_query_open[
        ledger.waiting_queries.values
    ] = True
    totals.is_query_open[evaluations["query"][list(witnesses.values())]] = True
    header.witness_names = list(witnesses)
    header.unrouted_models = (
        np.union1d(earlier.unrouted_models, cells["model"][~has_flag(cells, SumFlag.ROUTED)]).astype(int).tolist()
    )
    header.max_time_ms = int(evaluations["time_ms"].max(initial=earlier.max_time_ms))
    times = np.concatenate([evaluations["oldest_time_seconds"], ledger.queries.values["time_seconds"]])
    next_time = times.min(initial=earlier.min_time_range[1], where=times >= min_time_ms // 1000)
    header.min_time_range, header.rotation_end = (min_time_ms // 1000, int(next_time)), earlier.rotation_end
    if has_expired_sums:
        rotated = evaluations[["period", "time_ms"]][coverage.is_evaluation_rotated]
        period = int(rotated["period"].max())
        header.rotation_end = period, int(rotated["time_ms"][rotated["period"] == period].max())
    header.paid_price_digest = hash_conditions(list_paid_prices(ledger, pool, totals.cells))
    # An edited cost that follows a new price is no edit.
    if earlier.price_digest is not None or coverage.is_edited.any():
        header.price_digest = hash_conditions(pool)
