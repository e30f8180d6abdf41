"""What a replaced token and a removed firm leave behind."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedrouter.coordinator.rounds import build_worker
from fedrouter.coordinator.store import builds, federation, members, tables
from fedrouter.errors import ConflictError, InvalidInputError
from fedrouter.formats import admin_messages as api
from tests.support.cluster import wait_until
from tests.support.coordinator import get_caller
from tests.support.samples import create_table_data


def remove_firm(driver, name):
    driver.run(members.remove_member, api.MemberName("firm", name))


def add_node(driver, digest, firm):
    driver.run(members.add_members, api.NewMembers((api.NewMember("node", "edge", digest, firm=firm),)))


@pytest.mark.parametrize("grace_seconds", [0, 60])
@pytest.mark.parametrize("last_digest", ["1" * 64, "2" * 64], ids=["same token", "new token"])
def test_grace_period_limits_every_earlier_token(driver, grace_seconds, last_digest):
    driver.add_firms(x=100)
    driver.run(members.replace_token, api.NewToken("firm", "x", "1" * 64))
    driver.run(members.replace_token, api.NewToken("firm", "x", last_digest, grace_seconds))
    assert (get_caller("x").token_digest in driver.run(federation.read_snapshot, None).callers) == (grace_seconds > 0)
    driver.now_ms += 1000 * grace_seconds
    callers = driver.run(federation.read_snapshot, None).callers
    assert [digest for digest, caller in callers.items() if caller.name == "x"] == [last_digest]


def test_token_without_a_grace_period_is_refused_by_a_coordinator_whose_clock_is_behind(driver):
    driver.add_firms(x=100)
    driver.run(members.replace_token, api.NewToken("firm", "x", "1" * 64, 0))
    driver.now_ms -= 30_000
    assert get_caller("x").token_digest not in driver.run(federation.read_snapshot, None).callers


def test_node_cannot_belong_to_a_removed_firm(driver):
    driver.add_firms(x=100)
    add_node(driver, "1" * 64, "x")
    remove_firm(driver, "x")
    with pytest.raises(InvalidInputError, match="must be enrolled"):
        add_node(driver, "2" * 64, "x")
    add_node(driver, "2" * 64, None)
    driver.add_firms(y=100)
    driver.run(members.add_members, api.NewMembers((api.NewMember("firm", "x", "3" * 64, 1),)))
    remove_firm(driver, "x")
    assert "2" * 64 in driver.run(federation.read_snapshot, None).callers


def test_build_is_repeated_without_the_previous_table_if_a_firm_is_removed_meanwhile(driver, monkeypatch):
    driver.add_firms(x=100, y=10)
    build_worker.finish_round(driver.store, driver.seal_full_round())
    round_id = driver.open_round()
    driver.upload("x", round_id)
    driver.seal_round()
    build_table_data, previous_tables = build_worker.build_table_data, []

    def build_during_removal(summaries, models, previous, **options):
        if not previous_tables:
            remove_firm(driver, "y")
        previous_tables.append(previous)
        return build_table_data(summaries, models, previous, **options)

    monkeypatch.setattr(build_worker, "build_table_data", build_during_removal)
    version = build_worker.finish_round(driver.store, round_id).version
    assert [previous is None for previous in previous_tables] == [False, True]
    assert driver.run(builds.read_build_input, driver.seal_full_round()).previous.header.version == version


def test_republishing_does_not_bring_back_the_evidence_of_a_removed_firm(driver):
    driver.add_firms(x=100)
    before_joining = driver.publish_round()
    driver.add_firms(y=100)
    with_firm = driver.publish_round()
    remove_firm(driver, "y")
    # The table in force holds that evidence too, so a rollback is still possible.
    driver.run(tables.republish_table, api.TableSelector(with_firm.version))
    repriced_version = driver.run(tables.set_price, api.NewPrice("a", 2)).table_version
    round_id = driver.seal_full_round()
    assert driver.run(builds.read_build_input, round_id).previous is None
    without_firm = driver.run(builds.publish_round, round_id, create_table_data(), {})
    for version in (with_firm.version, repriced_version):
        with pytest.raises(ConflictError, match="removed firm='y'"):
            driver.run(tables.republish_table, api.TableSelector(version))
    driver.run(tables.republish_table, api.TableSelector(before_joining.version))
    with pytest.raises(ConflictError, match="removed firm='y'"):
        driver.run(tables.republish_table, api.TableSelector(with_firm.version))
    driver.run(tables.republish_table, api.TableSelector(without_firm.version))


def test_build_worker_forgets_the_uploads_of_a_refused_round(driver):
    driver.add_firms(x=100, y=900)
    summaries, stop_event = {}, threading.Event()
    with ThreadPoolExecutor(1) as executor:
        executor.submit(build_worker.prefetch_summaries, driver.store, summaries, stop_event)
        try:
            for _ in range(2):
                digest = driver.upload("x", driver.open_round()).upload_digest
                wait_until(lambda digest=digest: digest in summaries)
                assert driver.seal_round().state == "refused"
        finally:
            stop_event.set()
    assert list(summaries) == [digest]


def test_each_removal_bars_only_the_tables_of_its_own_firm(driver):
    driver.add_firms(a=100, x=100)
    with_x = api.TableSelector(driver.publish_round().version)
    remove_firm(driver, "x")
    with_neither = api.TableSelector(driver.publish_round().version)
    driver.add_firms(y=100)
    driver.publish_round()
    remove_firm(driver, "y")
    with pytest.raises(ConflictError, match="removed firm='x'"):
        driver.run(tables.republish_table, with_x)
    driver.publish_round()
    driver.run(tables.republish_table, with_neither)


@pytest.mark.parametrize("later_removals", ["", "y", "z"])
def test_table_from_before_a_removal_stays_barred_after_the_firm_returns(driver, later_removals):
    driver.add_firms(x=900, y=100, z=100)
    with_firm = driver.publish_round()
    remove_firm(driver, "y")
    without_firm = driver.publish_round()
    driver.run(members.add_members, api.NewMembers((api.NewMember("firm", "y", "1" * 64, 100),)))
    for name in later_removals:
        remove_firm(driver, name)
    with pytest.raises(ConflictError, match="removed firm='y'"):
        driver.run(tables.republish_table, api.TableSelector(with_firm.version))
    driver.run(tables.republish_table, api.TableSelector(without_firm.version))
