"""Every release must continue from the committed store and settings. Their signing key is 32 zero bytes."""

import base64
import lzma
import shutil
from pathlib import Path

import pytest

from fedrouter.coordinator.rounds.build_worker import finish_round
from fedrouter.coordinator.store import federation, uploads
from fedrouter.coordinator.store.recovery import adopt_changes
from fedrouter.formats.admin_messages import Request
from fedrouter.formats.changes import load_change_log
from tests.support.coordinator import get_caller

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures" / "coordinator"


@pytest.mark.parametrize("name", ["store.sqlite.xz", "store-0002.sqlite.xz"])
def test_stored_federation_finishes_its_open_round(tmp_path, open_driver, name):
    shutil.copy(FIXTURE_DIRECTORY / "settings.json", tmp_path)
    (tmp_path / "store.sqlite").write_bytes(lzma.decompress((FIXTURE_DIRECTORY / name).read_bytes()))
    (tmp_path / "signing.key").write_bytes(base64.b64encode(bytes(32)))
    driver = open_driver(tmp_path)
    driver.run(federation.open_federation)
    status = driver.run(uploads.get_federation_status, get_caller("x"))
    assert (status.ledger_sequence, status.latest_receipt.credited_weight, status.models[0].price_factor) == (
        1,
        100,
        0.5,
    )
    finish_round(driver.store, driver.seal_round().round_id)
    assert [record.cause for record in driver.list_tables()] == ["round", "set-price a 0.5", "round"]
    assert status.summary_format_version == 1
    driver.run(federation.finish_upgrade, Request())
    assert driver.run(uploads.get_federation_status, get_caller("x")).summary_format_version == 2

    changes = load_change_log(FIXTURE_DIRECTORY / "changes-v1.json").changes
    for change in changes:
        change.verify(driver.public_key)
    driver.run(adopt_changes, changes)
    report = driver.run(federation.get_status, Request())
    assert [model.name for model in report.models] == ["a", "c"]
    assert get_caller("x") not in driver.run(federation.read_snapshot, None).callers.values()
