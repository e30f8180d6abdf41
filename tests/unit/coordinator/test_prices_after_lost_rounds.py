"""Backdated prices after a restore that has lost two rounds."""

from contextlib import suppress

import pytest

from fedrouter.coordinator.backup import back_up_coordinator
from fedrouter.coordinator.store import tables
from fedrouter.errors import ConflictError
from fedrouter.formats import admin_messages as api
from tests.unit.coordinator.test_published_costs import (
    HOUR_MS,
    add_firm_and_prices,  # noqa: F401
    create_cost_change,
    publish_costs,
    read_cost,
    restore_with_latest_table,
)


@pytest.mark.parametrize("database_url", [None], ids=["sqlite"])
@pytest.mark.parametrize("is_restored", [False, True])
def test_cost_change_of_an_earlier_lost_round_does_not_date_a_later_one(driver, open_driver, tmp_path, is_restored):
    publish_costs(driver, 0.01)
    back_up_coordinator(driver.directory, tmp_path / "backup")
    publish_costs(driver, 0.01, model_changes=(create_cost_change("b", -0.1),), manifest_digest="first")
    changes = driver.read_table(driver.list_tables()[0].version)[0].header.model_changes
    new_price = api.NewPrice("a", 2, driver.now_ms)
    driver.now_ms += HOUR_MS
    publish_costs(driver, 0.02, model_changes=changes, manifest_digest="second")
    if is_restored:
        driver = restore_with_latest_table(driver, open_driver, tmp_path)
    with suppress(ConflictError):
        driver.run(tables.set_price, new_price)
    assert read_cost(driver) == pytest.approx(0.02, rel=1e-3)


@pytest.mark.parametrize("database_url", [None], ids=["sqlite"])
@pytest.mark.parametrize("is_restored", [False, True])
def test_backdated_price_applies_once_if_the_table_before_it_is_lost(driver, open_driver, tmp_path, is_restored):
    publish_costs(driver, 0.01)
    back_up_coordinator(driver.directory, tmp_path / "backup")
    publish_costs(driver, 0.005, model_changes=(create_cost_change("a", -0.5),), manifest_digest="first")
    changes = driver.read_table(driver.list_tables()[0].version)[0].header.model_changes
    new_price = api.NewPrice("a", 2, driver.now_ms)
    driver.now_ms += HOUR_MS
    publish_costs(driver, 0.01, model_changes=(*changes, create_cost_change("a", 1)), manifest_digest="second")
    if is_restored:
        driver = restore_with_latest_table(driver, open_driver, tmp_path)
    with suppress(ConflictError):
        driver.run(tables.set_price, new_price)
    assert read_cost(driver) == pytest.approx(0.01, rel=1e-3)
