"""The parameters of a routing request, shared by the server, the client and the in-process router."""

import enum
import math
import re
from collections.abc import Collection, Iterable, Mapping
from typing import Annotated, Any, TypedDict

import msgspec
import numpy as np

from fedrouter.errors import InvalidInputError
from fedrouter.formats.federation import Name

_NAME_MISMATCH_PATTERN = re.compile(r"Expected `str` matching regex .*(?= - at `\$\.(client|matter)`)")


class SharedOptions(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """What the rows of a batch share.

    An unknown field is an error: ignoring a misspelled `allowed_models` would lift the restriction.
    """

    cost_weight: float | None = None
    allowed_models: tuple[str, ...] | None = None
    min_quality: float | None = None
    max_cost: float | None = None
    max_quality_loss: float | None = None
    min_table_version: int | None = None
    embedding_space: str | None = None
    explore: bool = True
    client: Name | None = None
    matter: Name | None = None
    task: Annotated[str, msgspec.Meta(max_length=128)] | None = None


class RouteOptions(SharedOptions, frozen=True, kw_only=True):
    input_tokens: int | None = None
    cached_tokens: int | None = None


class DecisionReason(enum.IntFlag):
    """Why a decision's parameters differ from the usual ones. The audit log stores these values."""

    EXPLORATION_REFUSED = 1
    HELD_FOR_CACHE = 2
    HELD_FOR_TOOL_EXCHANGE = 4
    SKIPPED_FAILING = 8
    SKIPPED_INCAPABLE = 16
    FALLBACK = 32
    BUDGET = 64
    OTHER_ENDPOINT = 128
    SHADOW = 256
    HOLDOUT = 512


class AnnotatedOptions(RouteOptions, frozen=True, kw_only=True):
    """Options whose `allowed_models` or `cost_weight` an integration has changed. No HTTP request can set `reasons`."""

    reasons: DecisionReason


def annotate_options(options: RouteOptions, reasons: DecisionReason) -> AnnotatedOptions:
    fields: dict[str, Any] = msgspec.structs.asdict(options) | {"reasons": reasons}
    return AnnotatedOptions(**fields)


class BatchKeywords(TypedDict, total=False):
    """The keyword arguments that apply to all rows of a batch."""

    allowed_models: Collection[str] | None
    min_quality: float | None
    max_cost: float | None
    max_quality_loss: float | None
    min_table_version: int | None
    embedding_space: str | None
    explore: bool
    client: str | None
    matter: str | None
    task: str | None


class RouteKeywords(BatchKeywords, total=False):
    """The keyword arguments of `route` and `route_text`."""

    input_tokens: int | None
    cached_tokens: int | None


def create_options(cost_weight: float | None, keywords: Mapping[str, object]) -> RouteOptions:
    """Convert and check the arguments of a Python call. NumPy values and any collection of names are accepted."""
    if not keywords and (cost_weight is None or (type(cost_weight) is float and math.isfinite(cost_weight))):
        return RouteOptions(cost_weight=cost_weight)
    return convert_options({"cost_weight": cost_weight, **keywords})


def convert_options(fields: dict[str, Any]) -> RouteOptions:
    """Convert the values of `fields` in place, and check them."""
    for name, value in fields.items():
        if isinstance(value, np.generic | np.ndarray) and value.ndim == 0:
            fields[name] = value = value.item()
        elif isinstance(value, Collection) and not isinstance(value, str):
            fields[name] = [str(entry) for entry in value]
        # JSON encodes NaN and infinity as null, which would silently mean "no limit".
        if isinstance(value, float) and not math.isfinite(value) and (name, value) != ("max_cost", math.inf):
            raise InvalidInputError(f"{name}={value}, expected a finite number")
    try:
        return msgspec.convert(fields, RouteOptions)
    except msgspec.ValidationError as error:
        message = _NAME_MISMATCH_PATTERN.sub("Expected 1 to 128 characters, and no control character", str(error))
        raise InvalidInputError(f"invalid routing parameter: {message}") from error


def check_text(text: object, subject: str = "query") -> str:
    if not isinstance(text, str) or not text:
        raise InvalidInputError(f"{subject} must be a non-empty string")
    return str(text)  # NumPy's strings are a subclass, which JSON encoders refuse.


def check_texts(texts: Iterable[str]) -> list[str]:
    if isinstance(texts, str) or not isinstance(texts, Iterable):
        raise InvalidInputError(f"queries has type={type(texts).__name__}, expected a sequence of strings")
    return [check_text(text, f"queries[{index}]") for index, text in enumerate(texts)]
