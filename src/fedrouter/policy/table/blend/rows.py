"""The content and the bytes of a blend."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass, field, replace
from numbers import Real
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from fedrouter.errors import FedRouterError, InvalidInputError, check_type
from fedrouter.formats.caching import cached_property
from fedrouter.formats.container import ContainerFormat
from fedrouter.formats.federation import EmbeddingSpace, ModelName, ModelSpec
from fedrouter.formats.files import PathLike, write_file_atomically
from fedrouter.formats.signatures import compute_digest
from fedrouter.policy.decision import check_parameters


class BlendHeader(msgspec.Struct, frozen=True, omit_defaults=True):
    models: tuple[ModelName, ...]
    embedding_space: EmbeddingSpace
    prices: tuple[ModelSpec, ...] = ()  # What the firm pays, where that is not the list price.
    cost_weight: float | None = None  # That of the firm's requests, if it has stated one.

    def __post_init__(self) -> None:
        if self.cost_weight is not None:
            check_type("cost_weight", self.cost_weight, Real)
            msgspec.structs.force_setattr(self, "cost_weight", float(self.cost_weight))
            check_parameters(self.cost_weight, 0, 0)


class RowDetails(NamedTuple):
    """The columns [n] that format version 2 added, and then the three of version 4. 0 stands for an unknown value."""

    input_tokens: NDArray[np.uint64]
    times_ms: NDArray[np.uint64]
    table_versions: NDArray[np.uint64]  # Of the table that routed the row.
    query_id_hashes: NDArray[np.uint64]
    client_hashes: NDArray[np.uint64]  # A label's digest, or the ID of one of the blend's `label_sets`.
    matter_hashes: NDArray[np.uint64]
    output_tokens: NDArray[np.uint64]
    cached_tokens_plus_1: NDArray[np.uint64]
    task_hashes: NDArray[np.uint64]

    @classmethod
    def create_unknown(cls, row_count: int) -> "RowDetails":
        return cls(*np.zeros((len(cls._fields), row_count), np.uint64))

    def select_rows(self, selection: NDArray[Any]) -> "RowDetails":
        return RowDetails(*(column[selection] for column in self))


# Version 3 has the layout of version 2, and more cautious margins.
# Version 4 adds `label_sets` and _OPTIONAL_COLUMNS, each of which is stored only if it has a value.
# Version 5 appends the XXH3 of all bytes before it.
_CHECKSUM_SIZE = 8
_OPTIONAL_COLUMNS = ("output_tokens", "cached_tokens_plus_1", "task_hashes")
_FORMAT = ContainerFormat("blend", b"FRBLEND\0", 5, BlendHeader, InvalidInputError)
_EARLIER_FORMATS = {bytes([version, 0]): replace(_FORMAT, format_version=version) for version in (1, 2, 3, 4)}
_COLUMN_DTYPES: dict[str, Any] = {
    "queries": np.int8,
    "model_indices": np.uint16,
    "quality": np.float32,
    "costs": np.float32,
}


@dataclass(frozen=True, eq=False, repr=False)
class Blend:
    """n rows of a firm's log. They are per-query records and stay inside the firm."""

    header: BlendHeader
    queries: NDArray[np.int8]  # [n, dimension]; from `quantize_embeddings`.
    model_indices: NDArray[np.uint8 | np.uint16]  # [n]; into `header.models`. Before format version 4, uint8.
    quality: NDArray[np.float32]  # [n]
    costs: NDArray[np.float32]  # [n]; USD as paid, or 0 if unknown. In format version 1, at the price at registration.
    details: RowDetails | None = None  # None in format version 1.
    format_version: int = _FORMAT.format_version  # Ignored without `details`.
    # [k, 2]; the ID of a row's several clients or matters, and the digest of one of them.
    label_sets: NDArray[np.uint64] = field(default_factory=lambda: np.zeros((0, 2), np.uint64))

    def __post_init__(self) -> None:
        arrays, shape = self._get_arrays(), (self.quality.size,)
        shapes = {
            "queries": (*shape, self.header.embedding_space.dimension),
            "label_sets": (self.label_sets.size // 2, 2),
        }
        dtypes = _COLUMN_DTYPES | ({"model_indices": np.uint8} if self.model_indices.dtype == np.uint8 else {})
        _FORMAT.check_arrays(arrays, {name: (dtypes.get(name, np.uint64), shapes.get(name, shape)) for name in arrays})
        is_valid = (self.model_indices < len(self.header.models)) & (self.quality >= 0) & (self.quality <= 1)
        if not (is_valid & (self.costs >= 0) & self.queries.any(axis=1)).all():
            raise InvalidInputError("blend has a row with a zero query or a value out of range")
        for model in self.header.prices:
            if model.input_price is None or model.output_price is None:
                raise InvalidInputError(f"prices has model={model.name!r} without both input_price and output_price")

    @classmethod
    def from_bytes(cls, content: bytes) -> "Blend":
        container = _EARLIER_FORMATS.get(bytes(content[len(_FORMAT.magic) :][:2]), _FORMAT)
        if _FORMAT.has_current_version(content):
            content, checksum = content[:-_CHECKSUM_SIZE], content[-_CHECKSUM_SIZE:]
            if xxhash.xxh3_64_digest(content) != checksum:
                raise InvalidInputError(f"blend of {len(content) + _CHECKSUM_SIZE} bytes is truncated or damaged")
        header, arrays = container.decode(content)
        detail_names = RowDetails._fields if container.format_version > 1 else ()
        if detail_names and "input_tokens" in arrays:
            arrays = dict.fromkeys(_OPTIONAL_COLUMNS, np.zeros_like(arrays["input_tokens"])) | arrays
        if arrays.keys() - {"label_sets"} != {*_COLUMN_DTYPES, *detail_names}:
            raise InvalidInputError(f"blend has {len(arrays)} arrays, expected {[*_COLUMN_DTYPES, *detail_names]}")
        details = RowDetails(*map(arrays.pop, detail_names)) if detail_names else None
        return cls(header, **arrays, details=details, format_version=container.format_version)

    @cached_property
    def digest(self) -> str:
        return compute_digest(self.to_bytes())

    def to_bytes(self) -> bytes:
        container = replace(_FORMAT, format_version=self.format_version if self.details else 1)
        arrays = self._get_arrays().items()
        content = container.encode(
            self.header, {name: array for name, array in arrays if name not in _OPTIONAL_COLUMNS or array.any()}
        )
        return content + xxhash.xxh3_64_digest(content) if _FORMAT.has_current_version(content) else content

    def save(self, path: PathLike) -> None:
        write_file_atomically(path, self.to_bytes())

    def get_details(self) -> RowDetails:
        return self.details or RowDetails.create_unknown(len(self.quality))

    def select_rows(self, selection: NDArray[Any]) -> "Blend":
        columns = {name: getattr(self, name)[selection] for name in _COLUMN_DTYPES}
        details, is_used = self.details and self.details.select_rows(selection), np.zeros(len(self.label_sets), bool)
        if details is not None:
            is_used = np.isin(self.label_sets[:, 0], (details.client_hashes, details.matter_hashes))
        return replace(self, **columns, details=details, label_sets=self.label_sets[is_used])

    def find_rows(self, hashes: Collection[int]) -> NDArray[np.bool_]:
        """Return whether each row's query ID, client or matter is among the `hash_identifier` values `hashes`."""
        if self.details is None:
            return np.zeros(len(self.quality), bool)
        columns = self.details.query_id_hashes, self.details.client_hashes, self.details.matter_hashes
        return np.asarray(np.isin(columns, self.list_label_values(hashes)).any(axis=0))

    def list_label_values(self, digests: Collection[int]) -> NDArray[np.uint64]:
        """Return `digests`, and the IDs of the label sets that have one of them."""
        values = np.fromiter(digests, np.uint64)
        return np.append(values, self.label_sets[np.isin(self.label_sets[:, 1], values), 0])

    def _get_arrays(self) -> dict[str, NDArray[Any]]:
        names = [*_COLUMN_DTYPES, *(["label_sets"] if self.label_sets.size else [])]
        return {name: getattr(self, name) for name in names} | (self.details._asdict() if self.details else {})


def create_empty_blend(
    space: EmbeddingSpace, prices: Iterable[ModelSpec] = (), cost_weight: float | None = None
) -> Blend:
    columns: dict[str, Any] = {name: np.zeros(0, dtype) for name, dtype in _COLUMN_DTYPES.items()}
    columns["queries"] = np.zeros((0, space.dimension), np.int8)
    return Blend(BlendHeader((), space, tuple(prices), cost_weight), **columns, details=RowDetails.create_unknown(0))


def load_blend(path: PathLike) -> Blend:
    try:
        return Blend.from_bytes(Path(path).read_bytes())
    except (OSError, TypeError) as error:
        raise InvalidInputError(f"cannot read blend file: {error}") from error


def is_blend_damaged(path: Path) -> bool:
    """Raise InvalidInputError for a later format version, which may be intact and in use by an upgraded node."""
    content = path.read_bytes()
    format_version = int.from_bytes(content[len(_FORMAT.magic) :][:2], "little")
    if content.startswith(_FORMAT.magic) and format_version > _FORMAT.format_version:
        raise InvalidInputError(
            f"{path} has format_version={format_version}, and this release reads up to {_FORMAT.format_version}; "
            "repeat the command with the release that wrote it, or delete the file if there is none"
        )
    try:
        Blend.from_bytes(content)
    except FedRouterError:
        return True
    return False
