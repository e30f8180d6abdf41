"""When a starting coordinator waits for its nodes."""

import asyncio
import time
from contextlib import closing

import pytest

from fedrouter.coordinator.catch_up import CatchUp, get_change_copy_path
from fedrouter.coordinator.follower import StoreFollower
from fedrouter.coordinator.settings import load_settings
from fedrouter.coordinator.store.federation import read_snapshot
from fedrouter.coordinator.store.nodes import NodePoll, record_polls
from fedrouter.formats.changes import ChangeLog
from fedrouter.formats.floors import VersionFloor
from tests.support.coordinator import get_caller


@pytest.mark.parametrize("has_copy", [False, True])
def test_only_a_copy_beside_a_local_store_spares_the_wait(driver, database_url, tmp_path, has_copy, monkeypatch):
    monkeypatch.setattr("fedrouter.coordinator.catch_up.CATCH_UP_SECONDS", 3600)
    driver.add_firms(x=100)
    driver.publish_round()
    # The floor's file is absent, as it is from a reboot until the next table.
    floor = VersionFloor(tmp_path / "floor.json", driver.public_key)
    if has_copy:
        ChangeLog().save(get_change_copy_path(floor))
    catch_up = CatchUp(driver.store, floor, is_local=database_url is None)
    catch_up.check_progress(catch_up.start(driver.run(read_snapshot, None)))
    assert catch_up.is_finished == (has_copy and database_url is None)


def test_gap_between_reads_of_a_shared_store_leaves_its_latest_table_unconfirmed(driver, database_url, monkeypatch):
    monkeypatch.setattr("fedrouter.coordinator.follower.MAX_READ_GAP_SECONDS", 3600)
    driver.add_firms(x=100)

    async def follow_store():
        with closing(StoreFollower(driver.directory, load_settings(driver.directory))) as follower:
            task = asyncio.create_task(follower.run())
            await follower.wait_for_read()
            version = driver.publish_round().version
            await follower.wait_for_read()
            assert follower.unconfirmed_version is None
            monkeypatch.setattr("fedrouter.coordinator.follower.MAX_READ_GAP_SECONDS", 0.3)
            time.sleep(0.4)  # Blocks the event loop, like a pause of the process.
            await follower.wait_for_read()
            task.cancel()
            assert follower.unconfirmed_version == (database_url and version)

    asyncio.run(follow_store())


@pytest.mark.parametrize(("delay_seconds", "is_awaited"), [(5, True), (60, False)])
def test_later_process_joins_the_wait_for_a_slow_node(driver, tmp_path, monkeypatch, delay_seconds, is_awaited):
    def record_poll(name):
        driver.run(record_polls, [NodePoll("x", name, name, get_caller("x").token_digest, None, driver.now_ms)])

    monkeypatch.setattr("fedrouter.coordinator.catch_up.CATCH_UP_SECONDS", 0)
    driver.add_firms(x=100)
    driver.publish_round()
    record_poll("slow")
    for elapsed_seconds in (3600, delay_seconds):
        driver.now_ms += 1000 * elapsed_seconds
        catch_up = CatchUp(driver.store, VersionFloor(tmp_path / "floor.json", driver.public_key), is_local=False)
        snapshot = catch_up.start(driver.run(read_snapshot, None))
        record_poll("fast")
        catch_up.check_progress(snapshot)
    assert catch_up.is_finished != is_awaited
