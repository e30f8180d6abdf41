"""No single step of a wall clock deletes data or misdates a price."""

import random
import time
from contextlib import closing

import pytest

from fedrouter.coordinator import clocks
from fedrouter.coordinator.late_prices import get_typical_costs
from fedrouter.coordinator.store import builds, federation, nodes, price_review, retention
from fedrouter.errors import ConflictError
from fedrouter.formats import admin_messages as api
from fedrouter.formats.federation import get_time_ms
from tests.faults.processes import create_trigger_environment
from tests.support.cluster import wait_until
from tests.support.coordinator import StoreDriver, poll_table, run_coordinator
from tests.support.samples import create_table_data

DAY_MS = 86_400_000


@pytest.mark.parametrize("seed", range(3))
def test_clock_step_deletes_no_upload_round_or_node(driver, monkeypatch, seed):
    monkeypatch.setattr(retention, "MIN_HISTORY_ROUND_COUNT", 1)
    rng, offset_ms = random.Random(seed), 0
    driver.add_firms(x=800, y=100)
    driver.run(federation.change_settings, api.SettingsChange(retained_round_count=1, history_days=4))
    first_round_id = driver.publish_round().round_id
    driver.run(nodes.record_polls, [nodes.NodePoll("y", "node", "id", "digest", None, driver.now_ms)])
    for day in range(1, 10):
        step_ms = rng.choice([0, -50 * DAY_MS, 5 * DAY_MS, 50 * DAY_MS]) - offset_ms
        driver.now_ms, offset_ms = driver.now_ms + step_ms, offset_ms + step_ms
        driver.advance_time(DAY_MS)
        driver.upload("x", round_id := driver.open_round())
        driver.seal_round()
        assert len(driver.run(builds.read_build_input, round_id).reusable_uploads) == (day < 4)
        driver.run(builds.publish_round, round_id, create_table_data(), {})
        while driver.run(retention.delete_expired_uploads):
            pass
        while driver.run(retention.find_history_start):
            driver.run(retention.delete_old_rounds)
        driver.run(nodes.delete_expired_nodes)
        assert len(driver.list_stored_uploads(first_round_id, "y")) == (day < 4)
        assert len(driver.list_tables()) == min(day + 1, 6)
        assert len(driver.run(nodes.list_nodes, api.Request())) == (day <= 7)


def test_uptime_counts_once_with_several_coordinators(driver):
    timers = clocks.UptimeTimer(), clocks.UptimeTimer()
    for seconds in range(0, 700, 7):
        stored_ms = driver.run(federation.read_snapshot, None).state.uptime_ms
        assert 0.85 * 1000 * seconds - clocks.UPTIME_INTERVAL_MS <= stored_ms <= 1000 * seconds
        for timer in timers:
            if uptime_ms := timer.measure_uptime_ms(stored_ms, seconds):
                driver.run(retention.record_uptime, stored_ms, uptime_ms)


def test_price_applies_after_a_round_that_was_sealed_with_a_fast_clock(driver):
    driver.add_firms(x=100)
    driver.now_ms += 2 * DAY_MS
    version = driver.publish_round().version
    driver.now_ms -= 2 * DAY_MS
    old_costs = driver.read_table(version)[0].compute_current_costs()[0][-1]
    for factor in (0.5, 0.25):
        driver.now_ms += 1000
        version = driver.run(price_review.set_price, api.NewPrice("a", factor)).table_version
        assert driver.read_table(version)[0].compute_current_costs()[0][-1] == pytest.approx(old_costs * [factor, 1, 1])


def test_late_price_of_another_model_keeps_a_cut_that_followed_a_seal_with_a_fast_clock(driver):
    driver.add_firms(x=100)
    driver.now_ms += 2 * DAY_MS
    version = driver.publish_round().version
    driver.now_ms -= 2 * DAY_MS
    old_cost = driver.read_table(version)[0].compute_current_costs()[0][-1][0]
    for request in (api.NewPrice("a", 0.25), api.NewPrice("b", 0.5, driver.now_ms - DAY_MS, confirm=True)):
        driver.now_ms += 1000
        version = driver.run(price_review.set_price, request).table_version
        assert driver.read_table(version)[0].compute_current_costs()[0][-1][0] == pytest.approx(0.25 * old_cost)


@pytest.fixture
def set_clock_offset(tmp_path, monkeypatch):
    """Return a function that shifts the wall clock of the coordinators that the test starts."""
    for name, value in create_trigger_environment(tmp_path / "clocks").items():
        monkeypatch.setenv(name, value)
    monkeypatch.setenv("FEDROUTER_TEST_CLOCKS_ONLY", "1")
    monkeypatch.setenv("FEDROUTER_TEST_PROCESS_NAME", "coordinator")

    def set_offset(offset_ms):
        (path := tmp_path / "clocks" / "new").symlink_to(str(offset_ms // 1000))
        path.replace(path.with_name("coordinator.clock"))

    return set_offset


def check_price_is_dated_now(admin, factor, is_dated=False):
    start_ms = get_time_ms()
    change = admin.set_model_price("a", factor, start_ms if is_dated else None).models[0].price_changes[-1]
    assert change.factor == factor and abs(change.effective_time_ms - start_ms) < clocks.MAX_CLOCK_DIFFERENCE_MS


@pytest.mark.parametrize("offset_ms", [2 * DAY_MS, -2 * DAY_MS])
def test_price_has_the_true_time_although_the_coordinators_clock_has_stepped(tmp_path, set_clock_offset, offset_ms):
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        set_clock_offset(offset_ms)
        check_price_is_dated_now(coordinator.admin, 0.5)
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        check_price_is_dated_now(coordinator.admin, 0.8)
        check_price_is_dated_now(coordinator.admin, 0.9, is_dated=True)


@pytest.mark.parametrize("is_same_machine", [False, True])
def test_undated_price_is_refused_if_the_operators_clock_has_stepped(
    tmp_path, set_clock_offset, monkeypatch, is_same_machine
):
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        set_clock_offset(2 * DAY_MS * is_same_machine)
        monkeypatch.setattr("fedrouter.http.transport.get_time_ms", lambda: get_time_ms() + 2 * DAY_MS)
        with pytest.raises(ConflictError, match="--since") as error:
            coordinator.admin.set_model_price("a", 0.5)
        assert (error.value.code, coordinator.admin.list_models()[0].price_factor) == ("ambiguous_time", 1)
        check_price_is_dated_now(coordinator.admin, 0.5, is_dated=True)


def test_running_coordinator_records_its_uptime(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text("import fedrouter.coordinator.clocks as c; c.UPTIME_INTERVAL_MS = 100")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    start_time = time.monotonic()
    with run_coordinator(tmp_path / "coordinator"), closing((driver := StoreDriver(tmp_path / "coordinator")).store):
        wait_until(lambda: driver.run(federation.read_snapshot, None).state.uptime_ms > 500)
        assert driver.run(federation.read_snapshot, None).state.uptime_ms < 1000 * (time.monotonic() - start_time)


@pytest.mark.parametrize("offset_ms", [2 * DAY_MS, -2 * DAY_MS])
def test_price_is_not_misdated_by_one_machine_that_started_with_a_wrong_clock(
    tmp_path, set_clock_offset, monkeypatch, offset_ms
):
    set_clock_offset(offset_ms)
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        admin = coordinator.admin
        poll_table(admin.add_node("edge"))
        wait_until(admin.list_nodes)
        monkeypatch.setattr("fedrouter.http.transport.get_time_ms", lambda: get_time_ms() + offset_ms)
        with pytest.raises(ConflictError, match=r"most routing nodes.*--since") as error:
            admin.set_model_price("a", 0.5)
        assert (error.value.code, admin.list_models()[0].price_factor) == ("ambiguous_time", 1)
        start_ms = get_time_ms() - 3 * DAY_MS
        assert admin.set_model_price("a", 0.5, start_ms).models[0].price_changes[-1].effective_time_ms == start_ms


def test_seal_under_a_slow_clock_has_the_time_of_its_senders_without_any_node(tmp_path, set_clock_offset):
    set_clock_offset(-2 * DAY_MS)
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        admin, start_ms = coordinator.admin, get_time_ms()
        credentials = admin.add_firm("x", 100)
        coordinator.upload(credentials, round_id := admin.open_round().round_id)
        admin.seal_round(round_id)
        assert admin.get_round(round_id).sealed_ms - start_ms >= 0


@pytest.mark.parametrize(
    ("own_offsets", "sender_offsets", "is_exact"),
    [
        pytest.param((-2, -2, -2, -2), (0, 0, 0), False, id="slow_throughout"),
        pytest.param((-2, -2, -2, -2), (0, -5, 0), False, id="slow_beside_a_slow_sender"),
        pytest.param((0, 0, 0, -2), (0, 0, 0), False, id="step_back_before_the_seal"),
        pytest.param((-2, -2, 0, 0), (0, 0, 0), True, id="corrected_during_the_round"),
        pytest.param((0, 0, 2, 0), (0, 0, 0), True, id="fast_for_one_upload"),
        pytest.param((0, 0, 0, 0), (0, 0, 2), True, id="one_fast_sender"),
    ],
)
def test_seal_follows_the_last_upload_by_the_clocks_of_most_senders(driver, own_offsets, sender_offsets, is_exact):
    """The offsets are in days. The uploads are an hour apart, and the last of `own_offsets` is that at the seal."""
    driver.add_firms(x=100, y=100, z=100)
    true_ms, round_id = driver.now_ms, driver.open_round()
    for name, own_offset, sender_offset in zip("xyz", own_offsets, sender_offsets, strict=False):
        true_ms += 3_600_000
        driver.now_ms = true_ms + own_offset * DAY_MS
        driver.upload(name, round_id, sent_ms=true_ms + sender_offset * DAY_MS)
    driver.now_ms = true_ms + own_offsets[-1] * DAY_MS
    driver.seal_round()
    assert driver.get_round(round_id).sealed_ms - true_ms == (0 if is_exact else clocks.MAX_CLOCK_DIFFERENCE_MS)


def record_node_clocks(driver, *offsets_ms, member="x"):
    polls = [
        nodes.NodePoll(member, "", str(index), "digest", None, driver.now_ms, node_time_ms=driver.now_ms + offset_ms)
        for index, offset_ms in enumerate(offsets_ms)
    ]
    driver.run(nodes.record_polls, polls)


@pytest.mark.parametrize(("firm_names", "expected_days"), [("x", 0), ("xyz", 2)])
def test_senders_move_a_seal_only_if_they_outnumber_the_members_whose_nodes_disagree(driver, firm_names, expected_days):
    driver.add_firms(**dict.fromkeys(firm_names, 100))
    round_id = driver.open_round()
    for name in firm_names:
        driver.upload(name, round_id, sent_ms=driver.now_ms + 2 * DAY_MS)
    record_node_clocks(driver, 0)
    driver.seal_round()
    assert (driver.get_round(round_id).sealed_ms - driver.now_ms) // DAY_MS == expected_days


def publish_round_with_a_sender_ahead(driver, has_node):
    """The only sender's clock is 2 days ahead of the coordinator's and the node's."""
    driver.add_firms(x=100)
    driver.upload("x", round_id := driver.open_round(), sent_ms=driver.now_ms + 2 * DAY_MS)
    if has_node:
        record_node_clocks(driver, 0)
    driver.seal_round()
    driver.run(builds.publish_round, round_id, create_table_data(), {})


def read_expected_cost(driver):
    """Return that of the model "a" in the latest table, at its present price."""
    table, _ = driver.read_table(driver.list_tables()[0].version)
    return get_typical_costs(table)["a"] * table.header.models[0].price_factor


@pytest.mark.parametrize("is_coordinator_slow", [False, True])
def test_price_cut_before_the_senders_time_of_a_seal_lowers_no_cost_without_any_node(driver, is_coordinator_slow):
    """If the coordinator was slow, the upload holds the cut. If the sender was fast, the cut follows the upload."""
    publish_round_with_a_sender_ahead(driver, has_node=False)
    start_ms, old_cost = driver.now_ms + DAY_MS, read_expected_cost(driver)
    driver.advance_time(DAY_MS + 1000)
    driver.now_ms += 2 * DAY_MS * is_coordinator_slow
    with pytest.raises(ConflictError, match="may already hold this price"):
        driver.run(price_review.set_price, api.NewPrice("a", 0.5, start_ms))
    driver.run(price_review.set_price, api.NewPrice("a", 0.5, start_ms, confirm=True))
    assert read_expected_cost(driver) == pytest.approx(old_cost, rel=1e-3)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a tie of the votes keeps the earlier time")
def test_late_price_is_refused_after_a_slow_seal_with_one_sender_and_one_slow_node(driver):
    publish_round_with_a_sender_ahead(driver, has_node=True)
    driver.now_ms += 2 * DAY_MS
    with pytest.raises(ConflictError, match="may already hold this price"):
        driver.run(price_review.set_price, api.NewPrice("a", 0.5, driver.now_ms - DAY_MS))


@pytest.mark.parametrize("has_polled_since", [False, True])
def test_late_price_is_refused_after_a_round_that_was_sealed_with_a_slow_clock(driver, has_polled_since):
    driver.add_firms(x=100)
    record_node_clocks(driver, 0, 0, -DAY_MS)
    driver.now_ms -= 2 * DAY_MS
    if has_polled_since:
        record_node_clocks(driver, 2 * DAY_MS, 2 * DAY_MS, 0)
    driver.publish_round()
    driver.now_ms += 2 * DAY_MS
    with pytest.raises(ConflictError, match="may already hold this price"):
        driver.run(price_review.set_price, api.NewPrice("a", 0.5, driver.now_ms - DAY_MS))


@pytest.mark.parametrize("offsets_ms", [(DAY_MS, 0, -DAY_MS), (DAY_MS, 0), (-DAY_MS, 0), (200_000,)])
def test_wrong_clocks_of_at_most_half_of_the_nodes_change_no_seal_or_price(driver, offsets_ms):
    driver.add_firms(x=100)
    record_node_clocks(driver, *offsets_ms)
    assert driver.get_round(driver.publish_round().round_id).sealed_ms == driver.now_ms
    change = driver.run(price_review.set_price, api.NewPrice("a", 0.5)).models[0].price_changes[-1]
    assert change.effective_time_ms == driver.now_ms


def test_wrong_clocks_of_one_members_many_nodes_change_no_seal_or_price(driver):
    driver.add_firms(x=100)
    record_node_clocks(driver, *[2 * DAY_MS] * 5)
    record_node_clocks(driver, 0, member="y")
    assert driver.get_round(driver.publish_round().round_id).sealed_ms == driver.now_ms
    assert driver.run(price_review.set_price, api.NewPrice("a", 0.5)).models[0].price_factor == 0.5


def test_operator_overrules_the_clock_of_the_only_node(driver):
    driver.add_firms(x=100)
    record_node_clocks(driver, 2 * DAY_MS)
    driver.publish_round()
    with pytest.raises(ConflictError, match=r"most routing nodes.*--confirm"):
        driver.run(price_review.set_price, api.NewPrice("a", 0.5))
    change = driver.run(price_review.set_price, api.NewPrice("a", 0.5, confirm=True)).models[0].price_changes[-1]
    assert change.effective_time_ms == driver.now_ms


@pytest.mark.parametrize(("offset_ms", "uptime_ms"), [(2 * DAY_MS, 0), (-2 * DAY_MS, 0), (-2 * DAY_MS, 3_600_000)])
def test_polls_from_before_a_corrected_clock_refuse_no_price(driver, offset_ms, uptime_ms):
    driver.add_firms(x=100)
    record_node_clocks(driver, offset_ms)
    driver.now_ms += offset_ms
    driver.advance_time(uptime_ms)
    assert driver.run(price_review.set_price, api.NewPrice("a", 0.5)).models[0].price_factor == 0.5
