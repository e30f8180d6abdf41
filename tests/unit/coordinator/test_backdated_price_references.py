"""Backdated prices beside longer requests, other models' prices and lost rounds."""

from contextlib import suppress

import pytest

from fedrouter.coordinator.backup import back_up_coordinator, restore_coordinator
from fedrouter.coordinator.store import recovery, rounds, tables
from fedrouter.errors import ConflictError
from fedrouter.formats import admin_messages as api
from tests.unit.coordinator.test_published_costs import (
    HOUR_MS,
    add_firm_and_prices,  # noqa: F401
    check_cost_bound,
    confirm_late_price,
    create_cost_change,
    publish_costs,
    publish_costs_and_backdate_prices,
    publish_tables_after_backup,
    read_cost,
    restore_with_latest_table,
)

pytestmark = pytest.mark.parametrize("database_url", [None], ids=["sqlite"])


@pytest.mark.parametrize("is_detected", [True, False])
def test_price_that_followed_a_lost_round_applies_if_entered_before_recovery(
    driver, open_driver, tmp_path, is_detected
):
    new_price = publish_tables_after_backup(driver, tmp_path, -0.5, is_detected)
    restore_coordinator(tmp_path / "backup", tmp_path / "restored", None)
    restored, version = open_driver(tmp_path / "restored", driver.now_ms), driver.list_tables()[0].version
    restored.run(recovery.adopt_table, *driver.read_table(version), driver.run(tables.read_table_content, version))
    expected_cost = 0.005
    with suppress(ConflictError):
        restored.run(tables.set_price, new_price)
        expected_cost = 0.0025
    restored.run(recovery.recover_store, api.Request())
    assert read_cost(restored) == pytest.approx(expected_cost, rel=1e-3)


def test_backdated_prices_of_two_of_three_models_are_bounded(driver):
    publish_costs(driver, 0.01)
    since_ms = driver.now_ms
    driver.now_ms += HOUR_MS
    publish_costs(driver, 0.02, costs=[0.01, 0.005, 0.002])
    for name in "ab":
        confirm_late_price(driver, api.NewPrice(name, 2, since_ms))
    check_cost_bound(driver, 0.02, 2)


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize(
    ("first_cost", "first_change", "later_changes"),
    [
        pytest.param(0.01, create_cost_change("b", -0.1), (), id="change of another model"),
        pytest.param(0.005, create_cost_change("a", -0.5), (create_cost_change("a", 1),), id="changes of the model"),
    ],
)
def test_backdated_price_is_bounded_if_the_rounds_before_and_after_it_are_lost(
    driver, open_driver, tmp_path, is_restored, first_cost, first_change, later_changes
):
    publish_costs(driver, 0.01)
    back_up_coordinator(driver.directory, tmp_path / "backup")
    publish_costs(driver, first_cost, model_changes=(first_change,), manifest_digest="first")
    changes = driver.read_table(driver.list_tables()[0].version)[0].header.model_changes
    new_price = api.NewPrice("a", 2, driver.now_ms)
    driver.now_ms += HOUR_MS
    publish_costs(driver, 2 * first_cost, model_changes=changes + later_changes, manifest_digest="second")
    if is_restored:
        driver = restore_with_latest_table(driver, open_driver, tmp_path)
    confirm_late_price(driver, new_price)
    check_cost_bound(driver, 2 * first_cost, 2)


def test_backdated_price_is_bounded_if_a_round_follows_the_lost_rounds(driver, open_driver, tmp_path):
    publish_costs(driver, 0.01)
    back_up_coordinator(driver.directory, tmp_path / "backup")
    publish_costs(driver, 0.005, manifest_digest="first")
    new_price = api.NewPrice("a", 2, driver.now_ms)
    driver.now_ms += HOUR_MS
    publish_costs(driver, 0.01, manifest_digest="second")
    restored = restore_with_latest_table(driver, open_driver, tmp_path)
    publish_costs(restored, 0.01, manifest_digest="third")
    confirm_late_price(restored, new_price)
    check_cost_bound(restored, 0.01, 2)


def test_table_from_before_a_lost_round_does_not_limit_a_backdated_price(driver, open_driver, tmp_path):
    publish_costs(driver, 0.005)
    back_up_coordinator(driver.directory, tmp_path / "backup")
    publish_costs(driver, 0.01, manifest_digest="first")
    new_price = api.NewPrice("a", 2, driver.now_ms)
    driver.now_ms += HOUR_MS
    publish_costs(driver, 0.01, manifest_digest="second")
    confirm_late_price(restored := restore_with_latest_table(driver, open_driver, tmp_path), new_price)
    assert read_cost(restored) == pytest.approx(0.02, rel=1e-3)


def test_backdated_prices_that_no_upload_shows_keep_the_growth_of_requests(driver):
    publish_costs(driver, 0.01)
    publish_costs_and_backdate_prices(driver, 0.01, costs=[0.01, 0.004, 0.004], typical_input_tokens=2000)
    assert read_cost(driver, 2000) == pytest.approx(0.04, rel=1e-3)


def test_backdated_prices_of_all_models_are_bounded_if_only_the_prompts_grew(driver):
    publish_costs(driver, 0.01, costs=[0.005, 0.001, 0.001])
    publish_costs_and_backdate_prices(driver, 0.02, costs=[0.01, 0.004, 0.004], typical_input_tokens=2000)
    check_cost_bound(driver, 0.03, 2, 2000)


def test_backdated_prices_of_all_models_keep_the_growth_of_requests_without_token_counts(driver):
    publish_costs(driver, 0.01, has_assumed_split=1)
    publish_costs_and_backdate_prices(
        driver, 0.01, costs=[0.01, 0.004, 0.004], typical_input_tokens=2000, has_assumed_split=1
    )
    arrays = driver.read_table(driver.list_tables()[0].version)[0].arrays
    assert read_cost(driver, arrays.typical_input_tokens[-1]) == pytest.approx(0.04, rel=1e-3)


def test_backdated_prices_are_bounded_if_a_round_publishes_between_their_entries(driver):
    publish_costs(driver, 0.01)
    since_ms = driver.now_ms
    driver.now_ms += HOUR_MS
    round_id = driver.seal_full_round()
    confirm_late_price(driver, api.NewPrice("a", 2, since_ms))
    publish_costs(driver, 0.02, round_id, costs=[0.01, 0.005, 0.005])
    for name in "bc":
        confirm_late_price(driver, api.NewPrice(name, 2, since_ms))
    check_cost_bound(driver, 0.02, 2)


def test_backdated_price_that_is_reverted_restores_the_cost_of_the_round(driver):
    publish_costs(driver, 0.01)
    since_ms = driver.now_ms
    driver.now_ms += HOUR_MS
    publish_costs(driver, 0.005)
    for factor in (3, 1):
        driver.run(tables.set_price, api.NewPrice("a", factor, since_ms))
    assert read_cost(driver) == pytest.approx(0.005, rel=1e-3)


def test_later_price_is_bounded_after_the_table_of_a_lost_round_has_returned(driver, open_driver, tmp_path):
    publish_costs(driver, 0.01)
    back_up_coordinator(driver.directory, tmp_path / "backup")
    for digest in ("first", "second"):
        publish_costs(driver, 0.005, manifest_digest=digest)
    restored = restore_with_latest_table(driver, open_driver, tmp_path)
    new_price = api.NewPrice("a", 2, restored.now_ms)
    restored.now_ms += HOUR_MS
    publish_costs(restored, 0.01, manifest_digest="third")
    confirm_late_price(restored, new_price)
    check_cost_bound(restored, 0.01, 2)


def test_backdated_price_keeps_another_model_that_was_repriced_during_the_first_round(driver):
    round_id = driver.open_round()
    driver.now_ms += 1000
    driver.run(tables.set_price, api.NewPrice("a", 2))
    driver.now_ms += 1000
    driver.upload("x", round_id)
    driver.seal_round()
    publish_costs(driver, 0.01, round_id)
    driver.run(tables.add_model, api.NewModel("new"))
    driver.run(tables.set_price, api.NewPrice("new", 2, driver.now_ms - 2 * HOUR_MS))
    assert read_cost(driver) == pytest.approx(0.02, rel=1e-3)


def test_backdated_cut_that_is_corrected_leaves_no_trace(driver):
    since_ms = driver.now_ms
    driver.now_ms += HOUR_MS
    publish_costs(driver, 0.01)
    for factor, expected_cost in ((0.1, 0.01), (0.5, 0.01), (2, 0.02), (1, 0.01)):
        confirm_late_price(driver, api.NewPrice("a", factor, since_ms))
        assert read_cost(driver) == pytest.approx(expected_cost, rel=1e-3)


@pytest.mark.parametrize("is_restored", [False, True])
def test_backdated_price_applies_in_full_to_a_republished_table(driver, open_driver, tmp_path, is_restored):
    for cost in (0.01, 0.005):
        round_id = driver.seal_full_round()
        manifest = driver.run(rounds.get_manifest, api.RoundSelector(round_id))
        publish_costs(driver, cost, round_id, manifest_digest=manifest.manifest_digest)
    back_up_coordinator(driver.directory, tmp_path / "backup")
    new_price, first_table = api.NewPrice("a", 2, driver.now_ms), driver.list_tables()[1]
    driver.now_ms += HOUR_MS
    driver.run(tables.republish_table, api.TableSelector(first_table.version))
    if is_restored:
        driver = restore_with_latest_table(driver, open_driver, tmp_path)
    driver.run(tables.set_price, new_price)
    assert read_cost(driver) == pytest.approx(0.02, rel=1e-3)
    assert driver.list_tables()[0].round_id == first_table.round_id


def test_backdated_price_keeps_the_measured_lengths_of_a_retired_model(driver):
    """Only `b` and `c` have list prices, so only their uploads show the length of the prompts."""
    publish_costs(driver, 0.01)
    new_price = api.NewPrice("a", 2, driver.now_ms)
    driver.now_ms += HOUR_MS
    publish_costs(driver, 0.01)
    for name in "bc":
        driver.run(tables.retire_model, api.ModelSelector(name))
    driver.run(tables.set_price, new_price)
    assert read_cost(driver) == pytest.approx(0.02, rel=1e-3)
