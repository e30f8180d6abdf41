"""Decodes only those fields of a chat completion request that routing needs."""

from dataclasses import dataclass
from typing import Annotated, Any

import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.integrations.context_size import estimate_extra_token_count
from fedrouter.integrations.gateway.upstream import JsonObject
from fedrouter.integrations.text_router import FIELD_NAME, check_option_location
from fedrouter.router.options import RouteOptions
from fedrouter.router.serving.request_decoding import decode_json

_DEFAULT_OPTIONS = RouteOptions()
_NULL = msgspec.Raw(b"null")


@dataclass(frozen=True, repr=False)
class ChatRequest:
    """`document` holds the caller's bytes of every field except the routing parameters."""

    document: JsonObject
    model: str
    is_stream: bool
    options: RouteOptions
    extra_token_count: int


class _Conversation(msgspec.Struct):
    messages: Annotated[list[dict[str, Any]], msgspec.Meta(min_length=1)]


def decode_messages(body: bytes) -> list[dict[str, Any]]:
    """This is all that the embedder waits for."""
    return decode_json(body, _Conversation).messages


def decode_chat_request(body: bytes) -> ChatRequest:
    document = decode_json(body, JsonObject)
    check_option_location(document)
    options = _decode_field(document, FIELD_NAME, RouteOptions) or _DEFAULT_OPTIONS
    document.pop(FIELD_NAME, None)
    if not (model := _decode_field(document, "model", str)):
        raise InvalidInputError('the request needs "model"')
    # JSON Schema, and so the OpenAI API, takes 100.0 for an integer.
    limit = _decode_field(document, "max_completion_tokens", float) or _decode_field(document, "max_tokens", float)
    extra_token_count = estimate_extra_token_count(limit or 0, lambda name: len(document.get(name, b"")))
    return ChatRequest(document, model, bool(_decode_field(document, "stream", bool)), options, extra_token_count)


def _decode_field(document: JsonObject, name: str, field_type: type[Any]) -> Any:
    """Return None for a missing or null field."""
    content = document.get(name)
    if content is None or content == _NULL:
        return None
    try:
        return decode_json(content, field_type)
    except InvalidInputError as error:
        raise InvalidInputError(f'field "{name}": {error}') from None
