"""The content and the bytes of a routing table: a container followed by a 64-byte signature.

`format_version` in the header selects the decision rules, and stays that of the build when a table is republished.
Version 3 has exploration bonuses in logits. Version 4 applies `min_quality` to each estimate less its error, and from
version 5 that error includes the differences among a region's subjects and among firms. See journal/table-format.md.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field, fields
from typing import Annotated, Any, Literal, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.errors import InputTooLargeError, InvalidTableError, check_type
from fedrouter.formats.container import ContainerFormat
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.formats.federation import EmbeddingSpace, ModelName, ModelSpec, NonNegativeInteger, parse_model_pool
from fedrouter.formats.migrations.table_containers import decode_earlier_table, is_earlier_table
from fedrouter.formats.proofs import TableOrigin, TableProof
from fedrouter.formats.signatures import SIGNATURE_SIZE, compute_digest
from fedrouter.formats.tasks import TaskList

FORMAT_VERSION = 6
# The first version with the optional arrays, and with exploration bonuses in logits.
EXTENDED_FORMAT_VERSION = 3
# The last version whose `min_quality` allows only for the error of a region's mean.
MEAN_ERROR_FORMAT_VERSION = 4
MAX_TABLE_SIZE = 256 << 20
MAX_REGION_COUNT = 16384
MAX_CURVATURE_COUNT = 4
MAX_ATOM_COUNT = 512
# No decision overflows float32 on a table whose values are within this bound.
MAX_MAGNITUDE = 1e9
# A quality margin at or above this value marks a model without evidence.
NO_EVIDENCE_MARGIN = 1024.0


class ModelChange(msgspec.Struct, frozen=True, kw_only=True):
    """A model whose recent results differ from its earlier ones."""

    model: ModelName
    metric: Literal["quality", "cost"]
    since_version: int  # Rows routed by this table or a later one show the change.
    detected_version: int  # The first table that reported it.
    size: float  # The mean change where it applies: quality points, or relative cost (0.5 is +50%).
    query_share: float  # The share of the cooperative's queries in the topics that changed.
    is_declared: bool = False  # It follows from new list prices, and is not estimated.
    # Bills for known tokens show it. The arrays lack it, and it lasts while the model has these `list_prices`.
    is_billed: bool = False
    list_prices: tuple[float | None, float | None] = (None, None)


class TableHeader(msgspec.Struct, frozen=True, kw_only=True):
    """Identity of a table. It names no firm. `blend_digest` is set only on a table blended inside a firm."""

    version: NonNegativeInteger
    models: tuple[ModelSpec, ...]
    embedding_space: EmbeddingSpace
    parent_digest: str = ""
    manifest_digest: str = ""
    firm_count: NonNegativeInteger = 0
    blend_digest: str = ""
    # 2 also stands for version 1, which differs only in its container.
    format_version: Annotated[int, msgspec.Meta(ge=2, le=FORMAT_VERSION)] = FORMAT_VERSION
    provisional_models: tuple[ModelName, ...] = ()  # Their estimates rest on few firms.
    model_changes: tuple[ModelChange, ...] = ()  # Also of retired models, whose evidence returns if they are added.
    latest_period: NonNegativeInteger = 0  # The last table whose routed rows this one has learned from.
    period_starts: tuple[NonNegativeInteger, ...] = ()  # Clients merge their earlier periods between these versions.
    is_sequential: bool = False  # It corrects an earlier fit, because the uploads have lost most unrouted evidence.
    first_corrected_period: NonNegativeInteger = 0  # The first period that the `prior_` arrays lack; 0 without them.
    embedder: EmbedderSpec | None = None  # Turns text into vectors of `embedding_space`.
    key_chain: bytes = b""  # The rest of the signature, after a key rotation.
    earlier_embedding_spaces: tuple[EmbeddingSpace, ...] = ()  # The other spaces of the federation's earlier tables.
    origin: TableOrigin | None = None  # Set by the coordinator that publishes the table.
    tasks: TaskList = ()

    def get_task(self, task_number: int) -> str | None:
        return self.tasks[task_number - 1] if 0 < task_number <= len(self.tasks) else None

    def list_pool_changes(self) -> list[ModelChange]:
        names = {model.name for model in self.models}
        return [change for change in self.model_changes if change.model in names]


class ArraySpec(NamedTuple):
    dtype: type[np.generic]
    axes: tuple[str, ...]
    is_optional: bool


def _define_array(dtype: type[np.generic], axes: str, *, is_optional: bool = False) -> Any:
    """An optional array defaults to zeros, and is stored only if it has another value."""
    metadata = {"spec": ArraySpec(dtype, tuple(axes.split()), is_optional)}
    if is_optional:
        return field(default_factory=lambda: np.zeros(0, dtype), metadata=metadata)
    return field(metadata=metadata)


@dataclass(frozen=True, eq=False, repr=False)
class TableArrays:
    """The numbers of K regions, M models, F features, G slope groups, R curvatures, T tasks, A atoms and dimension D.

    Row K of the [K + 1, ...] arrays holds the cooperative-wide estimates, used for a query far from every region.
    Costs are in USD at the prices at registration. `fedrouter.policy.table.reference` defines how a decision follows.
    """

    # ruff: noqa: RUF009
    # The region with the largest dot product wins. A unit query with a product below the minimum is unfamiliar.
    region_vectors: NDArray[np.int8] = _define_array(np.int8, "K D")
    min_region_scores: NDArray[np.float32] = _define_array(np.float32, "K")
    # A feature is the dot product with the unit query.
    feature_vectors: NDArray[np.int8] = _define_array(np.int8, "F D")
    feature_means: NDArray[np.float32] = _define_array(np.float32, "K+1 F")
    slope_groups: NDArray[np.int32] = _define_array(np.int32, "K+1")  # Index into the slope arrays.
    quality_slopes: NDArray[np.float32] = _define_array(np.float32, "G F M")
    cost_slopes: NDArray[np.float32] = _define_array(np.float32, "G F M")
    # Queries have unit variance along each direction. A curvature is the coefficient of the squared position.
    curvature_directions: NDArray[np.float32] = _define_array(np.float32, "G F R")
    quality_curvatures: NDArray[np.float32] = _define_array(np.float32, "G R M")
    quality_scores: NDArray[np.float32] = _define_array(np.float32, "K+1 M")  # Quality before the link function.
    quality_margins: NDArray[np.float32] = _define_array(np.float32, "K+1 M")  # A decision subtracts it.
    costs: NDArray[np.float32] = _define_array(np.float32, "K+1 M")  # Per query, without `input_token_costs`.
    sample_counts: NDArray[np.uint32] = _define_array(np.uint32, "K+1 M")
    firm_counts: NDArray[np.uint16] = _define_array(np.uint16, "K+1 M")
    region_centers: NDArray[np.float16] = _define_array(np.float16, "K D")  # Mean of the region's unit queries.
    region_weights: NDArray[np.float32] = _define_array(np.float32, "K")  # Share of the cooperative's queries.
    region_ages: NDArray[np.uint8] = _define_array(np.uint8, "K")  # Rounds for which it has been carried over.

    input_token_costs: NDArray[np.float32] = _define_array(np.float32, "M", is_optional=True)  # Per token.
    # The mean length, which prices a request without `input_tokens`.
    typical_input_tokens: NDArray[np.float32] = _define_array(np.float32, "K+1", is_optional=True)
    # The share of the input that is read from the prompt cache, for a request without `cached_tokens`.
    cached_shares: NDArray[np.float32] = _define_array(np.float32, "K+1", is_optional=True)
    # 1 where `costs` are the answers' tokens at the list price, so that no logged dollar has entered them.
    has_token_costs: NDArray[np.uint8] = _define_array(np.uint8, "M", is_optional=True)
    # 1 where the uploads gave only whole costs. `cost_slopes` then also apply to the typical length.
    has_assumed_split: NDArray[np.uint8] = _define_array(np.uint8, "M", is_optional=True)
    # The posterior standard deviation of quality.
    quality_deviations: NDArray[np.float32] = _define_array(np.float32, "K+1 M", is_optional=True)
    # Of one firm's offsets from `quality_scores`, its grader's leniency included.
    firm_covariance: NDArray[np.float32] = _define_array(np.float32, "M M", is_optional=True)
    # In logits: what exploration may pay for a grade that could show a silent improvement.
    monitoring_bonuses: NDArray[np.float32] = _define_array(np.float32, "K+1 M", is_optional=True)
    # The most unrouted evidence that a round has had; see `policy.builder.incremental`.
    unrouted_strengths: NDArray[np.float32] = _define_array(np.float32, "M", is_optional=True)
    # The quality arrays of a sequential table before its correction by the round's uploads. No decision uses them.
    prior_scores: NDArray[np.float32] = _define_array(np.float32, "K+1 M", is_optional=True)
    prior_margins: NDArray[np.float32] = _define_array(np.float32, "K+1 M", is_optional=True)
    prior_deviations: NDArray[np.float32] = _define_array(np.float32, "K+1 M", is_optional=True)
    # What a task tag adds to the scores of quality and cost. The slopes, along J further features, take back what the
    # other terms have inferred about the task from the embedding. T and J are 0 if tags have shown no effect.
    task_scores: NDArray[np.float32] = _define_array(np.float32, "T 2 M", is_optional=True)
    task_vectors: NDArray[np.int8] = _define_array(np.int8, "J D", is_optional=True)
    task_means: NDArray[np.float32] = _define_array(np.float32, "J", is_optional=True)
    task_slopes: NDArray[np.float32] = _define_array(np.float32, "J 2 M", is_optional=True)
    # Matching pursuit finds the atoms of a familiar query. Each adds its quality scores, one row of them for untagged
    # queries and one for tagged ones, times its presence. A ramp is the product at which the presence starts, and
    # its slope. The atoms replace a share of the other terms: `atom_offsets` add to `quality_scores`, and
    # the quality slopes lose the `slope_dampings` of the first S of the task features and features.
    atom_vectors: NDArray[np.int8] = _define_array(np.int8, "A D", is_optional=True)
    atom_means: NDArray[np.float32] = _define_array(np.float32, "A", is_optional=True)
    atom_overlaps: NDArray[np.int8] = _define_array(np.int8, "A A", is_optional=True)
    atom_ramps: NDArray[np.float32] = _define_array(np.float32, "A 2", is_optional=True)
    atom_scores: NDArray[np.float32] = _define_array(np.float32, "A 2 M", is_optional=True)
    atom_offsets: NDArray[np.float32] = _define_array(np.float32, "K+1 M", is_optional=True)
    slope_dampings: NDArray[np.float32] = _define_array(np.float32, "S", is_optional=True)

    def __post_init__(self) -> None:
        stored_arrays = _get_stored_arrays(self)
        shapes = _compute_shapes(stored_arrays, {})
        for name in ARRAY_SPECS.keys() - stored_arrays.keys():
            object.__setattr__(self, name, np.zeros(shapes[name], ARRAY_SPECS[name].dtype))

    def get_mapping(self) -> dict[str, NDArray[Any]]:
        return {name: getattr(self, name) for name in ARRAY_SPECS}

    def remove_query_terms(self) -> "TableArrays":
        """Return the arrays without the tasks and the atoms, which do not apply to a mean of queries."""
        prefixes = "task_", "atom_", "slope_dampings"
        return TableArrays(
            **{name: array for name, array in self.get_mapping().items() if not name.startswith(prefixes)}
        )

    def compute_slope_factors(self) -> NDArray[np.float32]:
        """Return the share [J + F] of each quality slope that applies to a single query."""
        count = len(self.task_vectors) + len(self.feature_vectors)
        return np.asarray(1 - np.pad(self.slope_dampings, (0, count))[:count])

    def compute_typical_costs(self) -> NDArray[np.float32]:
        """Return the whole cost [K + 1, M] of a query of typical length, at the prices at registration."""
        return self.costs + self.typical_input_tokens[:, None] * self.input_token_costs

    def has_measured_lengths(self) -> bool:
        """Return whether `typical_input_tokens` comes from token counts in the uploads, and is not assumed."""
        is_split = (self.has_assumed_split == 0) & (self.input_token_costs > 0)
        return bool((is_split & (self.sample_counts[-1] > 0)).any())


ARRAY_SPECS: dict[str, ArraySpec] = {entry.name: entry.metadata["spec"] for entry in fields(TableArrays)}

_REQUIRED_ARRAYS = {name for name, spec in ARRAY_SPECS.items() if not spec.is_optional}
_FORMAT = ContainerFormat("table", b"FRTABLE\0", FORMAT_VERSION, TableHeader, InvalidTableError)
_NON_NEGATIVE_ARRAYS = (
    "quality_margins", "costs", "region_weights", "input_token_costs", "typical_input_tokens", "quality_deviations",
    "monitoring_bonuses", "cached_shares",
)  # fmt: skip


@dataclass(frozen=True, eq=False)
class TableData:
    """A validated, immutable table."""

    header: TableHeader
    arrays: TableArrays = field(repr=False)

    def __post_init__(self) -> None:
        _validate_table(self.header, self.arrays)
        for array in self.arrays.get_mapping().values():
            array.flags.writeable = False

    def to_bytes(self, private_key: str | None = None) -> bytes:
        """Encode the table. Without `private_key`, the signature is all zeros."""
        body = _FORMAT.encode(self.header, _get_stored_arrays(self.arrays))
        if private_key is None:
            return body + bytes(SIGNATURE_SIZE)
        return body + TableProof(self.header.version, compute_digest(body)).sign(private_key).signature[:SIGNATURE_SIZE]

    def replace_arrays(self, contents: Mapping[str, NDArray[Any]]) -> "TableData":
        """Return the table with these arrays, converted to their stored types."""
        arrays = {name: np.ascontiguousarray(values, ARRAY_SPECS[name].dtype) for name, values in contents.items()}
        return TableData(self.header, TableArrays(**self.arrays.get_mapping() | arrays))

    def compute_current_costs(self) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
        """Return `costs` and `input_token_costs` at the latest prices."""
        factors = get_price_factors(self).astype(np.float32)
        return self.arrays.costs * factors[0], self.arrays.input_token_costs * factors[1]


def decode_table(content: bytes, public_key: str | None = None) -> tuple[TableData, TableProof]:
    """Decode and validate a table. With `public_key`, also verify its signature."""
    check_type("content", content, bytes | bytearray)
    if len(content) > MAX_TABLE_SIZE:
        raise InputTooLargeError(f"table has size={len(content)} bytes, expected <= {MAX_TABLE_SIZE}")
    body, signature = content[:-SIGNATURE_SIZE], content[-SIGNATURE_SIZE:]
    header, arrays = decode_earlier_table(body, TableHeader) if is_earlier_table(body) else _FORMAT.decode(body)
    proof = TableProof(header.version, compute_digest(body), signature + header.key_chain)
    if public_key is not None:
        proof.verify(public_key)
    if names := (_REQUIRED_ARRAYS - arrays.keys()) | (arrays.keys() - ARRAY_SPECS.keys()):
        raise InvalidTableError(f"table has missing or unknown arrays={sorted(names)[:10]}")
    return TableData(header, TableArrays(**arrays)), proof


def get_price_factors(table: TableData) -> NDArray[np.float64]:
    """Return [2, M]: the ratios of the latest prices to those at registration, for `costs` and `input_token_costs`."""
    has_input_costs = (table.arrays.input_token_costs > 0).tolist()
    factors = np.array(list(map(get_entered_factors, table.header.models, has_input_costs))).T
    billed_sizes = {change.model: change.size for change in table.header.model_changes if change.is_billed}
    return np.asarray(factors * [1 + billed_sizes.get(model.name, 0) for model in table.header.models])


def get_entered_factors(model: ModelSpec, has_input_cost: bool) -> list[float]:
    """Return the two factors of `get_price_factors` for one model, without a billed change."""
    prices = (model.output_price, model.current_output_price), (model.input_price, model.current_input_price)
    return [
        min(current / registered, MAX_MAGNITUDE)
        if has_input_cost and registered and current is not None
        else model.price_factor
        for registered, current in prices
    ]


def _get_stored_arrays(arrays: TableArrays) -> dict[str, NDArray[Any]]:
    entries = arrays.get_mapping().items()
    return {name: array for name, array in entries if not ARRAY_SPECS[name].is_optional or array.any()}


def _compute_shapes(arrays: Mapping[str, NDArray[Any]], lengths: dict[str, int]) -> dict[str, tuple[int, ...]]:
    """Return the expected shapes. An axis that is not in `lengths` has its length in the first array that has it."""
    for name, array in arrays.items():
        lengths = dict(zip(ARRAY_SPECS[name].axes, array.shape, strict=False)) | lengths
    lengths |= {"K+1": lengths.get("K", 0) + 1, "2": 2}
    return {name: tuple(lengths.get(axis, 0) for axis in spec.axes) for name, spec in ARRAY_SPECS.items()}


def _validate_table(header: TableHeader, arrays: TableArrays) -> None:
    region_count, stored_arrays = arrays.region_ages.size, _get_stored_arrays(arrays)
    lengths = {"M": len(parse_model_pool(header.models)), "D": header.embedding_space.dimension, "K": region_count}
    if not 1 <= region_count <= MAX_REGION_COUNT:
        raise InvalidTableError(f"region_count={region_count}, expected 1 to {MAX_REGION_COUNT}")
    shapes = _compute_shapes(stored_arrays, lengths | {"T": len(header.tasks)})
    group_count, curvature_count, _ = shapes["quality_curvatures"]
    if curvature_count > MAX_CURVATURE_COUNT:
        raise InvalidTableError(f"curvature_count={curvature_count}, expected <= {MAX_CURVATURE_COUNT}")
    if len(arrays.atom_vectors) > MAX_ATOM_COUNT or np.any((arrays.slope_dampings < 0) | (arrays.slope_dampings > 1)):
        raise InvalidTableError(f"expected at most {MAX_ATOM_COUNT} atoms, and slope_dampings of 0 to 1")
    _FORMAT.check_arrays(stored_arrays, {name: (ARRAY_SPECS[name].dtype, shapes[name]) for name in stored_arrays})
    if arrays.cached_shares.max() > 1:
        raise InvalidTableError(f"cached_shares has value={arrays.cached_shares.max():g}, expected <= 1")
    if any(change.is_billed and not -1 < change.size <= MAX_MAGNITUDE for change in header.model_changes):
        raise InvalidTableError(f"model_changes has a billed size outside -1 to {MAX_MAGNITUDE:g}")
    if arrays.slope_groups.min() < 0 or arrays.slope_groups.max() >= group_count:
        raise InvalidTableError(f"slope_groups has an index outside 0 to {group_count - 1}")
    for name, array in stored_arrays.items():
        if array.dtype == np.float32 and np.abs(array).max(initial=0) > MAX_MAGNITUDE:
            raise InvalidTableError(f"{name} has magnitude={np.abs(array).max():g}, expected <= {MAX_MAGNITUDE:g}")
        if name in _NON_NEGATIVE_ARRAYS and array.min() < 0:
            raise InvalidTableError(f"{name} contains a negative value")
        if ARRAY_SPECS[name].is_optional and header.format_version < EXTENDED_FORMAT_VERSION:
            raise InvalidTableError(
                f"{name} needs format_version={EXTENDED_FORMAT_VERSION}, got {header.format_version}"
            )
