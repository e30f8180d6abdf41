"""Finds what in a request could make an upstream pass its text on. See journal/restricted-fields.md.

Under a restriction, only the fields that the request's API defines are forwarded, unless a model's settings list them.
"""

import functools
import re
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.integrations.rules.apis import CHAT_API, COMPLETIONS_API, MESSAGES_API, RESPONSES_API, Api

_COMMON_FIELDS = "model stream temperature top_p metadata litellm_metadata "
_OPENAI_FIELDS = (
    "moderation parallel_tool_calls prompt_cache_key prompt_cache_options prompt_cache_retention safety_identifier "
    "service_tier store stream_options tool_choice tools top_logprobs user "
)
_SAMPLING_FIELDS = "frequency_penalty logit_bias logprobs max_tokens n presence_penalty seed stop "
_FIELD_TEXTS = {
    CHAT_API: _OPENAI_FIELDS + _SAMPLING_FIELDS + (
        "audio function_call functions max_completion_tokens messages modalities prediction reasoning_effort "
        "response_format verbosity web_search_options"
    ),
    RESPONSES_API: _OPENAI_FIELDS + (
        "access_programs background background_options context_management conversation image include input "
        "instructions max_output_tokens max_tool_calls multi_agent previous_response_id prompt reasoning "
        "storage_routing text truncation"
    ),
    # Its `fallbacks` lets the provider choose another model.
    MESSAGES_API: (
        "billing_policy cache_control compaction container context_management diagnostics fallback_credit_token "
        "inference_geo max_tokens mcp_servers messages output_config output_format resumption server_timeout_minutes "
        "service_tier speed stop_sequences system thinking thread tool_choice tools top_k"
    ),
    COMPLETIONS_API: _SAMPLING_FIELDS + "best_of echo prompt stream_options suffix user",
}  # fmt: skip
FIELDS_BY_API = {api: frozenset((_COMMON_FIELDS + text).split()) for api, text in _FIELD_TEXTS.items()}
# Without the date of their version.
TOOL_TYPES = frozenset(
    (
        "advisor", "apply_patch", "bash", "browser_toolset", "clock", "code_execution", "code_interpreter", "computer",
        "computer_toolset", "computer_use_preview", "custom", "file_search", "function", "image_generation",
        "local_shell", "mcp", "mcp_toolset", "memory", "namespace", "programmatic_tool_calling", "shell", "text_editor",
        "tool_search", "tool_search_tool_bm25", "tool_search_tool_regex", "video_read", "wait", "web_fetch",
        "web_search", "web_search_preview",
    )
)  # fmt: skip
ADVISOR_FIELDS = frozenset(
    (
        "allowed_callers", "cache_control", "caching", "defer_loading", "max_tokens", "max_uses", "model", "name",
        "strict", "type",
    )
)  # fmt: skip
# These keep the model, but choose a region or one of LiteLLM's deployments, or add a server.
_LOCATION_FIELDS = frozenset(
    ("inference_geo", "storage_routing", "mcp_servers", "tools.mcp", "metadata.tags", "extra_body")
)
# With these, an upstream such as OpenRouter or LiteLLM may pass the request to another model.
UPSTREAM_FALLBACK_FIELDS = ("models", "fallbacks", "context_window_fallbacks", "content_policy_fallbacks")
_remove_version = functools.partial(re.compile(r"_20[0-9_]{6,8}\Z").sub, "")
_match_printable_name = re.compile(r"[\w.:-]{1,64}", re.ASCII).fullmatch
_MAX_PRINTED_NAME_COUNT = 8


class FieldUse(NamedTuple):
    """`location_fields` matter only under `allowed_providers`. An advisor's model receives the conversation.

    `helper_models` are those that the provider's own image generation and moderation are to use.
    """

    extra_fields: frozenset[str] = frozenset()
    location_fields: frozenset[str] = frozenset()
    advisor_models: frozenset[str] = frozenset()
    helper_models: frozenset[str] = frozenset()


NO_FIELD_USE = FieldUse()


def find_field_use(api: Api, fields: Mapping[str, Any], features: Iterable[str]) -> FieldUse:
    """`fields` has no routing parameters, and `features` are those of its profile."""
    defined_names, names, objects = FIELDS_BY_API[api], set[str](), list[Any]()
    for name, value in _iterate_fields(fields):
        if name not in defined_names or name in _LOCATION_FIELDS:
            names.add(name)
        elif name.endswith("metadata") and isinstance(value, Mapping) and isinstance(value.get("tags"), list):
            names.add("metadata.tags")
        elif name == "tools":
            objects += tools if isinstance(tools := _decode_value(value), list) else [tools]
        elif name == "moderation" and isinstance(settings := _decode_value(value), Mapping):
            objects.append({"type": "image_generation", "model": settings.get("model")})
    if any(feature.startswith("advisor_2") or feature == "mcp" for feature in features):
        objects += _find_added_tools(_decode_value(fields.get(api.messages_field)))
    advisor_models, helper_models = set[str](), set[str]()
    for tool in objects:
        if not isinstance(tool, Mapping):
            continue
        tool_type = _remove_version(str(tool.get("type") or "custom"))
        if tool_type == "advisor":
            advisor_models.add(str(tool.get("model")))
            names.update(f"tools.advisor.{name}" for name in tool.keys() - ADVISOR_FIELDS)
        elif tool_type not in TOOL_TYPES or tool_type == "mcp":
            names.add(f"tools.{tool_type}")
        elif tool.get("model") is not None:
            (helper_models if tool_type == "image_generation" else advisor_models).add(str(tool["model"]))
    if not (names or advisor_models or helper_models):
        return NO_FIELD_USE
    return FieldUse(
        *map(frozenset, (names - _LOCATION_FIELDS, names & _LOCATION_FIELDS, advisor_models, helper_models))
    )


def remove_unset_fields(api: Api, fields: Mapping[str, Any]) -> dict[str, Any]:
    """LiteLLM lets a null or an empty `extra_body` replace a deployment's own value, such as its region."""
    return {
        name: value
        for name, value in fields.items()
        if (value is not None or (name in FIELDS_BY_API[api] and name not in _LOCATION_FIELDS))
        and not (name == "extra_body" and value == {})
    }


def list_upstream_fallbacks(fields: Mapping[str, Any]) -> list[str]:
    if fields.keys().isdisjoint(UPSTREAM_FALLBACK_FIELDS):
        return []
    return [name for name in UPSTREAM_FALLBACK_FIELDS if fields.get(name) is not None]


def refuse_upstream_fallbacks(fields: Mapping[str, Any]) -> None:
    """Call this with the `fields` that an upstream gets, if the request names its model."""
    if names := list_upstream_fallbacks(fields):
        raise InvalidInputError(f"{names} would let an upstream choose a model outside the request's restrictions")


def create_field_error(names: Iterable[str]) -> InvalidInputError:
    """A name that is no identifier could be a part of the query, and is not quoted."""
    printed_names = sorted({name if _match_printable_name(name) else "?" for name in names})[:_MAX_PRINTED_NAME_COUNT]
    return InvalidInputError(
        f"{printed_names} could send the text to a model or provider outside the request's restrictions; "
        "remove these fields, or list them in extra_fields of an allowed model",
        "field_not_allowed",
    )


def _iterate_fields(fields: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    """LiteLLM merges `extra_body` into the provider's request, and it replaces the deployment's own."""
    for name, value in fields.items():
        if name == "extra_body" and isinstance(value, Mapping):
            yield name, value
            for inner_name, inner_value in _iterate_fields(value):
                yield "extra_body.model" if inner_name == "model" else inner_name, inner_value
        elif value is not None:
            yield str(name), value


def _find_added_tools(messages: object) -> Iterator[Mapping[str, Any]]:
    """A message can add tools. The arguments of a tool call are the tool's own."""
    values = [messages]
    for value in values:  # The list grows meanwhile.
        if isinstance(value, list):
            values += value
        elif isinstance(value, dict):
            if _remove_version(str(value.get("type"))) in ("advisor", "mcp"):
                yield value
            values += [entry for name, entry in value.items() if name != "input"]


def _decode_value(value: object) -> Any:
    try:
        return msgspec.json.decode(value) if isinstance(value, msgspec.Raw) else value
    except (ValueError, RecursionError):
        raise InvalidInputError("a field of the request is nested too deeply, or has an invalid value") from None
