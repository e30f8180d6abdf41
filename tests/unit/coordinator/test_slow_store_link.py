"""Uploads commit over a link to the store that carries only a few of them within a transaction's timeout."""

import asyncio
import contextlib
import dataclasses
from types import SimpleNamespace

import pytest

from fedrouter.coordinator.rounds.group_commit import MAX_BATCH_BYTES, RequestBatcher
from fedrouter.coordinator.store import uploads
from fedrouter.database.interface import StoreUnavailableError


@pytest.mark.parametrize("max_byte_count", [400_000, 3_000_000])
def test_batches_shrink_until_they_commit_and_then_grow_again(max_byte_count):
    batches = []

    def commit_batch(_, sizes):
        batches.append((sum(sizes), sum(sizes) <= max_byte_count))
        if not batches[-1][1]:
            raise StoreUnavailableError("timeout_seconds=3 passed")
        return sizes

    async def call(function):
        await asyncio.sleep(0)
        return function()

    async def upload_until_acknowledged():
        for _ in range(100):
            with contextlib.suppress(StoreUnavailableError):
                return await batcher.run_request(300_000)

    async def run_round():
        return await asyncio.gather(*(upload_until_acknowledged() for _ in range(200)))

    batcher = RequestBatcher(SimpleNamespace(call=call, store=None), commit_batch, lambda size: size)
    assert all(asyncio.run(run_round()))
    assert sum(is_committed for _, is_committed in batches) > 0.7 * len(batches)
    max_byte_count = 2 * MAX_BATCH_BYTES
    asyncio.run(run_round())
    assert max(size for size, _ in batches[-3:]) > MAX_BATCH_BYTES - 300_000


def test_large_upload_has_a_longer_timeout(driver):
    driver.add_firms(small=100, large=100)
    round_id, timeouts = driver.open_round(), {}
    begin_transaction = driver.store.database.begin_transaction

    def record_timeout(lock, timeout_seconds):
        timeouts[upload.summary.firm_id] = timeout_seconds
        return begin_transaction(lock, timeout_seconds)

    driver.store.database.begin_transaction = record_timeout
    for name, size in (("small", 300_000), ("large", 20 << 20)):
        upload = dataclasses.replace(driver.create_upload(name, round_id), content=bytes(size))
        assert uploads.commit_uploads(driver.store, [upload])[0].firm_id == name
    assert timeouts == {"small": 3, "large": 30}
