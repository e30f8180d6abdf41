"""Held rounds and rollbacks in the store."""

import pytest
from sqlalchemy import update

from fedrouter.coordinator.backup import back_up_coordinator
from fedrouter.coordinator.rounds import build_worker
from fedrouter.coordinator.store import (
    builds,
    change_log,
    federation,
    members,
    price_review,
    recovery,
    review,
    rounds,
    tables,
)
from fedrouter.coordinator.store.schema import table_origins
from fedrouter.coordinator.store.transactions import procedure
from fedrouter.errors import ConflictError, NotFoundError
from fedrouter.formats import admin_messages as api
from tests.support.samples import create_table_data


@pytest.fixture
def first_version(driver):
    driver.add_firms(x=800, y=100, z=100)
    return driver.publish_round().version


@pytest.fixture
def held_round_id(driver, first_version):
    driver.run(builds.hold_round, round_id := driver.seal_full_round(), "quality fell", {"y": "inverted"})
    return round_id


def get_status(driver):
    return driver.run(federation.get_status, api.Request())


def test_held_round_waits_whatever_the_schedule_and_late_builds_do(driver, first_version, held_round_id):
    driver.run(federation.set_schedule, api.ScheduleChange(api.Schedule(1, 1)))
    assert driver.run(rounds.advance_round, rounds.RoundAge(held_round_id, 1e9)) is None
    assert not driver.run(builds.claim_build, held_round_id, "owner")
    assert driver.run(builds.publish_round, held_round_id, create_table_data(), {}) is None
    report = driver.seal_round()
    assert (report.state, report.hold_reason, report.finished_ms) == ("held", "quality fell", None)
    assert report.flagged_firms == (api.FlaggedFirm("y", "inverted"),)
    assert get_status(driver).latest_table.version == first_version


def test_approval_applies_the_pool_prices_and_revocations_of_its_moment(driver, held_round_id):
    sealed_ms = driver.get_round().sealed_ms
    driver.now_ms += 1000
    driver.run(tables.retire_model, api.ModelSelector("c"))
    driver.run(tables.set_price, api.NewPrice("a", 1.2))
    driver.run(members.revoke_member, api.MemberName("firm", "y"))
    driver.run(review.approve_round, api.RoundSelector())
    driver.run(builds.hold_round, held_round_id, "from a build that began before the approval", {})
    header = driver.read_table(build_worker.finish_round(driver.store, held_round_id).version)[0].header

    assert [(model.name, model.price_factor) for model in header.models] == [("a", 1.2), ("b", 1)]
    assert (header.firm_count, driver.get_round().sealed_ms) == (2, sealed_ms)


def test_approval_needs_the_coverage_without_revoked_firms(driver, held_round_id):
    driver.run(members.revoke_member, api.MemberName("firm", "x"))
    with pytest.raises(ConflictError, match="coverage is 20%"):
        driver.run(review.approve_round, api.RoundSelector())
    assert driver.get_round().state == "held"


def test_revocation_between_approval_and_build_refuses_the_round(driver, first_version, held_round_id):
    driver.run(review.approve_round, api.RoundSelector())
    driver.run(members.revoke_member, api.MemberName("firm", "x"))
    assert build_worker.finish_round(driver.store, held_round_id) is None
    assert "coverage is 20%" in driver.get_round().refusal_reason
    assert driver.list_tables()[0].version == first_version


@pytest.mark.parametrize(("age_ms", "expected_count"), [(None, 1), (500, 1), (5000, 0)])
@pytest.mark.parametrize("is_retired", [False, True])
def test_upload_is_not_reused_after_a_correction_of_its_prices(driver, is_retired, age_ms, expected_count):
    driver.add_firms(small=10, large=800)
    driver.upload("small", driver.open_round())
    assert driver.seal_round().state == "refused"
    if is_retired:
        driver.run(tables.retire_model, api.ModelSelector("a"))
    driver.now_ms += 1000
    driver.run(tables.set_price, api.NewPrice("a", 3.0, effective_time_ms=age_ms and driver.now_ms - age_ms))
    assert len(driver.run(builds.read_build_input, driver.open_round()).reusable_uploads) == expected_count


def test_upload_is_not_reused_after_a_rollback_of_its_prices(driver, first_version):
    driver.now_ms += 1000
    driver.run(tables.set_price, api.NewPrice("a", 0.25))
    driver.publish_round()
    driver.now_ms += 1000
    driver.run(review.roll_back_table, api.Rollback(first_version))
    assert driver.run(builds.read_build_input, driver.open_round()).reusable_uploads == []


def test_rejected_uploads_are_never_reused_and_the_decision_is_final(driver, held_round_id):
    assert "quality fell" in driver.run(review.reject_round, api.Rejection()).refusal_reason
    with pytest.raises(ConflictError, match="state=refused, expected held"):
        driver.run(review.approve_round, api.RoundSelector())
    assert driver.run(builds.read_build_input, driver.open_round()).reusable_uploads == []
    assert get_status(driver).discarded_periods == ()


def test_held_uploads_are_not_reused_after_a_rollback_has_ended_their_round(driver, first_version, held_round_id):
    driver.run(review.roll_back_table, api.Rollback(first_version))
    assert driver.get_round(held_round_id).state == "refused"
    assert driver.run(builds.read_build_input, driver.open_round()).reusable_uploads == []


def test_table_in_force_is_the_reference_after_a_firm_is_removed(driver, first_version):
    driver.run(members.remove_member, api.MemberName("firm", "y"))
    build_input = driver.run(builds.read_build_input, driver.seal_full_round())
    assert (build_input.previous, build_input.reference.header.version) == (None, first_version)


@pytest.mark.parametrize("discard_periods", [False, True])
def test_rollback_restores_estimates_and_prices_but_no_retired_model(driver, first_version, discard_periods):
    driver.now_ms += 1000
    driver.run(tables.set_price, api.NewPrice("a", 1.2))
    driver.publish_round(seed=1)
    driver.run(tables.retire_model, api.ModelSelector("c"))
    driver.open_round()
    record = driver.run(review.roll_back_table, api.Rollback(first_version, discard_periods))
    old, new = (driver.read_table(version)[0] for version in (first_version, record.version))

    assert new.header.models == old.header.models[:2] == get_status(driver).models
    for name in ("quality_scores", "costs"):
        assert getattr(new.arrays, name).tolist() == getattr(old.arrays, name)[:, :2].tolist()
    assert driver.get_round().state == "refused"
    assert get_status(driver).discarded_periods == ((first_version, record.version),) * discard_periods
    assert len(driver.run(builds.read_build_input, driver.open_round()).reusable_uploads) == 3 * (not discard_periods)


def test_discarded_period_of_a_table_that_names_no_build_starts_at_that_table(driver, first_version):
    """Release 0.3.4 recorded no build for an adopted table."""

    @procedure("exclusive")
    def clear_builds(transaction):
        transaction.execute(update(table_origins).values(built_version=0))

    driver.run(clear_builds)
    driver.publish_round(seed=1)
    record = driver.run(review.roll_back_table, api.Rollback(first_version, discard_periods=True))
    assert get_status(driver).discarded_periods == ((first_version, record.version),)


def test_rollback_restores_the_price_of_a_retired_model(driver, first_version):
    driver.now_ms += 1000
    driver.run(tables.set_price, api.NewPrice("c", 10.0))
    driver.run(tables.retire_model, api.ModelSelector("c"))
    driver.run(review.roll_back_table, api.Rollback(first_version))
    (model,) = driver.run(builds.read_build_input, driver.open_round()).state.retired_models
    assert (model.name, model.price_factor) == ("c", 1)


def test_refit_keeps_the_tables_so_far_out_of_the_next_build_only(driver, first_version):
    round_id = driver.seal_full_round()
    removal_round_id = driver.run(builds.read_build_input, round_id).state.removal_round_id
    driver.run(review.request_refit, api.Request())
    with pytest.raises(builds.StaleBuildError):
        driver.run(builds.publish_round, round_id, create_table_data(), {}, removal_round_id)
    assert driver.run(builds.read_build_input, round_id).previous is None
    version = driver.run(builds.publish_round, round_id, create_table_data(), {}).version
    assert driver.run(builds.read_build_input, driver.open_round()).previous.header.version == version


def test_refused_rollback_changes_nothing(driver, first_version):
    driver.run(members.remove_member, api.MemberName("firm", "y"))
    driver.run(tables.set_price, api.NewPrice("a", 1.2))
    driver.publish_round(seed=1)
    status = get_status(driver)
    for version, error_type in ((first_version, ConflictError), (1, NotFoundError)):
        with pytest.raises(error_type, match=f"version={version}"):
            driver.run(review.roll_back_table, api.Rollback(version, discard_periods=True))
    assert get_status(driver) == status


@pytest.mark.parametrize("is_returned_late", [False, True])
@pytest.mark.parametrize("is_rollback", [False, True])
def test_restore_keeps_the_choice_of_a_table_that_no_node_holds(
    driver, open_driver, tmp_path, first_version, is_rollback, is_returned_late
):
    driver.publish_round(seed=1)
    back_up_coordinator(driver.directory, tmp_path / "backup")
    if is_rollback:
        driver.run(review.roll_back_table, api.Rollback(first_version))
    else:
        driver.run(tables.republish_table, api.TableSelector(first_version))
    restored = open_driver(tmp_path / "backup", driver.now_ms + 1000)
    if is_returned_late:
        restored.run(recovery.recover_store, api.Request())
    restored.run(recovery.adopt_changes, driver.run(change_log.read_admin_change_log).changes)
    if not is_returned_late:
        restored.run(recovery.recover_store, api.Request())

    def read_scores(version=None):
        return restored.read_table(version or restored.list_tables()[0].version)[0].arrays.quality_scores.tolist()

    assert read_scores() == read_scores(first_version)
    later_version = restored.publish_round(seed=2).version
    restored.run(recovery.recover_store, api.Request())
    assert read_scores() == read_scores(later_version) != read_scores(first_version)


def test_restore_keeps_a_refit(driver, open_driver, tmp_path, first_version):
    back_up_coordinator(driver.directory, tmp_path / "backup")
    driver.run(review.request_refit, api.Request())
    restored = open_driver(tmp_path / "backup", driver.now_ms + 1000)
    restored.run(recovery.adopt_changes, driver.run(change_log.read_admin_change_log).changes)
    restored.run(recovery.recover_store, api.Request())
    assert restored.run(builds.read_build_input, restored.open_round()).previous is None


def test_floors_do_not_change_during_a_hold(driver, held_round_id):
    with pytest.raises(ConflictError, match=f"round_id={held_round_id} is still held"):
        driver.run(federation.change_settings, api.SettingsChange(min_cell_size=10))
    assert get_status(driver).min_cell_size == 5


def test_history_lists_decisions_on_rounds_and_tables(driver, first_version, held_round_id):
    driver.run(review.reject_round, api.Rejection())
    driver.run(builds.hold_round, round_id := driver.seal_full_round(), "quality fell", {})
    driver.run(review.approve_round, api.RoundSelector())
    driver.run(review.roll_back_table, api.Rollback(first_version))
    assert [entry.command for entry in driver.run(change_log.list_history, api.Page(3))] == [
        f"restore-table version={first_version}",
        f"approve-round round_id={round_id}",
        f"reject-round round_id={held_round_id}",
    ]


@pytest.mark.parametrize(
    ("target", "create_request"),
    [
        (price_review.set_price, lambda **fields: api.NewPrice("a", 10.0, **fields)),
        (price_review.add_model, lambda **fields: api.NewModel("d", input_price=9, output_price=1, **fields)),
    ],
)
def test_store_refuses_an_implausible_price_unless_it_is_confirmed(driver, first_version, target, create_request):
    status = get_status(driver)
    with pytest.raises(ConflictError, match=r"of the traffic.*Nothing has changed"):
        driver.run(target, create_request())
    assert get_status(driver) == status
    assert driver.run(target, create_request(confirm=True)).table_version > first_version
