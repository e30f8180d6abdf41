"""An endpoint's description, from which both its route and its OpenAPI entry are made."""

import inspect
import re
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from importlib.metadata import version
from typing import Any

import msgspec
from fastapi import Request, Response

from fedrouter.coordinator.api.requests import BINARY_MEDIA_TYPE
from fedrouter.coordinator.store.members import Caller
from fedrouter.formats.credentials import Role
from fedrouter.formats.messages import PROTOCOL_HEADER_NAME, PROTOCOL_VERSION, ErrorReply


@dataclass(frozen=True)
class Endpoint:
    """A body type is a message type, `bytes`, or None for no body. `description` defaults to the docstring.

    One that `serves_catch_up` also answers while the store may be outdated, because members return losses through it.
    `record_refusal` receives each token that fails authentication, and the headers. It may raise another error.
    """

    method: str
    path: str
    roles: tuple[Role, ...]
    handler: Callable[[Request, Caller], Awaitable[Response]]
    request_type: Any = None
    reply_type: Any = None
    description: str | None = None
    has_empty_reply: bool = False
    has_request_id: bool = False
    serves_catch_up: bool = False
    record_refusal: Callable[[str, Mapping[str, str]], Awaitable[None]] | None = None


def create_openapi_document(endpoints: Sequence[Endpoint]) -> dict[str, Any]:
    body_types = {body_type for endpoint in endpoints for body_type in (endpoint.request_type, endpoint.reply_type)}
    message_types = [ErrorReply, *sorted(body_types - {None, bytes}, key=str)]
    schemas, components = msgspec.json.schema_components(message_types, ref_template="#/components/schemas/{name}")
    contents: dict[Any, Any] = {
        message_type: {"application/json": {"schema": schema}}
        for message_type, schema in zip(message_types, schemas, strict=True)
    }
    contents[bytes] = {BINARY_MEDIA_TYPE: {}}
    paths: dict[str, dict[str, Any]] = {}
    for endpoint in endpoints:
        paths.setdefault(endpoint.path, {})[endpoint.method.lower()] = _describe_endpoint(endpoint, contents)
    return {
        "openapi": "3.1.0",
        "info": {"title": "fedrouter coordinator", "version": version("fedrouter")},
        "security": [{"token": []}],
        "paths": paths,
        "components": {"schemas": components, "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}}},
    }


def _describe_endpoint(endpoint: Endpoint, contents: dict[Any, Any]) -> dict[str, Any]:
    responses: dict[str, Any] = {"default": {"description": "An error.", "content": contents[ErrorReply]}}
    if endpoint.reply_type is not None:
        responses["200"] = {"description": "Success.", "content": contents[endpoint.reply_type]}
    if endpoint.has_empty_reply:
        responses["204"] = {"description": "Success without a body."}
    parameters: list[dict[str, Any]] = [
        {"name": name, "in": "path", "required": True, "schema": {"type": "string" if name == "digest" else "integer"}}
        for name in re.findall(r"{(\w+)}", endpoint.path)
    ]
    schema = {"const": PROTOCOL_VERSION}
    parameters.append(
        {"name": PROTOCOL_HEADER_NAME, "in": "header", "required": endpoint.roles != ("admin",), "schema": schema}
    )
    if endpoint.has_request_id:
        description = "A retry with the same value within a day returns the first reply and has no further effect."
        parameters.append(
            {"name": "request_id", "in": "query", "description": description, "schema": {"type": "string"}}
        )
    operation = {
        "operationId": "_".join([endpoint.method.lower(), *re.findall(r"\w+", endpoint.path)[1:]]),
        "summary": endpoint.description or inspect.getdoc(endpoint.handler),
        "description": f"Roles: {', '.join(endpoint.roles)}.",
        "parameters": parameters,
        "responses": responses,
    }
    if endpoint.request_type is not None:
        operation["requestBody"] = {"required": True, "content": contents[endpoint.request_type]}
    return operation
