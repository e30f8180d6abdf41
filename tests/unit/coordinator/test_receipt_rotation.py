"""A repeated upload around a rotation of the signing key."""

import msgspec
import pytest

from fedrouter.formats.signatures import generate_successor_key


def repeat_upload(driver):
    driver.add_firms(first=100, second=100)
    receipt = driver.upload("first", round_id := driver.open_round())
    driver.store.private_key = generate_successor_key(driver.store.private_key)
    return receipt, driver.upload("first", round_id)


def test_receipt_states_the_same_after_a_key_rotation(driver):
    first, second = repeat_upload(driver)
    assert msgspec.structs.replace(second, signature=first.signature) == first


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: each reply signs the receipt again")
def test_receipt_keeps_its_signature_after_a_key_rotation(driver):
    first, second = repeat_upload(driver)
    assert first == second
