"""Immutable sets in sorted arrays, for the millions of decisions and texts that one erasure can name.

A `frozenset` takes about 70 bytes for a digest and 130 for a decision ID. See journal/packed-erasure-entries.md.
"""

import collections
import functools
import zlib
from collections.abc import Iterable, Iterator, Mapping, Set
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.identifiers import DECISION_ID_PATTERN, hash_short_decision_ids

Digests = NDArray[np.uint64]
Sequences = NDArray[np.int64]

_PAGE_ROW_COUNT = 65_536


class DigestSet(Set[int]):
    """`values` are sorted, distinct 64-bit digests."""

    def __init__(self, values: Digests | None = None) -> None:
        self.values = np.empty(0, np.uint64) if values is None else values

    def __len__(self) -> int:
        return len(self.values)

    def __iter__(self) -> Iterator[int]:
        for start in range(0, len(self.values), _PAGE_ROW_COUNT):
            yield from self.values[start : start + _PAGE_ROW_COUNT].tolist()

    def __contains__(self, digest: object) -> bool:
        return bool(self.find_members(np.array([digest], np.uint64))[0])

    def find_members(self, digests: Digests) -> NDArray[np.bool_]:
        if not len(self.values):
            return np.zeros(len(digests), np.bool_)
        return np.asarray(self.values.take(self.values.searchsorted(digests), mode="clip") == digests)

    def subtract(self, other: "DigestSet") -> "DigestSet":
        return DigestSet(self.values[~other.find_members(self.values)])

    def to_bytes(self) -> bytes:
        return self.values.astype("<u8", copy=False).tobytes()


def decode_digests(content: bytes) -> DigestSet:
    return DigestSet(np.frombuffer(content, "<u8"))


def merge_digests(*parts: Iterable[int]) -> DigestSet:
    """Return the union of `parts`, which may be arrays. A single nonempty DigestSet is not copied."""
    digest_sets = [part for part in parts if isinstance(part, DigestSet) and part]
    others = (part for part in parts if not isinstance(part, DigestSet))
    arrays = [part if isinstance(part, np.ndarray) else np.fromiter(part, np.uint64) for part in others]
    if len(digest_sets) <= 1 and not any(map(len, arrays)):
        return digest_sets[0] if digest_sets else DigestSet()
    (values := np.concatenate([*(part.values for part in digest_sets), *arrays])).sort()
    is_first = np.append(True, values[1:] != values[:-1])
    return DigestSet(values if is_first.all() else values[is_first])


class StreamRows(NamedTuple):
    """The indices of the rows that hold decisions of one stream, and their sequence numbers."""

    rows: NDArray[np.intp]
    sequences: Sequences


def group_decision_ids(decision_ids: Iterable[str]) -> dict[str, StreamRows]:
    """Group by stream ID. A value that is no decision ID is left out."""
    pairs_by_stream = collections.defaultdict(list)
    for row, match in enumerate(map(DECISION_ID_PATTERN.fullmatch, decision_ids)):
        if match:
            pairs_by_stream[match[1]].append((row, int(match[2])))
    return {stream_id: StreamRows(*np.array(pairs, np.int64).T) for stream_id, pairs in pairs_by_stream.items()}


class DecisionSet(Set[str]):
    """Short decision IDs. `boundaries` has, by stream, the ascending starts and ends of runs of sequence numbers."""

    def __init__(self, boundaries: Mapping[str, Sequences] | None = None) -> None:
        self.boundaries = {stream_id: values for stream_id, values in (boundaries or {}).items() if len(values)}

    def __bool__(self) -> bool:
        return bool(self.boundaries)

    def __len__(self) -> int:
        return sum(int(values[1::2].sum() - values[::2].sum()) for values in self.boundaries.values())

    def __iter__(self) -> Iterator[str]:
        for stream_id, values in self.boundaries.items():
            for start, end in values.reshape(-1, 2).tolist():
                for sequence in range(start, end):
                    yield f"{stream_id}-{sequence}"

    def __contains__(self, decision_id: object) -> bool:
        if (values := self.boundaries.get(str(decision_id).partition("-")[0])) is None:
            return False
        match = DECISION_ID_PATTERN.fullmatch(str(decision_id))
        return match is not None and bool(values.searchsorted(int(match[2]), "right") & 1)

    def find_sequences(self, stream_id: str, sequences: Sequences) -> NDArray[np.bool_]:
        if (values := self.boundaries.get(stream_id)) is None:
            return np.zeros(len(sequences), np.bool_)
        return np.asarray(values.searchsorted(sequences, "right") & 1 == 1)

    def list_runs(self, stream_id: str, start: int, end: int) -> Sequences:
        """Return [n, 2], the runs of one stream within the sequence numbers from `start` to `end`."""
        values = self.boundaries.get(stream_id, np.empty(0, np.int64))
        first, last = values.searchsorted(start, "right") & ~1, values.searchsorted(end) + 1 & ~1
        runs = values[first:last].clip(start, end).reshape(-1, 2)
        return np.asarray(runs[runs[:, 0] < runs[:, 1]])

    def split(self, max_count: int) -> Iterator["DecisionSet"]:
        """Yield nonempty parts of at most `max_count` decisions."""
        boundaries, free_count = dict[str, Sequences](), max_count
        for stream_id, values in self.boundaries.items():
            totals, taken_count, start = (values[1::2] - values[::2]).cumsum(), 0, int(values[0])
            while count := min(free_count, int(totals[-1]) - taken_count):
                taken_count, free_count = taken_count + count, free_count - count
                run = totals.searchsorted(taken_count)
                end = int(values[2 * run + 1] - totals[run]) + taken_count
                boundaries[stream_id], start = self.list_runs(stream_id, start, end).ravel(), end
                if not free_count:
                    yield DecisionSet(boundaries)
                    boundaries, free_count = {}, max_count
        if boundaries:
            yield DecisionSet(boundaries)

    def subtract(self, other: "DecisionSet") -> "DecisionSet":
        boundaries = dict(self.boundaries)
        for stream_id in boundaries.keys() & other.boundaries.keys():
            points = np.union1d(boundaries[stream_id], other.boundaries[stream_id])
            is_kept = self.find_sequences(stream_id, points) & ~other.find_sequences(stream_id, points)
            boundaries[stream_id] = points[np.diff(is_kept, prepend=False)]
        return DecisionSet(boundaries)

    def to_bytes(self) -> bytes:
        """Compress the distances between boundaries, which takes about 2 bytes for a run."""
        items = sorted(self.boundaries.items())
        distances = {stream_id: np.diff(values, prepend=0).astype("<i8").tobytes() for stream_id, values in items}
        return zlib.compress(msgspec.msgpack.encode(distances), 1) if distances else b""


def decode_decisions(content: bytes) -> DecisionSet:
    distances = msgspec.msgpack.decode(zlib.decompress(content), type=dict[str, memoryview]) if content else {}
    return DecisionSet({stream_id: np.frombuffer(values, "<i8").cumsum() for stream_id, values in distances.items()})


def select_decisions(rows_by_stream: Mapping[str, StreamRows], is_selected: NDArray[np.bool_]) -> DecisionSet:
    sequences = {stream_id: values[is_selected[rows]] for stream_id, (rows, values) in rows_by_stream.items()}
    return DecisionSet({stream_id: _join_runs(values, values + 1) for stream_id, values in sequences.items()})


def merge_decisions(*parts: Iterable[str]) -> DecisionSet:
    """Return the union of `parts`, without the values that are no decision IDs."""
    arrays_by_stream = collections.defaultdict(list)
    for part in parts:
        if isinstance(part, DecisionSet):
            for stream_id, values in part.boundaries.items():
                arrays_by_stream[stream_id].append(values)
        else:
            for stream_id, (_, values) in group_decision_ids(part).items():
                arrays_by_stream[stream_id].append(_join_runs(values, values + 1))
    return DecisionSet({stream_id: _merge_boundaries(arrays) for stream_id, arrays in arrays_by_stream.items()})


@functools.lru_cache(2)
def hash_decisions(content: bytes) -> DigestSet:
    """Return the digests of the decisions that `content` encodes. This takes seconds for millions, hence the cache."""
    parts = decode_decisions(content).split(_PAGE_ROW_COUNT)
    return merge_digests(*(np.array(hash_short_decision_ids(part), np.uint64) for part in parts))


def _merge_boundaries(arrays: list[Sequences]) -> Sequences:
    if len(arrays) == 1:
        return arrays[0]
    return _join_runs(*(np.concatenate([values[offset::2] for values in arrays]) for offset in (0, 1)))


def _join_runs(starts: Sequences, ends: Sequences) -> Sequences:
    """Return the boundaries of the union of runs, which may overlap and be in any order."""
    if not len(starts):
        return starts
    starts, ends = np.sort(starts), np.sort(ends)
    has_gap = starts[1:] > ends[:-1]
    return np.column_stack([starts[np.append(True, has_gap)], ends[np.append(has_gap, True)]]).ravel()
