"""Settings, limits and identifiers that every member of a federation shares."""

import re
import time
from collections.abc import Iterable
from typing import Annotated

import msgspec
import numpy as np

from fedrouter.errors import EmbeddingSpaceError, InvalidInputError

MIN_CENTROID_SIZE = 20
MIN_CELL_SIZE = 5
MIN_COVERAGE_PERCENT = 60
MAX_CENTROID_COUNT = 256
MAX_MODEL_COUNT = 512
MAX_DIMENSION = 4096
# The share of input tokens in a typical request. It turns two list prices into one factor.
INPUT_TOKEN_SHARE = 0.75
DEFAULT_DIMENSION = 256
DEFAULT_EMBEDDING_SPACE_NAME = "default"
DEFAULT_RUBRIC = """\
Grade the answer as an experienced professional who must rely on it. Judge correctness first, then completeness, then
whether it follows the request's instructions. Do not reward length or confidence.
1.0: correct and complete; usable as it is.
0.75: correct, with small omissions; usable after light editing.
0.5: partly correct, or misses an important point; needs substantial rework.
0.25: mostly wrong or unhelpful, with little that can be used.
0.0: wrong, off topic, an unjustified refusal, or rests on an invented fact or citation.
"""

# Model names travel in HTTP headers and comma-separated lists, so they are printable ASCII without a comma.
ModelName = Annotated[str, msgspec.Meta(pattern=r"^[\x21-\x2b\x2d-\x7e]{1,128}\Z")]
Name = Annotated[str, msgspec.Meta(pattern=r"^[^\x00-\x1f\x7f]{1,128}\Z")]
Digest = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")]
# Exact in JSON readers that use float64, and within a SQL BIGINT.
NonNegativeInteger = Annotated[int, msgspec.Meta(ge=0, le=2**53)]
# USD per million tokens.
TokenPrice = Annotated[float, msgspec.Meta(ge=0, le=1e6)]
_ATTRIBUTE_PATTERN = re.compile(r"\s+(family|effort)=(\S+)")


class EmbeddingSpace(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The identity of an embedder. Vectors are comparable only within one space."""

    name: Name = DEFAULT_EMBEDDING_SPACE_NAME
    dimension: Annotated[int, msgspec.Meta(ge=2, le=MAX_DIMENSION)] = DEFAULT_DIMENSION

    def is_ambiguous(self, others: Iterable["EmbeddingSpace"]) -> bool:
        """Return whether a vector of this dimension may belong to another space among `others`."""
        return any(other.dimension == self.dimension and other.name != self.name for other in others)

    def check_match(self, other: "EmbeddingSpace", subject: str) -> None:
        """Raise EmbeddingSpaceError if `other`, the space of `subject`, is not this space."""
        if other != self:
            raise EmbeddingSpaceError(
                f"{subject} has embedding_space={other.name!r} with dimension={other.dimension}, "
                f"expected {self.name!r} with dimension={self.dimension}"
            )


class PriceChange(msgspec.Struct, frozen=True, omit_defaults=True):
    """From `effective_time_ms` on, a typical request costs `factor` times its price at registration.

    The new list prices are given if they did not both change by `factor`.
    """

    effective_time_ms: NonNegativeInteger
    factor: Annotated[float, msgspec.Meta(ge=1e-6, le=1e6)]
    input_price: TokenPrice | None = None
    output_price: TokenPrice | None = None
    cached_input_price: TokenPrice | None = None


class ModelSpec(msgspec.Struct, frozen=True, omit_defaults=True):
    """One model of the pool.

    Summaries state costs at the price at registration: clients divide each cost by the factor in force at the
    row's time, and tables multiply by the latest factor. `price_changes` is in ascending time order.
    The three prices are the list prices at registration, in USD per million tokens.
    Models with the same `family` are versions of one model, or that model at several levels of reasoning `effort`.
    """

    name: ModelName
    context_tokens: Annotated[int, msgspec.Meta(ge=1, le=2**31 - 1)] | None = None
    price_changes: tuple[PriceChange, ...] = ()
    input_price: TokenPrice | None = None
    output_price: TokenPrice | None = None
    cached_input_price: TokenPrice | None = None
    family: ModelName | None = None
    effort: ModelName | None = None

    @property
    def price_factor(self) -> float:
        return self.price_changes[-1].factor if self.price_changes else 1.0

    @property
    def current_input_price(self) -> float | None:
        return self.get_list_prices(*self.price_changes[-1:])[0]

    @property
    def current_output_price(self) -> float | None:
        return self.get_list_prices(*self.price_changes[-1:])[1]

    @property
    def current_cached_input_price(self) -> float | None:
        """The price that was stated last keeps its share of the input price."""
        change = next((entry for entry in self.price_changes[::-1] if entry.cached_input_price is not None), None)
        price, input_price = (change or self).cached_input_price, self.get_list_prices(change)[0]
        return price and (price * ((self.current_input_price or 0) / input_price) if input_price else price)

    def list_paid_factors(self) -> list[float]:
        """Return the factor that a logged cost is divided by, before the first price change and after each.

        A cost above 0 in a period with list prices of 0 was paid at another time, so it gets the preceding factor.
        """
        factors = [1.0]
        for change in self.price_changes:
            factors.append(factors[-1] if self.get_list_prices(change) == (0, 0) else change.factor)
        return factors

    def get_list_prices(self, change: PriceChange | None = None) -> tuple[float | None, float | None]:
        """Return the input and output prices under `change`, or else at registration."""
        if change is None:
            return self.input_price, self.output_price
        if (change.input_price, change.output_price) != (None, None):
            return change.input_price, change.output_price
        return (
            self.input_price and self.input_price * change.factor,
            self.output_price and self.output_price * change.factor,
        )


def parse_model_list(text: str) -> tuple[ModelSpec, ...]:
    """Parse comma-separated entries, each `NAME` or `NAME=INPUT_PRICE/OUTPUT_PRICE[/CACHED_INPUT_PRICE]`.

    ` family=FAMILY` and ` effort=EFFORT` may follow.
    """
    models = []
    for entry in filter(None, map(str.strip, text.split(","))):
        fields, entry = dict(_ATTRIBUTE_PATTERN.findall(entry)), _ATTRIBUTE_PATTERN.sub("", entry)
        name, separator, prices = entry.rpartition("=")
        try:
            input_price, output_price, *rest = map(float, prices.split("/", 2)) if separator else (None, None)
        except ValueError as error:
            raise InvalidInputError(
                f"model={entry!r}, expected NAME or NAME=INPUT_PRICE/OUTPUT_PRICE, optionally with /CACHED_INPUT_PRICE"
            ) from error
        all_prices = input_price, output_price, rest[0] if rest else None
        models.append(ModelSpec(name.strip() if separator else entry, None, (), *all_prices, **fields))
    return parse_model_pool(models)


def parse_model_pool(models: Iterable[str | ModelSpec]) -> tuple[ModelSpec, ...]:
    """Validate a pool given as names or specs."""
    if isinstance(models, str) or not isinstance(models, Iterable):
        raise InvalidInputError(f"models has type={type(models).__name__}, expected a sequence of names")
    entries = [model if isinstance(model, ModelSpec) else {"name": str(model)} for model in models]
    try:
        pool = msgspec.convert(msgspec.to_builtins(entries, enc_hook=_convert_numpy_scalar), tuple[ModelSpec, ...])
    except (msgspec.ValidationError, TypeError) as error:
        raise InvalidInputError(
            f"invalid model (a name is 1 to 128 printable ASCII characters without space or comma): {error}"
        ) from error
    if not 1 <= len(pool) <= MAX_MODEL_COUNT:
        raise InvalidInputError(f"model_count={len(pool)}, expected 1 to {MAX_MODEL_COUNT}")
    names = [model.name for model in pool]
    if len(set(names)) != len(names):
        raise InvalidInputError(f"models contains the duplicate name {max(names, key=names.count)!r}")
    return pool


def _convert_numpy_scalar(value: object) -> object:
    if not isinstance(value, np.generic):
        raise TypeError(f"a field has type={type(value).__name__}, expected a number or a string")
    return value.item()


def get_time_ms() -> int:
    """Return Unix time in milliseconds."""
    return time.time_ns() // 1_000_000


def compute_next_identifier(previous: int, now_ms: int, elapsed_ms: int = 0) -> int:
    """Return the table version or round ID that follows `previous`, which was issued `elapsed_ms` ago.

    Identifiers grow with time, so a restored store issues higher ones than those that it lost. While they are ahead of
    the clock they grow at half its rate, which lets it catch up.
    """
    return max(now_ms, previous + max(1, elapsed_ms // 2))
