"""Finds the decisions that belong to one request of a gateway or plug-in, whose reply names only one of them."""

import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from fedrouter.formats.erasure_log import RecordSelection, create_erasure_entry
from fedrouter.formats.packed_sets import merge_decisions
from fedrouter.policy.table.kernels import NO_MODEL
from fedrouter.router.audit.reader import get_contexts, get_decisions, get_queries
from fedrouter.router.erasure.audit_blocks import create_row_selector
from fedrouter.router.erasure.records import AuditStore
from fedrouter.router.options import DecisionReason

_MAX_OVERLAP_COUNT = 1024


class _Attempt(NamedTuple):
    decision_id: str
    key: tuple[int, int, str, bytes]  # The client, the matter, the stream and the query.
    model_index: int
    reasons: int


def find_other_attempts(store: AuditStore, query_ids: Iterable[str], has_answer: Callable[[str], bool]) -> list[str]:
    """Return the short IDs of the other attempts of each request that has a decision among `query_ids`."""
    if not (short_ids := create_erasure_entry({"query_id": query_ids}).decision_ids):
        return []
    requests_by_key: dict[tuple[int, int, str, bytes], list[dict[str, int]]] = {
        attempt.key: [] for attempt in _read_attempts(store, RecordSelection(decision_ids=merge_decisions(short_ids)))
    }
    labels = {matter or client for client, matter, *_ in requests_by_key}
    selection = RecordSelection(frozenset(labels - {0}), label_patterns=frozenset([(False, False)] * (0 in labels)))
    for attempt in _read_attempts(store, selection):
        if attempt.key in requests_by_key:
            _add_attempt(requests_by_key[attempt.key], attempt, has_answer)
    requests = itertools.chain(*requests_by_key.values())
    return sorted({value for request in requests if not short_ids.isdisjoint(request) for value in request} - short_ids)


def _add_attempt(requests: list[dict[str, int]], attempt: _Attempt, has_answer: Callable[[str], bool]) -> None:
    """Equal requests can overlap. Each has one answer, and tries a model again only at another endpoint."""
    recent_requests = reversed(requests[-_MAX_OVERLAP_COUNT:]) if attempt.reasons & DecisionReason.FALLBACK else ()
    is_repeated = bool(attempt.reasons & DecisionReason.OTHER_ENDPOINT) and attempt.model_index != NO_MODEL
    candidates = [request for request in recent_requests if (attempt.model_index in request.values()) == is_repeated]
    request = next((request for request in candidates if not any(map(has_answer, request))), None)
    if request is None and candidates and not has_answer(attempt.decision_id):
        request = candidates[0]  # A hedge that lost.
    if request is None and requests and set(requests[-1].values()) == {NO_MODEL}:
        # None of its preferred models was eligible. Several such records can precede an answer, also of equal requests.
        request = requests[-1]
    if request is None:
        requests.append(request := {})
    request[attempt.decision_id] = attempt.model_index


def _read_attempts(store: AuditStore, selection: RecordSelection) -> Iterator[_Attempt]:
    """Yield each selected record that has a query or a label."""
    select_rows = create_row_selector(selection)
    for block in store.read_blocks(selection):
        records = block.records[(rows := select_rows(block))]
        queries, contexts = get_queries(records, block.header.dimension), get_contexts(records).tolist()
        models = (get_decisions(records)["ranking"] & NO_MODEL).tolist()
        for decision_id, query, context, model in zip(block.format_ids(rows), queries, contexts, models, strict=True):
            client, matter, reasons = context
            if client or matter or query.any():
                yield _Attempt(decision_id, (client, matter, block.stream_id, query.tobytes()), model, reasons)
