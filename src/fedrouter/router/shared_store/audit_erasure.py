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
    group_sequences,
    list_selected_keys,
)
from fedrouter.router.erasure.records import AuditStore
from fedrouter.router.shared_store.audit import StoredSegments, save_redacted_chunks

# Small chunks are joined up to these limits, because each block has a fixed cost.
_MAX_CHUNK_COUNT, _MAX_BLOCK_SIZE = 4096, 8 << 20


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
        starts_by_name, sequences = self._store.run(audit.find_chunks, keys), group_sequences(selection)
        segments = [entry for entry in segments if entry.get_name() in starts_by_name or entry.stream_id in sequences]
        statuses = self._store.run(audit.get_statuses, list(map(Segment.get_name, segments)))
        for segment in segments:
            if not (status := statuses.get(name := segment.get_name())) or not status.size:
                continue
            header, starts = parse_header(status.header, name), starts_by_name.get(name, set())
            if segment.stream_id in sequences:
                indices, record_size = sequences[segment.stream_id] - header.first_sequence, get_record_size(header)
                if len(indices := indices[(indices >= 0) & (indices < status.size // record_size)]):
                    starts |= self._store.run(audit.locate_offsets, name, (indices * record_size).tolist())
            remaining = sorted(starts)
            while chunks := self._store.run(audit.load_chunks, name, remaining[:_MAX_CHUNK_COUNT], _MAX_BLOCK_SIZE):
                block, content = create_memory_block(segment.stream_id, header, chunks, label_table)
                yield block.erase_torn_records() if is_writable else block
                if is_writable:
                    ranges = itertools.pairwise(itertools.accumulate(map(len, chunks.values()), initial=0))
                    new_chunks = dict(zip(chunks, (bytes(content[start:end]) for start, end in ranges), strict=True))
                    save_redacted_chunks(self._store, name, status, chunks, new_chunks)
                remaining = remaining[remaining.index(max(chunks)) + 1 :]
