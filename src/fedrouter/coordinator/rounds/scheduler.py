"""The background work of a coordinator. Every coordinator does all of it, and the store arbitrates."""

import asyncio
import logging
import secrets
import sys
import time
from asyncio.subprocess import PIPE, Process
from contextlib import suppress
from pathlib import Path

from fedrouter.coordinator.follower import StoreFollower
from fedrouter.coordinator.rounds.rules import (
    BUILD_LEASE_MS,
    RoundAction,
    RoundAge,
    RoundClock,
    RoundTimer,
    decide_round_action,
    is_unfinished,
)
from fedrouter.coordinator.store.builds import claim_build, record_build_failure, renew_build_lease
from fedrouter.coordinator.store.federation import Snapshot
from fedrouter.coordinator.store.nodes import delete_expired_nodes
from fedrouter.coordinator.store.retention import delete_expired_uploads
from fedrouter.coordinator.store.rounds import advance_round, read_boot_id, read_server_round_age_ms, set_round_clock
from fedrouter.errors import NotFoundError, RetryLaterError
from fedrouter.formats.federation import get_time_ms

LEASE_RENEWAL_SECONDS = BUILD_LEASE_MS / 3000
MAX_REASON_LENGTH = 500
RETENTION_INTERVAL_SECONDS = 600.0
DELETION_PAUSE_SECONDS = 0.05

logger = logging.getLogger(__name__)


class RoundScheduler:
    """Opens scheduled rounds, seals rounds that are due, and has a worker process finish sealed ones."""

    def __init__(self, follower: StoreFollower, directory: Path, build_timeout_seconds: float) -> None:
        self._follower = follower
        self._directory = directory
        self._build_timeout_seconds = build_timeout_seconds
        self._owner = secrets.token_hex(8)
        self._worker: Process | None = None
        self._timer = RoundTimer()
        self._initial_clocks: set[RoundClock | None] = set()

    async def run(self) -> None:
        try:
            while True:
                # A restore of PostgreSQL can remove the round that is being built.
                with suppress(RetryLaterError, NotFoundError):
                    await self._act(await self._follower.wait_for_read(is_urgent=False))
        finally:
            await self._stop_worker()

    async def _act(self, snapshot: Snapshot) -> None:
        age = self._timer.measure_age(snapshot.progress, get_time_ms(), time.monotonic())
        snapshot.state.check_alarm()
        if age is not None and snapshot.progress is not None and snapshot.progress.state == "open":
            await self._exchange_round_age(age, snapshot.state.round_clock)
            age = self._timer.get_age(time.monotonic())
        self._follower.check_caught_up()
        progress, has_firm = snapshot.progress, any(caller.role == "firm" for caller in snapshot.callers.values())
        action = decide_round_action(progress, snapshot.state.schedule if has_firm else None, get_time_ms(), age)
        if action is RoundAction.BUILD and progress is not None:
            await self._finish_round(progress.round_id)
        elif action is not RoundAction.WAIT:
            if (report := await self._follower.run_procedure(advance_round, age)) is not None:
                fields = {"round_id": report.round_id, "state": report.state, "reason": report.refusal_reason}
                logger.info("round_advanced", extra=fields)
            self._follower.request_read()
        elif progress is None or not is_unfinished(progress.state):
            await self._stop_worker()
        elif self._worker is None:
            # Starting early takes the worker's imports off the path from seal to publication.
            self._worker = await self._start_worker()

    async def _exchange_round_age(self, age: RoundAge, clock: RoundClock | None) -> None:
        """Get the age of a round whose opening was missed without the wall clock, or give it to a starting peer.

        Peers on other machines answer within the catch-up time, during which this coordinator seals nothing.
        """
        now = time.monotonic()
        clock = clock if clock is not None and clock.round_id == age.round_id else None
        self._initial_clocks = self._initial_clocks or {clock}
        if self._timer.has_missed_opening:
            if (age_ms := await self._follower.run_procedure(read_server_round_age_ms, age.round_id)) is not None:
                self._timer.limit_age(age_ms, now)
            if clock is not None and clock.boot_id == read_boot_id():
                self._timer.limit_age(clock.age_ms, min(clock.monotonic_time, now))
            self._timer.has_missed_opening = False
        if not self._timer.relies_on_wall_clock:
            if clock is None:
                clock = RoundClock(age.round_id, age.age_ms, read_boot_id(), now)
                await self._follower.run_procedure(set_round_clock, clock)
        elif clock is not None and clock.boot_id == read_boot_id():
            self._timer.set_age(clock.age_ms, min(clock.monotonic_time, now))
        elif clock is not None and clock not in self._initial_clocks:
            self._timer.set_age(clock.age_ms, now)
        elif clock is not None:
            await self._follower.run_procedure(set_round_clock, None)

    async def _finish_round(self, round_id: int) -> None:
        if not await self._follower.run_procedure(claim_build, round_id, self._owner):
            return
        logger.info("build_started", extra={"round_id": round_id})
        try:
            async with asyncio.timeout(self._build_timeout_seconds):
                reason = await self._run_worker(round_id)
        except TimeoutError:
            reason = f"it exceeded build_timeout_seconds={self._build_timeout_seconds:g}"
        finally:
            self._follower.request_read()
            await self._stop_worker()
        if reason is not None:
            logger.error("build_attempt_failed", extra={"round_id": round_id, "reason": reason})
            await self._follower.run_procedure(record_build_failure, round_id, reason[:MAX_REASON_LENGTH])
            # The fault may be this coordinator's, so another one gets the next attempt.
            await asyncio.sleep(BUILD_LEASE_MS / 1000)

    async def _run_worker(self, round_id: int) -> str | None:
        """Return why the build failed, or None."""
        if self._worker is None or self._worker.returncode is not None:
            self._worker = await self._start_worker()
        worker = self._worker
        assert worker.stdin is not None and worker.stdout is not None
        # uvloop raises if the worker has just died. Its exit status reports that below.
        with suppress(RuntimeError):
            worker.stdin.write(f"{round_id}\n".encode())
        output = asyncio.create_task(worker.stdout.read())
        while not (await asyncio.wait([output], timeout=LEASE_RENEWAL_SECONDS))[0]:
            with suppress(RetryLaterError):
                if not await self._follower.run_procedure(renew_build_lease, round_id, self._owner):
                    return None
        self._follower.request_read()
        status = await worker.wait()
        if status == 0:
            return None
        return output.result().decode(errors="replace").strip() or f"the build process ended with status={status}"

    async def _start_worker(self) -> Process:
        arguments = "-m", "fedrouter.coordinator.rounds.build_worker", str(self._directory)
        return await asyncio.create_subprocess_exec(sys.executable, "-P", *arguments, stdin=PIPE, stdout=PIPE)

    async def _stop_worker(self) -> None:
        worker, self._worker = self._worker, None
        if worker is not None:
            with suppress(ProcessLookupError):
                worker.kill()
            await worker.wait()


async def enforce_retention(follower: StoreFollower) -> None:
    """Delete expired uploads when a round ends or the retention changes, in batches that let uploads interleave."""
    loop, applied_key, next_time = asyncio.get_running_loop(), None, 0.0
    while True:
        with suppress(RetryLaterError):
            snapshot = await follower.wait_for_read(is_urgent=False)
            progress = snapshot.progress
            key = (progress and (progress.round_id, is_unfinished(progress.state)), snapshot.state.retained_round_count)
            if key == applied_key and loop.time() < next_time:
                continue
            while await follower.run_procedure(delete_expired_uploads):
                await asyncio.sleep(DELETION_PAUSE_SECONDS)
            await follower.run_procedure(delete_expired_nodes)
            applied_key, next_time = key, loop.time() + RETENTION_INTERVAL_SECONDS
