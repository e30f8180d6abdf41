"""Bedrock and Vertex on loopback. Each answers "one two", with 3 input tokens and 2 output tokens."""

import base64
import json
import struct
import zlib

from aiohttp import web
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import rsa

from tests.support.mock_upstream import create_messages_answer, reply_with_answer, reply_with_events

VERTEX_TOKEN = "vertex-token"
_CONVERSE_END = {"usage": {"inputTokens": 3, "outputTokens": 2, "totalTokens": 5}, "metrics": {"latencyMs": 1}}
_GEMINI_REPLY = {
    "candidates": [{"content": {"role": "model", "parts": [{"text": "one two"}]}, "finishReason": "STOP"}],
    "usageMetadata": {"promptTokenCount": 3, "candidatesTokenCount": 2, "totalTokenCount": 5},
}


def create_service_account(token_url):
    key = rsa.generate_private_key(65537, 2048)
    pem = key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    fields = {"type": "service_account", "project_id": "firm", "client_email": "gateway@firm.test"}
    return fields | {"private_key": pem.decode(), "token_uri": token_url}


def encode_aws_event(event_type, payload):
    """Return one message of `application/vnd.amazon.eventstream`."""
    values = {b":event-type": event_type.encode(), b":message-type": b"event", b":content-type": b"application/json"}
    headers = b"".join(
        b"%c%b\x07%b%b" % (len(name), name, struct.pack(">H", len(value)), value) for name, value in values.items()
    )
    body = json.dumps(payload).encode()
    prelude = struct.pack(">II", 16 + len(headers) + len(body), len(headers))
    message = prelude + struct.pack(">I", zlib.crc32(prelude)) + headers + body
    return message + struct.pack(">I", zlib.crc32(message))


def reply_with_aws_events(events):
    content = b"".join(encode_aws_event(*event) for event in events)
    return web.Response(body=content, content_type="application/vnd.amazon.eventstream")


class MockClouds:
    """`calls` holds the path and the authorization of each call. A path that contains `limited_name` gets 429."""

    def __init__(self):
        self.calls, self.limited_name = [], None

    async def handle_request(self, request):
        body, path = await request.read(), request.path
        if path == "/token":
            return web.json_response({"access_token": VERTEX_TOKEN, "expires_in": 3600, "token_type": "Bearer"})
        self.calls.append(
            (request.raw_path if request.method == "CONNECT" else path, request.headers.get("authorization"))
        )
        if self.limited_name and self.limited_name in path:
            return web.json_response({"message": "Too many requests"}, status=429)
        match path.replace(":", "/").rpartition("/")[2]:
            case "completions" | "responses":
                return await reply_with_answer()(request, json.loads(body))
            case "input_tokens":
                return web.json_response({"object": "response.input_tokens", "input_tokens": 42})
            case "converse":
                output = {"message": {"role": "assistant", "content": [{"text": "one two"}]}}
                return web.json_response({"output": output, "stopReason": "end_turn", **_CONVERSE_END})
            case "converse-stream":
                return reply_with_aws_events([
                    ("messageStart", {"role": "assistant"}),
                    ("contentBlockDelta", {"contentBlockIndex": 0, "delta": {"text": "one two"}}),
                    ("contentBlockStop", {"contentBlockIndex": 0}),
                    ("messageStop", {"stopReason": "end_turn"}),
                    ("metadata", _CONVERSE_END),
                ])  # fmt: skip
            case "invoke":
                return web.json_response(create_messages_answer("claude")[0])
            case "invoke-with-response-stream":
                events = (event.partition(b"data: ")[2].strip() for event in create_messages_answer("claude")[1])
                return reply_with_aws_events(("chunk", {"bytes": base64.b64encode(data).decode()}) for data in events)
            case "generateContent":
                return web.json_response(_GEMINI_REPLY)
            case "streamGenerateContent":
                return await reply_with_events(b"data: %b\n\n" % json.dumps(_GEMINI_REPLY).encode())(request, {})
        return web.Response(status=404)
