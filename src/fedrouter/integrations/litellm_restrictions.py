"""Where LiteLLM could lose a restriction: in its own keywords, a synchronous call or a pass-through path."""

import asyncio
import contextlib
import functools
import importlib
import json
import os
import sys
from collections.abc import Callable, Mapping
from typing import Any
from urllib.parse import parse_qs, urlsplit

import litellm
from litellm.exceptions import BadRequestError

from fedrouter.errors import InvalidInputError
from fedrouter.integrations.rules.labels import LABEL_HEADERS, add_header_labels
from fedrouter.integrations.rules.request_fields import list_upstream_fallbacks
from fedrouter.integrations.rules.restrictions import (
    FIELD_NAME,
    has_options,
    has_restriction,
    read_keywords,
    read_options,
    refuse_forwarded_options,
    refuse_misplaced_parameters,
    refuse_misplaced_restrictions,
    remove_options,
)

_POLICY_VIOLATION_CODE = 1008
_CONTENT_FIELDS = ("messages", "input", "prompt", "system", "instructions", "tools")
# These hold a request inside another: in a batch, a WebSocket's event or the creation of a realtime session.
_INNER_REQUEST_FIELDS = ("body", "requests", "params", "request", "response", "session")
# LiteLLM sends these to the provider.
_HEADER_FIELDS = ("headers", "extra_headers")
# LiteLLM consumes these, and each call that follows from one passes the plug-in's hooks.
_NEUTRAL_KEYWORDS = frozenset(
    """
    acompletion additional_drop_params allowed_model_region allowed_openai_params api_key api_version atext_completion
    attempted_targets cache cache_key caching caching_groups client_side_stream_ttft_timeout client_side_timeout
    content_policy_fallbacks context_window_fallbacks disable_fallbacks drop_params enable_json_schema_validation
    enable_prompt_caching enable_tag_filtering extra_headers fallback_depth fallbacks fastest_response guardrails
    headers include_fallback_errors keepalive_seconds litellm_call_id litellm_disabled_callbacks litellm_logging_obj
    litellm_metadata litellm_request_debug litellm_session_id litellm_trace_id litellm_trusted_callback_vars
    max_fallbacks max_retries merge_reasoning_content_in_choices mock_response mock_timeout model_group_retry_policy
    model_info no-log num_retries organization original_exception original_function original_generic_function
    parent_otel_span preset_cache_key priority provider_specific_header proxy_server_request request_timeout
    retry_policy retry_strategy routing_strategy secret_fields shared_session specific_deployment stream_options
    stream_timeout stream_ttft_timeout tags text_completion thinking timeout ttl turn_off_message_logging user
    """.split()  # noqa: SIM905
)
# LiteLLM's private state, and the settings of its logging callbacks.
_NEUTRAL_PREFIXES = ("_", "user_api_key", "arize_", "dd_", "gcs_", "langfuse_", "langsmith_", "posthog_")


def remove_neutral_keywords(fields: Mapping[str, Any]) -> dict[str, Any]:
    return {
        name: value
        for name, value in fields.items()
        if name not in _NEUTRAL_KEYWORDS and not name.startswith(_NEUTRAL_PREFIXES)
    }


def may_substitute_model(parameters: Mapping[str, Any]) -> bool:
    """Return whether a deployment's `litellm_params` let its provider, or LiteLLM, call a model that no hook sees."""
    extra_body = parameters.get("extra_body") or {}
    names = parameters.get("models"), parameters.get("silent_model"), extra_body.get("model")
    return any(names) or bool(list_upstream_fallbacks(extra_body))


def read_call_keywords(fields: Mapping[str, Any], inherited_keywords: Mapping[str, Any]) -> dict[str, Any]:
    """Return the routing parameters of a call, with the labels in its headers."""
    keywords = read_keywords(fields, inherited_keywords)
    for headers in _list_headers(fields):
        add_header_labels(keywords, {str(name).lower(): str(value).encode() for name, value in headers.items()})
    return keywords


def refuse_head_parameters(fields: Mapping[str, Any]) -> None:
    """Refuse a routing parameter in the URL or the headers of the proxy's request, or in those for the provider."""
    url = (fields.get("proxy_server_request") or {}).get("url") or ""
    refuse_misplaced_parameters(parse_qs(urlsplit(url).query, keep_blank_values=True))
    for headers in _list_headers(fields):
        refuse_routing_headers(headers)


def refuse_content_options(fields: Mapping[str, Any]) -> None:
    """Refuse routing parameters inside the messages or the tools, which the provider would get."""
    refuse_forwarded_options([fields.get(name) for name in _CONTENT_FIELDS])


def refuse_batch_options(fields: Mapping[str, Any]) -> None:
    """A batch file goes to one provider, so none of its requests may need a decision. This reads the whole file."""
    if fields.get("purpose") != "batch":
        return
    content = file[1] if isinstance(file := fields.get("file"), tuple) else file
    with contextlib.ExitStack() as stack:
        if isinstance(content, os.PathLike):
            content = stack.enter_context(open(content, "rb"))
        elif isinstance(content, bytes | str):
            content = content.splitlines()
        elif content is not None:
            stack.callback(content.seek, content.tell())
        for line in content or ():
            with contextlib.suppress(ValueError, TypeError):  # The provider refuses an invalid line.
                _refuse_forwarded_body(json.loads(line))


def refuse_routing_headers(headers: Mapping[str, Any]) -> None:
    refuse_misplaced_parameters(name for name in headers if str(name).lower() not in LABEL_HEADERS)


def remove_label_headers(fields: Mapping[str, Any]) -> dict[str, Any]:
    """Return those of the provider's header fields that have a label, without it."""
    return {
        field: {name: value for name, value in headers.items() if str(name).lower() not in LABEL_HEADERS}
        for field in _HEADER_FIELDS
        if (headers := fields.get(field)) and any(str(name).lower() in LABEL_HEADERS for name in headers)
    }


def replace_proxy_function(function: Callable[..., Any], replacement: Callable[..., Any]) -> None:
    """The proxy's modules import functions by name."""
    for name, module in list(sys.modules.items()):
        if name.startswith("litellm.proxy.") and vars(module).get(function.__name__) is function:
            vars(module)[function.__name__] = replacement


@functools.cache
def wrap_synchronous_calls() -> None:
    """LiteLLM runs no hook in a synchronous call, but starts each one with `function_setup`."""
    utilities: Any = litellm.utils
    set_up_function = utilities.function_setup

    @functools.wraps(set_up_function)
    def set_up_checked_function(*arguments: Any, is_async_call: bool = True, **keywords: Any) -> Any:
        if not is_async_call:
            try:
                refuse_head_parameters(keywords)
                refuse_content_options(keywords)
                if not keywords.get("acreate_file"):  # The asynchronous hook has read that file.
                    refuse_batch_options(keywords)
                if not has_options(keywords):
                    refuse_misplaced_restrictions(keywords)
                elif has_restriction(read_options(keywords)):
                    raise InvalidInputError("a synchronous call is not routed, so restrictions cannot hold")
            except InvalidInputError as error:
                raise BadRequestError(f"{error.code}: {error}", str(keywords.get("model")), FIELD_NAME) from None
            keywords = remove_options(keywords) | remove_label_headers(keywords)
        return set_up_function(*arguments, is_async_call=is_async_call, **keywords)

    utilities.function_setup = set_up_checked_function


@functools.cache
def wrap_proxy_paths(plugin_type: Any) -> None:
    """Call this only in LiteLLM's proxy."""
    _wrap_pass_through()
    _wrap_realtime_sessions()
    _wrap_forms()
    _wrap_file_uploads(plugin_type)
    _wrap_web_sockets()


def _wrap_forms() -> None:
    """A client sends an object in a form as fields such as `fedrouter[client]`, which the proxy forwards or drops."""
    requests: Any = importlib.import_module("starlette.requests")
    parse_form = requests.Request._get_form

    @functools.wraps(parse_form)
    async def parse_checked_form(request: Any, **keywords: Any) -> Any:
        form = await parse_form(request, **keywords)
        try:
            refuse_misplaced_parameters(key.removesuffix("]") for name in form for key in name.split("["))
            if (file := getattr(form.get("file"), "file", None)) is not None:
                await asyncio.to_thread(refuse_batch_options, {"purpose": form.get("purpose"), "file": file})
        except InvalidInputError as error:
            raise requests.HTTPException(400, f"a form takes no restriction or label: {error}") from None
        return form

    requests.Request._get_form = parse_checked_form


def _wrap_pass_through() -> None:
    """The proxy's paths such as `/anthropic/v1/messages` forward the caller's body and headers to one provider."""
    endpoints: Any = importlib.import_module("litellm.proxy.pass_through_endpoints.pass_through_endpoints")
    forward_request = endpoints.pass_through_request

    @functools.wraps(forward_request)
    async def forward_checked_request(request: Any, *arguments: Any, **keywords: Any) -> Any:
        is_multipart = "multipart/" in request.headers.get("content-type", "")
        body = keywords.get("custom_body") or ({} if is_multipart else await endpoints.read_request_body(request))
        _refuse_forwarded_request("a pass-through path", request, body)
        return await forward_request(request, *arguments, **keywords)

    replace_proxy_function(forward_request, forward_checked_request)


def _wrap_realtime_sessions() -> None:
    """The proxy keeps only the known fields of such a request, and the session's events reach the provider directly."""

    def wrap_reader(module_name: str, function_name: str, get_body: Callable[[Any], Any]) -> None:
        endpoints = importlib.import_module(f"litellm.proxy.realtime_endpoints.{module_name}")
        read_request = getattr(endpoints, function_name)

        @functools.wraps(read_request)
        async def read_checked_request(request: Any) -> Any:
            result = await read_request(request)
            _refuse_forwarded_request("a realtime session", request, get_body(result))
            return result

        setattr(endpoints, function_name, read_checked_request)

    wrap_reader("endpoints", "read_request_body", lambda body: body)
    wrap_reader("live_endpoints", "_requested_session", lambda session: session and dict(session[0]))


def _wrap_file_uploads(plugin_type: Any) -> None:
    """The proxy sends a group's file to its first deployment, and no hook learns the group."""
    endpoints: Any = importlib.import_module("litellm.proxy.openai_files_endpoints.files_endpoints")
    route_file = endpoints.route_create_file

    @functools.wraps(route_file)
    async def route_checked_file(**keywords: Any) -> Any:
        groups = {keywords["model"], keywords["router_model"], *keywords["target_model_names_list"]}
        registry = keywords["llm_router"].registry()
        if keywords["purpose"] == "batch" and any(
            plugin.is_routed_group(group, registry.deployments(group) or ())
            for plugin in registry.plugins("routing")
            if isinstance(plugin, plugin_type)
            for group in filter(None, groups)
        ):
            message = f"{InvalidInputError.code}: a routed group takes no batch file, expected single requests"
            raise BadRequestError(message, str(keywords["model"]), FIELD_NAME)
        return await route_file(**keywords)

    replace_proxy_function(route_file, route_checked_file)


def _wrap_web_sockets() -> None:
    """The proxy relays each event of a WebSocket to one provider, past all hooks."""
    sockets: Any = importlib.import_module("starlette.websockets")
    receive_message = sockets.WebSocket.receive

    @functools.wraps(receive_message)
    async def receive_checked_message(socket: Any) -> Any:
        message = await receive_message(socket)
        try:
            if content := message.get("text") or message.get("bytes"):
                refuse_misplaced_parameters([*socket.headers, *socket.query_params])
                with contextlib.suppress(ValueError):  # Audio is no JSON.
                    _refuse_forwarded_body(json.loads(content))
        except InvalidInputError as error:
            cause = f"a WebSocket takes no restriction or label: {error}"
            detail = {"type": "invalid_request_error", "code": error.code, "message": cause}
            await socket.send_json({"type": "error", "status": 400, "error": detail})
            await socket.close(_POLICY_VIOLATION_CODE)
            raise sockets.WebSocketDisconnect(_POLICY_VIOLATION_CODE) from None
        return message

    sockets.WebSocket.receive = receive_checked_message


def refuse_web_socket(fields: Mapping[str, Any]) -> None:
    """Call this for a routed call. One decision would serve all later events, whatever is blocked or spent by then."""
    if "websocket" in fields:
        raise InvalidInputError("a routed group takes no WebSocket, expected an HTTP request")


def _refuse_forwarded_request(subject: str, request: Any, body: Any) -> None:
    try:
        refuse_misplaced_parameters([*request.headers, *request.query_params])
        _refuse_forwarded_body(body)
    except InvalidInputError as error:
        error_type = importlib.import_module("litellm.proxy._types").ProxyException
        message = f"{subject} takes no restriction or label: {error}"
        raise error_type(message, "invalid_request_error", FIELD_NAME, 400) from None


def _refuse_forwarded_body(body: Any) -> None:
    requests = [body]
    for request in requests:  # The list grows meanwhile.
        if isinstance(request, list):
            requests += request
        elif isinstance(request, Mapping):
            if has_options(request):
                raise InvalidInputError(f'the object "{FIELD_NAME}" would reach the provider')
            refuse_misplaced_restrictions(request)
            requests += map(request.get, _INNER_REQUEST_FIELDS)
    refuse_forwarded_options(body)


def _list_headers(fields: Mapping[str, Any]) -> list[Mapping[str, Any]]:
    entries = (fields.get("proxy_server_request") or {}).get("headers"), *map(fields.get, _HEADER_FIELDS)
    return [headers for headers in entries if headers]
