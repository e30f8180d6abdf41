"""Finds a request's routing parameters, wherever its call form puts them. They are applied or the call is refused."""

import functools
import re
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from msgspec.structs import replace

from fedrouter.errors import InvalidInputError
from fedrouter.router.options import RouteOptions, convert_options

# The key of a request's routing parameters, and of the decision in a reply.
FIELD_NAME = "fedrouter"
# SDKs and frameworks pass a caller's own values in these objects.
CONTAINER_FIELDS = ("metadata", "litellm_metadata", "extra_body")

_MODEL_RESTRICTION_NAMES = ("allowed_models", "min_quality", "max_cost", "max_quality_loss")
_RESTRICTION_NAMES = (*_MODEL_RESTRICTION_NAMES, "min_table_version", "embedding_space")
# A label selects the client's providers, so ignoring it lifts a restriction too.
_BINDING_NAMES = (*_RESTRICTION_NAMES, "client", "matter")
_DEFAULT_OPTIONS = RouteOptions()
# In any letter case and with any separator, such as `allowedModels` or the header `x-fedrouter-max-cost`.
_match_parameter_name = re.compile(
    "|".join(("(x_)?fed_router.*", "cost_weight", *_RESTRICTION_NAMES)).replace("_", "[-_]?"), re.IGNORECASE
).fullmatch
_match_model_restriction = re.compile(
    f"((x_)?fed_router_)?({'|'.join(_MODEL_RESTRICTION_NAMES)})".replace("_", "[-_]?"), re.IGNORECASE
).fullmatch
_MAX_NAME_LENGTH = 64
# LiteLLM's own data can be cyclic.
_MAX_SEARCH_DEPTH = 4
_NESTING_MESSAGE = (
    f'an object "{FIELD_NAME}" with a restriction or label is inside another field than {CONTAINER_FIELDS}'
)


def read_options(fields: Mapping[str, Any], inherited_keywords: Mapping[str, Any] | None = None) -> RouteOptions:
    keywords = read_keywords(fields, inherited_keywords)
    return convert_options(keywords) if keywords else _DEFAULT_OPTIONS


def read_keywords(fields: Mapping[str, Any], inherited_keywords: Mapping[str, Any] | None = None) -> dict[str, Any]:
    """Return the union of `inherited_keywords` and every object `fedrouter` in the request `fields`."""
    keywords = dict(inherited_keywords or {})
    for container in _find_containers(fields):
        refuse_misplaced_parameters(container.keys() - {FIELD_NAME})
        if (entry := container.get(FIELD_NAME)) is None:
            continue
        if not isinstance(entry, Mapping):
            raise InvalidInputError(f'"{FIELD_NAME}" has type={type(entry).__name__}, expected an object')
        for name, value in entry.items():
            if name not in RouteOptions.__struct_fields__:
                expected_names = ", ".join(RouteOptions.__struct_fields__)
                raise InvalidInputError(f'"{FIELD_NAME}" has an unknown field, expected only {expected_names}')
            if isinstance(value, Mapping):
                raise InvalidInputError(f'{name} in "{FIELD_NAME}" is an object, expected a list or a single value')
            if name in keywords and keywords[name] != value:
                raise InvalidInputError(f'two objects "{FIELD_NAME}" have different values of {name}')
            keywords[name] = value
    _refuse_nested_parameters(fields, keywords, _BINDING_NAMES)
    return keywords


def refuse_misplaced_restrictions(fields: Mapping[str, Any]) -> None:
    """Check a call that is not routed. Unlike `read_options`, this passes names that do not restrict the model."""
    for container in _find_containers(fields):
        refuse_misplaced_parameters(
            name for name, value in container.items() if value is not None and _match_model_restriction(str(name))
        )
    _refuse_nested_parameters(fields, {}, _RESTRICTION_NAMES)


def refuse_forwarded_options(value: object) -> None:
    """Check decoded JSON that an upstream gets, at any depth. The arguments of a tool call are the tool's own."""
    values = [value]
    for value in values:  # The list grows meanwhile.
        if isinstance(value, list):
            values += value
        elif isinstance(value, dict) and not str(value.get("type")).endswith("tool_use"):
            if isinstance(entry := value.get(FIELD_NAME), dict) and any(map(entry.__contains__, _BINDING_NAMES)):
                raise InvalidInputError(_NESTING_MESSAGE)
            values += value.values()


def remove_options(fields: Mapping[str, Any]) -> dict[str, Any]:
    """Return a copy without any object `fedrouter`, which can name a client and must not reach a provider."""
    return {
        name: remove_options(value) if name in CONTAINER_FIELDS and has_options(value) else value
        for name, value in fields.items()
        if name != FIELD_NAME
    }


def refuse_misplaced_parameters(names: Iterable[object]) -> None:
    """Refuse a field, header or query parameter that is meant for routing: ignoring it would lift a restriction."""
    for name in names:
        if _is_parameter_name(str(name)[:_MAX_NAME_LENGTH]):
            raise InvalidInputError(
                f'routing parameters such as allowed_models belong in the object "{FIELD_NAME}" of the request body'
            )


def narrow_models(options: RouteOptions, models: Iterable[str]) -> RouteOptions:
    """Return `options` with only those of `models` allowed that it allows."""
    allowed = options.allowed_models
    return replace(options, allowed_models=tuple(name for name in models if allowed is None or name in allowed))


def has_restriction(options: RouteOptions) -> bool:
    """`max_quality_loss=1` only lifts the default limit."""
    for name in _RESTRICTION_NAMES:
        if (value := getattr(options, name)) is not None and (name != "max_quality_loss" or value != 1):
            return True
    return False


@functools.lru_cache(1024)
def _is_parameter_name(name: str) -> bool:
    return _match_parameter_name(name) is not None


def has_options(value: object) -> bool:
    return isinstance(value, Mapping) and any(FIELD_NAME in container for container in _find_containers(value))


def _refuse_nested_parameters(
    fields: Mapping[str, Any], applied_keywords: Mapping[str, Any], names: Iterable[str]
) -> None:
    for entry in _find_nested_options(fields, _MAX_SEARCH_DEPTH):
        if any(entry.get(name) not in (None, applied_keywords.get(name)) for name in names):
            raise InvalidInputError(_NESTING_MESSAGE)


def _find_nested_options(fields: Mapping[str, Any], depth: int) -> Iterator[Mapping[str, Any]]:
    """Arrays, which hold the messages and the tools, are not searched."""
    for name, value in fields.items():
        if isinstance(value, dict):
            if name == FIELD_NAME:
                yield value
            elif depth:
                yield from _find_nested_options(value, depth - 1)


def _find_containers(fields: Mapping[str, Any]) -> Iterator[Mapping[str, Any]]:
    yield fields
    for name in CONTAINER_FIELDS:
        if name in fields and isinstance(fields[name], Mapping):
            yield from _find_containers(fields[name])
