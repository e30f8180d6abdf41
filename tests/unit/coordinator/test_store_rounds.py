"""Contract of rounds, builds and tables, on every dialect."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from sqlalchemy import update

from fedrouter.coordinator.metrics import _read_federation_metrics
from fedrouter.coordinator.rounds.build_worker import finish_round, prefetch_summaries
from fedrouter.coordinator.rounds.rules import MAX_BUILD_CLAIM_COUNT, MAX_BUILD_FAILURE_COUNT, ScheduleTimer
from fedrouter.coordinator.store import builds, federation, members, rounds, schema, tables
from fedrouter.coordinator.store.transactions import procedure
from fedrouter.errors import ConflictError, InvalidInputError, InvalidSummaryError, NotFoundError, SignatureError
from fedrouter.formats import admin_messages as api
from fedrouter.formats.federation import compute_next_identifier
from fedrouter.formats.table import NO_EVIDENCE_MARGIN, ModelChange, TableData
from tests.support.cluster import wait_until
from tests.support.coordinator import get_caller
from tests.support.samples import create_summary, create_table_data


def get_price_factors(driver, version):
    return {model.name: model.price_factor for model in driver.read_table(version)[0].header.models}


def overwrite_contents(driver, table, content):
    with driver.store.database.begin_transaction("exclusive", 20) as connection:
        connection.execute(update(table).values(content=content))


def test_migrations_create_the_declared_schema(driver):
    with driver.store.database.begin_transaction("read", 20) as connection:
        assert compare_metadata(MigrationContext.configure(connection), schema.metadata) == []


@pytest.mark.parametrize(("absent_weight", "expected_state"), [(400, "sealed"), (401, "refused")])
def test_exactly_60_percent_suffices(driver, absent_weight, expected_state):
    driver.add_firms(x=1000 - absent_weight, y=absent_weight)
    driver.upload("x", driver.open_round())
    report = driver.seal_round()
    assert (report.state, report.weight_deficit) == (expected_state, absent_weight - 400)
    assert report.missing_firms == (api.FirmWeight("y", absent_weight, 0),)


def test_credit_is_capped_at_what_the_upload_summarizes(driver):
    driver.add_firms(x=10**11)
    assert driver.upload("x", driver.open_round()).credited_weight == 800
    report = driver.seal_round()
    assert (report.state, report.partly_credited_firms) == ("refused", (api.FirmWeight("x", 10**11, 800),))


def test_opening_freezes_firms_and_weights(driver):
    driver.add_firms(x=600, y=400)
    round_id = driver.open_round()
    driver.run(members.set_weight, api.WeightChange("y", 10_000))
    driver.add_firms(late=10_000)
    with pytest.raises(ConflictError, match="next round"):
        driver.upload("late", round_id)
    with pytest.raises(ConflictError, match="still open"):
        driver.open_round()
    driver.upload("x", round_id)
    assert driver.seal_round().coverage == 0.6


def test_round_seals_at_its_deadline_and_not_at_60_percent(driver):
    driver.add_firms(x=700, y=1)
    round_id = driver.open_round(deadline_seconds=5)
    driver.upload("x", round_id)
    # The scheduler's timer decides which round is overdue, and not the wall clock.
    driver.now_ms += 86_400_000
    progress = driver.run(federation.read_snapshot, None).progress
    # The second coordinator has read the same value as the first, so its time is not counted again.
    for remaining_ms in (1, 0):
        driver.run(rounds.record_remaining_time, progress, remaining_ms)
        assert driver.run(rounds.advance_round) is None
    assert driver.get_round().deadline_ms == driver.now_ms + 1
    driver.run(rounds.record_remaining_time, driver.run(federation.read_snapshot, None).progress, 0)
    assert driver.run(rounds.advance_round).state == "sealed"


def test_round_seals_when_every_firm_that_can_upload_is_in(driver):
    driver.add_firms(x=700, y=1)
    driver.upload("x", driver.open_round())
    driver.run(members.revoke_member, api.MemberName("firm", "y"))
    assert driver.run(rounds.advance_round).state == "sealed"


def test_schedule_opens_one_round_per_interval(driver):
    driver.run(federation.set_schedule, api.ScheduleChange(api.Schedule(10, 4)))
    assert driver.run(rounds.advance_round) is None
    driver.add_firms(x=1)
    states, timer = [], ScheduleTimer()
    for index in range(6):
        progress = driver.run(federation.read_snapshot, None).progress
        age = timer.measure_age(progress, driver.now_ms, 2 * index)
        if progress:
            driver.run(rounds.record_remaining_time, progress, progress.remaining_ms - 2000)
        states += [getattr(driver.run(rounds.advance_round, age), "state", None)]
        driver.now_ms += 2000
    assert states == ["open", None, "refused", None, None, "open"]


def test_identifiers_increase_when_the_clock_goes_back(driver):
    driver.add_firms(x=100)
    first = driver.publish_round()
    driver.now_ms -= 60_000
    second = driver.publish_round()
    assert second.version > first.version
    assert second.round_id > first.round_id
    assert driver.read_table(second.version)[0].header.parent_digest == driver.read_table(first.version)[1].digest


def test_clock_catches_up_with_identifiers_that_were_an_hour_ahead():
    identifier = 3_600_000
    for now_ms in range(600_000, 7_200_001, 600_000):
        identifier = compute_next_identifier(identifier, now_ms, elapsed_ms=600_000)
    assert identifier == now_ms


def test_racing_builders_publish_one_table(driver, open_driver):
    driver.add_firms(x=100, y=100, z=100)
    round_id = driver.seal_full_round()
    stores = [driver.store, open_driver(driver.directory).store, open_driver(driver.directory).store]
    with ThreadPoolExecutor(3) as executor:
        records = [record for record in executor.map(finish_round, stores, [round_id] * 3) if record]
    assert records == driver.list_tables()
    assert [record.version for record in records] == [driver.get_round().table_version]
    manifest = driver.run(rounds.get_manifest, api.RoundSelector())
    assert driver.read_table(records[0].version)[0].header.manifest_digest == manifest.manifest_digest


def test_build_uses_prefetched_uploads_and_reads_the_later_ones(driver, monkeypatch):
    monkeypatch.setattr("fedrouter.coordinator.rounds.build_worker.PREFETCH_INTERVAL_SECONDS", 0.01)
    driver.add_firms(x=100, y=100)
    round_id = driver.open_round()
    driver.upload("x", round_id)
    prefetched, stop_event = {}, threading.Event()
    with ThreadPoolExecutor(1) as executor:
        executor.submit(prefetch_summaries, driver.store, prefetched, stop_event)
        try:
            wait_until(lambda: len(prefetched) == 1)
        finally:
            stop_event.set()
    prefetched["digest of another round"] = create_summary("z")
    overwrite_contents(driver, schema.upload_contents, b"reading this again would fail the build")
    driver.upload("y", round_id)
    driver.seal_round()
    assert driver.read_table(finish_round(driver.store, round_id, prefetched).version)[0].header.firm_count == 2


def test_build_refuses_a_damaged_upload(driver):
    driver.add_firms(x=100)
    round_id = driver.seal_full_round()
    overwrite_contents(driver, schema.upload_contents, driver.create_upload("x", round_id, seed=1).content)
    with pytest.raises(InvalidSummaryError, match="firm='x'"):
        finish_round(driver.store, round_id)
    assert driver.list_tables() == []


def test_build_lease_passes_to_another_coordinator_when_it_expires(driver):
    driver.add_firms(x=100)
    round_id = driver.seal_full_round()
    assert driver.run(builds.claim_build, round_id, "first")
    driver.now_ms += builds.BUILD_LEASE_MS - 1
    assert not driver.run(builds.claim_build, round_id, "second")
    claims = []
    for index in range(MAX_BUILD_CLAIM_COUNT):
        driver.now_ms += builds.BUILD_LEASE_MS
        claims.append(driver.run(builds.claim_build, round_id, f"owner {index}"))
    assert claims == [True] * (MAX_BUILD_CLAIM_COUNT - 1) + [False]
    assert "interrupted" in driver.get_round().refusal_reason


def test_build_lease_of_a_clock_that_was_an_hour_ahead_has_expired(driver):
    driver.add_firms(x=100)
    round_id = driver.seal_full_round()
    assert driver.run(builds.claim_build, round_id, "first")
    driver.now_ms -= 3_600_000
    assert driver.run(builds.claim_build, round_id, "second")


def test_build_that_keeps_failing_refuses_the_round(driver):
    driver.add_firms(x=100)
    round_id = driver.seal_full_round()
    for _ in range(MAX_BUILD_FAILURE_COUNT):
        assert driver.get_round().state == "sealed"
        driver.run(builds.record_build_failure, round_id, "MemoryError")
    assert driver.get_round().refusal_reason == "the build failed 3 times: MemoryError"


def test_round_open_during_pool_changes_publishes_the_current_pool(driver):
    driver.add_firms(x=100)
    first = driver.publish_round()
    round_id = driver.open_round()
    changes = [
        driver.run(tables.retire_model, api.ModelSelector("a")),
        driver.run(tables.set_price, api.NewPrice("b", 0.5)),
        driver.run(tables.add_model, api.NewModel("d")),
    ]
    assert [change.table_version - first.version for change in changes] == [3, 5, 7]
    assert get_price_factors(driver, changes[1].table_version) == {"b": 0.5, "c": 1}
    open_round = driver.read_status(get_caller("x")).open_round
    assert {model.name: model.price_factor for model in open_round.models} == {"a": 1, "b": 0.5, "c": 1}
    driver.upload("x", round_id)
    driver.seal_round()
    version = finish_round(driver.store, round_id).version
    assert get_price_factors(driver, version) == {"b": 0.5, "c": 1, "d": 1}
    assert (driver.read_table(version)[0].arrays.quality_margins[:, 2] >= NO_EVIDENCE_MARGIN).all()


def test_pool_changes_are_validated(driver):
    driver.run(tables.set_price, api.NewPrice("a", 2.0))
    for name in ("a", "b"):
        assert driver.run(tables.retire_model, api.ModelSelector(name)).table_version is None
    for target, request, error_class in (
        (tables.retire_model, api.ModelSelector("c"), ConflictError),
        (tables.add_model, api.NewModel("c"), ConflictError),
        (tables.set_price, api.NewPrice("unknown", 1.0), NotFoundError),
        (tables.set_price, api.NewPrice("c", 1.0, driver.now_ms + 1), InvalidInputError),
    ):
        with pytest.raises(error_class):
            driver.run(target, request)
    models = driver.run(tables.add_model, api.NewModel("a")).models
    assert {model.name: model.price_factor for model in models} == {"c": 1, "a": 2}


def test_republish_refuses_the_unfinished_round_and_limits_the_pool(driver):
    driver.add_firms(x=100)
    old = driver.publish_round(seed=1)
    driver.publish_round(seed=2)
    driver.run(tables.retire_model, api.ModelSelector("a"))
    round_id = driver.open_round()
    driver.upload("x", round_id, models=("b", "c"))
    driver.seal_round()
    record = driver.run(tables.republish_table, api.TableSelector(old.version))
    assert driver.run(builds.publish_round, round_id, create_table_data(), {}) is None
    assert (driver.get_round().state, driver.list_tables()[0]) == ("refused", record)
    expected_costs = driver.read_table(old.version)[0].arrays.costs[:, 1:]
    np.testing.assert_array_equal(driver.read_table(record.version)[0].arrays.costs, expected_costs)


def test_failed_republish_leaves_the_round_open(driver):
    driver.add_firms(x=100)
    version = driver.publish_round().version
    driver.open_round()
    overwrite_contents(driver, schema.routing_tables, create_table_data(version).to_bytes())
    with pytest.raises(SignatureError):
        driver.run(tables.republish_table, api.TableSelector(version))
    assert (driver.get_round().state, len(driver.list_tables())) == ("open", 1)


def test_first_build_after_a_removal_carries_nothing_over(driver):
    driver.add_firms(x=100, y=100)
    driver.publish_round()
    driver.run(members.remove_member, api.MemberName("firm", "y"))
    round_id = driver.seal_full_round()
    assert driver.run(builds.read_build_input, round_id).previous is None
    version = driver.run(builds.publish_round, round_id, create_table_data(), {"x": "inverted scores"}).version
    assert driver.get_round().flagged_firms == (api.FlaggedFirm("x", "inverted scores"),)
    assert driver.run(builds.read_build_input, driver.seal_full_round()).previous.header.version == version


def test_round_reports_new_and_earlier_model_changes(driver):
    driver.add_firms(x=100)
    data, fields = create_table_data(), {"metric": "quality", "since_version": 1, "size": -0.1, "query_share": 1}
    changes = ModelChange(model="a", detected_version=0, **fields), ModelChange(model="b", detected_version=7, **fields)
    header = msgspec.structs.replace(data.header, model_changes=changes, provisional_models=("c",))
    driver.run(builds.publish_round, driver.seal_full_round(), TableData(header, data.arrays), {})
    report = driver.get_round()
    assert [(change.model, change.is_new) for change in report.changed_models] == [("a", True), ("b", False)]
    assert report.provisional_models == ("c",)


def test_procedure_in_a_test_survives_a_stall_of_the_test_process(driver):
    @procedure("read")
    def read_after_stall(transaction):
        time.sleep(1.3)
        return transaction.state.min_cell_size

    assert driver.run(read_after_stall) == 5


def test_pool_change_does_not_reset_the_age_of_the_estimates(driver):
    driver.add_firms(x=100)
    driver.publish_round()
    driver.now_ms += 5000
    driver.run(tables.set_price, api.NewPrice("a", 2))
    values = {sample.name: sample.value for metric in driver.run(_read_federation_metrics) for sample in metric.samples}
    assert [values[f"fedrouter_coordinator_table_{name}_seconds"] for name in ("age", "round_age")] == [0, 5]
