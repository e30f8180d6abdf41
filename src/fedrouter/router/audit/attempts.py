"""Finds the decisions that belong to one request of a gateway or plug-in, whose reply names only one of them."""

import contextlib
from collections.abc import Iterable, Iterator
from io import FileIO
from pathlib import Path

from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.router.audit.reader import get_contexts, get_queries, read_records
from fedrouter.router.audit.segments import has_header, list_segments, read_header
from fedrouter.router.options import DecisionReason

_CHUNK_ROW_COUNT = 4096


def find_other_attempts(data_directory: Path, query_ids: Iterable[str]) -> list[str]:
    """Return the short IDs of the other attempts of each request that has a decision among `query_ids`.

    A request's attempts have one stream, query, client and matter, and all but the first have the reason `fallback`.
    """
    short_ids, found_ids = {get_short_decision_id(value.strip()) for value in query_ids}, set[str]()
    stream_ids = {segment.stream_id for segment in list_segments(data_directory)}
    for stream_id in stream_ids & {value.partition("-")[0] for value in short_ids}:
        entries = _read_attempts(data_directory, stream_id)
        requests_by_key: dict[object, list[list[str]]] = {key: [[]] for value, key, _ in entries if value in short_ids}
        for decision_id, key, is_fallback in _read_attempts(data_directory, stream_id):
            if requests := requests_by_key.get(key):
                if not is_fallback:
                    requests.append([])
                requests[-1].append(decision_id)
        for requests in requests_by_key.values():
            found_ids.update(*(attempts for attempts in requests if not short_ids.isdisjoint(attempts)))
    return sorted(found_ids - short_ids)


def _read_attempts(data_directory: Path, stream_id: str) -> Iterator[tuple[str, object, bool]]:
    """Yield the ID, the query with the labels, and whether it is a fallback, for each record that has either."""
    for segment in list_segments(data_directory, stream_id):
        with contextlib.suppress(FileNotFoundError), FileIO(segment.get_path(data_directory)) as file:
            if not has_header(file):
                continue
            header, index = read_header(file), 0
            while len(records := read_records(file, header, index, _CHUNK_ROW_COUNT)[0]):
                queries, contexts = get_queries(records, header.dimension), get_contexts(records).tolist()
                for query, (client, matter, reasons) in zip(queries, contexts, strict=True):
                    if client or matter or query.any():
                        key, is_fallback = (client, matter, query.tobytes()), bool(reasons & DecisionReason.FALLBACK)
                        yield f"{stream_id}-{header.first_sequence + index}", key, is_fallback
                    index += 1
