"""Checks of P5 on the bytes that real clients sent, acknowledged or not.

In the workload's logs each query has one model and rows are only appended, so the totals of an upload count the
queries that it covers. Only an erasure lowers them, or a new party, which retires groups that have no receipt.
"""

import bisect
import itertools
import json
from collections import Counter

import numpy as np
import safetensors.numpy

from fedrouter.formats.period_sums import PERIOD_SUM_DTYPE, is_in_totals
from tests.faults.closed_loop_traffic import FIRM_NAME, LOG_ROW_COUNT
from tests.faults.history import (
    ClientRun,
    ClientState,
    LabelErasure,
    LedgerErasure,
    LedgerReset,
    ModelCall,
    RetiredGroups,
    TableRead,
    Upload,
)
from tests.faults.timeline import group_by

_CONTAINER_PREFIX_SIZE = 10
# The leading models of every pool.
_BASE_MODEL_COUNT = 3


def read_arrays(history, digest):
    """Read an upload without `Summary.from_bytes`, so that its validation is not taken on trust."""
    return safetensors.numpy.load(history.contents[digest][_CONTAINER_PREFIX_SIZE:])


def get_client_uploads(history):
    """Return {firm ID: [(first Upload of each content, its arrays)]} for the firms that run the real client."""
    firm_ids = {run.firm_id for run in history.get_events(ClientRun)} | {FIRM_NAME}
    uploads = sorted(history.get_events(Upload), key=lambda upload: upload.start_time)
    uploads_by_firm = {}
    for (firm_id, digest), repeats in group_by(uploads, "firm_id", "digest").items():
        if firm_id in firm_ids:
            uploads_by_firm.setdefault(firm_id, []).append((repeats[0], read_arrays(history, digest)))
    return uploads_by_firm


def check_uploads_meet_the_floors(history):
    for upload, arrays in itertools.chain(*get_client_uploads(history).values()):
        counts = arrays["counts"]
        has_stray_sum = ((counts == 0) & ((arrays["quality_sums"] != 0) | (arrays["cost_sums"] != 0))).any()
        period_counts = np.frombuffer(bytes(arrays.get("period_sums", b"")), PERIOD_SUM_DTYPE)["count"]
        if arrays["sizes"].min() < 20 or (np.append(counts[counts > 0], period_counts) < 5).any() or has_stray_sum:
            yield f"{upload} has a centroid below 20 queries or a sum below 5 evaluations"


def check_upload_differences_meet_the_floors(history):
    """Subtracting two uploads of one ledger isolates no small set, and a reset ledger releases no row again.

    Where whole groups leave while others arrive, the totals may differ by any number and prove nothing. So they are
    compared within each period, and test_traced_uploads.py checks the sums' members across such changes.
    A new party starts no period, so the groups that left within one are added back. Each must meet the floor itself.
    Only the ledger has their sizes, so `check_acknowledged_uploads_differ_by_the_floor` repeats this without them.
    """
    retired_groups_by_firm = {event.firm_id: event.groups for event in history.get_events(RetiredGroups)}
    resets_by_firm = group_by(history.get_events(LedgerReset), "firm_id")
    runs_by_firm = group_by(history.get_events(ClientRun), "firm_id")
    for firm_id, uploads in get_client_uploads(history).items():
        reset_times = sorted(reset.end_time for reset in resets_by_firm.get(firm_id, ()))
        max_sizes_by_ledger, sizes_by_period, counts_by_period = {}, {}, {}
        retired_groups = retired_groups_by_firm.get(firm_id, ())
        if small_sizes := [size for _, size in retired_groups if size < 20]:
            yield f"the ledger of firm_id={firm_id} retired groups of {small_sizes} queries"
        for (upload, arrays), period in zip(uploads, _list_periods(history, firm_id, uploads), strict=True):
            ledger_index, size = bisect.bisect(reset_times, upload.send_time), int(arrays["sizes"].sum())
            max_sizes_by_ledger[ledger_index] = max(size, max_sizes_by_ledger.get(ledger_index, 0))
            sequence = json.loads(arrays["header"].tobytes())["ledger_sequence"]
            retired_count = sum(count for end_sequence, count in retired_groups if end_sequence <= sequence)
            sizes_by_period.setdefault((ledger_index, period), set()).add(size + retired_count)
            entries = np.frombuffer(bytes(arrays.get("period_sums", b"")), PERIOD_SUM_DTYPE)
            entries = entries[~is_in_totals(entries)]
            for model_index, count in enumerate(arrays["counts"].sum(axis=0)[:_BASE_MODEL_COUNT].tolist()):
                total = count + int(entries["count"][entries["model"] == model_index].sum())
                for kind, value in (("totals", count), ("all sums", total)):
                    counts_by_period.setdefault((ledger_index, period, model_index, kind), set()).add(value)
        for name, totals_by_period, floor in (("queries", sizes_by_period, 20), ("evaluations", counts_by_period, 5)):
            for totals in totals_by_period.values():
                if len(totals) > 1 and (difference := np.diff(sorted(totals)).min()) < floor:
                    yield f"two uploads of firm_id={firm_id} differ by {difference} {name}"
        released_count = sum(max_sizes_by_ledger.values())
        if firm_id == FIRM_NAME:
            query_count = LOG_ROW_COUNT + sum(bool(call.decision) for call in history.get_events(ModelCall))
        else:
            query_count = max(run.query_count for run in runs_by_firm[firm_id])
        if released_count > query_count:
            yield f"the ledgers of firm_id={firm_id} released {released_count} queries of a log with {query_count}"


def check_acknowledged_uploads_differ_by_the_floor(history):
    """A new party retires no group of an acknowledged upload, so the totals of later rounds need no correction."""
    acknowledged_digests = {upload.digest for upload in history.get_events(Upload) if upload.receipt}
    resets_by_firm = group_by(history.get_events(LedgerReset), "firm_id")
    for firm_id, uploads in get_client_uploads(history).items():
        reset_times = sorted(reset.end_time for reset in resets_by_firm.get(firm_id, ()))
        uploads_by_period = {}
        for (upload, arrays), period in zip(uploads, _list_periods(history, firm_id, uploads), strict=True):
            key = bisect.bisect(reset_times, upload.send_time), period
            uploads_by_period.setdefault(key, []).append((upload, int(arrays["sizes"].sum())))
        for entries in uploads_by_period.values():
            for (first, first_size), (second, second_size) in itertools.permutations(entries, 2):
                is_earlier = first.digest in acknowledged_digests and first.round_id < second.round_id
                if is_earlier and 0 < abs(difference := second_size - first_size) < 20:
                    yield f"{second} differs by {difference} queries from the acknowledged {first}"


def check_undeclared_rows_wait_for_an_answer(history):
    """A ledger that was reset has fewer queries than the log, so its uploads only meet this bound more easily."""
    runs_by_firm = group_by(history.get_events(ClientRun), "firm_id")
    for firm_id, uploads in get_client_uploads(history).items():
        runs = [run for run in runs_by_firm.get(firm_id, ()) if run.answered_query_count is not None]
        for upload, arrays in uploads if runs else ():
            max_count = max(run.answered_query_count for run in runs if run.start_time <= upload.send_time)
            if (count := int(arrays["sizes"].sum())) > max_count:
                yield f"{upload} has {count} queries, but the firm has answered for {max_count}"


def _list_periods(history, firm_id, uploads):
    """Yield for each upload a key that changes wherever groups and cells may have left."""
    times = sorted(event.start_time for event in history.get_events(LedgerErasure) if event.firm_id == firm_id)
    erasures = history.get_events(LabelErasure)
    # Feedback rows leave with their embedding space, and so does a group that violates a floor in the new one.
    spaces = itertools.groupby(uploads, lambda pair: json.loads(pair[1]["header"].tobytes())["embedding_space"])
    for space_index, (_, pairs) in enumerate(spaces):
        for upload, _ in pairs:
            if firm_id != FIRM_NAME:
                yield space_index, bisect.bisect(times, upload.send_time)
                continue
            # This firm erases while it uploads.
            started_count = sum(not event.is_complete and event.start_time < upload.send_time for event in erasures)
            ended_count = sum(event.is_complete and event.end_time < upload.send_time for event in erasures)
            yield space_index, ended_count, upload.digest if started_count > ended_count else None


def check_ledger_sequence_has_one_content(history):
    """Two copies of a ledger would send different bytes under one sequence number."""
    for firm_id, uploads in get_client_uploads(history).items():
        sequences = Counter(json.loads(arrays["header"].tobytes())["ledger_sequence"] for _, arrays in uploads)
        for sequence, count in sequences.items():
            if count > 1:
                yield f"firm_id={firm_id} sent {count} contents with ledger_sequence={sequence}"


def check_clients_keep_their_uploads(history):
    """The bytes of an upload are on the firm's disk before they are sent. Only a lost ledger takes them along."""
    resets_by_firm = group_by(history.get_events(LedgerReset), "firm_id")
    uploads_by_firm = get_client_uploads(history)
    for state in history.get_events(ClientState):
        reset_time = max((reset.end_time for reset in resets_by_firm.get(state.firm_id, ())), default=0)
        for upload, _ in uploads_by_firm.get(state.firm_id, ()):
            if upload.start_time > reset_time and upload.digest not in state.upload_digests:
                yield f"the state directory lacks the bytes of {upload}"


def check_tables_name_no_firm(history):
    for digest in {read.digest for read in history.get_events(TableRead)}:
        for firm_id in history.setup.sample_weights:
            if firm_id.encode() in history.contents[digest]:
                yield f"the table with digest={digest} contains firm_id={firm_id}"


def check_marker_stays_in_the_firm(history):
    marker = history.setup.marker.encode()
    for digest, content in history.contents.items():
        if marker and marker in content:
            yield f"the upload or table with digest={digest} contains query text"


CHECKS = (
    check_uploads_meet_the_floors,
    check_upload_differences_meet_the_floors,
    check_acknowledged_uploads_differ_by_the_floor,
    check_undeclared_rows_wait_for_an_answer,
    check_ledger_sequence_has_one_content,
    check_clients_keep_their_uploads,
    check_tables_name_no_firm,
    check_marker_stays_in_the_firm,
)
