"""Erasure in the firm store's audit log, by its index. See journal/erasure-index.md."""

import itertools
from collections.abc import Iterator

from fedrouter.firm_store import audit
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.erasure_log import RecordSelection
from fedrouter.router.audit.reader import get_record_size
from fedrouter.router.audit.segments import Segment, parse_header
from fedrouter.router.erasure.audit_blocks import (
    TORN_KEY,
    AuditBlock,
    create_memory_block,
    list_selected_keys,
)
from fedrouter.router.erasure.records import AuditStore
from fedrouter.router.shared_store.audit import StoredSegments, save_redacted_chunks

# Small chunks are joined up to these limits, because each block has a fixed cost.
_MAX_CHUNK_COUNT, _MAX_BLOCK_SIZE = 4096, 8 << 20
# One transaction reads this many segments, because each new table, blend or block starts a segment in every worker.
_MAX_SEGMENT_COUNT = 64


class StoredAuditStore(AuditStore):
    """It reads only the chunks that hold a selected record."""

    def __init__(self, store: FirmStore) -> None:
        super().__init__(StoredSegments(store))
        self._store = store

    def read_blocks(self, selection: RecordSelection | None, is_writable: bool = False) -> Iterator[AuditBlock]:
        if selection is None:
            yield from super().read_blocks(selection, is_writable)
            return
        # The list waits for each upload that has not seen the latest erasure, so it comes before the search.
        segments, label_table = self.source.list_segments(), self.source.read_label_table()
        keys = list_selected_keys(selection, label_table) + [TORN_KEY] * is_writable
        starts_by_name, decisions = self._store.run(audit.find_chunks, keys), selection.decision_ids
        segments = [
            entry for entry in segments if entry.get_name() in starts_by_name or entry.stream_id in decisions.boundaries
        ]
        statuses = self._store.run(audit.get_statuses, list(map(Segment.get_name, segments)))
        segments = [entry for entry in segments if (status := statuses.get(entry.get_name())) and status.size]
        for index in range(0, len(segments), _MAX_SEGMENT_COUNT):
            stream_ids = {entry.get_name(): entry.stream_id for entry in segments[index : index + _MAX_SEGMENT_COUNT]}
            headers = {name: parse_header(statuses[name].header, name) for name in stream_ids}
            ranges_by_name = {}
            for name, header in headers.items():
                end_sequence = header.first_sequence + statuses[name].size // (record_size := get_record_size(header))
                if len(runs := decisions.list_runs(stream_ids[name], header.first_sequence, end_sequence)):
                    ranges_by_name[name] = (runs - header.first_sequence) * record_size
            located_starts = self._store.run(audit.locate_offsets, ranges_by_name) if ranges_by_name else {}
            locations = [
                (name, start)
                for name in stream_ids
                for start in sorted({*starts_by_name.get(name, ()), *located_starts.get(name, ())})
            ]
            for name, chunks in self._load_chunks(locations):
                block, content = create_memory_block(stream_ids[name], headers[name], chunks, label_table)
                yield block.erase_torn_records() if is_writable else block
                if is_writable:
                    ranges = itertools.pairwise(itertools.accumulate(map(len, chunks.values()), initial=0))
                    new_chunks = dict(zip(chunks, (bytes(content[start:end]) for start, end in ranges), strict=True))
                    save_redacted_chunks(self._store, name, statuses[name], chunks, new_chunks)

    def _load_chunks(self, locations: list[tuple[str, int]]) -> Iterator[tuple[str, dict[int, bytes]]]:
        """Yield a segment's name and the chunks of one block, by their start, in the order of `locations`."""
        while locations:
            contents = self._store.run(audit.load_chunks, locations[:_MAX_CHUNK_COUNT], _MAX_BLOCK_SIZE)
            chunks_by_name: dict[str, dict[int, bytes]] = {}
            for (name, start), content in zip(locations, contents, strict=False):
                if content is not None:
                    chunks_by_name.setdefault(name, {})[start] = content
            yield from chunks_by_name.items()
            locations = locations[len(contents) :]
