"""A lone gateway's workers take equal shares of a budget's rest while the disk is stalled, in place of their leases.

Usage: python -m benchmarks.alternatives.lone_budget_shares. See journal/bug-spent-lease-refuses-in-outage.md.
"""

import asyncio
import contextlib
import math
import secrets
import shutil
import tempfile
from pathlib import Path
from unittest import mock

from fedrouter.errors import FedRouterError
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.usage import Caller
from fedrouter.integrations.usage import recorder as recorder_module
from fedrouter.integrations.usage.recorder import UsageRecorder
from tests.support.cluster import wait_until
from tests.support.usage import commit_records, create_record, stop_store

BUDGET, CALL_COST, WORKER_COUNT = 100, 0.25, 2


def open_worker(stack: contextlib.ExitStack, directory: Path) -> tuple[UsageRecorder, FirmStore]:
    store = stack.enter_context(FirmStore(None, directory))
    recorder = stack.enter_context(contextlib.closing(UsageRecorder(store, directory)))
    recorder.set_firm_budget(BUDGET)
    commit_records(recorder)
    return recorder, store


async def spend_until_refused(recorder: UsageRecorder, timeout_seconds: float = 60) -> float:
    cost = 0.0
    with (
        contextlib.suppress(FedRouterError),
        mock.patch.object(recorder_module, "_ADMISSION_TIMEOUT_SECONDS", timeout_seconds),
    ):
        while True:
            reservation = await recorder.reserve_budget(Caller(), CALL_COST)
            recorder.start_call(record := create_record(secrets.token_hex(8), CALL_COST), reservation, CALL_COST)
            recorder.append_record(record)
            cost += CALL_COST
    return cost


def measure_spend(has_shares: bool, stalled_count: int, has_power_loss: bool) -> tuple[float, float]:
    """Return the USD of the stalled workers, and those of all calls of the month."""
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        directory, disk_copy = Path(name, "data"), Path(name, "disk")
        directory.mkdir()
        workers, stalled_cost = [open_worker(stack, directory) for _ in range(WORKER_COUNT)], 0.0
        # A stalled disk takes no later write.
        shutil.copytree(directory, disk_copy, ignore=shutil.ignore_patterns("*.tmp"))
        for recorder, store in workers[:stalled_count]:
            stack.enter_context(stop_store(store))
            writer = recorder.start_syncing()
            wait_until(lambda writer=writer: writer.is_offline)
            for account in writer.leases._accounts.values() if has_shares else ():
                account.cap = account.spent + account.unspent_amount / WORKER_COUNT
            stalled_cost += asyncio.run(spend_until_refused(recorder, 0))
        others = [open_worker(stack, disk_copy)] if has_power_loss else workers[stalled_count:]
        return stalled_cost, stalled_cost + math.fsum(asyncio.run(spend_until_refused(other)) for other, _ in others)


if __name__ == "__main__":
    histories = {"all stall": (2, False), "all stall, then a power loss": (2, True), "one worker stalls": (1, False)}
    for history, arguments in histories.items():
        for has_shares in (False, True):
            print(f"{history}, has_shares={has_shares}: (stalled, total) = {measure_spend(has_shares, *arguments)}")
