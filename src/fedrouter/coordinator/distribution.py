"""Answers the long polls of routing nodes from memory."""

import asyncio
import logging
import math
import time
from collections.abc import AsyncIterator, Callable, Hashable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec

from fedrouter.coordinator.admin_client import compute_token_digest
from fedrouter.coordinator.commands import decode_commands
from fedrouter.coordinator.download_pacer import DownloadPacer
from fedrouter.coordinator.follower import StoreFollower
from fedrouter.coordinator.store import recovery
from fedrouter.coordinator.store.change_log import read_admin_change_log
from fedrouter.coordinator.store.embedders import read_embedder_file
from fedrouter.coordinator.store.federation import Snapshot
from fedrouter.coordinator.store.members import Caller
from fedrouter.coordinator.store.nodes import NodePoll, record_clients, record_polls, store_blocks
from fedrouter.coordinator.store.tables import read_table_content
from fedrouter.database.interface import StoreUnavailableError
from fedrouter.errors import (
    AuthenticationError,
    FedRouterError,
    InvalidInputError,
    NotFoundError,
    RetryLaterError,
    SignatureError,
)
from fedrouter.formats.admin_messages import TableRecord
from fedrouter.formats.changes import MEMBER_KEY_PREFIX, Change, ChangeLog
from fedrouter.formats.commands import RevokeToken, is_revocation
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.messages import (
    HEARTBEAT_SECONDS,
    MAX_WAIT_SECONDS,
    PROTOCOL_VERSION,
    Blocks,
    NodeState,
    OutdatedPoll,
    PollReply,
    TableDelta,
    TablePoll,
    merge_blocks,
)
from fedrouter.formats.poll_header import decode_poll_header
from fedrouter.formats.proofs import TableProof
from fedrouter.formats.signatures import derive_public_key
from fedrouter.formats.table import decode_table
from fedrouter.formats.table_compression import compress_table
from fedrouter.formats.table_patch import create_patch
from fedrouter.policy.table_delta import apply_table_delta

FLUSH_INTERVAL_SECONDS = 0.5
MAX_PENDING_POLL_COUNT = 5000
CHECKED_PROOF_COUNT = 256
# Thousands of nodes may hold the same lost table, so only one in this interval is asked for it.
TABLE_REQUEST_INTERVAL_SECONDS = 1.0
# After a start. Without this limit, a leaked signing key alone could keep the alarm set, and so prevent `rotate-key`.
UNKNOWN_TOKEN_PROOF_SECONDS = 60.0

logger = logging.getLogger(__name__)

# The confirmation that no newer table exists, a reply, or a stream of POLL_STREAM_MEDIA_TYPE.
PollAnswer = None | PollReply | AsyncIterator[bytes]


class _TableMissingError(Exception):
    """The store has lost a table that the polling node holds."""


class _CallCache:
    """Keeps the results of the latest store calls. Concurrent callers share one call, and a failure is not kept."""

    def __init__(self, follower: StoreFollower, capacity: int) -> None:
        self._follower = follower
        self._capacity = capacity
        self._tasks: dict[Hashable, asyncio.Task[Any]] = {}

    async def get_result(self, key: Hashable, function: Callable[[], Any]) -> Any:
        task = self._tasks.get(key)
        if task is None or (task.done() and task.exception() is not None):
            task = self._tasks[key] = asyncio.create_task(self._follower.call(function))
            if len(self._tasks) > self._capacity:
                del self._tasks[next(iter(self._tasks))]
        return await asyncio.shield(task)


class TableDistributor:
    def __init__(self, follower: StoreFollower, pacer: DownloadPacer) -> None:
        self._follower = follower
        self._pacer = pacer
        self._store = follower.store
        self._public_key = derive_public_key(follower.store.private_key)
        self._contents = _CallCache(follower, capacity=4)
        self._patches = _CallCache(follower, capacity=8)
        self._files = _CallCache(follower, capacity=4)
        self._deltas = _CallCache(follower, CHECKED_PROOF_COUNT)
        self._checked_proofs = _CallCache(follower, CHECKED_PROOF_COUNT)
        self._renewals = _CallCache(follower, capacity=1)
        self._pending_polls: dict[tuple[str, ...], NodePoll] = {}
        self._refusal_times_ms: dict[tuple[str, str], int] = {}
        self._client_versions: dict[str, int] = {}
        self._adoption_lock = asyncio.Lock()
        self._table_request_time = -math.inf
        self._table_suppliers: set[Caller] = set()
        self.waiting_poll_count = 0

    async def poll_table(self, caller: Caller, poll: TablePoll, node_time_ms: int | None = None) -> PollAnswer:
        """Take from the node what the store lacks, and only then give the node what it lacks."""
        if not 0 <= poll.wait_seconds < math.inf:
            raise InvalidInputError(f"wait_seconds={poll.wait_seconds}, expected 0 or more")
        follower, node, served = self._follower, poll.node, poll.served_table
        # A starting node takes the reply as proof that nothing newer exists, so an earlier read would not do.
        if node.is_starting:
            snapshot = await follower.wait_for_read(is_urgent=poll.wait_seconds < 1 or served is None)
        elif node.change_digest not in (snapshot := await follower.get_recent_snapshot()).change_counts:
            snapshot = await follower.wait_for_read()
        blocks = await self._exchange_blocks(snapshot, caller, node)
        if node.change_digest not in snapshot.change_counts:
            return PollReply(needs_changes=True)
        if served is not None and await self._needs_table(snapshot, served, node.has_table):
            self._table_suppliers.add(caller)
            return PollReply(needs_table=True)
        self._record_poll(caller, poll, PROTOCOL_VERSION, node_time_ms)
        latest = snapshot.latest_table
        if node.is_starting or served is None or (latest and latest.version > served.version):
            follower.check_caught_up()
            snapshot = await follower.get_recent_snapshot()
        if node.is_starting:
            snapshot = await self._renew_unconfirmed_table(snapshot)
        answer = await self._create_answer(snapshot, caller, poll, blocks)
        if answer is None and poll.wait_seconds > 0:
            return self._stream_reply(snapshot, caller, poll)
        if not isinstance(answer, TableRecord):
            return answer
        await self._encode_table(answer, poll)  # A stream cannot report an error.
        return self._stream_table(answer, poll)

    async def record_outdated_poll(self, caller: Caller, poll: OutdatedPoll, protocol_version: int) -> None:
        """List the node for the operator. Its table still proves a restore."""
        self._record_poll(caller, poll, protocol_version)
        if poll.served_table is not None:
            await self._needs_table(await self._follower.get_recent_snapshot(), poll.served_table, False)

    def record_client(self, caller: Caller, protocol_version: int) -> None:
        self._client_versions[caller.name] = protocol_version

    async def exchange_changes(self, caller: Caller, offered: ChangeLog) -> ChangeLog:
        """Adopt the changes that the store has lost, and return those that `caller` may read."""
        if caller.role == "admin":
            log = await self._follower.call(partial(self._exchange_admin_changes, offered))
            await self._follower.wait_for_read()
            return log
        changes = {change for change in offered.changes if not change.key.startswith(MEMBER_KEY_PREFIX)}
        snapshot = await self._follower.wait_for_read()
        if not changes.issubset(snapshot.change_log.changes):
            async with self._adoption_lock:
                snapshot = await self._follower.get_recent_snapshot()
                if unknown_changes := changes.difference(snapshot.change_log.changes):
                    await self._follower.call(partial(self._adopt_changes, unknown_changes))
                    snapshot = await self._follower.wait_for_read()
        return snapshot.change_log

    async def adopt_revocations(self, offered: ChangeLog) -> None:
        """Take the lost revocations of valid tokens from a sender whose own token may be lost too.

        Only its holder and the change log reveal a token's digest, so a leaked signing key alone revokes nothing.
        """
        snapshot = await self._follower.get_recent_snapshot()
        stored = set(snapshot.change_log.changes)
        changes = {change for change in offered.changes if is_revocation(change) and change not in stored}
        with suppress(ValueError, KeyError, TypeError):
            changes = {
                change
                for change, entry in decode_commands(changes)
                if isinstance(entry.command, RevokeToken)
                and (caller := snapshot.callers.get(entry.command.token_digest))
                and (caller.expires_ms is None or change.version <= get_time_ms())
            }
            if changes:
                async with self._adoption_lock:
                    await self._follower.call(partial(self._adopt_changes, changes))

    def check_table_supplier(self, caller: Caller) -> None:
        """Admit one upload per request for a table, which bounds the memory that a member can occupy."""
        if caller not in self._table_suppliers:
            raise RetryLaterError("this coordinator has not asked for a table; poll again")
        self._table_suppliers.remove(caller)

    def adopt_table(self, content: bytes) -> None:
        self._store.run(recovery.adopt_table, *decode_table(content, self._public_key), content)

    async def download_table(self, caller: Caller, version: int, source_version: int | None = None) -> bytes:
        """With `source_version`, the latest table may come as a patch from that one."""
        snapshot = await self._follower.confirm_caller(caller)
        # This alarm precedes the return of the lost changes, which may revoke the caller.
        if caller.role != "admin" and snapshot.state.restore_alarm == recovery.UNKNOWN_TOKEN_EVIDENCE:
            snapshot.state.check_alarm()
        latest = snapshot.latest_table
        if latest is not None and latest.version == version:
            patch = None if source_version is None else await self._get_patch(source_version, latest)
            return patch or await self._get_content(latest, bytes)
        return await self._follower.run_procedure(read_table_content, version)

    async def download_file(self, digest: str) -> bytes:
        content: bytes = await self._files.get_result(digest, partial(self._store.run, read_embedder_file, digest))
        return content

    async def flush_polls(self) -> None:
        """Write the polls since the last flush to the node inventory, in one transaction."""
        polls, self._pending_polls = self._pending_polls, {}
        refusal_times_ms, self._refusal_times_ms = self._refusal_times_ms, {}
        client_versions, self._client_versions = self._client_versions, {}
        if polls or refusal_times_ms:
            await self._follower.run_procedure(record_polls, polls.values(), refusal_times_ms)
        if client_versions:
            await self._follower.run_procedure(record_clients, client_versions)

    async def record_refused_poll(self, token: str, headers: Mapping[str, str]) -> None:
        """Raise RestoreDetectedError if `headers` prove a restore, which may have lost an unknown `token` too."""
        snapshot, digest = await self._follower.get_recent_snapshot(), compute_token_digest(token)
        header = decode_poll_header(headers)
        if digest in snapshot.used_digests:
            if len(self._refusal_times_ms) < MAX_PENDING_POLL_COUNT:
                self._refusal_times_ms[digest, header.node_id or ""] = get_time_ms()
        elif (
            statement := header.change or header.table
        ) and time.monotonic() < self._follower.first_read_time + UNKNOWN_TOKEN_PROOF_SECONDS:
            with suppress(SignatureError):
                statement.verify(self._public_key)
                await self._checked_proofs.get_result(
                    statement, partial(recovery.check_unauthenticated_statement, self._store, statement)
                )

    async def run(self) -> None:
        while True:
            await asyncio.sleep(FLUSH_INTERVAL_SECONDS)
            # Each node's next poll repeats what a failed flush loses.
            with suppress(StoreUnavailableError):
                await self.flush_polls()

    async def _exchange_blocks(self, snapshot: Snapshot, caller: Caller, node: NodeState) -> Blocks:
        """Store the node's later blocks. Return all blocks if the node lacks one.

        A replaced token lifts nothing, and its blocks have their own copy, which no other token gets.
        """
        owner, offered = caller.name, node.blocks
        if caller.expires_ms is not None:
            owner, offered = caller.token_digest, {name: block for name, block in offered.items() if block.is_blocked}
        stored = snapshot.blocks.get((owner, node.node_id), {})
        if merge_blocks(stored, offered) != stored:
            stored = await self._follower.run_procedure(store_blocks, owner, node.node_id, offered)
        blocks = merge_blocks(snapshot.blocks.get((caller.name, node.node_id), {}), stored, node.blocks)
        return {} if blocks == node.blocks else blocks

    async def _needs_table(self, snapshot: Snapshot, proof: TableProof, is_available: bool) -> bool:
        key = proof, is_available, snapshot.state.restore_alarm, snapshot.state.recovered_identifier
        try:
            await self._checked_proofs.get_result(key, partial(self._check_table_proof, proof, is_available))
        except _TableMissingError:
            if time.monotonic() < self._table_request_time + TABLE_REQUEST_INTERVAL_SECONDS:
                raise RetryLaterError("another node is returning a lost table to the store") from None
            self._table_request_time = time.monotonic()
            return True
        return False

    def _check_table_proof(self, proof: TableProof, is_available: bool) -> None:
        proof.verify(self._public_key)
        if is_available and self._store.run(recovery.can_adopt_table, proof):
            recovery.raise_alarm(self._store, proof)
            raise _TableMissingError
        recovery.check_proof(self._store, proof)

    def _exchange_admin_changes(self, offered: ChangeLog) -> ChangeLog:
        log = self._store.run(read_admin_change_log)
        if unknown_changes := set(offered.changes).difference(log.changes):
            self._adopt_changes(unknown_changes, is_admin=True)
            self._follower.extend_catch_up()
            return self._store.run(read_admin_change_log)
        return log

    def _adopt_changes(self, changes: set[Change], is_admin: bool = False) -> None:
        verified_changes = []
        for change in changes:
            # A member's damaged copy must not lock it out. The reply replaces that copy.
            with suppress(SignatureError):
                change.verify(self._public_key)
                verified_changes.append(change)
        if verified_changes and (change_count := self._store.run(recovery.adopt_changes, verified_changes, is_admin)):
            logger.error("restore_detected", extra={"evidence": f"a member returned {change_count} lost changes"})

    def _record_poll(
        self, caller: Caller, poll: TablePoll | OutdatedPoll, protocol_version: int, node_time_ms: int | None = None
    ) -> None:
        if len(self._pending_polls) < MAX_PENDING_POLL_COUNT:
            key = caller.name, poll.node_name, "" if poll.node is None else poll.node.node_id
            version = None if poll.served_table is None else poll.served_table.version
            self._pending_polls[key] = NodePoll(
                *key, caller.token_digest, version, get_time_ms(), protocol_version, node_time_ms
            )

    async def _renew_unconfirmed_table(self, snapshot: Snapshot) -> Snapshot:
        """A node and a store may both have been restored, so a starting node gets no version from before the start."""
        follower, latest = self._follower, snapshot.latest_table
        if latest is None or latest.version != follower.unconfirmed_version:
            return snapshot
        snapshot.state.check_alarm()
        await follower.wait_for_catch_up()
        await self._renewals.get_result(latest.digest, partial(self._store.run, recovery.renew_table, latest.version))
        return await follower.wait_for_read()

    async def _create_answer(
        self, snapshot: Snapshot, caller: Caller, poll: TablePoll, blocks: Blocks
    ) -> TableRecord | PollReply | None:
        if caller.token_digest not in snapshot.callers or caller.has_expired(get_time_ms()):
            raise AuthenticationError("the token is revoked")
        snapshot.state.check_alarm()
        node, served, table, delta = poll.node, poll.served_table, snapshot.latest_table, None
        if table is not None and served is not None and table.version <= served.version:
            table = None
        if table is not None and served is not None and node.has_table:
            create_delta = partial(self._create_delta, served.version, table.version)
            delta = await self._deltas.get_result((served.digest, table.digest), create_delta)
        if (change_count := snapshot.change_counts.get(node.change_digest)) is None:
            return PollReply(needs_changes=True)
        if (changes := snapshot.change_log.changes[change_count:]) or blocks or delta:
            return PollReply(changes=changes, blocks=blocks, delta=delta)
        return table

    def _create_delta(self, source_version: int, version: int) -> TableDelta | None:
        try:
            source, _ = decode_table(self._store.run(read_table_content, source_version))
            data, proof = decode_table(self._store.run(read_table_content, version))
        except (NotFoundError, InvalidInputError):
            return None
        delta = TableDelta(proof, data.header.models, data.header.parent_digest, data.header.origin)
        return None if apply_table_delta(source, delta) is None else delta

    async def _stream_reply(self, snapshot: Snapshot, caller: Caller, poll: TablePoll) -> AsyncIterator[bytes]:
        """The heartbeats let the node tell a long wait from a paused coordinator."""
        deadline, answer = time.monotonic() + min(poll.wait_seconds, MAX_WAIT_SECONDS), None
        while not await self._wait_for_change(snapshot, min(HEARTBEAT_SECONDS, deadline - time.monotonic())):
            if time.monotonic() >= deadline:
                break
            yield b"\n"
        # The node's next poll gets the error.
        with suppress(FedRouterError):
            answer = await self._create_answer(await self._follower.get_recent_snapshot(), caller, poll, {})
        if isinstance(answer, TableRecord):
            async for chunk in self._stream_table(answer, poll):
                yield chunk
        else:
            yield msgspec.json.encode(answer or PollReply())

    async def _stream_table(self, table: TableRecord, poll: TablePoll) -> AsyncIterator[bytes]:
        async def wait_for_content() -> bytes:
            try:
                content = await self._encode_table(table, poll)
            except FedRouterError:
                return msgspec.json.encode(PollReply())
            await self._pacer.wait_for_capacity(len(content))
            return content

        task = asyncio.create_task(wait_for_content())
        while not task.done():
            yield b"\n"
            await asyncio.wait([task], timeout=HEARTBEAT_SECONDS)
        yield task.result()

    async def _wait_for_change(self, snapshot: Snapshot, timeout_seconds: float) -> bool:
        self.waiting_poll_count += 1
        try:
            return await self._follower.wait_for_change(snapshot, timeout_seconds)
        finally:
            self.waiting_poll_count -= 1

    async def _encode_table(self, table: TableRecord, poll: TablePoll) -> bytes:
        """Return a patch from the node's table if the store has that, and otherwise the compressed table."""
        served = poll.served_table if poll.node.has_table and poll.node.accepts_patch else None
        patch = served and await self._get_patch(served.version, table)
        return patch or await self._get_content(table, compress_table)

    async def _get_patch(self, source_version: int, table: TableRecord) -> bytes | None:
        def read_and_compare() -> bytes | None:
            try:
                source, _ = decode_table(self._store.run(read_table_content, source_version))
            except (NotFoundError, InvalidInputError):
                return None
            return create_patch(source.arrays, self._store.run(read_table_content, table.version))

        patch: bytes | None = await self._patches.get_result((source_version, table.digest), read_and_compare)
        return patch

    async def _get_content(self, table: TableRecord, encode: Callable[[bytes], bytes]) -> bytes:
        content: bytes = await self._contents.get_result(
            (table.digest, encode), lambda: encode(self._store.run(read_table_content, table.version))
        )
        return content
