"""Answers the long polls of routing nodes from memory."""

import asyncio
import math
from collections.abc import Callable, Hashable
from contextlib import suppress
from functools import partial
from typing import Any

from fedrouter.coordinator.follower import StoreFollower
from fedrouter.coordinator.store.database import StoreUnavailableError
from fedrouter.coordinator.store.federation import Snapshot
from fedrouter.coordinator.store.members import Caller
from fedrouter.coordinator.store.nodes import record_polls
from fedrouter.coordinator.store.recovery import check_proof
from fedrouter.coordinator.store.tables import read_table_content
from fedrouter.errors import AuthenticationError, InvalidInputError
from fedrouter.formats.admin_messages import TableRecord
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.messages import TablePoll
from fedrouter.formats.proofs import TableProof
from fedrouter.formats.signatures import derive_public_key

MAX_WAIT_SECONDS = 55.0
FLUSH_INTERVAL_SECONDS = 0.5
MAX_PENDING_POLL_COUNT = 5000
CHECKED_PROOF_COUNT = 256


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
    def __init__(self, follower: StoreFollower) -> None:
        self._follower = follower
        self._public_key = derive_public_key(follower.store.private_key)
        self._contents = _CallCache(follower, capacity=2)
        self._checked_proofs = _CallCache(follower, CHECKED_PROOF_COUNT)
        self._pending_polls: dict[tuple[str, str], tuple[int | None, int]] = {}
        self.waiting_poll_count = 0

    async def poll_table(self, caller: Caller, poll: TablePoll) -> bytes | None:
        """Return the latest table once it is newer than the node's, or None."""
        if not 0 <= poll.wait_seconds < math.inf:
            raise InvalidInputError(f"wait_seconds={poll.wait_seconds}, expected 0 or more")
        loop, served = asyncio.get_running_loop(), poll.served_table
        deadline = loop.time() + min(poll.wait_seconds, MAX_WAIT_SECONDS)
        if served is not None:
            await self._checked_proofs.get_result(served, partial(self._check_table_proof, served))
        if len(self._pending_polls) < MAX_PENDING_POLL_COUNT:
            version = None if served is None else served.version
            self._pending_polls[caller.name, poll.node_name] = (version, get_time_ms())
        self.waiting_poll_count += 1
        try:
            # A starting node takes the reply as proof that nothing newer exists, so an earlier read would not do.
            is_urgent = poll.wait_seconds < 1 or served is None
            table = _find_newer_table(await self._follower.wait_for_read(is_urgent=is_urgent), caller, served)
            if table is None and loop.time() < deadline:
                snapshot = await self._follower.wait_for_table_change(deadline - loop.time())
                table = _find_newer_table(snapshot, caller, served)
        finally:
            self.waiting_poll_count -= 1
        return None if table is None else await self._get_content(table)

    async def download_table(self, version: int) -> bytes:
        latest = (await self._follower.get_recent_snapshot()).latest_table
        if latest is not None and latest.version == version:
            return await self._get_content(latest)
        return await self._follower.run_procedure(read_table_content, version)

    async def flush_polls(self) -> None:
        """Write the polls since the last flush to the node inventory, in one transaction."""
        polls, self._pending_polls = self._pending_polls, {}
        if polls:
            await self._follower.run_procedure(record_polls, polls)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(FLUSH_INTERVAL_SECONDS)
            # Each node's next poll repeats what a failed flush loses.
            with suppress(StoreUnavailableError):
                await self.flush_polls()

    async def _get_content(self, table: TableRecord) -> bytes:
        read_content = partial(self._follower.store.run, read_table_content, table.version)
        content: bytes = await self._contents.get_result(table.digest, read_content)
        return content

    def _check_table_proof(self, proof: TableProof) -> None:
        proof.verify(self._public_key)
        check_proof(self._follower.store, proof)


def _find_newer_table(snapshot: Snapshot, caller: Caller, served: TableProof | None) -> TableRecord | None:
    if caller.token_digest not in snapshot.callers:
        raise AuthenticationError("the token is revoked")
    snapshot.state.check_alarm()
    latest = snapshot.latest_table
    return latest if latest is not None and (served is None or latest.version > served.version) else None
