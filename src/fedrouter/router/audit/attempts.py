"""Finds the decisions that belong to one request of a gateway or plug-in, whose reply names only one of them."""

import contextlib
import itertools
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.policy.table.kernels import NO_MODEL
from fedrouter.router.audit.reader import get_contexts, get_decisions, get_queries, read_records
from fedrouter.router.audit.segments import has_header, read_header
from fedrouter.router.audit.source import SegmentSource, open_source
from fedrouter.router.options import DecisionReason

_CHUNK_ROW_COUNT = 4096
_MAX_OVERLAP_COUNT = 1024


class _Attempt(NamedTuple):
    decision_id: str
    key: object  # The client, the matter and the query.
    model_index: int
    reasons: int


def find_other_attempts(
    location: Path | SegmentSource, query_ids: Iterable[str], has_answer: Callable[[str], bool]
) -> list[str]:
    """Return the short IDs of the other attempts of each request that has a decision among `query_ids`."""
    short_ids, found_ids = {get_short_decision_id(value.strip()) for value in query_ids}, set[str]()
    source = open_source(location)
    stream_ids = {segment.stream_id for segment in source.list_segments()}
    for stream_id in stream_ids & {value.partition("-")[0] for value in short_ids}:
        requests_by_key: dict[object, list[dict[str, int]]] = {
            attempt.key: [] for attempt in _read_attempts(source, stream_id) if attempt.decision_id in short_ids
        }
        for attempt in _read_attempts(source, stream_id):
            if attempt.key in requests_by_key:
                _add_attempt(requests_by_key[attempt.key], attempt, has_answer)
        for request in itertools.chain(*requests_by_key.values()):
            if not short_ids.isdisjoint(request):
                found_ids.update(request)
    return sorted(found_ids - short_ids)


def _add_attempt(requests: list[dict[str, int]], attempt: _Attempt, has_answer: Callable[[str], bool]) -> None:
    """Equal requests can overlap. Each has one answer, and tries a model again only at another endpoint."""
    recent_requests = reversed(requests[-_MAX_OVERLAP_COUNT:]) if attempt.reasons & DecisionReason.FALLBACK else ()
    is_repeated = bool(attempt.reasons & DecisionReason.OTHER_ENDPOINT) and attempt.model_index != NO_MODEL
    candidates = [request for request in recent_requests if (attempt.model_index in request.values()) == is_repeated]
    request = next((request for request in candidates if not any(map(has_answer, request))), None)
    if request is None and candidates and not has_answer(attempt.decision_id):
        request = candidates[0]  # A hedge that lost.
    if request is None and requests and set(requests[-1].values()) == {NO_MODEL} and attempt.model_index != NO_MODEL:
        request = requests[-1]  # None of its preferred models was eligible.
    if request is None:
        requests.append(request := {})
    request[attempt.decision_id] = attempt.model_index


def _read_attempts(source: SegmentSource, stream_id: str) -> Iterator[_Attempt]:
    """Yield each record that has a query or a label."""
    for segment in source.list_segments(stream_id):
        with contextlib.suppress(FileNotFoundError), source.open_segment(segment) as file:
            if not has_header(file):
                continue
            header, index = read_header(file), 0
            while len(records := read_records(file, header, index, _CHUNK_ROW_COUNT)[0]):
                queries, contexts = get_queries(records, header.dimension), get_contexts(records).tolist()
                models = (get_decisions(records)["ranking"] & NO_MODEL).tolist()
                for query, (client, matter, reasons), model in zip(queries, contexts, models, strict=True):
                    if client or matter or query.any():
                        key = client, matter, query.tobytes()
                        yield _Attempt(f"{stream_id}-{header.first_sequence + index}", key, model, reasons)
                    index += 1
