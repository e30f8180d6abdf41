"""The OpenAPI description of the gateway. The operations that a routing node has too come from its description."""

from functools import cache
from typing import Literal

import msgspec

from fedrouter.integrations.gateway.errors import OpenAiErrorReply
from fedrouter.integrations.gateway.token_counts import TokenCount
from fedrouter.integrations.messages import DecisionReport
from fedrouter.integrations.rules.apis import APIS, TOKEN_COUNT_PATH
from fedrouter.router.messages import Feedback, FeedbackReceipt
from fedrouter.router.options import RouteOptions
from fedrouter.router.serving import openapi
from fedrouter.router.serving.openapi import Schema

_SHARED_PATHS = ("/v1/feedback", "/v1/blend", "/v1/erasures", "/healthz", "/readyz", "/metrics", "/openapi.json")
_REFERENCE_TEMPLATE = "#/components/schemas/{name}"


class Model(msgspec.Struct):
    id: str
    created: int
    object: Literal["model"] = "model"
    owned_by: str = "fedrouter"


class ModelList(msgspec.Struct):
    data: list[Model]
    object: Literal["list"] = "list"


class CompletionRequest(msgspec.Struct):
    """A request of the provider's API. Every other field, such as `messages` or `input`, is forwarded unchanged."""

    model: str
    stream: bool | None = None
    fedrouter: RouteOptions | None = None


class Completion(msgspec.Struct):
    """The upstream's reply, or the first chunk of its stream, with one more field."""

    fedrouter: DecisionReport


@cache
def create_openapi_document() -> Schema:
    node_document = openapi.create_openapi_document()
    message_types = (CompletionRequest, Completion, TokenCount, ModelList, Feedback, FeedbackReceipt, OpenAiErrorReply)
    _, schemas = msgspec.json.schema_components(message_types, ref_template=_REFERENCE_TEMPLATE)
    schemas["ErrorReply"] = schemas.pop(OpenAiErrorReply.__name__)
    schemas["Feedback"]["required"].remove("cost")
    completion = _describe_operation("", "Choose a model and forward the request.", Completion)
    completion["requestBody"] = {"required": True, "content": _describe_content(CompletionRequest.__name__)}
    completion["responses"]["200"]["content"]["text/event-stream"] = {}
    token_count = _describe_operation("count_tokens", "Count the tokens of a Messages request.", TokenCount)
    token_count["requestBody"] = completion["requestBody"]
    model = _describe_operation("get_model", "Describe one model.", Model)
    model["parameters"] = [{"name": "model", "in": "path", "required": True, "schema": {"type": "string"}}]
    return node_document | {
        "info": {"title": "fedrouter gateway", "version": "1"},
        "paths": {
            **{f"/v1{api.path}": {"post": completion | {"operationId": f"call_{api.name}"}} for api in APIS},
            f"/v1{TOKEN_COUNT_PATH}": {"post": token_count},
            "/v1/models": {"get": _describe_operation("list_models", "List the values of `model`.", ModelList)},
            "/v1/models/{model}": {"get": model},
            **{path: node_document["paths"][path] for path in _SHARED_PATHS},
        },
        "components": node_document["components"] | {"schemas": schemas},
    }


def _describe_operation(name: str, summary: str, reply_type: type) -> Schema:
    success = {"description": "Success.", "content": _describe_content(reply_type.__name__)}
    error = {"description": "An error of the gateway or the last upstream.", "content": _describe_content("ErrorReply")}
    return {"operationId": name, "summary": summary, "responses": {"200": success, "default": error}}


def _describe_content(schema_name: str) -> Schema:
    return {"application/json": {"schema": {"$ref": _REFERENCE_TEMPLATE.format(name=schema_name)}}}
