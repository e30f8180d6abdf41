"""The endpoints of firms' clients and routing nodes."""

import logging
import re
from contextlib import suppress
from functools import partial

from fastapi import Request, Response

from fedrouter.coordinator.api.download_slots import DownloadSlots
from fedrouter.coordinator.api.endpoints import Endpoint
from fedrouter.coordinator.api.requests import (
    BoundedStreamingResponse,
    create_binary_response,
    create_json_response,
    create_upgrade_error,
    decode_message,
    get_path_integer,
    get_protocol_version,
    get_sender_time_ms,
    parse_url_integer,
    read_body,
)
from fedrouter.coordinator.api.upload_slots import UploadSlots
from fedrouter.coordinator.distribution import TableDistributor
from fedrouter.coordinator.follower import StoreFollower
from fedrouter.coordinator.rounds.group_commit import MAX_BATCH_BYTES, RequestBatcher
from fedrouter.coordinator.store import uploads
from fedrouter.coordinator.store.members import Caller
from fedrouter.coordinator.store.recovery import check_proof
from fedrouter.errors import InvalidInputError, RetryLaterError
from fedrouter.formats.changes import MAX_CHANGE_LOG_SIZE, ChangeLog
from fedrouter.formats.credentials import Role
from fedrouter.formats.messages import (
    POLL_STREAM_MEDIA_TYPE,
    PROTOCOL_HEADER_NAME,
    PROTOCOL_VERSION,
    AcknowledgedUpload,
    FederationStatus,
    LedgerAdvance,
    OutdatedPoll,
    PollReply,
    Progress,
    ProgressPoll,
    RepeatedUpload,
    TablePoll,
)
from fedrouter.formats.proofs import Receipt
from fedrouter.formats.signatures import derive_public_key
from fedrouter.formats.summary import MAX_SUMMARY_SIZE, has_current_version
from fedrouter.formats.table import MAX_TABLE_SIZE

MAX_MESSAGE_SIZE = 64 << 10
_MAX_POLL_SIZE = 1 << 20  # For the longest list of blocks.
_ASSUMED_UPLOAD_SIZE = MAX_BATCH_BYTES // 8
_POLL_PATH = "/v1/tables/poll"
_STATUS_PATH = "/v1/federation"
_CLIENT_PATHS = _STATUS_PATH, "/v1/ledger", "/v1/rounds/"
# It has the same messages, but its client would upload newer feedback rows without the firm's word list.
_PREVIOUS_PROTOCOL_VERSION = 2
_ALL_ROLES: tuple[Role, ...] = ("firm", "node", "admin")

logger = logging.getLogger(__name__)


class MemberApi:
    def __init__(
        self,
        follower: StoreFollower,
        distributor: TableDistributor,
        upload_slots: UploadSlots,
        body_timeout_seconds: float,
    ) -> None:
        self._follower = follower
        self._store = follower.store
        self._public_key = derive_public_key(follower.store.private_key)
        self._distributor = distributor
        self._statuses = RequestBatcher(follower, uploads.read_statuses)
        self._advances = RequestBatcher(follower, uploads.advance_ledgers)
        self._repetitions = RequestBatcher(follower, uploads.repeat_uploads, lambda _: _ASSUMED_UPLOAD_SIZE)
        self._uploads = RequestBatcher(follower, uploads.commit_uploads, lambda upload: len(upload.content))
        self._body_timeout_seconds = body_timeout_seconds
        self._upload_slots, self._download_slots = upload_slots, DownloadSlots()
        self.endpoints = [
            Endpoint("GET", _STATUS_PATH, _ALL_ROLES, self.get_status, None, FederationStatus),
            Endpoint(
                "POST",
                "/v1/ledger",
                ("firm",),
                self.advance_ledger,
                LedgerAdvance,
                has_empty_reply=True,
                serves_catch_up=True,
            ),
            Endpoint("POST", "/v1/progress", _ALL_ROLES, self.poll_progress, ProgressPoll, Progress),
            Endpoint("GET", "/v1/receipts", ("firm",), self.list_receipts, None, list[AcknowledgedUpload]),
            Endpoint("PUT", "/v1/rounds/{round_id}/upload", ("firm",), self.accept_upload, bytes, Receipt),
            Endpoint("POST", "/v1/rounds/{round_id}/upload", ("firm",), self.repeat_upload, RepeatedUpload, Receipt),
            Endpoint(
                "POST",
                _POLL_PATH,
                _ALL_ROLES,
                self.poll_table,
                TablePoll,
                bytes,
                has_empty_reply=True,
                serves_catch_up=True,
                record_refusal=distributor.record_refused_poll,
            ),
            Endpoint("GET", "/v1/tables/{version}", _ALL_ROLES, self.download_table, None, bytes),
            Endpoint(
                "POST", "/v1/tables", _ALL_ROLES, self.adopt_table, bytes, has_empty_reply=True, serves_catch_up=True
            ),
            Endpoint(
                "POST", "/v1/changes", _ALL_ROLES, self.exchange_changes, ChangeLog, ChangeLog, serves_catch_up=True
            ),
            Endpoint("GET", "/v1/files/{digest}", _ALL_ROLES, self.download_file, None, bytes),
        ]

    async def check_protocol(self, request: Request, caller: Caller) -> None:
        """Record the caller's protocol version, and refuse another one. An operator's script need not state it."""
        if request.method == "PUT" and PROTOCOL_HEADER_NAME not in request.headers:
            return  # An upload's own format version states its release.
        is_poll = (path := request.scope["path"]) == _POLL_PATH
        version = get_protocol_version(request, PROTOCOL_VERSION if caller.role == "admin" and not is_poll else 1)
        if caller.role == "firm" and path.startswith(_CLIENT_PATHS):
            self._distributor.record_client(caller, version)
        starts_upload = caller.role == "firm" and path == _STATUS_PATH
        if version == PROTOCOL_VERSION or (version == _PREVIOUS_PROTOCOL_VERSION and not starts_upload):
            return
        if is_poll:
            with suppress(InvalidInputError, RetryLaterError):
                body = await read_body(request, MAX_MESSAGE_SIZE, self._body_timeout_seconds)
                await self._distributor.record_outdated_poll(caller, decode_message(body, OutdatedPoll), version)
        raise create_upgrade_error(version)

    async def get_status(self, request: Request, caller: Caller) -> Response:
        """Get the federation's settings, the open round, and the calling firm's ledger number and latest receipt."""
        return create_json_response(await self._statuses.run_request(caller))

    async def poll_progress(self, request: Request, caller: Caller) -> Response:
        """Wait until a round opens or a table is published."""
        poll = decode_message(await read_body(request, MAX_MESSAGE_SIZE, self._body_timeout_seconds), ProgressPoll)
        return create_json_response(await self._follower.wait_for_progress(poll))

    async def list_receipts(self, request: Request, caller: Caller) -> Response:
        """List the calling firm's latest receipts, with which an old copy of its ledger can catch up."""
        return create_json_response(await self._follower.run_procedure(uploads.list_receipts, caller))

    async def advance_ledger(self, request: Request, caller: Caller) -> Response:
        """Compare and set the calling firm's ledger sequence number."""
        advance = decode_message(await read_body(request, MAX_MESSAGE_SIZE, self._body_timeout_seconds), LedgerAdvance)
        uploads.verify_receipt(caller, advance.latest_receipt, self._public_key)
        try:
            self._follower.check_caught_up()
        except RetryLaterError:
            if advance.latest_receipt is not None:
                await self._follower.call(partial(check_proof, self._store, advance.latest_receipt))
            raise
        await self._advances.run_request((caller, advance))
        return Response(status_code=204)

    async def accept_upload(self, request: Request, caller: Caller) -> Response:
        """Upload a summary. The same bytes again return the same receipt."""
        round_id = get_path_integer(request, "round_id")
        with self._upload_slots.hold_slot(caller):
            content = await read_body(request, MAX_SUMMARY_SIZE, self._body_timeout_seconds)
            if PROTOCOL_HEADER_NAME not in request.headers and not has_current_version(content):
                raise create_upgrade_error(1)
            return await self._commit_upload(caller, round_id, content, get_sender_time_ms(request))

    async def repeat_upload(self, request: Request, caller: Caller) -> Response:
        """Upload the firm's previous summary again, without its bytes."""
        round_id = get_path_integer(request, "round_id")
        with self._upload_slots.hold_slot(caller):
            body = decode_message(
                await read_body(request, MAX_MESSAGE_SIZE, self._body_timeout_seconds), RepeatedUpload
            )
            content = await self._repetitions.run_request(uploads.Repetition(caller.name, round_id, body))
            return await self._commit_upload(caller, round_id, content, get_sender_time_ms(request))

    async def _commit_upload(self, caller: Caller, round_id: int, content: bytes, sent_ms: int | None) -> Response:
        # Parsing takes about 1 ms. In a thread it would cost more in GIL handovers than it frees here.
        upload = uploads.parse_upload(caller, round_id, content, self._public_key, sent_ms)
        receipt = await self._uploads.run_request(upload)
        self._follower.record_receipt(receipt)
        self._follower.request_read()  # This may be the round's last upload.
        fields = {"round_id": round_id, "firm": caller.name, "upload_digest": receipt.upload_digest}
        logger.info("upload_acknowledged", extra=fields)
        return create_json_response(receipt)

    async def poll_table(self, request: Request, caller: Caller) -> Response:
        """Wait for a table that is newer than the one the node serves."""
        poll = decode_message(await read_body(request, _MAX_POLL_SIZE, self._body_timeout_seconds), TablePoll)
        answer = await self._distributor.poll_table(caller, poll, get_sender_time_ms(request))
        if answer is None:
            return Response(status_code=204)
        if isinstance(answer, PollReply):
            return create_json_response(answer)
        # The header keeps nginx from holding back the heartbeats.
        return BoundedStreamingResponse(answer, headers={"x-accel-buffering": "no"}, media_type=POLL_STREAM_MEDIA_TYPE)

    async def download_table(self, request: Request, caller: Caller) -> Response:
        """Download a signed table. With the parameter `source_version`, the reply may be a patch from that table."""
        version, source_version = get_path_integer(request, "version"), None
        if "source_version" in request.query_params:
            source_version = parse_url_integer(request.query_params["source_version"], "source_version")
        return create_binary_response(await self._distributor.download_table(caller, version, source_version))

    async def adopt_table(self, request: Request, caller: Caller) -> Response:
        """Return a signed table that a restored store has lost, after a poll's reply has asked for it."""
        self._distributor.check_table_supplier(caller)
        content = await read_body(request, MAX_TABLE_SIZE, self._body_timeout_seconds)
        await self._follower.call(lambda: self._distributor.adopt_table(content))
        return Response(status_code=204)

    async def exchange_changes(self, request: Request, caller: Caller) -> Response:
        """Send a copy of the change log, from which a restored store adopts what it lost, and get the current one."""
        with self._upload_slots.hold_slot(caller):
            log = decode_message(await read_body(request, MAX_CHANGE_LOG_SIZE, self._body_timeout_seconds), ChangeLog)
            return create_json_response(await self._distributor.exchange_changes(caller, log))

    async def download_file(self, request: Request, caller: Caller) -> Response:
        """Download a file of the federation's embedder by its SHA-256."""
        if not re.fullmatch(r"[0-9a-f]{64}", digest := request.path_params["digest"]):
            raise InvalidInputError("digest in the URL must be 64 lowercase hexadecimal digits")
        content = await self._distributor.download_file(digest)
        return create_binary_response(content, await self._download_slots.acquire_slot())
