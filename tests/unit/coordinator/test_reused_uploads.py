"""Which earlier uploads represent absent firms in a table."""

import random

import pytest
import sqlalchemy

from fedrouter.coordinator.rounds import build_worker
from fedrouter.coordinator.store import builds, embedders, federation, members, retention, rounds, schema
from fedrouter.coordinator.store.transactions import procedure
from fedrouter.formats import admin_messages as api
from fedrouter.formats.federation import EmbeddingSpace
from tests.support.samples import create_table_data

DAY_MS = 86_400_000


@pytest.fixture
def first_round_id(driver):
    """`x` alone has enough coverage."""
    driver.add_firms(x=800, y=100, z=100)
    return driver.publish_round().round_id


def build_round(driver, *names, **settings):
    """Return the reused uploads' rounds by firm ID, after checking the table and the coverage against the manifest."""
    round_id = driver.open_round()
    for name in names:
        driver.upload(name, round_id, **settings)
    driver.seal_round()
    header = driver.read_table(build_worker.finish_round(driver.store, round_id).version)[0].header
    manifest, report = driver.run(rounds.get_manifest, api.RoundSelector()), driver.get_round()
    assert header.manifest_digest == manifest.manifest_digest
    assert header.firm_count == len(manifest.uploads) + len(manifest.reused_uploads)
    assert report.credited_weight == sum(800 if name == "x" else 100 for name in names)
    while driver.run(retention.delete_expired_uploads):
        pass
    return {entry.firm_id: entry.round_id for entry in manifest.reused_uploads}


@pytest.mark.parametrize(("interval_ms", "expected_count"), [(0.7 * DAY_MS, 5), (7 * DAY_MS, 3)])
def test_upload_is_reused_for_four_days_or_three_rounds(driver, first_round_id, interval_ms, expected_count):
    for expected in [{"z": first_round_id}] * expected_count + [{}]:
        driver.advance_time(int(interval_ms))
        assert build_round(driver, "x", "y") == expected
    assert driver.list_stored_uploads(first_round_id, "x", "y", "z") == []


def test_nothing_is_kept_or_reused_without_retained_rounds(driver, first_round_id):
    driver.run(federation.change_settings, api.SettingsChange(retained_round_count=0))
    assert build_round(driver, "x") == {}
    assert driver.list_stored_uploads(first_round_id, "x", "y", "z") == []


def test_upload_below_raised_floors_is_not_reused(driver, first_round_id):
    driver.run(federation.change_settings, api.SettingsChange(min_cell_size=40))
    assert build_round(driver, "x", models=("a", "b")) == {}


def test_upload_of_another_embedding_space_is_not_reused(driver, first_round_id):
    driver.run(embedders.change_embedder, api.NewEmbeddingSpace(EmbeddingSpace(dimension=32)))
    assert build_round(driver, "x", dimension=32) == {}


def test_damaged_upload_is_not_reused_and_prevents_no_table(driver, first_round_id):
    @procedure("exclusive")
    def damage_upload(transaction):
        transaction.execute(sqlalchemy.update(schema.upload_contents).filter_by(firm_id="y").values(content=b"damaged"))

    driver.run(damage_upload)
    assert build_round(driver, "x") == {"z": first_round_id}


@pytest.mark.parametrize("change_member", [members.revoke_member, members.remove_member])
def test_firm_that_leaves_during_the_build_is_not_reused(driver, first_round_id, monkeypatch, change_member):
    def change_member_and_build(*arguments, **options):
        monkeypatch.undo()
        driver.run(change_member, api.MemberName("firm", "y"))
        return build_worker.build_table_data(*arguments, **options)

    monkeypatch.setattr(build_worker, "build_table_data", change_member_and_build)
    assert build_round(driver, "x") == {"z": first_round_id}


@pytest.mark.parametrize("seed", range(4))
def test_exactly_the_latest_retained_upload_of_each_absent_active_firm_is_reusable(driver, seed):
    rng, active_names = random.Random(seed), set("abcdef")
    driver.add_firms(**dict.fromkeys(sorted(active_names), 100))
    latest_uploads, discarded_ids, reuse_count = {}, set(), 0
    for index in range(25):
        driver.advance_time(rng.choice([1000, DAY_MS // 2, 3 * DAY_MS]))
        round_id = driver.open_round()
        for name in rng.sample(sorted(active_names), rng.randrange(len(active_names))):
            driver.upload(name, round_id)
            latest_uploads[name] = round_id, index, driver.now_ms
        if len(active_names) > 3 and rng.random() < 0.15:
            active_names.remove(name := rng.choice(sorted(active_names)))
            driver.run(members.revoke_member, api.MemberName("firm", name))
        expected = {
            name: upload_round_id
            for name, (upload_round_id, upload_index, time_ms) in latest_uploads.items()
            if name in active_names and upload_round_id not in {*discarded_ids, round_id}
            if index - upload_index <= 3 or driver.now_ms - time_ms < 4 * DAY_MS
        }
        uploads = driver.run(builds.read_build_input, round_id).reusable_uploads
        assert sorted((entry.firm_id, entry.round_id) for entry in uploads) == sorted(expected.items())
        reuse_count += len(uploads)
        if rng.random() < 0.2:
            driver.run(rounds.cancel_round, api.RoundSelector())
            discarded_ids.add(round_id)
        elif driver.seal_round().state == "sealed":
            driver.run(builds.publish_round, round_id, create_table_data(), {})
        if rng.random() < 0.7:
            driver.run(retention.delete_expired_uploads)
    assert reuse_count > 10
