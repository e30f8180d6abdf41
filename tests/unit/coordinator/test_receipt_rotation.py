"""A repeated upload around a rotation of the signing key."""

import msgspec
import pytest

from fedrouter.coordinator.store import federation, recovery
from fedrouter.coordinator.store.transactions import procedure
from fedrouter.formats.signatures import generate_successor_key


def repeat_upload(driver):
    driver.add_firms(first=100, second=100)
    receipt = driver.upload("first", round_id := driver.open_round())
    driver.store.private_key = generate_successor_key(driver.store.private_key)
    return receipt, driver.upload("first", round_id)


def test_receipt_states_the_same_after_a_key_rotation(driver):
    first, second = repeat_upload(driver)
    assert msgspec.structs.replace(second, signature=first.signature) == first


def test_only_the_repeated_receipt_proves_a_lost_upload_after_a_key_rotation(driver):
    first, second = repeat_upload(driver)
    driver.run(federation.activate_signing_key)
    check_lost_receipt = procedure("read")(recovery.check_stored_digest)
    driver.run(check_lost_receipt, first, None)
    with pytest.raises(recovery.LostProofError):
        driver.run(check_lost_receipt, second, None)
