"""The parts of a Langfuse export that span rows: repeated observations, and what a trace says of its generations."""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedrouter.client.logs.columns import FieldRequest, RawBatch, decode_json_cell
from fedrouter.client.logs.config import LogConfig
from fedrouter.client.logs.label_table import LABEL_KINDS, create_label_cells
from fedrouter.client.logs.labels import Labels, RowLabels, join_labels, read_labels, request_label_fields
from fedrouter.client.logs.readers import list_segments, map_batches
from fedrouter.client.logs.scalars import hash_identifiers, match_labels, parse_timestamps
from fedrouter.numerics.key_index import KeyIndex

_OBSERVATION_DTYPE = np.dtype(
    [("id", "u8"), ("trace", "u8"), ("time", "i8"), ("file", "i4"), ("row", "i8"), ("is_generation", "?")]
)
_LABEL_DTYPE = np.dtype([("trace", "u8"), ("hash", "u8")])


def find_tables(paths: Sequence[Path], name: str) -> list[Path]:
    """Return the directories of the table `name` in exports. A path is an export or its observations."""
    roots = (path.parent if path.name.startswith("observations") else path for path in paths)
    return [root / name for root in dict.fromkeys(roots) if (root / name).is_dir()]


def find_observations(path: Path) -> list[Path]:
    """Return the legacy observations of an export and then the current ones, or else `path`."""
    return [path / name for name in ("observations", "observations_v2") if (path / name).is_dir()] or [path]


class LangfuseIndex:
    """The result of a first pass over an export. `shared_traces` are the sorted traces with several generations."""

    def __init__(
        self,
        observation_files: Sequence[Path],
        trace_files: Sequence[Path],
        config: LogConfig,
        erased_digests: frozenset[int],
    ) -> None:
        names = ("id", "trace_id", "type", "updated_at")
        request = FieldRequest({name: (name,) for name in names} | request_label_fields(config), ["id"])
        file_indices = {path: index for index, path in enumerate(observation_files)}
        observation_parts = [np.empty(0, _OBSERVATION_DTYPE)]
        trace_names, seen_keys = list[str](), KeyIndex()
        label_parts: dict[tuple[str, bool], list[NDArray[Any]]] = {}

        def add_labels(key: tuple[str, bool], traces: NDArray[np.uint64], hashes: NDArray[np.uint64]) -> None:
            records = np.rec.fromarrays([traces, hashes], _LABEL_DTYPE)
            label_parts.setdefault(key, []).append(np.unique(records[traces != 0]))

        segments = list_segments([*observation_files, *trace_files])
        for batch in map_batches(segments, request, config.encoding, lambda batch: batch):
            if is_trace := batch.path not in file_indices:
                batch.check_rows()  # An unreadable trace could hold the label of an excluded client.
            labels, traces = (
                read_labels(batch, erased_digests),
                hash_identifiers(batch.get_cells("id" if is_trace else "trace_id")),
            )
            for kind, (rows, hashes) in labels.by_kind.items():
                add_labels((kind, is_trace), traces[rows], hashes)
            add_labels(("possible", True), traces[labels.possible.rows], labels.possible.hashes)
            if is_trace:
                trace_names += [name for names in labels.names for name in names.list_new_texts(seen_keys)]
            else:
                observation_parts.append(_describe_observations(batch, traces, file_indices[batch.path]))
        self._trace_names = create_label_cells(pa.array(trace_names, pa.string()), False)
        self._labels = {key: _sort_labels(np.concatenate(parts)) for key, parts in label_parts.items()}
        # An updated observation is exported again, and an export can hold it in both tables. The last version counts.
        observations = np.concatenate(observation_parts)
        observations = observations[np.lexsort((observations["time"], observations["id"]))]
        identifiers = observations["id"]
        is_superseded = (identifiers != 0) & (identifiers == np.append(identifiers[1:], np.uint64(0)))
        self._file_indices, self._superseded = file_indices, observations[is_superseded]
        traces, counts = np.unique(
            observations["trace"][observations["is_generation"] & ~is_superseded], return_counts=True
        )
        self.shared_traces: NDArray[np.uint64] = traces[counts > 1]

    def find_superseded_rows(self, batch: RawBatch) -> NDArray[np.bool_]:
        numbers = self._superseded["row"][self._superseded["file"] == self._file_indices[batch.path]]
        return np.isin(batch.row_numbers, numbers)

    def add_trace_labels(self, batch: RawBatch, labels: RowLabels) -> RowLabels:
        """Add the labels of each row's trace. A row that still has none takes those of the trace's observations."""
        traces, by_kind = hash_identifiers(batch.get_cells("trace_id")), {}
        for kind in LABEL_KINDS:
            own_labels = join_labels([labels.by_kind[kind], self._look_up_labels((kind, True), traces)])
            unlabeled_traces = traces.copy()
            unlabeled_traces[own_labels.rows] = 0
            by_kind[kind] = join_labels([own_labels, self._look_up_labels((kind, False), unlabeled_traces)])
        rows, hashes = join_labels([labels.possible, self._look_up_labels(("possible", True), traces)])
        indices = np.unique(hashes + rows.astype(np.uint64), return_index=True)[1]
        return RowLabels(by_kind, Labels(rows[indices], hashes[indices]), [*labels.names, self._trace_names])

    def _look_up_labels(self, key: tuple[str, bool], traces: NDArray[np.uint64]) -> Labels:
        sorted_traces, hashes = self._labels.get(key, (traces[:0], traces[:0]))
        starts, ends = (np.searchsorted(sorted_traces, traces, side) for side in ("left", "right"))
        rows = np.repeat(np.arange(len(traces)), ends - starts)
        return Labels(rows, hashes[starts[rows] + np.arange(len(rows)) - np.searchsorted(rows, rows)])


def _sort_labels(records: NDArray[Any]) -> tuple[NDArray[np.uint64], NDArray[np.uint64]]:
    records = np.unique(records)
    return records["trace"].copy(), records["hash"].copy()


def _describe_observations(batch: RawBatch, traces: NDArray[np.uint64], file_index: int) -> NDArray[Any]:
    records = np.empty(len(traces), _OBSERVATION_DTYPE)
    records["id"], records["trace"] = hash_identifiers(batch.get_cells("id")), traces
    records["time"] = parse_timestamps(batch.get_cells("updated_at"))
    records["file"], records["row"] = file_index, batch.row_numbers
    records["is_generation"] = match_labels(batch.get_cells("type"), ["", "generation"])
    return records


def add_token_counts(batch: RawBatch) -> RawBatch:
    """Fill the token fields from `usage_details`, where cached and reasoning tokens are apart from the others."""
    if "usage_details" not in batch.cells:
        return batch
    counts: dict[str, list[float]] = {f"{kind}_tokens": [] for kind in ("input", "cached", "output", "unpriced")}
    columns = (batch.get_cells(name).to_pylist(maps_as_pydicts="lossy") for name in ("usage_details", "cost_details"))
    for usage, costs in zip(*(map(_parse_details, column) for column in columns), strict=True):
        reasoning_keys = {key for key in usage if "reasoning" in key or "thought" in key}
        is_itemized = "output" in costs
        counts["input_tokens"].append(sum(count for key, count in usage.items() if "input" in key))
        cached_keys = [key for key in usage if "input" in key and ("cached" in key or "cache_read" in key)]
        counts["cached_tokens"].append(sum(usage[key] for key in cached_keys))
        counts["output_tokens"].append(sum(usage[key] for key in usage if "output" in key or key in reasoning_keys))
        counts["unpriced_tokens"].append(
            sum(usage[key] for key in reasoning_keys if is_itemized and not costs.get(key))
        )
    return replace(batch, cells={name: pa.array(values, pa.float64()) for name, values in counts.items()} | batch.cells)


def _parse_details(cell: object) -> dict[str, float]:
    """ClickHouse writes 64-bit integers as JSON strings."""
    details = decode_json_cell(cell)
    return {
        str(key): float(value)
        for key, value in (details.items() if isinstance(details, dict) else ())
        if str(value).replace(".", "", 1).replace("e-", "", 1).replace("E-", "", 1).isdecimal()
    }
