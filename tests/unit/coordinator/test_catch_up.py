"""When a starting coordinator waits for its nodes."""

import pytest

from fedrouter.coordinator.catch_up import CatchUp, get_change_copy_path
from fedrouter.coordinator.store.federation import read_snapshot
from fedrouter.formats.changes import ChangeLog
from fedrouter.formats.floors import VersionFloor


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
