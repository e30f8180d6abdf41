"""The OpenAPI description of a routing node, with schemas generated from its message types."""

from functools import cache
from typing import Any

import msgspec

from fedrouter.formats.messages import ErrorReply
from fedrouter.policy.decision import BatchDecision, Decision
from fedrouter.router.messages import (
    BlendReceipt,
    ErasureDelivery,
    ErasureReceipt,
    Feedback,
    FeedbackReceipt,
    TableInfo,
)
from fedrouter.router.options import SharedOptions
from fedrouter.router.serving.batch_decoding import TOKEN_FLAGS, BatchRequest
from fedrouter.router.serving.request_decoding import RouteRequest

Schema = dict[str, Any]

_REQUEST_TYPES = RouteRequest, BatchRequest, Feedback, ErasureDelivery
_MESSAGE_TYPES = (
    *_REQUEST_TYPES,
    Decision,
    BatchDecision,
    FeedbackReceipt,
    BlendReceipt,
    ErasureReceipt,
    TableInfo,
    ErrorReply,
)
_BASE64 = {"type": "string", "contentEncoding": "base64", "description": "Little-endian float32 values."}
_RAW_FORM_SCHEMAS = {"dimension": {"type": "integer"}} | {name: {"type": "boolean"} for name in TOKEN_FLAGS}
_EMBEDDING = {"anyOf": [{"type": "array", "items": {"type": "number"}}, _BASE64]}


@cache
def create_openapi_document() -> Schema:
    _, schemas = msgspec.json.schema_components(_MESSAGE_TYPES, ref_template="#/components/schemas/{name}")
    schemas["RouteRequest"]["properties"]["embedding"] = _EMBEDDING
    schemas["BatchRequest"]["properties"]["embeddings"] = {"anyOf": [{"type": "array", "items": _EMBEDDING}, _BASE64]}
    schemas["BatchRequest"]["properties"]["queries"] = {"type": "array", "items": {"type": "string"}}
    blend = _describe_operation("send_blend", "Replace the firm's blend.", BlendReceipt)
    blend["requestBody"] = {"required": True, "content": {"application/octet-stream": {}}}
    batch = _describe_operation("route_batch", "Choose a model for each query.", BatchDecision, BatchRequest)
    batch["requestBody"]["content"]["application/octet-stream"] = {}
    batch["description"] = (
        "The raw form is rows of little-endian float32. Only it has URL parameters, and needs dimension."
    )
    option_schemas = {name: schemas["BatchRequest"]["properties"][name] for name in SharedOptions.__struct_fields__}
    batch["parameters"] = [
        {"name": name, "in": "query", "explode": False, "schema": schema}
        for name, schema in (option_schemas | _RAW_FORM_SCHEMAS).items()
    ]
    feedback_summary = "Add the quality and cost of a decision to the firm's evaluation log."
    return {
        "openapi": "3.1.0",
        "info": {"title": "fedrouter routing node", "version": "1"},
        "security": [{"token": []}],
        "paths": {
            "/v1/route": {"post": _describe_operation("route", "Choose a model.", Decision, RouteRequest)},
            "/v1/route/batch": {"post": batch},
            "/v1/feedback": {"post": _describe_operation("send_feedback", feedback_summary, FeedbackReceipt, Feedback)},
            "/v1/blend": {"put": blend},
            "/v1/erasures": {
                "post": _describe_operation(
                    "send_erasures", "Take the client's erasures.", ErasureReceipt, ErasureDelivery
                )
            },
            "/v1/table": {"get": _describe_operation("get_table_info", "Describe the table in force.", TableInfo)},
            "/healthz": {"get": _describe_operation("get_health", "200 while the worker runs.")},
            "/readyz": {"get": _describe_operation("get_readiness", "200 while the node can decide, else 503.")},
            "/metrics": {"get": _describe_operation("get_metrics", "Prometheus metrics of all workers.")},
            "/openapi.json": {"get": _describe_operation("get_openapi", "This document.")},
        },
        "components": {"schemas": schemas, "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}}},
    }


def _describe_operation(name: str, summary: str, reply: type | None = None, request: type | None = None) -> Schema:
    """Operations without a reply type are the probes, which need no token."""
    error = {"description": "4xx: the request is invalid. 503: retry later.", **_describe_content(ErrorReply)}
    responses = {"200": {"description": "Success.", **(_describe_content(reply) if reply else {})}, "default": error}
    operation: Schema = {"operationId": name, "summary": summary, "responses": responses}
    if reply is None:
        operation["security"] = []
    if request is not None:
        operation["requestBody"] = {"required": True, **_describe_content(request)}
    return operation


def _describe_content(message_type: type) -> Schema:
    return {"content": {"application/json": {"schema": {"$ref": f"#/components/schemas/{message_type.__name__}"}}}}
