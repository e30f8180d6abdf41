"""The simulated models and their embedder behind the OpenAI API. The same text is always the same query."""

import base64
import functools
import re
import time
from collections.abc import Callable
from typing import Any

import msgspec
import xxhash

from fedrouter.embedders import EmbedderSettings, estimate_token_count, extract_query_text
from fedrouter.errors import NotFoundError
from fedrouter.http.server.application import Endpoint, HttpLimits, ServerState
from fedrouter.http.server.connection import HttpConnection
from fedrouter.http.server.listeners import Listener
from fedrouter.http.server.messages import RequestHead, encode_json_reply, encode_reply
from fedrouter.http.server.worker import serve_http
from fedrouter.integrations.gateway.api import MAX_BODY_SIZE
from fedrouter.integrations.gateway.errors import encode_openai_error_reply
from fedrouter.integrations.gateway.event_stream import encode_event
from fedrouter.integrations.rules.answers import DONE_DATA
from fedrouter.integrations.rules.apis import CHAT_API
from fedrouter.integrations.rules.request_profile import create_profile
from fedrouter.router.serving.request_decoding import decode_json
from fedrouter.simulation.world import Queries, World

JUDGE_MODEL = "judge"
_JUDGE_COST = 0.001
# Only this prefix identifies a query, so that the embedder's truncation does not change it.
_PREFIX_LENGTH = 1000
_FIRM_PATTERN = re.compile(r"firm-([0-9]{1,6})")


class _ChatRequest(msgspec.Struct):
    model: str
    messages: list[Any]
    stream: bool | None = None
    stream_options: dict[str, Any] | None = None


class _JudgedAnswer(msgspec.Struct):
    request: Any
    answer: str


class _EmbeddingRequest(msgspec.Struct):
    model: str
    input: str | list[str]
    encoding_format: str | None = None


def get_text_query(world: World, text: str) -> tuple[int, int, Queries]:
    """Return the firm index, random stream and query of a text. "firm-003" in it selects that firm's topics."""
    prefix = text[:_PREFIX_LENGTH]
    stream = xxhash.xxh3_64_intdigest(prefix.encode())
    match = _FIRM_PATTERN.search(prefix)
    firm_index = (int(match[1]) if match else stream) % world.firm_count
    return firm_index, stream, world.sample_queries(firm_index, 1, stream)


def create_embedder_settings(world: World, base_url: str) -> EmbedderSettings:
    """Each world has its own embedding space. Its queries are hashes of the exact text, so no word is filtered."""
    name = f"simulated-{world.family}-{world.seed}"
    return EmbedderSettings(
        model=name, dimension=world.embedding_space.dimension, base_url=base_url, filter_words=False
    )


def format_gateway_config(world: World, base_url: str) -> str:
    embedder = create_embedder_settings(world, base_url)
    tables = [f'[embedder]\nmodel = "{embedder.model}"\ndimension = {embedder.dimension}\nfilter_words = false\n']
    tables += [f"[upstreams.{model}]\n" for model in world.all_models]
    return "\n".join(f'{table}base_url = "{base_url}"\n' for table in tables)


async def serve_models(world: World, listener: Listener) -> None:
    """Serve until SIGTERM."""
    await serve_http(ServerState(_ModelApi(world), HttpLimits(), encode_openai_error_reply), listener)


class _ModelApi:
    """Implements `http.application.Application`."""

    def __init__(self, world: World) -> None:
        self._world = world

    def resolve_endpoint(self, head: RequestHead) -> Endpoint:
        create_reply = {b"/v1/chat/completions": _complete_chat, b"/v1/embeddings": _create_embeddings}.get(head.path)
        if create_reply is None or head.method != b"POST":
            raise NotFoundError("expected POST /v1/chat/completions or POST /v1/embeddings")
        return Endpoint(functools.partial(self._send_reply, create_reply), MAX_BODY_SIZE)

    def flush_replies(self) -> None:
        """No reply is deferred."""

    def shed_requests(self, request_count: int) -> bytes:
        return b""

    def count_error(self, http_status: int) -> None:
        """This server has no metrics."""

    def _send_reply(
        self, create_reply: Callable[[World, bytes], bytes], connection: HttpConnection, head: RequestHead, body: bytes
    ) -> None:
        connection.write(create_reply(self._world, body))


def _create_embeddings(world: World, body: bytes) -> bytes:
    fields = decode_json(body, _EmbeddingRequest)
    texts = [fields.input] if isinstance(fields.input, str) else fields.input
    entries = []
    for index, text in enumerate(texts):
        vector = get_text_query(world, text.strip())[2].embeddings[0].astype("<f4")
        embedding = base64.b64encode(vector.data).decode() if fields.encoding_format == "base64" else vector.tolist()
        entries.append({"object": "embedding", "index": index, "embedding": embedding})
    usage = dict.fromkeys(("prompt_tokens", "total_tokens"), sum(map(estimate_token_count, texts)))
    reply = {"object": "list", "model": fields.model, "data": entries, "usage": usage}
    return encode_json_reply(reply)


def _simulate_outcome(world: World, model: str, request: object) -> tuple[int, int, dict[str, float]]:
    """Return the random stream, the topic, and the firm's grade and the cost with their expected values."""
    if model not in world.all_models:
        raise NotFoundError(f"model is unknown, expected one of {(*world.all_models, JUDGE_MODEL)}", "model_not_found")
    model_index = world.all_models.index(model)
    firm_index, stream, query = get_text_query(world, extract_query_text(request))
    evaluation = world.evaluate_models(firm_index, query, model_index, stream + model_index)
    outcome = {
        "quality": float(evaluation.quality[0]),
        "cost": float(evaluation.cost[0]),
        "expected_quality": float(query.quality[0, model_index]),
        "expected_cost": float(query.cost[0, model_index]),
    }
    return stream, int(query.topics[0]), outcome


def _complete_chat(world: World, body: bytes) -> bytes:
    """The field `simulation` holds the outcome. The judge replies with the grade of the answer that it is shown."""
    fields = decode_json(body, _ChatRequest)
    if fields.model == JUDGE_MODEL:
        case = decode_json(extract_query_text(fields.messages).encode(), _JudgedAnswer)
        model = next((name for name in world.all_models if name in case.answer), "")
        stream, _, outcome = _simulate_outcome(world, model, case.request)
        tokens, outcome = [f'{{"score": {outcome["quality"]:.3f}}}'], {"cost": _JUDGE_COST}
    else:
        stream, topic, outcome = _simulate_outcome(world, fields.model, fields.messages)
        tokens = ["Simulated", " answer", " of", f" {fields.model}", " on", " topic", f" {topic}", "."]
    prompt_token_count = create_profile(CHAT_API, {"messages": fields.messages}).input_tokens
    usage = {
        "prompt_tokens": prompt_token_count,
        "completion_tokens": len(tokens),
        "total_tokens": prompt_token_count + len(tokens),
        "cost": outcome["cost"],
    }
    header = {"id": f"chatcmpl-{stream:x}", "created": int(time.time()), "model": fields.model}
    if not fields.stream:
        choice = {"index": 0, "message": {"role": "assistant", "content": "".join(tokens)}, "finish_reason": "stop"}
        reply = {**header, "object": "chat.completion", "choices": [choice], "usage": usage, "simulation": outcome}
        return encode_json_reply(reply)
    deltas = [{"role": "assistant", "content": ""}, *({"content": token} for token in tokens)]
    chunks: list[dict[str, Any]] = [{"choices": [{"index": 0, "delta": delta}]} for delta in deltas]
    chunks.append({"choices": [{"index": 0, "delta": {}, "finish_reason": "stop"}], "simulation": outcome})
    if (fields.stream_options or {}).get("include_usage"):
        chunks.append({"choices": [], "usage": usage})
    events = [msgspec.json.encode({**header, "object": "chat.completion.chunk", **chunk}) for chunk in chunks]
    return encode_reply(200, b"".join(map(encode_event, [*events, DONE_DATA])), b"text/event-stream")
