"""The admin endpoints. Each runs one procedure of the store."""

import inspect
import logging
import re
import secrets
from contextlib import suppress
from typing import Any

from fastapi import Request, Response

from fedrouter.coordinator.api.endpoints import Endpoint
from fedrouter.coordinator.api.requests import create_json_response, decode_message, get_sender_time_ms, read_body
from fedrouter.coordinator.follower import StoreFollower
from fedrouter.coordinator.store import (
    change_log,
    embedders,
    federation,
    members,
    nodes,
    price_review,
    recovery,
    retention,
    review,
    rounds,
    tables,
)
from fedrouter.coordinator.store.members import Caller
from fedrouter.coordinator.store.repeated_requests import skip_if_adopted
from fedrouter.coordinator.store.transactions import Procedure
from fedrouter.errors import InvalidInputError, RetryLaterError
from fedrouter.formats import admin_messages as api

# Above MAX_MEMBER_COUNT new members with the longest ASCII names.
MAX_REQUEST_SIZE = 16 << 20

_PROCEDURES: dict[api.Operation[Any, Any], Procedure[[Any], Any]] = {
    api.GET_STATUS: federation.get_status,
    api.CHANGE_SETTINGS: federation.change_settings,
    api.RECOVER: recovery.recover_store,
    api.LIST_HISTORY: change_log.list_history,
    api.CHANGE_URL: federation.change_url,
    api.CHANGE_EMBEDDER: embedders.change_embedder,
    api.ADD_MEMBERS: members.add_members,
    api.REPLACE_TOKEN: members.replace_token,
    api.REVOKE_MEMBER: members.revoke_member,
    api.REMOVE_MEMBER: members.remove_member,
    api.LIST_FIRMS: members.list_firms,
    api.LIST_OPERATORS: members.list_operators,
    api.SET_WEIGHT: members.set_weight,
    api.ADD_MODEL: price_review.add_model,
    api.RETIRE_MODEL: tables.retire_model,
    api.SET_PRICE: price_review.set_price,
    api.PREVIEW_POOL: price_review.preview_pool_change,
    api.SET_FAMILY: tables.set_family,
    api.SET_CONTEXT_SIZE: tables.set_context_size,
    api.OPEN_ROUND: rounds.open_round,
    api.SEAL_ROUND: rounds.seal_round,
    api.CANCEL_ROUND: rounds.cancel_round,
    api.DELETE_UPLOADS: retention.delete_uploads,
    api.APPROVE_ROUND: review.approve_round,
    api.REJECT_ROUND: review.reject_round,
    api.RESTORE_PERIODS: review.restore_periods,
    api.GET_ROUND: rounds.get_round,
    api.GET_MANIFEST: rounds.get_manifest,
    api.LIST_ROUNDS: rounds.list_rounds,
    api.SET_SCHEDULE: federation.set_schedule,
    api.LIST_TABLES: tables.list_tables,
    api.REPUBLISH_TABLE: tables.republish_table,
    api.REFIT_TABLE: review.request_refit,
    api.ROLL_BACK_TABLE: review.roll_back_table,
    api.LIST_NODES: nodes.list_nodes,
    api.GET_NODE_FIRM: members.get_node_firm,
}

logger = logging.getLogger(__name__)


def create_admin_endpoints(follower: StoreFollower, body_timeout_seconds: float) -> list[Endpoint]:
    async def upload_file(request: Request, caller: Caller) -> Response:
        """Store a file of an embedder under its SHA-256."""
        content = await read_body(request, embedders.MAX_FILE_SIZE, body_timeout_seconds)
        await follower.run_procedure(embedders.store_embedder_file, content)
        return Response(status_code=204)

    return [
        Endpoint("POST", api.FILES_PATH, ("admin",), upload_file, bytes, has_empty_reply=True),
        *(_create_endpoint(operation, follower, body_timeout_seconds) for operation in _PROCEDURES),
    ]


def _create_endpoint(
    operation: api.Operation[Any, Any], follower: StoreFollower, body_timeout_seconds: float
) -> Endpoint:
    target = _PROCEDURES[operation]

    async def handle_request(request: Request, caller: Caller) -> Response:
        body = await read_body(request, MAX_REQUEST_SIZE, body_timeout_seconds)
        message = decode_message(body, operation.request_type)
        if target.lock == "read":
            return create_json_response(await follower.run_procedure(target, message))
        request_id = request.query_params.get("request_id", secrets.token_hex(16))
        if not re.fullmatch(r"[\w-]{1,64}", request_id, re.ASCII):
            raise InvalidInputError("request_id must be 1 to 64 letters, digits, underscores or hyphens")
        offsets = follower.reference_clocks.measure_offsets(get_sender_time_ms(request))
        snapshot = await follower.confirm_caller(caller)
        # A change of a restored store's outdated state would outrank the lost changes that nodes are about to return.
        if operation is api.RECOVER or snapshot.state.restore_alarm is not None:
            await follower.wait_for_catch_up()
        request_key = f"{operation.name} {request_id}"
        change = skip_if_adopted(target, operation.reply_type, request_key)
        reply = await follower.call(lambda: follower.store.run_once(request_key, change, message, caller.name, offsets))
        fields = {"member_count": len(message.members)} if isinstance(message, api.NewMembers) else {"request": message}
        logger.info(
            "admin_operation",
            extra={"operation": operation.name, "operator": caller.name, "request_id": request_id, **fields},
        )
        # After the reply, this coordinator already refuses a revoked token and serves a new table.
        with suppress(RetryLaterError):
            await follower.wait_for_read()
        return Response(reply, media_type="application/json")

    return Endpoint(
        "POST",
        operation.path,
        ("admin",),
        handle_request,
        operation.request_type,
        operation.reply_type,
        description=inspect.getdoc(target.function),
        has_request_id=target.lock != "read",
        serves_catch_up=target.lock == "read" or operation is api.RECOVER,
    )
