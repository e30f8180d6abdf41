"""The HTTP API of one worker of a routing node."""

import asyncio
import functools

from fedrouter.errors import FedRouterError, InvalidInputError, RetryLaterError
from fedrouter.formats.files import write_file_atomically
from fedrouter.http.server.application import Endpoint, find_endpoint
from fedrouter.http.server.connection import HttpConnection
from fedrouter.http.server.listeners import check_token
from fedrouter.http.server.messages import RequestHead, encode_error_reply, encode_json_reply
from fedrouter.policy.table.blend import Blend
from fedrouter.router.engine import DecisionEngine
from fedrouter.router.erasure.delivery import ErasureInbox
from fedrouter.router.feedback.group_commit import FeedbackQueue
from fedrouter.router.feedback.recorder import FeedbackLog, FeedbackOutcome
from fedrouter.router.messages import BlendReceipt, ErasureDelivery, Feedback, parse_prepared_version
from fedrouter.router.serving.batch_decoding import is_raw_batch
from fedrouter.router.serving.batches import MAX_BATCH_BODY_SIZE, BatchRouter
from fedrouter.router.serving.probes import ProbeEndpoints
from fedrouter.router.serving.query_queue import QueryQueue
from fedrouter.router.serving.request_decoding import MAX_ROUTE_BODY_SIZE, decode_json
from fedrouter.router.settings import NodeSettings
from fedrouter.router.shared_store.blend import BlendExchange
from fedrouter.router.state.counters import RequestCounters

MAX_FEEDBACK_BODY_SIZE = 16 << 10
MAX_BLEND_SIZE = 256 << 20


def create_blend_endpoint(settings: NodeSettings) -> Endpoint:
    """Return `PUT /v1/blend`, which a gateway serves too."""

    def replace_blend(connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        def write_blend() -> bytes:
            receipt = BlendReceipt((blend := Blend.from_bytes(body)).digest)
            try:
                if settings.store.is_shared and settings.blend_path is None:
                    BlendExchange(settings).replace_blend(blend)
                else:
                    write_file_atomically(settings.get_blend_path().resolve(), body)
            except OSError as error:
                raise RetryLaterError(f"the blend cannot be written: {error}", "blend_failed") from error
            return encode_json_reply(receipt)

        connection.reply_from_thread(write_blend)

    return Endpoint(replace_blend, MAX_BLEND_SIZE)


def create_erasure_endpoint(settings: NodeSettings) -> Endpoint:
    """Return `POST /v1/erasures`, which a gateway serves too."""
    inbox, public_key = ErasureInbox(settings.data_directory), settings.credentials.public_key

    def accept_erasures(connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        connection.reply_from_thread(
            lambda: encode_json_reply(inbox.accept_delivery(decode_json(body, ErasureDelivery), public_key))
        )

    return Endpoint(accept_erasures, MAX_BLEND_SIZE)


class RouterApi:
    """Implements `http.server.application.Application`."""

    def __init__(
        self, engine: DecisionEngine, feedback_log: FeedbackLog, settings: NodeSettings, token: bytes,
        counters: RequestCounters, probes: ProbeEndpoints,
    ) -> None:  # fmt: skip
        self._engine, self._token, self._counters = engine, token, counters
        self._replies_by_connection: dict[HttpConnection, list[bytes]] = {}
        self._feedback_queue, queue = FeedbackQueue(feedback_log), QueryQueue(engine, counters)
        self.flush_replies, self.count_error = queue.flush_replies, counters.count_error
        self.shed_requests = queue.shed_requests
        route_batch = BatchRouter(engine, queue, counters).add_request
        self._endpoints = {
            b"/v1/route": (b"POST", Endpoint(queue.add_request, MAX_ROUTE_BODY_SIZE)),
            b"/v1/route/batch": (b"POST", Endpoint(route_batch, MAX_BATCH_BODY_SIZE, route_batch)),
            b"/v1/feedback": (b"POST", Endpoint(self._record_feedback, MAX_FEEDBACK_BODY_SIZE, is_ordered=True)),
            b"/v1/blend": (b"PUT", create_blend_endpoint(settings)),
            b"/v1/erasures": (b"POST", create_erasure_endpoint(settings)),
            b"/v1/table": (b"GET", Endpoint(self._describe_table)),
            **probes.endpoints,
        }

    def resolve_endpoint(self, head: RequestHead) -> Endpoint:
        if head.path.startswith(b"/v1/"):
            check_token(head, self._token)
            self._engine.request_version(parse_prepared_version(head.headers))  # A new value makes a new head.
        endpoint = find_endpoint(self._endpoints, head.method, head.path)
        if head.method == b"POST" and head.query and not is_raw_batch(head):
            # Ignoring `?allowed_models=` would lift the restriction, and ignoring `?client=` would evade an erasure.
            raise InvalidInputError("a JSON request takes its parameters in the body, and none in the URL")
        return endpoint

    def _record_feedback(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        try:
            feedback: Feedback | FedRouterError = decode_json(body, Feedback)
        except InvalidInputError as error:
            feedback = error
        connection.defer_reply()
        self._feedback_queue.add_feedback(feedback, functools.partial(self._finish_feedback, connection))

    def _finish_feedback(self, connection: HttpConnection, outcome: FeedbackOutcome) -> None:
        if isinstance(outcome, FedRouterError):
            self.count_error(outcome.http_status)
            reply = encode_error_reply(outcome)
        else:
            self._counters.count_feedback()
            reply = encode_json_reply(outcome)
        if not self._replies_by_connection:
            asyncio.get_running_loop().call_soon(self._write_feedback_replies)
        self._replies_by_connection.setdefault(connection, []).append(reply)

    def _write_feedback_replies(self) -> None:
        """The replies of one group to one connection share a system call."""
        replies_by_connection, self._replies_by_connection = self._replies_by_connection, {}
        for connection, replies in replies_by_connection.items():
            connection.finish_reply(b"".join(replies), len(replies))

    def _describe_table(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        connection.send_reply(encode_json_reply(self._engine.describe_table()))
