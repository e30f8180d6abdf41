"""The background work of a coordinator. Every coordinator does all of it, and the store arbitrates."""

import asyncio
import logging
import os
import secrets
import sys
import time
from asyncio.subprocess import PIPE, Process
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from fedrouter.coordinator.clocks import UptimeTimer
from fedrouter.coordinator.follower import StoreFollower
from fedrouter.coordinator.rounds.rules import (
    BUILD_LEASE_MS,
    IDLE_COMMAND,
    PREFETCH_COMMAND,
    DeadlineTimer,
    RoundAction,
    ScheduleTimer,
    decide_round_action,
    is_unfinished,
)
from fedrouter.coordinator.store.builds import claim_build, record_build_failure, renew_build_lease
from fedrouter.coordinator.store.embedders import publish_filtered_table
from fedrouter.coordinator.store.federation import Snapshot
from fedrouter.coordinator.store.nodes import delete_expired_nodes
from fedrouter.coordinator.store.retention import (
    delete_expired_uploads,
    delete_old_rounds,
    find_history_start,
    record_uptime,
)
from fedrouter.coordinator.store.rounds import advance_round, record_remaining_time
from fedrouter.errors import NotFoundError, RetryLaterError
from fedrouter.formats.embedder import is_text_space
from fedrouter.formats.federation import EmbeddingSpace, get_time_ms
from fedrouter.numerics.heap import HEAP_RETAINING_TUNABLES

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
        self._prefetched_round_id: int | None = None
        self._checked_space: EmbeddingSpace | None = None
        self._schedule_timer, self._deadline_timer = ScheduleTimer(), DeadlineTimer()

    async def run(self) -> None:
        try:
            while True:
                # A restore of PostgreSQL can remove the round that is being built.
                with suppress(RetryLaterError, NotFoundError):
                    await self._act(await self._follower.wait_for_read(is_urgent=False))
        finally:
            await self._stop_worker()

    async def _act(self, snapshot: Snapshot) -> None:
        age = self._schedule_timer.measure_age(snapshot.progress, get_time_ms(), time.monotonic())
        snapshot.state.check_alarm()
        self._follower.check_caught_up()
        if (space := snapshot.state.embedding_space) != self._checked_space and is_text_space(space):
            await self._follower.run_procedure(publish_filtered_table)
            self._checked_space = space
            self._follower.request_read()
        progress, has_firm = snapshot.progress, any(caller.role == "firm" for caller in snapshot.callers.values())
        if progress is not None and progress.state == "open":
            remaining_ms = self._deadline_timer.measure_remaining_ms(progress, time.monotonic())
            if remaining_ms is not None:
                await self._follower.run_procedure(record_remaining_time, progress, remaining_ms)
                progress = replace(progress, remaining_ms=remaining_ms)
        action = decide_round_action(progress, snapshot.state.schedule if has_firm else None, get_time_ms(), age)
        if action is RoundAction.BUILD and progress is not None:
            await self._finish_round(progress.round_id)
        elif action is not RoundAction.WAIT:
            if (report := await self._follower.run_procedure(advance_round, age)) is not None:
                fields = {"round_id": report.round_id, "state": report.state, "reason": report.refusal_reason}
                logger.info("round_advanced", extra=fields)
            self._follower.request_read()
        elif progress is None or progress.state not in ("open", "sealed"):
            if self._worker is not None and self._prefetched_round_id is not None:
                _send_command(self._worker, IDLE_COMMAND)
            self._prefetched_round_id = None
        elif self._prefetched_round_id != progress.round_id:
            # Starting early takes the worker's imports off the path from seal to publication.
            _send_command(await self._ensure_worker(), PREFETCH_COMMAND)
            self._prefetched_round_id = progress.round_id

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
            self._prefetched_round_id = None
        if reason is not None:
            logger.error("build_attempt_failed", extra={"round_id": round_id, "reason": reason})
            await self._follower.run_procedure(record_build_failure, round_id, reason[:MAX_REASON_LENGTH])
            # The fault may be this coordinator's, so another one gets the next attempt.
            await asyncio.sleep(BUILD_LEASE_MS / 1000)

    async def _run_worker(self, round_id: int) -> str | None:
        """Return why the build failed, or None. Only a worker that has finished its build is kept."""
        worker, is_finished = await self._ensure_worker(), False
        assert worker.stdout is not None
        _send_command(worker, str(round_id))
        first_byte = asyncio.create_task(worker.stdout.read(1))
        try:
            while not (await asyncio.wait([first_byte], timeout=LEASE_RENEWAL_SECONDS))[0]:
                with suppress(RetryLaterError):
                    has_lease = await self._follower.run_procedure(renew_build_lease, round_id, self._owner)
                    # The worker's own publication also ends the lease, just before it replies.
                    if not (has_lease or (await asyncio.wait([first_byte], timeout=LEASE_RENEWAL_SECONDS))[0]):
                        return None
            if is_finished := first_byte.result() == b"\n":
                return None
            output = first_byte.result() + await worker.stdout.read()
            if (status := await worker.wait()) == 0:
                return None
            return output.decode(errors="replace").strip() or f"the build process ended with status={status}"
        finally:
            if not is_finished:
                self._follower.request_read()
                await self._stop_worker()

    async def _ensure_worker(self) -> Process:
        if self._worker is None or self._worker.returncode is not None:
            self._worker = await self._start_worker()
        return self._worker

    async def _start_worker(self) -> Process:
        arguments = "-m", "fedrouter.coordinator.rounds.build_worker", str(self._directory)
        environment = {"GLIBC_TUNABLES": HEAP_RETAINING_TUNABLES, **os.environ}
        return await asyncio.create_subprocess_exec(
            sys.executable, "-P", *arguments, stdin=PIPE, stdout=PIPE, env=environment
        )

    async def _stop_worker(self) -> None:
        worker, self._worker = self._worker, None
        if worker is not None:
            with suppress(ProcessLookupError):
                worker.kill()
            await worker.wait()


def _send_command(worker: Process, command: str) -> None:
    assert worker.stdin is not None
    # uvloop raises if the worker has just died, which its exit status reports.
    with suppress(RuntimeError):
        worker.stdin.write(f"{command}\n".encode())


async def enforce_retention(follower: StoreFollower) -> None:
    """Delete what has expired when a round ends or the retention changes, in batches that let uploads interleave."""
    loop, applied_key, next_time, timer = asyncio.get_running_loop(), None, 0.0, UptimeTimer()
    while True:
        with suppress(RetryLaterError):
            snapshot = await follower.wait_for_read(is_urgent=False)
            if uptime_ms := timer.measure_uptime_ms(snapshot.state.uptime_ms, time.monotonic()):
                await follower.run_procedure(record_uptime, snapshot.state.uptime_ms, uptime_ms)
            progress = snapshot.progress
            key = (progress and (progress.round_id, is_unfinished(progress.state)), snapshot.state.retained_round_count)
            if key == applied_key and loop.time() < next_time:
                continue
            while await follower.run_procedure(delete_expired_uploads):
                await asyncio.sleep(DELETION_PAUSE_SECONDS)
            while await follower.run_procedure(find_history_start):
                await follower.run_procedure(delete_old_rounds)
                await asyncio.sleep(DELETION_PAUSE_SECONDS)
            await follower.run_procedure(delete_expired_nodes)
            applied_key, next_time = key, loop.time() + RETENTION_INTERVAL_SECONDS
