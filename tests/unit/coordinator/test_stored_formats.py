"""Every release must continue from the committed store and settings. Their signing key is 32 zero bytes."""

import base64
import lzma
import shutil
from pathlib import Path

from fedrouter.coordinator.rounds.build_worker import finish_round
from fedrouter.coordinator.store import federation, uploads
from tests.support.coordinator import get_caller

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures" / "coordinator"


def test_stored_federation_finishes_its_open_round(tmp_path, open_driver):
    shutil.copy(FIXTURE_DIRECTORY / "settings.json", tmp_path)
    (tmp_path / "store.sqlite").write_bytes(lzma.decompress((FIXTURE_DIRECTORY / "store.sqlite.xz").read_bytes()))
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
