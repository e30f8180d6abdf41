"""What SQLite leaves in its files."""

import shutil
import sqlite3
from contextlib import closing

import pytest

from fedrouter.coordinator.store import federation, members, retention, uploads
from fedrouter.formats import admin_messages as api


@pytest.fixture
def database_url():
    return None


def is_on_disk(driver, content):
    fragment = content[len(content) // 2 :][:64]
    return any(fragment in path.read_bytes() for path in driver.directory.glob("store.sqlite*"))


@pytest.mark.parametrize("cause", ["removal", "retention"])
def test_deleted_upload_stays_neither_in_the_database_nor_in_the_wal(driver, cause):
    driver.add_firms(x=100)
    round_id = driver.publish_round().round_id
    content = driver.run(uploads.read_upload_contents, round_id, ["x"])["x"]
    assert is_on_disk(driver, content)
    if cause == "removal":
        driver.run(members.remove_member, api.MemberName("firm", "x"))
    else:
        driver.run(federation.change_settings, api.SettingsChange(retained_round_count=1))
        driver.open_round()
        driver.seal_round()
        driver.advance_time(retention.LATEST_UPLOAD_RETENTION_MS)
        assert driver.run(retention.delete_expired_uploads) == 1
    assert not is_on_disk(driver, content)


def test_reader_delays_the_purge_but_blocks_no_write(driver):
    driver.add_firms(x=100)
    content = driver.run(uploads.read_upload_contents, driver.publish_round().round_id, ["x"])["x"]
    with driver.store.database.begin_transaction("read", 1) as connection:
        connection.exec_driver_sql("SELECT * FROM members").all()
        driver.run(members.remove_member, api.MemberName("firm", "x"))
        driver.add_firms(y=100)
    driver.add_firms(z=100)
    assert not is_on_disk(driver, content)


def test_recovered_wal_is_copied_to_the_database_at_the_start(driver, open_driver, tmp_path):
    """After a failed fsync, the recovered frames may be in the page cache only, and no later fsync writes them."""
    driver.add_firms(x=100)
    shutil.copytree(driver.directory, tmp_path / "crashed")
    open_driver(tmp_path / "crashed").run(federation.open_federation)
    shutil.copy(tmp_path / "crashed/store.sqlite", tmp_path / "without-wal.sqlite")
    with closing(sqlite3.connect(tmp_path / "without-wal.sqlite")) as connection:
        assert connection.execute("SELECT name FROM members WHERE role = 'firm'").fetchall() == [("x",)]
