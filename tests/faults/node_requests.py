"""The HTTP requests that each kind of node takes. A node is an entry of `routers` in cluster.json.

Its optional key `kind` is "server" (the default), "gateway" or "application", which hosts an in-process `Router`.
A gateway with `is_plugin` is an application with the LiteLLM plug-in, and gets no streamed requests. The optional keys
`exploration_rate`, `blend_path` and `audit_size_mib` state the options that the node runs with.
"""

import base64
import json
import ssl
from typing import NamedTuple
from urllib.parse import urlencode

import httpx
import msgspec
import numpy as np

from fedrouter.formats.federation import EmbeddingSpace
from tests.faults.completions import is_streamed, parse_completion
from tests.faults.decision_file import Reply
from tests.faults.history import ROUTE_OPTIONS, STATUS_NO_REPLY, TEXT_INPUT_TOKENS, has_texts

BATCH_ROW_COUNT = 16
# Long enough for a table swap to fall inside a batch now and then.
RAW_BATCH_ROW_COUNT = 256


class Request(NamedTuple):
    """`row_count` is 0 for a request that must be refused without affecting its neighbors."""

    query_index: int
    option_index: int
    row_count: int
    content: bytes


_decode_decision = msgspec.json.Decoder(Reply).decode


def get_node_kind(node):
    return node.get("kind", "server")


def create_tls_context(ca_certificate):
    """Without `ca_certificate` the context trusts nobody, and takes no time to load the system's CAs."""
    if ca_certificate is None:
        return ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    return ssl.create_default_context(cadata=ca_certificate)


def decode_reply(node, body):
    return parse_completion(body)[0] if get_node_kind(node) == "gateway" else _decode_decision(body)


def create_query(node, queries, query_index, options, marker=""):
    """Return the path and the JSON fields of a request for one decision."""
    query = queries[query_index]
    if get_node_kind(node) == "gateway":
        text = str(query) if has_texts(queries) else f"{marker} {query_index}".rjust(4 * TEXT_INPUT_TOKENS)
        messages = [{"role": "user", "content": text}]
        fields = {"model": "auto", "messages": messages, "stream": is_streamed(query_index), "fedrouter": options}
        return "/v1/chat/completions", fields
    if has_texts(queries):
        return "/v1/route", {"query": str(query)} | options
    return "/v1/route", {
        "embedding": base64.b64encode(query).decode() if query_index % 16 else query.tolist()
    } | options


def encode_requests(node, queries, marker):
    """Return the Requests for single queries, and those for batches."""

    def encode_request(query_index, row_count, path, body):
        content_type = "octet-stream" if isinstance(body, bytes) else "json"
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        head = f"POST {path} HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer {node['token']}\r\n"
        head += f"Content-Type: application/{content_type}\r\nContent-Length: {len(body)}\r\n\r\n"
        return Request(query_index, query_index % len(ROUTE_OPTIONS), row_count, head.encode() + body)

    def get_options(query_index):
        return ROUTE_OPTIONS[query_index % len(ROUTE_OPTIONS)]

    singles = [
        encode_request(index, 1, *create_query(node, queries, index, get_options(index), marker))
        for index in range(len(queries))
        if not (node.get("is_plugin") and is_streamed(index))
    ]
    embedding = np.ones(EmbeddingSpace().dimension, np.float32) if has_texts(queries) else queries[0]
    invalid_queries = [np.zeros_like(embedding), np.full_like(embedding, np.nan), embedding[:-1]]
    for query in invalid_queries * 4 if get_node_kind(node) != "gateway" else ():
        singles.append(encode_request(0, 0, "/v1/route", {"embedding": base64.b64encode(query).decode()}))
    batches, field_name = [], "queries" if has_texts(queries) else "embeddings"
    for index in range(0, len(queries), BATCH_ROW_COUNT) if get_node_kind(node) != "gateway" else ():
        fields = {field_name: queries[index : index + BATCH_ROW_COUNT].tolist(), **get_options(index)}
        batches.append(encode_request(index, BATCH_ROW_COUNT, "/v1/route/batch", fields))
    for index in range(0, len(queries), RAW_BATCH_ROW_COUNT) if get_node_kind(node) == "server" else ():
        if has_texts(queries):
            fields = {"queries": queries[index : index + RAW_BATCH_ROW_COUNT].tolist(), **get_options(index)}
            batches.append(encode_request(index, RAW_BATCH_ROW_COUNT, "/v1/route/batch", fields))
            continue
        options = {name: ",".join(v) if isinstance(v, list) else v for name, v in get_options(index).items()}
        body = queries[index : index + RAW_BATCH_ROW_COUNT].tobytes()
        batches.append(
            encode_request(
                index,
                RAW_BATCH_ROW_COUNT,
                f"/v1/route/batch?{urlencode(options | {'dimension': queries.shape[1]})}",
                body,
            )
        )
    return singles, batches


def send_request(node, method, path, ca_certificate, **options):
    """Send a request on a new connection. A failed connection gives STATUS_NO_REPLY."""
    headers, context = {"authorization": f"Bearer {node['token']}"}, create_tls_context(ca_certificate)
    try:
        return httpx.request(method, node["url"] + path, headers=headers, verify=context, trust_env=False, **options)
    except httpx.RequestError:
        return httpx.Response(STATUS_NO_REPLY)


def fetch_decision(node, path, fields, ca_certificate):
    """Return the Reply, or None if the node gives none."""
    response = send_request(node, "POST", path, ca_certificate, json=fields)
    return decode_reply(node, response.content) if response.is_success else None


def get_served_version(node, queries, ca_certificate=None):
    """Return the version of one decision of the node, or 0 if it gives none."""
    reply = fetch_decision(node, *create_query(node, queries, 0, {}), ca_certificate)
    return reply.table_version if reply else 0
