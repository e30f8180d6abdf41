"""Decodes only those fields of a request that routing needs."""

import functools
from typing import Annotated, Any, NamedTuple
from urllib.parse import parse_qs

import msgspec
from msgspec.structs import replace

from fedrouter.errors import InvalidInputError
from fedrouter.formats.identifiers import hash_identifier
from fedrouter.formats.repeated_keys import RepeatedKeyCheck, may_have_escaped_letter
from fedrouter.http.server.messages import HttpError, RequestHead
from fedrouter.integrations.gateway.settings import AUTO_MODEL
from fedrouter.integrations.rules.apis import RESPONSES_API, Api
from fedrouter.integrations.rules.call_tags import remove_tags
from fedrouter.integrations.rules.labels import LABEL_HEADERS, add_header_labels, select_label
from fedrouter.integrations.rules.provider_errors import RETRY_COUNT_HEADER
from fedrouter.integrations.rules.request_fields import refuse_upstream_fallbacks, remove_unset_fields
from fedrouter.integrations.rules.request_profile import INSPECTED_FIELDS, SYSTEM_FIELDS
from fedrouter.integrations.rules.restrictions import (
    CONTAINER_FIELDS,
    FIELD_NAME,
    has_restriction,
    read_options,
    refuse_forwarded_options,
    refuse_misplaced_parameters,
    remove_options,
)
from fedrouter.router.options import RouteOptions, convert_options
from fedrouter.router.serving.request_decoding import decode_json

# A request that fills a context of a million tokens with short messages has fewer.
MAX_VALUE_COUNT = 500_000

_FIELD_NAME_BYTES = FIELD_NAME.encode()
_JsonObject = dict[str, msgspec.Raw]
_FIELD_TYPES: dict[str, Any] = dict.fromkeys((*INSPECTED_FIELDS, *CONTAINER_FIELDS, FIELD_NAME), Any) | {
    "model": str | None,
    "stream": bool | None,
    "stream_options": dict[str, Any] | None,
    "background": bool | None,
    "messages": Annotated[list[dict[str, Any]], msgspec.Meta(min_length=1)],
    "input": str | list[dict[str, Any]],
}
_UNSET_VALUES = msgspec.Raw(b"null"), msgspec.Raw(b"false")
_FORWARDED_HEADERS = (
    b"anthropic-version", b"anthropic-beta", b"anthropic-workspace-id", b"anthropic-user-profile-id", b"openai-beta",
)  # fmt: skip
_LABEL_HEADERS = frozenset(map(str.encode, LABEL_HEADERS))
_QUOTED_FIELD_NAME = f'"{FIELD_NAME}"'.encode()
_repeated_key_check = RepeatedKeyCheck((FIELD_NAME, *CONTAINER_FIELDS, *RouteOptions.__struct_fields__))
_PROMPT_PLACEHOLDER, _PROMPT_PREFIX_SIZE = b"[{}]", 64
# An application repeats its parameters. Larger ones hold tools or instructions, and are not cached.
_MAX_CACHED_PARAMETERS_SIZE, _MAX_CACHED_PARAMETERS_COUNT = 512, 8192


class _Prompt(msgspec.Struct, gc=False):
    """The field that `Api.messages_field` names, undecoded."""

    messages: msgspec.Raw = msgspec.Raw()
    input: msgspec.Raw = msgspec.Raw()


class ModelRequest(msgspec.Struct, frozen=True):
    """`document` is what an upstream gets: the caller's bytes of each field. In `fields`, some values are decoded."""

    api: Api
    document: dict[str, Any]
    fields: dict[str, Any]
    header_lines: bytes
    model: str
    is_stream: bool
    options: RouteOptions

    @property
    def messages(self) -> object:
        messages = self.fields.get(self.api.messages_field)
        return msgspec.json.decode(messages) if isinstance(messages, msgspec.Raw) else messages

    def release_decoded_prompt(self) -> None:
        """Keep only the caller's bytes of the prompt, which halves the memory of a waiting request."""
        for name in (self.api.messages_field, *SYSTEM_FIELDS):
            if name in self.fields:
                self.fields[name] = self.document[name]

    def release_body(self) -> None:
        """Each undecoded value keeps the whole body alive."""
        self.document.clear()
        self.fields.clear()

    def __repr__(self) -> str:
        return f"ModelRequest(api={self.api.name})"


class HeadFields(NamedTuple):
    """`header_lines` are the caller's headers that are parameters of the API.

    `is_retry` means that the caller's client repeats a request that has failed.
    """

    header_lines: bytes
    is_retry: bool
    client: str | None = None
    matter: str | None = None


def read_head_fields(head: RequestHead) -> HeadFields:
    """The labels are the only routing parameters that a head may have."""
    headers = head.headers
    refuse_misplaced_parameters([name.decode("latin-1") for name in headers if name not in _LABEL_HEADERS])
    if head.query:
        refuse_misplaced_parameters(parse_qs(head.query.decode("latin-1"), keep_blank_values=True))
    labels: dict[str, Any] = {}
    add_header_labels(labels, {name: headers.get(name.encode(), b"") for name in LABEL_HEADERS})
    if labels:
        convert_options(labels)
    is_retry = headers.get(RETRY_COUNT_HEADER.encode(), b"0") != b"0"
    return HeadFields(format_header_lines(headers, _FORWARDED_HEADERS), is_retry, **labels)


def apply_labels(
    options: RouteOptions, head: HeadFields, default_client: str | None, default_matter: str | None
) -> RouteOptions:
    """A request for another client than `default_client` does not get `default_matter`."""
    client = select_label("client", options.client, head.client, default_client)
    if default_client and hash_identifier("client", client or "") != hash_identifier("client", default_client):
        default_matter = None
    matter = select_label("matter", options.matter, head.matter, default_matter)
    return (
        options
        if (client, matter) == (options.client, options.matter)
        else replace(options, client=client, matter=matter)
    )


def format_header_lines(headers: dict[bytes, bytes], names: tuple[bytes, ...]) -> bytes:
    if headers.keys().isdisjoint(names):
        return b""
    return b"".join([b"%b: %b\r\n" % (name, headers[name]) for name in names if name in headers])


def decode_request(api: Api, header_lines: bytes, body: bytes) -> ModelRequest:
    """The prompt is decoded apart from the other fields, so their checks neither scan it nor differ by it."""
    if len(body) > MAX_VALUE_COUNT:
        _check_value_count(body)
    prompt = getattr(decode_json(body, _Prompt), name := api.messages_field)
    if not prompt or (body_without_prompt := _remove_prompt(body, prompt)) is None:
        request = _decode_fields(api, header_lines, body)
    else:
        request = _add_prompt(api, header_lines, body_without_prompt, prompt)
    if _FIELD_NAME_BYTES in (content := bytes(prompt)) or may_have_escaped_letter(content):
        refuse_forwarded_options(request.fields[name])
    if len(untagged_content := remove_tags(content, request.fields.get(name))) < len(content):
        request.document[name] = msgspec.Raw(untagged_content)
    return request


def _check_value_count(body: bytes) -> None:
    """Each value costs the event loop about 2 microseconds, and a body has room for millions."""
    parts = body.replace(b"\\\\", b"").replace(b'\\"', b"").split(b'"', 4 * MAX_VALUE_COUNT)
    if len(parts) > 4 * MAX_VALUE_COUNT or sum(map(b"".join(parts[::2]).count, b",[{")) > MAX_VALUE_COUNT:
        raise HttpError(413, "request_too_large", f"the body has over {MAX_VALUE_COUNT} JSON values")


def _add_prompt(api: Api, header_lines: bytes, body_without_prompt: bytes, prompt: msgspec.Raw) -> ModelRequest:
    name = api.messages_field
    is_cached = len(body_without_prompt) <= _MAX_CACHED_PARAMETERS_SIZE
    request = (_decode_cached_fields if is_cached else _decode_fields)(api, header_lines, body_without_prompt)
    document, fields = request.document.copy(), request.fields.copy()
    document[name], fields[name] = prompt, _decode_field(name, prompt)
    return ModelRequest(api, document, fields, header_lines, request.model, request.is_stream, request.options)


def _remove_prompt(body: bytes, prompt: msgspec.Raw) -> bytes | None:
    """`prompt` is a part of `body`, at an unknown offset. Return None if its start fits several offsets."""
    prefix, size = memoryview(prompt)[:_PROMPT_PREFIX_SIZE], len(prompt)
    end = len(body) - size + len(prefix)
    if (start := body.find(prefix, 0, end)) != body.rfind(prefix, 0, end):
        return None
    return body[:start] + _PROMPT_PLACEHOLDER + body[start + size : body.rindex(b"}") + 1]


def _decode_fields(api: Api, header_lines: bytes, body: bytes) -> ModelRequest:
    document: dict[str, Any] = decode_json(body, _JsonObject)
    has_escape = may_have_escaped_letter(body)
    if has_field_name := has_escape or _QUOTED_FIELD_NAME in body:
        _repeated_key_check.check_body(body)
    all_fields = {
        name: _decode_field(name, content) if name in _FIELD_TYPES or content in _UNSET_VALUES else content
        for name, content in document.items()
    }
    options, fields = read_options(all_fields), remove_unset_fields(api, remove_options(all_fields))
    for name, value in fields.items() if has_field_name else ():
        if has_escape or _QUOTED_FIELD_NAME in bytes(document[name]):
            refuse_forwarded_options(_decode_field(name, value) if isinstance(value, msgspec.Raw) else value)
    document = {name: document[name] if value is all_fields[name] else value for name, value in fields.items()}
    if not fields.get("model"):
        raise InvalidInputError('the request needs "model"')
    if api is not RESPONSES_API and api.messages_field not in fields:
        raise InvalidInputError(f'the request needs "{api.messages_field}"')
    if fields.get("background"):
        raise InvalidInputError("background=true is not supported, because the gateway cannot retrieve a response")
    if fields["model"] != AUTO_MODEL or has_restriction(options):
        refuse_upstream_fallbacks(fields)
    is_stream = bool(fields.get("stream"))
    return ModelRequest(api, document, fields, header_lines, fields["model"], is_stream, options)


_decode_cached_fields = functools.lru_cache(_MAX_CACHED_PARAMETERS_COUNT)(_decode_fields)


def _decode_field(name: str, content: msgspec.Raw) -> Any:
    try:
        return decode_json(content, _FIELD_TYPES.get(name, Any))
    except InvalidInputError as error:
        raise InvalidInputError(f'field "{name}": {error}') from None
