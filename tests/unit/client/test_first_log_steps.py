"""A first log that is summarized in steps has the records of one pass, and a step that fails leaves nothing."""

import errno
import itertools
import os
import shutil
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.ledger.state import NO_INDEX, WithholdReason
from fedrouter.client.ledger.steps import FirstLedger
from fedrouter.client.summarize import summarizer, totals, windows
from fedrouter.client.summarize.summarizer import create_summary
from fedrouter.errors import InvalidLogError, LedgerError
from fedrouter.formats.erasure_log import ErasureEntry
from fedrouter.formats.federation import MIN_CELL_SIZE, MIN_CENTROID_SIZE
from fedrouter.formats.identifiers import Identifier, hash_identifier
from tests.unit.client.test_incremental_rounds import (
    DAY_MS,
    FEEDBACK_NAMES,
    ORDINARY_STEPS,
    RARE_STEPS,
    SPACE,
    History,
    create_history,  # noqa: F401
)

LOG_STEPS = [
    *("append_queries", "append_to_any_file", "add_file", "add_topic", "ask_again", "add_grades", "copy_values"),
    *("change_price", "exclude_client", "discard_period"),
]
IDENTITY_FIELDS = (
    "query",
    "model",
    "previous",
    "time_ms",
    "period",
    "logged_quality",
    "logged_cost",
    "is_routed",
    "hold_id",
)


@pytest.fixture
def create_first_log(create_history, monkeypatch):  # noqa: F811
    """Return a History without a round. Its first store takes steps of 128 rows, and counts them in `step_count`."""
    monkeypatch.setattr(windows, "_MAX_WINDOW_ROW_COUNT", 64)
    monkeypatch.setattr(summarizer, "FIRST_STEP_ROW_COUNT", 256)
    monkeypatch.setattr(totals, "STEP_ROW_COUNT", 128)
    start_step = FirstLedger.start_step

    def create_first_log(seed):
        with mock.patch.object(History, "check_round"):
            history = create_history(seed)
        history.step_count = 0

        def count_step(ledger):
            history.step_count += 1
            return start_step(ledger)

        monkeypatch.setattr(FirstLedger, "start_step", count_step)
        return history

    return create_first_log


def add_dense_cloud(history):
    """Its vectors share words of their signatures with more queries than a chain of the query index holds."""
    center = np.array(history.create_rows(1)[0]["embedding"])
    for _ in range(4):
        copies = center + history.rng.normal(0, 0.1 / np.sqrt(SPACE.dimension), (40, SPACE.dimension))
        rows = [history._create_row(copy.tolist(), "small") for copy in copies]
        history.append_rows(history.create_rows(90) + rows)


def check_against_one_pass(history):
    (summary, statistics), (_, expected_statistics) = map(history.summarize_log, history.stores)
    ledger, expected = (store.load_ledger() for store in history.stores)
    for name in ("row_count", "read_row_count", "distinct_query_count", "evaluation_count"):
        assert getattr(statistics, name) == getattr(expected_statistics, name)
    assert ledger.header.holds == expected.header.holds
    assert ledger.header.segments == expected.header.segments
    assert ledger.signatures.values.tobytes() == expected.signatures.values.tobytes()
    assert ledger.rows.values.tobytes() == expected.rows.values.tobytes()
    for name in ("query_ids", "row_times", "clients_and_matters"):
        assert set(getattr(ledger, name).values.tolist()) == set(getattr(expected, name).values.tolist())
    evaluations, queries = ledger.evaluations.values, ledger.queries.values
    for name in IDENTITY_FIELDS:
        np.testing.assert_array_equal(evaluations[name], expected.evaluations.values[name], name)
    np.testing.assert_array_equal(queries["withhold_reasons"], expected.queries.values["withhold_reasons"])

    groups, cells, members = ledger.groups.values, ledger.cells.values, evaluations[evaluations["row_count"] > 0]
    np.testing.assert_array_equal(np.bincount(queries["group"][queries["group"] >= 0]), groups["size"])
    np.testing.assert_array_equal(np.bincount(members["cell"]), cells["size"])
    assert groups["size"].min() >= MIN_CENTROID_SIZE and cells["size"].min() >= MIN_CELL_SIZE
    is_sent_group, is_sent_cell = (
        (sums["first_sequence"] > 0) & (sums["end_sequence"] == 0) for sums in (groups, cells)
    )
    assert summary.sizes.sum() == groups["size"][is_sent_group].sum()
    members, entries = members[is_sent_cell[members["cell"]]], summary.list_entries()
    np.testing.assert_array_equal(np.bincount(entries["model"], entries["count"]), np.bincount(members["model"]))
    np.testing.assert_allclose(
        np.bincount(entries["model"], entries["quality"]), np.bincount(members["model"], members["quality"]), 1e-6
    )
    unsent_count = statistics.waiting_evaluation_count + sum(statistics.withheld_evaluation_counts.values())
    assert len(members) + unsent_count == len(evaluations)
    assert not queries["withhold_reasons"][evaluations["query"][evaluations["cell"] != NO_INDEX]].any()
    assert statistics.released_evaluation_count > 0.8 * expected_statistics.released_evaluation_count


@pytest.mark.parametrize("seed", range(int(os.environ.get("FEDROUTER_HISTORY_COUNT", 4))))
def test_steps_give_the_records_of_one_pass_and_later_rounds_continue(create_first_log, seed):
    history = create_first_log(seed)
    add_dense_cloud(history)
    for step in history.rng.choice(LOG_STEPS, 8):
        getattr(history, step)(int(history.rng.integers(1, 80)))
    check_against_one_pass(history)
    assert history.step_count > 1
    shutil.rmtree(history.stores[1].directory)
    shutil.copytree(*(store.directory for store in history.stores))
    for step in history.rng.choice(ORDINARY_STEPS + RARE_STEPS, 3):
        history.now_ms += 120_000
        getattr(history, step)(int(history.rng.integers(1, 80)))
        history.check_round()


def test_plain_first_log_never_loads_the_whole_ledger(create_first_log):
    history = create_first_log(0)
    add_dense_cloud(history)
    history.ask_again(80)
    with mock.patch.object(history.stores[0], "load_ledger", side_effect=AssertionError):
        row_count = history.summarize_log(history.stores[0])[1].row_count
        assert history.step_count == -(-(row_count // 64 * 64 - 256) // 128)
        history.append_queries(7)
        assert history.summarize_log(history.stores[0])[1].read_row_count < row_count


def test_feedback_in_a_later_step_finds_the_logged_row_of_its_request(create_first_log):
    (history := create_first_log(0)).append_queries(200)
    for row in history.choose_rows(150):
        embedding = (row["embedding"] + history.rng.normal(0, 0.015, SPACE.dimension)).round(4).tolist()
        fields = {"query_id": f"decision-{next(history.serials)}", "table_version": history.versions[-1]}
        history.files.setdefault(FEEDBACK_NAMES[0], []).append(row | fields | {"embedding": embedding})
    history.append_rows([], FEEDBACK_NAMES[0])
    with mock.patch.object(history.stores[0], "load_ledger", wraps=history.stores[0].load_ledger) as load_ledger:
        check_against_one_pass(history)
    assert load_ledger.call_count == 1
    assert (history.stores[0].load_ledger().queries.values["withhold_reasons"] == WithholdReason.DUPLICATE).sum() > 10


def test_hold_covers_the_rows_that_a_later_step_adds_to_its_queries(create_first_log):
    history = create_first_log(0)
    originals = [row for row in history.create_rows(80) if row["model"] == "small"]
    copies = [
        history._create_row((row["embedding"] + history.rng.normal(0, 0.02, SPACE.dimension)).tolist(), "small")
        | {"query_id": row["query_id"]}
        for row in originals
    ]
    history.append_rows(originals + copies + history.create_rows(300))
    history.append_rows([history._create_row(row["embedding"], "large") for row in copies])
    check_against_one_pass(history)
    assert history.stores[0].load_ledger().header.holds[0].evaluation_count > len(copies)


def test_first_log_after_an_erasure_takes_one_pass(create_first_log):
    history = create_first_log(0)
    history.append_queries(200)
    rows = [row for row in history.files[history.list_log_names()[0]][:30] if row["model"] == "small"]
    history.append_rows([row | {"client": "client-7", "quality": 0.5} for row in rows])
    for store in history.stores:
        store.first_erasures = [
            ErasureEntry(identifiers=frozenset([Identifier("client", hash_identifier("client", "client-7"))]))
        ]
    check_against_one_pass(history)
    assert not history.step_count
    assert history.stores[0].load_ledger().queries.values["withhold_reasons"][:30].any()


def test_key_of_two_queries_in_different_steps_is_refused(create_first_log):
    (history := create_first_log(1)).append_queries(400)
    first_row = next(row for row in history.files[history.list_log_names()[0]] if row["model"] == "small")
    history.append_rows([history.create_rows(1)[0] | {name: first_row[name] for name in ("query_id", "model")}])
    store, source = history.stores[0], history.open_log(history.stores[0])
    with pytest.raises(InvalidLogError, match="1 values of query_id each belong to several"), store.hold_lock():
        store.run_pass(lambda ledger: create_summary(ledger, source, "firm", history.pool, SPACE, history.settings))
    assert history.step_count > 1 and not list(store.directory.glob("blocks/*"))


def test_first_steps_may_have_only_rows_beyond_the_maximum_age(create_first_log):
    (history := create_first_log(0)).append_queries(300)
    history.now_ms += 3 * DAY_MS
    history.append_queries(600)
    history.settings = replace(history.settings, max_age_days=1)
    with mock.patch.object(history.stores[0], "load_ledger", wraps=history.stores[0].load_ledger) as load_ledger:
        check_against_one_pass(history)
    assert history.step_count > 3 and load_ledger.call_count == 1


def test_full_disk_at_any_write_leaves_no_block_and_the_same_summary(create_first_log):
    history, replace_file = create_first_log(1), os.replace
    history.append_queries(100)
    store, expected = history.stores[0], history.summarize_log(history.stores[0])[0].to_bytes()
    for write_count in itertools.count(0, 5):
        shutil.rmtree(store.directory)
        counter = itertools.count(-write_count)

        def replace_or_fail(source, target, counter=counter):
            if next(counter) >= 0:
                raise OSError(errno.ENOSPC, "No space left on device")
            replace_file(source, target)

        try:
            with mock.patch("os.replace", replace_or_fail):
                history.summarize_log(store)
            break
        except OSError:
            assert not store.ledger_path.exists() and not list(store.directory.glob("blocks/*"))
        assert history.summarize_log(store)[0].to_bytes() == expected
    assert write_count >= 15


def test_erasure_deletes_the_blocks_of_a_killed_first_pass(create_first_log):
    (history := create_first_log(0)).append_queries(200)
    store = history.stores[0]
    with mock.patch.object(store, "_delete_uncommitted_blocks"), mock.patch.object(store, "commit_manifest"):
        history.summarize_log(store)
    assert list(store.directory.glob("blocks/*"))
    with pytest.raises(LedgerError, match="holds no ledger"):
        erase_rows(store.directory, {"client": ["client-7"]})
    assert not list(store.directory.glob("blocks/*"))


def test_uncommitted_pass_leaves_no_block_and_deletes_those_of_a_killed_one(create_first_log):
    (history := create_first_log(0)).append_queries(200)
    store, source = history.stores[0], history.open_log(history.stores[0])
    store.write_file(orphan := store.directory / "blocks" / ("0" * 32), b"block")
    with store.hold_lock():
        store.run_pass(lambda ledger: create_summary(ledger, source, "firm", history.pool, SPACE, history.settings))
        assert list(store.directory.glob("blocks/*")) and not orphan.exists()
    assert not list(store.directory.glob("blocks/*"))
