"""Rounds at a fast cadence leave a store of constant size."""

import pytest
import sqlalchemy

from fedrouter.coordinator.store import builds, federation, recovery, retention, rounds, schema, tables, uploads
from fedrouter.coordinator.store.transactions import procedure
from fedrouter.errors import NotFoundError
from fedrouter.formats import admin_messages as api
from tests.support.coordinator import get_caller
from tests.support.samples import create_table_data

HOUR_MS = 3_600_000


@procedure("read")
def count_rows(transaction):
    count = sqlalchemy.select(sqlalchemy.func.count())
    return {
        name: transaction.execute(count.select_from(table)).scalar() for name, table in schema.metadata.tables.items()
    }


@pytest.fixture(autouse=True)
def use_short_history(driver, monkeypatch):
    monkeypatch.setattr(retention, "MIN_HISTORY_ROUND_COUNT", 5)
    driver.add_firms(x=800, y=100)
    driver.run(federation.change_settings, api.SettingsChange(history_days=5))


def run_rounds(driver, count, interval_ms=12 * HOUR_MS):
    """Firm `y` is absent, and is represented for as long as its upload is kept."""
    for _ in range(count):
        driver.advance_time(interval_ms)
        driver.upload("x", round_id := driver.open_round())
        driver.seal_round()
        reused_uploads = driver.run(builds.read_build_input, round_id).reusable_uploads
        driver.run(builds.publish_round, round_id, create_table_data(), {}, None, reused_uploads)
        while driver.run(retention.delete_expired_uploads):
            pass
        while driver.run(retention.find_history_start):
            driver.run(retention.delete_old_rounds)


def test_store_stops_growing_and_keeps_every_table_that_was_in_force_during_the_history(driver):
    driver.publish_round()
    run_rounds(driver, 15)
    row_counts = driver.run(count_rows)
    run_rounds(driver, 15)
    assert driver.run(count_rows) | {"commit_barriers": 0} == row_counts | {"commit_barriers": 0}
    assert driver.run(tables.find_table_at, driver.now_ms - 5 * 24 * HOUR_MS) is not None
    reports = driver.run(rounds.list_rounds, api.Page())
    assert len(reports) == len(driver.list_tables()) == 12
    assert all(driver.get_round(report.round_id).upload_count == 1 for report in reports)


def test_slow_federation_keeps_its_last_rounds(driver):
    run_rounds(driver, 8, 30 * 24 * HOUR_MS)
    assert len(driver.list_tables()) == 5


def test_deleted_table_and_receipt_prove_no_restore(driver):
    record = driver.publish_round()
    proof, receipt = driver.read_table(record.version)[1], driver.upload("x", record.round_id)
    run_rounds(driver, 14)
    with pytest.raises(NotFoundError):
        driver.read_table(record.version)
    for entry in (proof, receipt):
        recovery.check_proof(driver.store, entry)
    recovery.check_unauthenticated_statement(driver.store, proof)
    assert not driver.run(recovery.can_adopt_table, proof)
    assert driver.read_status(get_caller("y")).latest_receipt.round_id == record.round_id
    assert driver.run(uploads.list_receipts, get_caller("y")) == []


def test_manifest_keeps_a_reused_upload_of_a_deleted_round(driver):
    first_round_id = driver.publish_round().round_id
    run_rounds(driver, 4)
    manifest = driver.run(rounds.get_manifest, api.RoundSelector())
    assert [entry.round_id for entry in manifest.reused_uploads] == [first_round_id]
    run_rounds(driver, 10)
    with pytest.raises(NotFoundError):
        driver.get_round(first_round_id)
    assert driver.run(rounds.get_manifest, api.RoundSelector(manifest.round_id)) == manifest


def test_republished_table_keeps_its_build(driver):
    record = driver.publish_round()
    run_rounds(driver, 9)
    driver.run(tables.republish_table, api.TableSelector(record.version))
    run_rounds(driver, 8)
    assert driver.get_round(record.round_id).table_version == record.version
    run_rounds(driver, 6)
    assert len(driver.list_tables()) == 12
