"""The headers and JSON messages of a routing node, besides decisions."""

import hmac
import math
from typing import Annotated, TypedDict

import msgspec
import numpy as np

from fedrouter.errors import InvalidInputError
from fedrouter.formats.erasure_log import ErasureEntry
from fedrouter.formats.federation import EmbeddingSpace, ModelName, ModelSpec, Name, NonNegativeInteger
from fedrouter.formats.pricing import CostSource
from fedrouter.policy.decision import MAX_INPUT_TOKENS

TokenCount = Annotated[int, msgspec.Meta(ge=0, le=MAX_INPUT_TOKENS)]

# In a reply, the table version that the node has prepared. In a request, that which all of a client's nodes have.
PREPARED_VERSION_HEADER = b"fedrouter-prepared-version"
# In a batch, how long the caller waits for the reply.
TIMEOUT_HEADER = b"fedrouter-timeout-ms"
# A worker refuses a batch if its unfinished ones, without the largest, exceed this size.
MAX_WAITING_BATCH_SIZE = 32 << 20
_MAX_DIGIT_COUNT = 18


def parse_prepared_version(headers: dict[bytes, bytes]) -> int:
    """Return 0 for a missing or invalid header, which only affects the time of a switch of tables."""
    return _parse_number(headers.get(PREPARED_VERSION_HEADER, b""))


def parse_timeout_seconds(headers: dict[bytes, bytes]) -> float:
    """Return infinity for a missing or invalid header, with which a batch waits under overload."""
    return _parse_number(headers.get(TIMEOUT_HEADER, b"")) / 1000 or math.inf


def _parse_number(value: bytes) -> int:
    return int(value) if value.isdigit() and len(value) <= _MAX_DIGIT_COUNT else 0


class TableInfo(msgspec.Struct, frozen=True):
    """Reply to `GET /v1/table`. `allowed_models` is the part of the pool that the node may choose."""

    table_version: int
    embedding_space: EmbeddingSpace
    models: tuple[ModelSpec, ...]
    allowed_models: tuple[str, ...]
    region_count: int
    blend_digest: str | None
    tasks: tuple[str, ...] = ()


class Feedback(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    """Body of `POST /v1/feedback`. `model` is needed only if a fallback answered instead of the chosen model."""

    decision_id: str
    quality: Annotated[float, msgspec.Meta(ge=0, le=1)]
    cost: Annotated[float, msgspec.Meta(ge=0, le=1e6)]
    model: ModelName | None = None
    client: Name | None = None
    matter: Name | None = None
    input_tokens: TokenCount | None = None
    output_tokens: TokenCount | None = None
    grader: Name | None = None
    cached_tokens: TokenCount | None = None
    cost_source: CostSource | None = None
    # For a cost at list prices: the table that stated them, and its ratio to the cost at the registered prices.
    price_version: NonNegativeInteger | None = None
    price_factor: Annotated[float, msgspec.Meta(gt=0)] | None = None


class FeedbackKeywords(TypedDict, total=False):
    """The keyword arguments of a feedback call. The first three default to those of the routing request."""

    client: str | None
    matter: str | None
    input_tokens: int | None
    cached_tokens: int | None
    output_tokens: int | None
    grader: str | None


class FeedbackReceipt(msgspec.Struct, frozen=True):
    """Reply to `POST /v1/feedback`: the evaluation is durable."""

    decision_id: str
    model: str


class BlendReceipt(msgspec.Struct, frozen=True):
    """Reply to `PUT /v1/blend`: the blend is durable."""

    blend_digest: str


class ErasureDelivery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Body of `POST /v1/erasures`. `erasure_ids` names all of the client's erasures, and `entries` has some of them.

    Erasing destroys records, so the callers' token is not enough: `signature` is from `sign_erasures`.
    """

    erasure_ids: list[str]
    signature: str
    entries: list[ErasureEntry] = []


class ErasureReceipt(msgspec.Struct, frozen=True):
    """Reply to `POST /v1/erasures`: the entries are durable, and the node still lacks those of `missing_ids`.

    The client needs `feedback_keys` to read a copy of the node's feedback.
    """

    missing_ids: list[str]
    feedback_keys: list[bytes] = []


def sign_erasures(erasure_ids: list[str], public_key: str) -> str:
    """The federation's `public_key` is in the firm's credentials, and in no reply to a caller."""
    return hmac.new(public_key.encode(), msgspec.json.encode(["erasures", erasure_ids]), "sha256").hexdigest()


def create_feedback(
    decision_id: str | None, quality: float, cost: float, model: str | None, keywords: FeedbackKeywords
) -> Feedback:
    """Check the arguments of a Python call."""
    try:
        fields = {"decision_id": decision_id, "quality": float(quality), "cost": float(cost), "model": model}
        values = {name: value.item() if isinstance(value, np.generic) else value for name, value in keywords.items()}
        return msgspec.convert(values | fields, Feedback)
    except (TypeError, ValueError, OverflowError) as error:
        reason = error if isinstance(error, msgspec.ValidationError) else "quality and cost must be numbers"
        raise InvalidInputError(f"invalid feedback: {reason}") from None
