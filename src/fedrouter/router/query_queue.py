"""Collects the single-query requests of one event-loop iteration, and answers them with one kernel call."""

import asyncio

import msgspec
import numpy as np

from fedrouter.errors import FedRouterError
from fedrouter.policy.decision import Decision
from fedrouter.router.engine import DecisionEngine
from fedrouter.router.http.connection import HttpConnection
from fedrouter.router.http.messages import RequestHead, encode_error_reply
from fedrouter.router.request_decoding import RouteRequest, decode_embedding, decode_json

_MAX_QUEUE_LENGTH = 256
_REPLY_TEMPLATE = b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%b"


class QueryQueue:
    def __init__(self, engine: DecisionEngine, count_error) -> None:
        self._engine = engine
        self._count_error = count_error
        self._requests: list[tuple[HttpConnection, bytes]] = []
        self._call_soon = asyncio.get_running_loop().call_soon
        self._encode = msgspec.json.Encoder().encode

    def add_request(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        requests = self._requests
        if not requests:
            self._call_soon(self.flush_replies)
        requests.append((connection, body))
        if len(requests) >= _MAX_QUEUE_LENGTH:
            self.flush_replies()

    def flush_replies(self) -> None:
        requests = self._requests
        if not requests:
            return
        self._requests = []
        try:
            results = self._route_requests(requests)
        except FedRouterError as error:
            results = [error] * len(requests)
        for (connection, _), result in zip(requests, results, strict=True):
            if isinstance(result, Decision):
                body = self._encode(result)
                connection.write(_REPLY_TEMPLATE % (len(body), body))
            else:
                self._count_error(result.http_status)
                connection.write(encode_error_reply(result))

    def _route_requests(self, requests: list[tuple[HttpConnection, bytes]]) -> list[Decision | FedRouterError]:
        table = self._engine.get_table()
        dimension = table.embedding_space.dimension
        embeddings, parameters, errors = bytearray(), bytearray(), []
        for index, (_, body) in enumerate(requests):
            try:
                request = decode_json(body, RouteRequest)
                embedding = decode_embedding(request.embedding, dimension)
                parameters += self._engine.pack_parameters(table, request)
                embeddings += embedding
            except FedRouterError as error:
                errors.append((index, error))
        results = []
        if embeddings:
            results = self._engine.route_queries(
                table, np.frombuffer(embeddings, "<f4").reshape(-1, dimension), parameters
            )
        for index, error in errors:
            results.insert(index, error)
        return results
