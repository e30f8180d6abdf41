"""A ledger of only the records that a pass can change. Totals stand for the others. See journal/round-cost.md.

Queries are loaded whole: with their evaluations, rows and identifiers, and the records of their groups and cells.
Records keep their order under new indices, so a pass treats them as it does in the whole ledger.
"""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from fedrouter.client.identity.signature_search import PartitionedSignatures
from fedrouter.client.ledger.blocks import Allocator, StoredArrays
from fedrouter.client.ledger.registration import find_present_queries
from fedrouter.client.ledger.state import (
    CELL_TOTAL_DTYPE,
    NO_INDEX,
    Ledger,
    LedgerHeader,
    PartialLedgerError,
    Totals,
    TotalsHeader,
    compress_records,
    concatenate_records,
    get_bytes,
)
from fedrouter.formats.federation import MIN_CENTROID_SIZE
from fedrouter.numerics.arrays import Array

# A pass that would load more queries, or drop more rows, loads the whole ledger.
MAX_RECORD_COUNT = 1 << 19
# Changed records are appended to a list of patches, which is applied when it exceeds this share of its array.
_MAX_PATCH_SHARE = 1 / 32

IDENTIFIER_NAMES = "query_ids", "text_digests", "row_times", "clients_and_matters", "possible_labels"
_SMALL_NAMES = "waiting_queries", "waiting_embeddings", "cluster_indices", "cluster_masses", "cluster_centers", "origin"
# Array -> field -> the array into which the field holds an index.
_REFERENCES = {
    "queries": {"group": "groups", "last_evaluation": "evaluations"},
    "evaluations": {"query": "queries", "previous": "evaluations", "cell": "cells"},
    "rows": {"evaluation": "evaluations"},
    "groups": {},
    "cells": {},
} | {name: {"query": "queries"} for name in IDENTIFIER_NAMES}
_PATCHED_NAMES = "queries", "evaluations", "cells"
_INDICES = np.empty(0, np.int64)


class PartialLedger(Ledger):
    """It has no query until `load_queries`. `loaded` then keeps a copy of what that call has loaded."""

    def __init__(self, header: LedgerHeader, totals_header: TotalsHeader, stored: StoredArrays) -> None:
        super().__init__(header)
        self.max_record_count = MAX_RECORD_COUNT
        self.stored, self.loaded, self._indices, self.is_stored = stored, dict[str, Array](), dict[str, Array](), True
        for name in _SMALL_NAMES:
            getattr(self, name).replace(stored.read_array(name, self._get_template(name)))
        groups = stored.read_array("totals.groups", _INDICES).reshape(-1, 2 + self.origin.count)
        self.totals = Totals(totals_header, groups, stored.read_array("totals.cells", np.empty(0, CELL_TOTAL_DTYPE)))

    def require_all_records(self, reason: str) -> None:
        raise PartialLedgerError(reason)

    def find_queries(self, name: str, select: Callable[[Array], Array]) -> Array:
        """Return the stored indices of the queries for which `select` marks an entry of the stored array `name`."""
        indices, entries = self._select_entries(name, select)
        return indices if name == "signatures" else entries["query"]

    def find_departed_queries(self, segment_ids: Sequence[int]) -> Array:
        """Return the stored indices of the queries with a row in one of these segments."""
        if not segment_ids:
            return _INDICES
        rows = self._select_entries("rows", lambda rows: np.isin(rows["segment"], segment_ids))[1]
        self._check_size(len(rows))
        return np.asarray(self._read_records("evaluations", np.unique(rows["evaluation"]))["query"])

    def load_queries(self, query_indices: Array, new_row_count: int) -> None:
        """Load the open queries, and those at the stored `query_indices`, for a pass over `new_row_count` rows."""
        self._indices = indices = {name: self.stored.read_array(f"open.{name}", _INDICES) for name in _REFERENCES}
        has_other_queries = not np.isin(query_indices, indices["queries"]).all()
        indices["queries"], open_cells = np.union1d(indices["queries"], query_indices), indices["cells"]
        self._check_size(len(indices["queries"]))
        self.loaded["queries"] = self._read_records("queries", indices["queries"])
        if has_other_queries:
            self._find_dependent_records()
        for name in ("evaluations", "rows", *IDENTIFIER_NAMES):
            if name not in self.loaded:
                self.loaded[name] = self._read_records(name, indices[name])
        for name, members in (
            ("groups", self.loaded["queries"]["group"]),
            ("cells", self.loaded["evaluations"]["cell"]),
        ):
            indices[name] = np.unique(members[members >= 0])
            self.loaded[name] = self._read_records(name, indices[name])
        for name in IDENTIFIER_NAMES:
            # The pass removes equal identifiers, which must not move the loaded ones.
            positions = _find_first_identifiers(self.loaded[name])
            indices[name], self.loaded[name] = indices[name][positions], self.loaded[name].take(positions)
        for name, fields in _REFERENCES.items():
            for field, target in fields.items():
                column = self.loaded[name][field]
                column[column >= 0] = indices[target].searchsorted(column[column >= 0])
            getattr(self, name).replace(concatenate_records([self.loaded[name]]))
        _add_absent_passes(self, self.totals.header.pass_count)
        self.signatures.replace(self._read_records("signatures", indices["queries"]))
        # The totals hold the means of the loaded groups. Zeros that are never written or copied occupy no memory.
        capacity = self.groups.count + (self.queries.count + self.rows.count + new_row_count) // MIN_CENTROID_SIZE
        self.group_means.replace(np.zeros((capacity, self.origin.count), np.int16))
        self.group_means.count = self.groups.count
        self.waiting_queries.replace(indices["queries"].searchsorted(self.waiting_queries.values))
        self.totals.is_cell_settled = ~np.isin(indices["cells"], open_cells)
        self.totals.settled_group_count = self.groups.count
        self.totals.is_evaluation_settled = ~np.isin(
            indices["evaluations"], self.stored.read_array("open.unsettled", _INDICES)
        )

    def _find_dependent_records(self) -> None:
        """Find the evaluations, rows and identifiers of the loaded queries."""
        indices, is_loaded = self._indices, self._mark_indices("queries", self._indices["queries"])
        indices["evaluations"], links = _INDICES, self.loaded["queries"]["last_evaluation"]
        parts = [self._get_template("evaluations")]
        while len(links := np.setdiff1d(links[links != NO_INDEX], indices["evaluations"])):
            found_indices, evaluations = self._select_entries(
                "evaluations", lambda part: is_loaded[part["query"]], links
            )
            indices["evaluations"], links = np.append(indices["evaluations"], found_indices), evaluations["previous"]
            parts.append(evaluations)
        indices["evaluations"], positions = np.unique(indices["evaluations"], return_index=True)
        self.loaded["evaluations"] = concatenate_records(parts).take(positions)
        self._apply_patches("evaluations", indices["evaluations"], self.loaded["evaluations"])
        for name in IDENTIFIER_NAMES:
            indices[name], self.loaded[name] = self._select_entries(name, lambda part: is_loaded[part["query"]])
        is_evaluation_loaded = self._mark_indices("evaluations", indices["evaluations"])
        row_indices, rows = self._select_entries("rows", lambda part: is_evaluation_loaded[part["evaluation"]])
        is_kept = ~np.isin(rows["segment"], self.totals.header.dropped_segment_ids)
        indices["rows"], self.loaded["rows"] = row_indices[is_kept], rows.compress(is_kept)

    def describe_evaluations(self, describe: Callable[[Array, Array, Array], Array], is_absent: Array) -> Array:
        loaded_values, loaded_count = super().describe_evaluations(describe, is_absent), len(self.loaded["evaluations"])
        template, stored_count = self._get_template("evaluations"), self.stored.get_count("evaluations")
        values = np.empty(stored_count + len(loaded_values) - loaded_count, loaded_values.dtype)
        # A partial pass cannot change the reasons of a stored query.
        parts = self.stored.map_blocks(
            "queries", self.queries.buffer, lambda _, part: part["withhold_reasons"].astype("u1")
        )
        reasons, patch_indices = np.concatenate(parts), self.stored.read_array("evaluations.patch_indices", _INDICES)

        def describe_block(_: int, evaluations: Array) -> Array:
            return describe(evaluations, reasons[evaluations["query"]], evaluations["absent_pass_count"] > 0)

        def store_block(start: int, evaluations: Array) -> None:
            get_bytes(values[start : start + len(evaluations)])[:] = get_bytes(describe_block(start, evaluations))

        self.stored.map_blocks("evaluations", template, store_block)
        patches = np.concatenate([values[:0], *self.stored.map_blocks("evaluations.patches", template, describe_block)])
        indices, positions = _find_latest_patches(patch_indices)
        values.put(indices, patches.take(positions))
        values.put(self._list_stored_indices("evaluations"), loaded_values)
        return values

    def measure_missing_distances(self, signatures: Array) -> Array:
        missing_indices = self.stored.read_array("totals.missing_queries", _INDICES)
        is_missing = self._mark_indices("queries", missing_indices)
        is_missing[self._indices["queries"]] = False

        def measure_block(start: int, known: Array) -> Array:
            is_eligible = is_missing[start : start + len(known)]
            search = PartitionedSignatures(known, np.arange(len(known)), None, has_pivots=False)
            return np.array(search.find_neighbors(signatures, is_eligible, NO_INDEX)[1:])

        parts = self.stored.map_blocks("signatures", self.signatures.buffer, measure_block, missing_indices)
        return np.concatenate([super().measure_missing_distances(signatures), *parts])

    def find_affected_evaluations(self) -> Array:
        rows, is_affected, is_kept = (
            self.loaded["rows"],
            np.zeros(self.evaluations.count, np.bool_),
            self._find_kept_rows(),
        )
        is_affected[rows["evaluation"][~is_kept]] = is_affected[self.rows.values["evaluation"][is_kept.sum() :]] = True
        return is_affected

    def _find_kept_rows(self) -> Array:
        return np.isin(self.loaded["rows"]["segment"], [segment.segment_id for segment in self.header.segments])

    def write_changes(self) -> None:
        """Append the new and the changed records to `stored`."""
        assert self.next_totals is not None
        stored, header, loaded_rows = self.stored, self.next_totals.header, self.loaded["rows"]
        is_kept = self._find_kept_rows()
        self._indices["rows"], header.pass_count = self._indices["rows"][is_kept], self.totals.header.pass_count + 1
        header.dropped_row_count = self.totals.header.dropped_row_count + int(np.count_nonzero(~is_kept))
        header.dropped_segment_ids = (
            self.totals.header.dropped_segment_ids + np.unique(loaded_rows["segment"][~is_kept]).tolist()
        )
        counts = self.loaded["evaluations"]["absent_pass_count"]
        self.evaluations.values["absent_pass_count"][: len(counts)] = counts
        indices = {name: self._list_stored_indices(name) for name in _REFERENCES}
        _write_totals(stored, self, indices.__getitem__)
        self.waiting_queries.replace(indices["queries"][self.waiting_queries.values])
        for name in _SMALL_NAMES:
            stored.replace_array(name, getattr(self, name).values)
        stored.append_entries("signatures", self.signatures.values[len(self._indices["queries"]) :])
        stored.append_entries("group_means", self.group_means.values[len(self._indices["groups"]) :])
        for name, fields in _REFERENCES.items():
            records, count = getattr(self, name).values, len(self._indices[name])
            changed = np.flatnonzero(
                find_changed_records(records[:count], self.loaded[name]) if name in _PATCHED_NAMES else []
            )
            changed = changed[~self.totals.is_cell_settled[changed]] if name == "cells" else changed
            for field, target in fields.items():
                is_reference = (column := records[field].copy()) >= 0
                column[is_reference] = indices[target][column[is_reference]]
                records[field] = column
            stored.append_entries(name, records[count:])
            stored.append_entries(f"{name}.patch_indices", indices[name][changed])
            stored.append_entries(f"{name}.patches", records.take(changed))
            if stored.get_count(f"{name}.patches") > _MAX_PATCH_SHARE * stored.get_count(name):
                stored.rewrite_entries(name, *_read_patches(stored, name, records))
                stored.replace_array(f"{name}.patch_indices", _INDICES)
                stored.replace_array(f"{name}.patches", records[:0])

    def _list_stored_indices(self, name: str) -> Array:
        """Return the index that each record has in `stored`, or gets when it is appended."""
        new_count = getattr(self, name).count - len(self._indices[name])
        return np.concatenate([self._indices[name], self.stored.get_count(name) + np.arange(new_count)])

    def _get_template(self, name: str) -> Array:
        return np.asarray(getattr(self, name).buffer[:0])

    def _mark_indices(self, name: str, indices: Array) -> Array:
        is_marked = np.zeros(self.stored.get_count(name), np.bool_)
        is_marked[indices] = True
        return is_marked

    def _select_entries(
        self, name: str, select: Callable[[Array], Array], indices: Array | None = None
    ) -> tuple[Array, Array]:
        """The entries lack their patches."""
        template = self._get_template(name)
        return self.stored.select_entries(name, template, lambda _, part: np.flatnonzero(select(part)), indices)

    def _read_records(self, name: str, indices: Array) -> Array:
        self._apply_patches(name, indices, records := self.stored.read_entries(name, self._get_template(name), indices))
        return records

    def _apply_patches(self, name: str, indices: Array, records: Array) -> None:
        patch_indices, patches = _read_patches(self.stored, name, records, indices)
        records[indices.searchsorted(patch_indices)] = patches

    def _check_size(self, count: int) -> None:
        if count > self.max_record_count:
            self.require_all_records(f"record_count={count} records are affected")


def read_whole_ledger(
    ledger: Ledger, stored: StoredArrays, totals_header: TotalsHeader | None, allocate: Allocator
) -> None:
    """Fill the arrays of the empty `ledger`."""
    for name, array in ledger.get_arrays().items():
        values = stored.read_array(name, array.buffer, allocate)
        array.buffer, array.count = values if values.base is None else values.base, len(values)
        indices, patches = _read_patches(stored, name, values)
        values[indices] = patches
    if totals_header:
        _add_absent_passes(ledger, totals_header.pass_count)
        if totals_header.dropped_segment_ids:
            rows = ledger.rows.values
            is_kept = ~np.isin(rows["segment"], totals_header.dropped_segment_ids)
            ledger.rows.count = len(compress_records(rows, is_kept))


def write_whole_ledger(ledger: Ledger, stored: StoredArrays) -> None:
    """Fill the empty `stored`."""
    for name, array in ledger.get_arrays().items():
        stored.replace_array(name, array.values)
    if ledger.next_totals:
        _write_totals(stored, ledger, lambda name: np.arange(getattr(ledger, name).count))
        stored.replace_array("totals.missing_queries", np.flatnonzero(~find_present_queries(ledger)))


def find_changed_records(records: Array, old_records: Array) -> Array:
    """Compare their bytes, so that NaN equals NaN."""
    old_bytes, new_bytes = (get_bytes(np.ascontiguousarray(part)) for part in (old_records, records))
    return np.asarray((old_bytes != new_bytes).reshape(len(records), records.itemsize).any(axis=1))


def _write_totals(stored: StoredArrays, ledger: Ledger, list_stored_indices: Callable[[str], Array]) -> None:
    totals = ledger.next_totals
    assert totals is not None
    stored.replace_array("totals.groups", totals.groups.ravel())
    stored.replace_array("totals.cells", totals.cells)
    is_open: dict[str, Any] = {"queries": totals.is_query_open, "cells": ~totals.is_cell_settled}
    for name in ("evaluations", *IDENTIFIER_NAMES):
        is_open[name] = totals.is_query_open[getattr(ledger, name).values["query"]]
    is_open["rows"] = is_open["evaluations"][ledger.rows.values["evaluation"]]
    stored.replace_array(
        "open.unsettled", list_stored_indices("evaluations")[~totals.is_evaluation_settled].astype(np.int64)
    )
    for name, mask in is_open.items():
        stored.replace_array(f"open.{name}", list_stored_indices(name)[mask].astype(np.int64))


def _find_first_identifiers(identifiers: Array) -> Array:
    """Return the ascending index of each distinct record's first copy. `np.unique` compares records slowly."""
    order = np.lexsort((identifiers["query"], identifiers["hash"]))
    records, is_first = identifiers.take(order), np.ones(len(order), np.bool_)
    is_first[1:] = records[1:] != records[:-1]
    return np.sort(order[is_first])


def _read_patches(
    stored: StoredArrays, name: str, template: Array, indices: Array | None = None
) -> tuple[Array, Array]:
    """Return the ascending indices of the patched records, or of those among `indices`, and their latest patches."""
    patch_indices = stored.read_array(f"{name}.patch_indices", _INDICES)
    candidates = np.arange(len(patch_indices))
    if indices is not None:
        candidates = candidates[np.isin(patch_indices, indices, kind="table")]
    found_indices, positions = _find_latest_patches(patch_indices[candidates])
    patches = stored.read_entries(f"{name}.patches", template, np.sort(candidates[positions]))
    return found_indices, patches.take(np.argsort(np.argsort(positions)), axis=0)


def _find_latest_patches(patch_indices: Array) -> tuple[Array, Array]:
    indices, positions = np.unique(patch_indices[::-1], return_index=True)
    return indices, len(patch_indices) - 1 - positions


def _add_absent_passes(ledger: Ledger, pass_count: int) -> None:
    """The stored counts are those of the latest pass over the whole ledger."""
    counts = ledger.evaluations.values["absent_pass_count"]
    counts[counts > 0] = np.minimum(counts[counts > 0].astype(np.int64) + pass_count, np.iinfo(counts.dtype).max)
