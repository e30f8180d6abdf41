"""The parameters of a routing request, shared by the server, the client and the in-process router."""

import math
from collections.abc import Collection
from typing import Any, TypedDict

import msgspec
import numpy as np

from fedrouter.errors import InvalidInputError


class RouteOptions(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """An unknown field is an error: ignoring a misspelled `allowed_models` would lift the restriction."""

    cost_weight: float | None = None
    allowed_models: tuple[str, ...] | None = None
    min_quality: float | None = None
    max_cost: float | None = None
    min_table_version: int | None = None
    embedding_space: str | None = None


class RouteKeywords(TypedDict, total=False):
    """The keyword arguments of `route` and `route_batch`."""

    allowed_models: Collection[str] | None
    min_quality: float | None
    max_cost: float | None
    min_table_version: int | None
    embedding_space: str | None


def create_options(cost_weight: float, keywords: RouteKeywords) -> RouteOptions:
    """Convert and check the arguments of a Python call. NumPy values and any collection of names are accepted."""
    if not keywords and type(cost_weight) is float and math.isfinite(cost_weight):
        return RouteOptions(cost_weight=cost_weight)
    return convert_options({"cost_weight": cost_weight, **keywords})


def convert_options(fields: dict[str, Any]) -> RouteOptions:
    """Convert the values of `fields` in place, and check them."""
    for name, value in fields.items():
        if isinstance(value, np.generic):
            fields[name] = value = value.item()
        elif isinstance(value, Collection) and not isinstance(value, str):
            fields[name] = [str(entry) for entry in value]
        # JSON encodes NaN and infinity as null, which would silently mean "no limit".
        if isinstance(value, float) and not math.isfinite(value) and (name, value) != ("max_cost", math.inf):
            raise InvalidInputError(f"{name}={value}, expected a finite number")
    try:
        return msgspec.convert(fields, RouteOptions)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid routing parameter: {error}") from error
