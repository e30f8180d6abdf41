"""`RoutingTable`: a table with its decision function."""

import functools
import math
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedrouter.errors import (
    FedRouterError,
    InvalidInputError,
    InvalidTableError,
    NoEligibleModelError,
    check_type,
    convert_os_errors,
)
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.files import PathLike, parse_path, write_file_atomically
from fedrouter.formats.signatures import check_current_signer
from fedrouter.formats.table import TableData, TableHeader, decode_table
from fedrouter.formats.tasks import NO_TASK, normalize_task
from fedrouter.numerics.compilation import allocate_arrays, is_compiling
from fedrouter.policy.decision import DEFAULT_COST_WEIGHT as DEFAULT_COST_WEIGHT
from fedrouter.policy.decision import BatchDecision as BatchDecision
from fedrouter.policy.decision import Decision as Decision
from fedrouter.policy.decision import (
    ModelEstimate,
    apply_defaults,
    parse_cached_tokens,
    parse_input_tokens,
    parse_token_count,
)
from fedrouter.policy.decision import check_parameters as check_parameters
from fedrouter.policy.table import kernels
from fedrouter.policy.table.blend import Blend, apply_blend
from fedrouter.policy.table.kernels import NO_MODEL, UNKNOWN_CACHED_TOKENS
from fedrouter.policy.table.packing import PackedTable, pack_table
from fedrouter.policy.table.prepared import Buffer, PreparedTable, decode_prepared_table, encode_prepared_table
from fedrouter.policy.table.quantization import load_quantization
from fedrouter.policy.table.reference_decisions import decide_rows
from fedrouter.policy.table.region_products import bind_region_products, has_fast_product
from fedrouter.policy.table.region_search import bind_region_search

_RANK_SHIFTS = tuple(kernels.RANK_BITS * rank for rank in range(kernels.RANKING_LENGTH))
# Below this count, the call into ONNX Runtime costs more than it saves.
_MIN_PRODUCT_ROW_COUNT = 64
# The queries and products of one chunk stay in the L2 cache between the kernels.
_CHUNK_ROW_COUNT = 256
# Without 8-bit dot products, a batch is multiplied in full if pruning leaves this share of regions for its first rows.
_MAX_CANDIDATE_SHARE = 1 / 3
_SAMPLE_ROW_COUNT = 16

# NumPy copies raw records several times faster than structured ones.
_RAW_PARAMETER_DTYPE = np.dtype((np.void, kernels.PARAMETER_DTYPE.itemsize))

Kernel = Callable[..., Any]


class DecisionBuffers(NamedTuple):
    """The outputs of the kernels. Routing `queries - QUERY_ZERO_POINT` gives the same decisions again."""

    queries: NDArray[np.uint8]
    inverse_norms: NDArray[np.float64]
    features: NDArray[np.float32]
    decisions: NDArray[Any]  # DECISION_DTYPE


def create_status_error(status: int, subject: str = "embedding") -> FedRouterError:
    """Return the exception for a kernel status other than STATUS_OK."""
    if status == kernels.STATUS_NO_ELIGIBLE_MODEL:
        return NoEligibleModelError(
            f"no model satisfies allowed_models, min_quality and max_cost for {subject}, and fits its input_tokens"
        )
    cause = "is the zero vector" if status == kernels.STATUS_ZERO_VECTOR else "contains NaN or infinity"
    return InvalidInputError(f"{subject} {cause}", "invalid_embedding")


@functools.lru_cache(1024)
def create_parameters(
    cost_weight: float, min_quality: float, max_cost: float, max_quality_loss: float, max_length_loss: float, mask: int,
    explore: bool, task_number: int = NO_TASK,
) -> NDArray[Any]:  # fmt: skip
    """Return one read-only PARAMETER_DTYPE record."""
    limits = cost_weight, min_quality, max_cost, max_quality_loss, max_length_loss
    fields = *limits, mask.to_bytes(kernels.MASK_SIZE, "little"), explore, 0, task_number, UNKNOWN_CACHED_TOKENS, 0
    return np.frombuffer(kernels.PARAMETER_STRUCT.pack(*fields), kernels.PARAMETER_DTYPE)


def set_row_parameters(
    parameters: NDArray[Any], row_count: int, input_tokens: ArrayLike | None, explore: ArrayLike = False,
    cached_tokens: ArrayLike | None = None, task_numbers: ArrayLike | None = None,
) -> NDArray[Any]:  # fmt: skip
    """Return PARAMETER_DTYPE records with the last four arguments, each given once or once per row."""
    if input_tokens is None and cached_tokens is None and explore is False and task_numbers is None:
        return parameters
    records = np.broadcast_to(parameters.view(_RAW_PARAMETER_DTYPE), row_count).copy().view(kernels.PARAMETER_DTYPE)
    records["explore"] = _convert_row_values("explore", explore, row_count, "biu") != 0
    if task_numbers is not None:
        records["task"] = _convert_row_values("task", task_numbers, row_count, "iu")
    for name, values, min_count in (("input_tokens", input_tokens, 1), ("cached_tokens", cached_tokens, 0)):
        if values is not None:
            counts = _convert_row_values(name, values, row_count, "iu")
            for extreme in (counts.min(initial=0), counts.max(initial=0)):
                parse_token_count(name, int(extreme))
            records[name] = np.maximum(counts, min_count)
    return records


def _convert_row_values(name: str, values: ArrayLike, row_count: int, dtype_kinds: str) -> NDArray[Any]:
    expected = f"expected one {'Boolean' if 'b' in dtype_kinds else 'integer'} for each of {row_count} rows"
    try:
        array = np.asarray(values)
    except ValueError:
        raise InvalidInputError(f"{name} is not a flat sequence, {expected}") from None
    if array.shape not in ((), (row_count,)) or (array.size and array.dtype.kind not in dtype_kinds):
        raise InvalidInputError(f"{name} has shape={array.shape} and dtype={array.dtype}, {expected}")
    return array


class RoutingTable:
    """An immutable table. Its methods are thread-safe."""

    # Each is set on first use. In Python 3.11, `cached_property` holds a lock that a forked child could inherit.
    _data: TableData | None = None
    _packed: PackedTable | None = None
    _kernels: tuple[Kernel, Kernel, Kernel] | None = None
    _multiply_regions: Kernel | None = None
    _prepared: PreparedTable | None = None

    def __init__(self, data: TableData, content: bytes | None = None) -> None:
        """`content` is the encoding that `data` was read from; keeping it preserves the signature on `save`."""
        self._data, self._content = data, content
        self._set_header(data.header, len(data.arrays.region_vectors))

    def __repr__(self) -> str:
        return f"RoutingTable(version={self.version}, region_count={self.region_count}, models={self.models})"

    def __reduce__(self) -> tuple[Any, ...]:
        return RoutingTable.from_bytes, (self.to_bytes(),)

    @classmethod
    def from_bytes(cls, content: bytes, public_key: str | None = None) -> "RoutingTable":
        return cls(decode_table(content, public_key)[0], content)

    @classmethod
    def from_prepared(cls, buffer: Buffer) -> "RoutingTable":
        """Return a table that routes directly from the result of `to_prepared_bytes`, such as a mapped file."""
        table, prepared = cls.__new__(cls), decode_prepared_table(buffer)
        table._prepared, table._packed, table._content = prepared, prepared.packed, None
        table._set_header(prepared.header, len(prepared.packed.min_region_scores))
        return table

    @property
    def data(self) -> TableData:
        self._data = self._data or decode_table(self.to_bytes())[0]
        return self._data

    def to_bytes(self) -> bytes:
        return self._prepared.read_content() if self._prepared else self._content or self.data.to_bytes()

    def to_prepared_bytes(self) -> bytes:
        return encode_prepared_table(self.header, self._pack_table(), self.to_bytes())

    @convert_os_errors()
    def save(self, path: PathLike) -> None:
        write_file_atomically(path, self.to_bytes(), mode=0o644)

    def route(
        self,
        embedding: ArrayLike,
        cost_weight: float | None = None,
        *,
        allowed_models: Collection[str] | None = None,
        min_quality: float | None = None,
        max_cost: float | None = None,
        max_quality_loss: float | None = None,
        explore: bool = False,
        input_tokens: int | None = None,
        cached_tokens: int | None = None,
        task: str | None = None,
    ) -> Decision:
        """Choose the eligible model with the highest `quality - margin - cost_weight * cost`.

        `input_tokens` is the length of the prompt; without it, a typical length applies. `cached_tokens` is the part
        that is read from the prompt cache; without it, the usual share applies. With `explore`, choose an eligible
        model to learn about instead. `max_quality_loss` excludes models that far below the best eligible one.
        Without it, those `max(0.05, cost_weight / 200)` below the choice for the bare question are excluded.
        `task` is a tag from `header.tasks`. Any other tag has no effect.
        """
        fields = self.parse_parameters(cost_weight, min_quality, max_cost, allowed_models, explore, max_quality_loss)
        return self._decide_query(embedding, *fields, False, *self._parse_request(task, cached_tokens, input_tokens))

    def route_without_embedding(
        self,
        cost_weight: float | None = None,
        *,
        allowed_models: Collection[str] | None = None,
        min_quality: float | None = None,
        max_cost: float | None = None,
        max_quality_loss: float | None = None,
        input_tokens: int | None = None,
        cached_tokens: int | None = None,
        task: str | None = None,
    ) -> Decision:
        """Decide from the cooperative-wide estimates, as for an unfamiliar query."""
        fields = self.parse_parameters(cost_weight, min_quality, max_cost, allowed_models, False, max_quality_loss)
        embedding = np.zeros(self.embedding_space.dimension, np.float32)
        return self._decide_query(embedding, *fields, True, *self._parse_request(task, cached_tokens, input_tokens))

    def route_batch(
        self,
        embeddings: ArrayLike,
        cost_weight: float | None = None,
        *,
        allowed_models: Collection[str] | None = None,
        min_quality: float | None = None,
        max_cost: float | None = None,
        max_quality_loss: float | None = None,
        explore: ArrayLike = False,
        input_tokens: ArrayLike | None = None,
        cached_tokens: ArrayLike | None = None,
        task: str | Iterable[str | None] | None = None,
    ) -> BatchDecision:
        """Route each row of `embeddings` [n, dimension]. One invalid row fails the whole batch.

        `explore`, `input_tokens`, `cached_tokens` and `task` each take one value for all rows or one per row.
        """
        fields = self.parse_parameters(cost_weight, min_quality, max_cost, allowed_models, False, max_quality_loss)
        rows = self.convert_embeddings(embeddings, axis_count=2)
        if isinstance(task, Iterable) and not isinstance(task, str):
            parameters, task_numbers = create_parameters(*fields), list(map(self.get_task_number, task))
        else:
            parameters, task_numbers = create_parameters(*fields, self.get_task_number(task)), None
        parameters = set_row_parameters(parameters, len(rows), input_tokens, explore, cached_tokens, task_numbers)
        return self.create_batch_decision(self.decide(rows, parameters)[1])

    def estimate_models(
        self, embedding: ArrayLike | None, input_tokens: int | None = None, cached_tokens: int | None = None,
        task: str | None = None,
    ) -> dict[str, ModelEstimate]:  # fmt: skip
        """Return every model's estimates for one request. Without `embedding`, they are the cooperative-wide ones."""
        packed = self._pack_table()
        outcomes, request = np.zeros_like(packed.model_values), self._parse_request(task, cached_tokens, input_tokens)
        fields = 0, 0, math.inf, 0, 0, 0, False, embedding is None, *request
        rows = self.convert_embeddings(np.zeros(self.embedding_space.dimension) if embedding is None else embedding, 1)
        buffers = self.allocate_buffers(1)
        self.decide_into(rows[None], np.array([fields], kernels.PARAMETER_DTYPE), 1, buffers, outcomes=outcomes)
        status, flags, region, *_ = buffers.decisions.item(0)
        if status != kernels.STATUS_NO_ELIGIBLE_MODEL:
            raise create_status_error(status)
        _, margins, _, min_quality_margins = packed.costs_and_margins[-1 if flags else region]
        columns = *outcomes[:2], margins, np.maximum(outcomes[0] - min_quality_margins, 0), outcomes[2]
        return dict(zip(self.models, map(ModelEstimate, *np.array(columns).tolist()), strict=False))

    def apply_blend(self, blend: Blend) -> "RoutingTable":
        """Return this table corrected by a firm's own evaluations, from `create_blend`. The version stays the same."""
        check_type("blend", blend, Blend)
        return RoutingTable(apply_blend(self.data, blend))

    def decide(
        self, embeddings: NDArray[np.float32], parameters: NDArray[Any], buffers: DecisionBuffers | None = None
    ) -> tuple[NDArray[Any], NDArray[Any]]:
        """Return quantized queries (uint8) and DECISION_DTYPE records. `parameters` has 1 record or one per row."""
        embeddings, parameters = np.ascontiguousarray(embeddings, np.float32), np.ascontiguousarray(parameters)
        row_count = len(embeddings)
        buffers = buffers or self.allocate_buffers(row_count)
        if row_count < _MIN_PRODUCT_ROW_COUNT or is_compiling():
            self.decide_into(embeddings, parameters, row_count, buffers)
            return buffers.queries, buffers.decisions
        first_row, is_pruned = 0, False
        if not has_fast_product():
            first_row = _SAMPLE_ROW_COUNT
            candidate_count = self.decide_into(embeddings, parameters, first_row, buffers)
            is_pruned = candidate_count < _MAX_CANDIDATE_SHARE * first_row * self.region_count
        find_regions = None if is_pruned else self._multiply_regions or self._bind_product()
        for start in range(first_row, row_count, _CHUNK_ROW_COUNT):
            self.decide_into(
                embeddings[start:], parameters if len(parameters) == 1 else parameters[start:],
                min(_CHUNK_ROW_COUNT, row_count - start), [array[start:] for array in buffers], find_regions,
            )  # fmt: skip
        return buffers.queries, buffers.decisions

    def allocate_buffers(self, row_count: int) -> DecisionBuffers:
        return DecisionBuffers(
            np.empty((row_count, self.embedding_space.dimension), np.uint8),
            np.empty(row_count, np.float64),
            np.empty((row_count, self._pack_table().feature_count), np.float32),
            np.empty(row_count, kernels.DECISION_DTYPE),
        )

    def decide_into(
        self, embeddings: NDArray[np.float32], parameters: NDArray[Any], row_count: int,
        buffers: Sequence[NDArray[Any]], find_regions: Kernel | None = None, outcomes: NDArray[Any] | None = None,
    ) -> int:  # fmt: skip
        """Fill the first `row_count` rows of DecisionBuffers, and return the number of regions multiplied.

        The caller guarantees dtypes, axis counts and C order.
        """
        queries, inverse_norms, features, decisions = buffers
        if self._kernels is None and is_compiling():
            rows = slice(row_count)
            queries[rows], decisions[rows], estimates = decide_rows(self.data, embeddings[rows], parameters[rows])
            if outcomes is not None:
                outcomes[:3, : len(self.models)] = estimates.quality[-1], estimates.cost[-1], estimates.output_cost[-1]
            return row_count * self.region_count
        quantize_queries, search_regions, choose_models = self._kernels or self._bind_kernels()
        quantize_queries(embeddings, row_count, queries, inverse_norms, decisions)
        candidate_count: int = (find_regions or search_regions)(queries, inverse_norms, row_count, features, decisions)
        outcomes = self._outcomes if outcomes is None else outcomes
        choose_models(features, parameters, row_count, decisions, outcomes)
        return candidate_count

    def get_allowed_mask(self, allowed_models: Collection[str] | None) -> int:
        """Return the bit mask of `allowed_models`. Names outside the pool, such as retired models, are ignored."""
        if allowed_models is None:
            return self._all_models_mask
        if isinstance(allowed_models, str):
            raise InvalidInputError("allowed_models is a string, expected a list of model names")
        return sum({self._masks_by_model.get(name, 0) for name in allowed_models})

    def get_task_number(self, task: str | None) -> int:
        """Return NO_TASK for a tag outside `header.tasks`, so that a change to that list refuses no request."""
        if task is None:
            return NO_TASK
        check_type("task", task, str)
        return self._numbers_by_task.get(task) or self._numbers_by_task.get(normalize_task(task), NO_TASK)

    def get_ranked_models(self, ranking: int) -> list[str]:
        """Return the names in a decision's `ranking`: the chosen model, then its fallbacks."""
        return [self.models[index] for shift in _RANK_SHIFTS if (index := ranking >> shift & NO_MODEL) != NO_MODEL]

    def create_outcome(self, record: tuple[Any, ...], decision_id: str | None = None) -> Decision | FedRouterError:
        """Convert the fields of a DECISION_DTYPE record."""
        status, flags, region, ranking, quality, cost = record
        if status:
            return create_status_error(status)
        models = self.get_ranked_models(ranking)
        return Decision(
            models.pop(0), models, self.version, region, quality, cost, decision_id,
            flags & kernels.FLAG_UNFAMILIAR != 0, flags & kernels.FLAG_EXPLORED != 0, self.blend_digest,
        )  # fmt: skip

    def create_batch_decision(self, decisions: NDArray[Any]) -> BatchDecision:
        """Convert DECISION_DTYPE records, or raise the error of the first failed one."""
        if np.count_nonzero(decisions["status"]):
            row_index = int(np.flatnonzero(decisions["status"])[0])
            raise create_status_error(decisions["status"][row_index], f"embeddings[{row_index}]")
        return BatchDecision(
            self._model_array.take(decisions["ranking"] & NO_MODEL).tolist(),
            self.version,
            self.blend_digest,
            unfamiliar_indices=(decisions["flags"] & kernels.FLAG_UNFAMILIAR).nonzero()[0].tolist(),
            exploration_indices=(decisions["flags"] & kernels.FLAG_EXPLORED).nonzero()[0].tolist(),
        )

    def convert_embeddings(self, values: ArrayLike, axis_count: int) -> NDArray[np.float32]:
        """Return `values` as a C-contiguous float32 array with `axis_count` axes, the last of the table's dimension."""
        try:
            array = np.ascontiguousarray(values, np.float32)
        except (TypeError, ValueError, OverflowError):
            # The original message would quote the offending value.
            raise InvalidInputError("embedding is not a rectangular array of numbers", "invalid_embedding") from None
        dimension = self.embedding_space.dimension
        if axis_count == 2 and array.shape == (0,):
            return array.reshape(0, dimension)
        if array.ndim != axis_count or array.shape[-1] != dimension:
            raise InvalidInputError(
                f"embedding has shape={array.shape}, expected ndim={axis_count} and dimension={dimension}",
                "invalid_embedding",
            )
        return array

    def parse_parameters(
        self,
        cost_weight: float | None,
        min_quality: float | None,
        max_cost: float | None,
        allowed_models: Collection[str] | None,
        explore: bool,
        max_quality_loss: float | None = None,
    ) -> tuple[float, float, float, float, float, int, bool]:
        """Validate a request's parameters and return the arguments of `create_parameters`."""
        try:
            weight, max_loss, max_length_loss = apply_defaults(cost_weight, max_quality_loss)
            limits = weight, float(min_quality or 0), math.inf if max_cost is None else float(max_cost), max_loss
            allowed_mask = self.get_allowed_mask(allowed_models)
        except (TypeError, ValueError, OverflowError):
            raise InvalidInputError(
                "cost_weight, min_quality, max_cost and max_quality_loss must be numbers, and allowed_models a list of "
                "names"
            ) from None
        check_parameters(*limits)
        return *limits, max_length_loss, allowed_mask, bool(explore)

    def _parse_request(self, task: str | None, cached_tokens: int | None, input_tokens: int | None) -> tuple[int, ...]:
        """Return the last three fields of PARAMETER_DTYPE."""
        return self.get_task_number(task), parse_cached_tokens(cached_tokens), parse_input_tokens(input_tokens)

    def _decide_query(self, embedding: ArrayLike, *fields: Any) -> Decision:
        embeddings = self.convert_embeddings(embedding, axis_count=1)[None]
        try:
            buffers, parameters, record = self._idle_buffers.pop()
        except IndexError:
            record = bytearray(kernels.PARAMETER_STRUCT.size)
            buffers, parameters = self.allocate_buffers(1), np.frombuffer(record, kernels.PARAMETER_DTYPE)
        try:
            mask = fields[5].to_bytes(kernels.MASK_SIZE, "little")
            kernels.PARAMETER_STRUCT.pack_into(record, 0, *fields[:5], mask, *fields[6:])
            self.decide_into(embeddings, parameters, 1, buffers)
            if isinstance(outcome := self.create_outcome(buffers.decisions.item(0)), FedRouterError):
                raise outcome
            return outcome
        finally:
            self._idle_buffers.append((buffers, parameters, record))

    def _set_header(self, header: TableHeader, region_count: int) -> None:
        self.header, self.version, self.region_count = header, header.version, region_count
        self.models = tuple(model.name for model in header.models)
        self.embedding_space = header.embedding_space
        self.blend_digest = header.blend_digest or None
        self._model_array = np.array(self.models, object)
        # Buffers and parameters for single queries; one entry per concurrent call.
        self._idle_buffers: list[tuple[DecisionBuffers, NDArray[Any], bytearray]] = []
        self._all_models_mask = (1 << len(self.models)) - 1
        self._masks_by_model = {name: 1 << index for index, name in enumerate(self.models)}
        self._numbers_by_task = {name: number for number, name in enumerate(header.tasks, 1)}

    def _pack_table(self) -> PackedTable:
        self._packed = self._packed or pack_table(self.data)
        return self._packed

    def _bind_kernels(self) -> tuple[Kernel, Kernel, Kernel]:
        packed = self._pack_table()
        self._outcomes = allocate_arrays((np.float32, packed.model_values.shape))[0]
        self._kernels = (
            load_quantization(),
            bind_region_search(packed),
            kernels.bind_model_choice(packed, len(self.models)),
        )
        return self._kernels

    def _bind_product(self) -> Kernel:
        self._multiply_regions = bind_region_products(self._pack_table(), self.embedding_space.dimension)
        return self._multiply_regions


def load_table(path: PathLike, public_key: str | Credentials | None = None) -> RoutingTable:
    """Read a table file. With `public_key`, also verify its signature.

    The federation's public key accepts each of its successive signing keys. `Credentials` in its place also refuse
    the keys that were superseded when they were issued.
    """
    try:
        content = parse_path("path", path).read_bytes()
    except OSError as error:
        raise InvalidTableError(f"cannot read table file: {error}") from error
    if not isinstance(public_key, Credentials):
        return RoutingTable.from_bytes(content, public_key)
    data, proof = decode_table(content, public_key.public_key)
    check_current_signer(proof.signature, public_key.key_chain, b"", f"table version={proof.version}")
    return RoutingTable(data, content)
