"""Finds the clients and matters of each row, wherever a log keeps them, and applies `[exclude]`."""

import re
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedrouter.client.logs.columns import RawBatch, decode_json_cell, normalize_name
from fedrouter.client.logs.config import LogConfig
from fedrouter.client.logs.label_table import LABEL_KINDS, LabelCells, create_label_cells, get_label_table
from fedrouter.client.logs.presets import PRESETS
from fedrouter.client.logs.scalars import convert_identifiers, convert_type
from fedrouter.formats.identifiers import NULL_SPELLINGS, PLACEHOLDERS, IdentifierKind, hash_identifier, is_own_key

_NAME_SUFFIXES = ("", "_id", "_name", "_number")
_KINDS_BY_KEY = {normalize_name(kind + suffix): kind for kind in LABEL_KINDS for suffix in _NAME_SUFFIXES}
_BINARY_TYPES = pa.binary(), pa.large_binary()
_TAG_PATTERN = re.compile(r"([^:=]{1,40})[:=](.+)", re.DOTALL)
# These members of a request hold the conversation and schemas, whose keys are no labels.
_CONTENT_KEYS = frozenset(["messages", "input", "prompt", "contents", "tools", "functions", "response_format", "text"])


class Labels(NamedTuple):
    """Pairs of a row index and the hash of one of that row's labels."""

    rows: NDArray[np.intp]
    hashes: NDArray[np.uint64]

    def find_rows(self, hashes: Iterable[int]) -> NDArray[np.intp]:
        return np.unique(self.rows[np.isin(self.hashes, np.fromiter(hashes, np.uint64))])

    def find_unlabeled_rows(self, kind: IdentifierKind, row_count: int) -> NDArray[np.bool_]:
        """A placeholder such as `none` is no label. It still has its hash, because an erasure can name it."""
        placeholders = np.array([hash_identifier(kind, text) for text in PLACEHOLDERS], np.uint64)
        return np.isin(np.arange(row_count), self.rows[~np.isin(self.hashes, placeholders)], invert=True)

    def split_first(self, row_count: int) -> "tuple[NDArray[np.uint64], Labels]":
        """Return the first hash of each row, or 0, and the other pairs."""
        first_hashes = np.zeros(row_count, np.uint64)
        if (self.rows[1:] > self.rows[:-1]).all():
            first_hashes[self.rows] = self.hashes
            return first_hashes, Labels(self.rows[:0], self.hashes[:0])
        positions = np.full(row_count, len(self.rows))
        np.minimum.at(positions, self.rows, np.arange(len(self.rows)))
        first_hashes[self.rows] = self.hashes[positions[self.rows]]
        is_extra = self.hashes != first_hashes[self.rows]
        return first_hashes, Labels(self.rows[is_extra], self.hashes[is_extra])


def join_labels(parts: Iterable[Labels]) -> Labels:
    rows, hashes = zip(Labels(np.empty(0, np.intp), np.empty(0, np.uint64)), *parts, strict=True)
    return Labels(np.concatenate(rows), np.concatenate(hashes))


class RowLabels(NamedTuple):
    """`possible` also has values that only may name a client or matter, such as tags. Only exclusion uses them.

    `names` has the cells that name a client or a matter.
    """

    by_kind: dict[IdentifierKind, Labels]
    possible: Labels
    names: Sequence[LabelCells] = ()


def list_label_columns(config: LogConfig, kind: IdentifierKind) -> list[str]:
    """Return the columns whose cells are labels of `kind`."""
    return [config.columns[kind]] if kind in config.columns else [kind + suffix for suffix in _NAME_SUFFIXES]


def request_label_fields(config: LogConfig) -> dict[str, tuple[str, ...]]:
    """Return the candidates of the fields that `read_labels` needs."""
    preset = PRESETS[config.preset]
    columns: dict[str, Sequence[str]] = {kind: list_label_columns(config, kind) for kind in LABEL_KINDS}
    columns["metadata"] = preset.metadata_columns
    replaced_columns = [kind + end for kind in LABEL_KINDS if kind in config.columns for end in _NAME_SUFFIXES]
    columns["possible"] = [*preset.owner_columns, *replaced_columns]
    return {f"{role}:{name}": (name,) for role, names in columns.items() for name in names}


def read_labels(batch: RawBatch, erased_digests: frozenset[int]) -> RowLabels:
    """A label that `erased_digests` has only in an earlier stored form also gets that digest."""
    certain_parts: dict[IdentifierKind, list[Labels]] = {kind: [] for kind in LABEL_KINDS}
    possible_parts, names = [], []
    for role, rows, cells in _read_label_cells(batch):
        indices, possible, certain = get_label_table(role, erased_digests).look_up_cells(cells)
        possible_parts.append(Labels(*possible.expand_lists(rows, indices)))
        if role in LABEL_KINDS:
            certain_parts[role].append(Labels(*certain.expand_lists(rows, indices)))
            names.append(cells)
    by_kind = {kind: join_labels(parts) for kind, parts in certain_parts.items()}
    return RowLabels(by_kind, join_labels(possible_parts), names)


def _read_label_cells(batch: RawBatch) -> Iterator[tuple[str, NDArray[np.intp], LabelCells]]:
    """Yield a role, row indices, and the cell of each."""
    for field_name, cells in batch.cells.items():
        role, separator, _ = field_name.partition(":")
        if separator and role == "metadata":
            pairs: dict[str, list[tuple[int, str]]] = {}
            for row, cell in enumerate(cells.to_pylist(maps_as_pydicts="lossy")):
                for found_role, text in dict.fromkeys(_iterate_labels(cell)):
                    pairs.setdefault(found_role, []).append((row, text))
            for found_role, entries in pairs.items():
                rows, texts = zip(*entries, strict=True)
                yield found_role, np.array(rows, np.intp), create_label_cells(pa.array(texts, pa.string()), False)
        elif separator and role in (*LABEL_KINDS, "possible"):
            if role == "possible" and (pa.types.is_fixed_size_binary(cells.type) or cells.type in _BINARY_TYPES):
                cells = pa.array(
                    [(cell and cell.decode(errors="replace")) or None for cell in cells.to_pylist()], pa.string()
                )
            cells = cells.dictionary_decode() if pa.types.is_dictionary(cells.type) else cells
            is_string = pa.types.is_string(cells.type) or pa.types.is_large_string(cells.type)
            strings = convert_type(cells, pa.string()) if is_string else convert_identifiers(cells)
            yield role, np.arange(len(cells)), create_label_cells(strings, True)


def _iterate_labels(cell: Any) -> Iterator[tuple[str, str]]:
    """Yield the role and text of each member named like a label, and of each tag, at any depth of `cell`."""
    pending: list[tuple[str | None, Any]] = [("possible", cell)]
    while pending:
        role, value = pending.pop()
        value = decode_json_cell(value)
        if isinstance(value, dict):
            pending += [
                (_get_member_role(role, str(key), member), member)
                for key, member in value.items()
                if key not in _CONTENT_KEYS
            ]
        elif isinstance(value, list):
            pending += [(role, entry) for entry in value]
        elif role and value is not None and (text := str(value).strip()) not in NULL_SPELLINGS:
            yield role, text
            if role == "possible" and (tag := _TAG_PATTERN.fullmatch(text)):
                yield _get_role(tag[1]) or role, tag[2].strip()


def _get_member_role(role: str | None, key: str, member: Any) -> str | None:
    """Langfuse flattens an object, so that `client.name` is the member `name` of `client`.

    Below another prefix than `metadata`, as in OpenTelemetry's `mcp.client.name`, that only may be a label.
    """
    parent_key, _, name = key.rpartition(".")
    flattened_role = _inherit_role(_get_role(parent_key), name, member)
    if flattened_role and "." in parent_key.rpartition("metadata.")[2]:
        flattened_role = "possible"
    return _get_role(key) or _inherit_role(role, key, member) or flattened_role


def _inherit_role(role: str | None, key: str, member: Any) -> str | None:
    """Return the role of a member of an object with `role`. Any string of a client or matter may be its name."""
    if role not in LABEL_KINDS:
        return None
    return role if is_own_key(key, role) else "possible" if isinstance(member, str) else None


@lru_cache(maxsize=1 << 12)
def _get_role(key: str) -> str | None:
    """OpenTelemetry flattens keys, as in `langfuse.trace.metadata.client`, and a header is `x-fedrouter-client`."""
    name = normalize_name(key.rpartition(".")[2]).removeprefix("xfedrouter")
    return "possible" if name.endswith(("tags", "user", "userid", "teamalias")) else _KINDS_BY_KEY.get(name)
