"""A round that reads and loads only what is new gives the results of one that reads and loads everything."""

import itertools
import json
import os
import shutil
from collections import Counter
from contextlib import suppress
from dataclasses import replace
from unittest import mock

import msgspec
import numpy as np
import pandas as pd
import pytest

from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.evaluation.blend_sample import create_blend
from fedrouter.client.ledger import blocks
from fedrouter.client.ledger import store as ledger_store
from fedrouter.client.ledger.discarded_rows import Periods
from fedrouter.client.ledger.partial import PartialLedger
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs import fingerprints
from fedrouter.client.logs.config import Exclusions, LogConfig
from fedrouter.client.logs.firm_log import open_filtered_log
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import create_summary, update_ledger
from fedrouter.errors import InvalidLogError
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec, PriceChange
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.client_logs import create_rows, resolve_holds
from tests.support.samples import change_table, create_table_data

SPACE, MODELS = EmbeddingSpace(dimension=48), ("small", "medium", "large", "new")
DAY_MS = 86_400_000
FEEDBACK_NAMES = "2026-01-01.jsonl", "2026-01-02.jsonl"


class WholeLedgerStore(LedgerStore):
    def run_pass(self, function):
        return (ledger := self.load_ledger()), function(ledger)


class SimulatedCrashError(Exception):
    pass


class History:
    """One log in files of every format, with a ledger that is used in parts and one that is always loaded whole."""

    def __init__(self, directory, seed):
        self.rng, self.log_directory, self.files = np.random.default_rng(seed), directory / "log", {}
        self.log_directory.mkdir()
        self.stores = LedgerStore(directory / "partial"), WholeLedgerStore(directory / "whole")
        self.now_ms, self.serials, self.topic_count, self.removed_rows = 1000 * DAY_MS, itertools.count(), 3, []
        self.pool = [
            ModelSpec(name, input_price=1.0 + index, output_price=4.0) for index, name in enumerate(MODELS[:3])
        ]
        self.config = LogConfig(row_identity=[None, "query_id", "timestamp"][seed % 3], max_invalid_rows=9)
        self.settings, self.discarded_periods = ReleaseSettings(thread_count=1), ()
        self.versions, self.period_starts, self.is_table_used = [self.now_ms], (), seed % 4 > 0
        self.has_tokens, self.pass_kinds, self.cut_name = seed % 2, Counter(), None
        self.add_file(400)

    def create_rows(self, count):
        rows = create_rows(count, self.rng.integers(2**32), range(self.topic_count), MODELS, SPACE.dimension)
        return [self._create_row(rows.embedding[index].round(4).tolist(), rows.model[index]) for index in range(count)]

    def _create_row(self, embedding, model):
        serial, (quality, cost), tokens = (
            next(self.serials),
            self.rng.random(2).round(5),
            int(self.rng.integers(50, 900)),
        )
        row = {"query_id": f"query-{serial}", "model": str(model), "quality": quality, "cost": 0.001 + cost / 100}
        row |= {"timestamp": pd.Timestamp(self.now_ms - 30_000 + serial, unit="ms", tz="UTC").isoformat()}
        row |= {"embedding_space": SPACE.name, "client": f"client-{self.rng.integers(40)}"}
        row |= {"input_tokens": tokens, "output_tokens": 1000 - tokens} if self.has_tokens else {}
        return row | {"embedding": embedding}

    def choose_rows(self, count):
        rows = [row for name, rows in self.files.items() if name not in FEEDBACK_NAMES for row in rows]
        return [rows[index] for index in self.rng.integers(len(rows), size=count)]

    def list_log_names(self):
        return [name for name in self.files if name not in FEEDBACK_NAMES]

    def write_file(self, name, rows):
        self.files[name], path, frame = rows, self.log_directory / name, pd.DataFrame(rows)
        if path.suffix == ".parquet":
            frame.to_parquet(path, row_group_size=64)
        elif path.suffix == ".csv":
            frame.to_csv(path, index=False)
        else:
            path.write_text("".join(json.dumps(row) + "\n" for row in rows))

    def append_rows(self, rows, name=None):
        name = name or self.list_log_names()[-1]
        self.write_file(name, self.files.get(name, []) + rows)

    def add_file(self, size):
        self.append_rows(self.create_rows(size), f"{next(self.serials)}.{self.rng.choice(['jsonl', 'csv', 'parquet'])}")

    def append_queries(self, size):
        self.append_rows(self.create_rows(size))

    def append_to_any_file(self, size):
        self.append_rows(self.create_rows(1 + size // 10), self.rng.choice(self.list_log_names()))

    def add_topic(self, size):
        self.topic_count += 1
        self.append_queries(size)

    def ask_again(self, size):
        rows = self.choose_rows(1 + size // 5)
        keys = [{name: row[name] for name in ("query_id", "timestamp", "embedding")} for row in rows]
        self.append_rows([self._create_row(None, self.rng.choice(MODELS)) | key for key in keys])

    def add_grades(self, size):
        """Some are of logged requests, whose vectors a node has rounded."""
        rows = self.create_rows(size // 2) + self.choose_rows(3)
        for row in rows:
            row = row | {"query_id": f"decision-{next(self.serials)}"}
            embedding = (row.pop("embedding") + self.rng.normal(0, 0.006, SPACE.dimension)).round(4).tolist()
            row |= {"table_version": int(self.rng.choice(self.versions[-3:])), "embedding": embedding}
            self.append_rows([row], self.rng.choice(FEEDBACK_NAMES))

    def cut_last_line(self, size):
        for name in [name for name in self.files if not name.endswith(".parquet")][-1:]:
            self.append_rows(self.create_rows(3), name)
            os.truncate(path := self.log_directory / name, path.stat().st_size - size)

    def change_nothing(self, size):
        pass

    def change_price(self, size):
        model = self.pool[index := self.rng.integers(len(self.pool))]
        time_ms = self.now_ms if size % 3 else int(self.rng.choice(self.versions))
        changes = [change for change in model.price_changes if change.effective_time_ms < time_ms]
        self.pool[index] = msgspec.structs.replace(model, price_changes=(*changes, PriceChange(time_ms, 1 + size / 50)))

    def change_pool(self, size):
        name = MODELS[1 + size % 3]
        others = [model for model in self.pool if model.name != name]
        self.pool = others if others != self.pool else [*others, ModelSpec(name, input_price=2.0, output_price=5.0)]

    def move_period_starts(self, size):
        self.period_starts = tuple(
            sorted({*self.period_starts[size % 2 :], int(self.rng.choice(self.versions[-size:]))})
        )

    def rotate_log(self, size):
        if len(names := self.list_log_names()) > 2:
            self.removed_rows += self.files.pop(names[0])
            (self.log_directory / names[0]).unlink()

    def restore_rows(self, size):
        self.append_rows(self.removed_rows[:size])
        del self.removed_rows[:size]

    def edit_rows(self, size):
        rows = self.files[name := self.rng.choice(self.list_log_names())]
        field, count = self.rng.choice(["quality", "cost"]), size if size % 2 else len(rows)
        self.write_file(name, [row | {field: row[field] / 2} for row in rows[:count]] + rows[count:])

    def delete_rows(self, size):
        rows = self.files[name := self.rng.choice(self.list_log_names())]
        self.removed_rows += rows[1 : 2 + size // 10]
        self.write_file(name, rows[:1] + rows[2 + size // 10 :])

    def copy_values(self, size):
        pairs = zip(self.create_rows(size), self.files[self.list_log_names()[0]], strict=False)
        self.append_rows([new | {name: old[name] for name in ("model", "quality", "cost")} for new, old in pairs])

    def embed_again(self, size):
        rows = self.removed_rows[:size]
        noise = self.rng.normal(0, 0.02, (len(rows), SPACE.dimension))
        self.append_rows(
            [
                self._create_row((row["embedding"] + entry).tolist(), row["model"])
                for row, entry in zip(rows, noise, strict=True)
            ]
        )

    def answer_holds(self, size):
        for store in self.stores:
            with store.hold_lock(), store.update_ledger() as ledger:
                resolve_holds(ledger, "new" if size % 2 else "rewritten")

    def erase_client(self, size):
        for store in self.stores:
            erase_rows(store.directory, {"client": [f"client-{size % 40}"]})

    def exclude_client(self, size):
        self.config = msgspec.structs.replace(self.config, exclude=Exclusions((f"client-{size % 40}",), (), "keep"))

    def discard_period(self, size):
        self.discarded_periods = () if self.discarded_periods else ((self.versions[-2:][0], self.now_ms),)

    def change_settings(self, size):
        changes = [{"min_cell_size": 7}, {"max_age_days": 0.02}, {"max_centroid_count": 4}, {"expired_round_count": 2}]
        self.settings = replace(ReleaseSettings(thread_count=1), **changes[size % 4])

    def crash_during_round(self, size):
        """The crash precedes the commit, so the other ledger has nothing to repeat."""
        replace_file, counter = os.replace, itertools.count()

        def replace_or_crash(source, target):
            if next(counter) == size % 8 or target == self.stores[0].ledger_path:
                raise SimulatedCrashError
            replace_file(source, target)

        self.append_queries(size)
        with mock.patch("os.replace", replace_or_crash), suppress(SimulatedCrashError):
            self.summarize_log(self.stores[0])

    def open_log(self, store):
        return open_filtered_log(self.log_directory, self.config, store, store.load_header())

    def create_table(self):
        data = create_table_data(1, [model.name for model in self.pool], dimension=SPACE.dimension)
        return change_table(data, version=self.versions[-1], period_starts=self.period_starts, models=tuple(self.pool))

    def summarize_log(self, store):
        def run_pass(ledger):
            table = self.create_table() if self.is_table_used else None
            result = create_summary(
                ledger, source, "firm", self.pool, SPACE, self.settings, table, Periods(0, self.discarded_periods)
            )
            ledger.header.append_release("summary")
            self.pass_kinds[isinstance(ledger, PartialLedger)] += store is self.stores[0]
            return result

        with store.hold_lock(), suppress(InvalidLogError):
            return update_ledger(store, source := self.open_log(store), run_pass)

    def check_round(self):
        result, expected = map(self.summarize_log, self.stores)
        assert (result is None) == (expected is None)
        if result:
            assert result[1] == expected[1]
            assert_close_summaries(result[0], expected[0])
            self._check_rows()
        ledger, expected_ledger = (store.load_ledger() for store in self.stores)
        assert ledger.header.holds == expected_ledger.header.holds
        ledger.rows.values["segment"] = expected_ledger.rows.values["segment"]
        for name, array in ledger.get_arrays().items():
            expected_values = getattr(expected_ledger, name).values
            for field in array.values.dtype.names or [slice(None)]:
                np.testing.assert_array_equal(array.values[field], expected_values[field], f"{name}.{field}")
        self.now_ms += 120_000
        self.versions.append(self.now_ms - 60_000)

    def _check_rows(self):
        """The ledger's rows and the blend are those of a full read."""
        store, table = self.stores[0], RoutingTable(self.create_table())
        batches = self.open_log(store).read_segments((ledger := store.load_ledger()).header.models, SPACE, None)
        quality = np.concatenate([batch.quality for _, batch in batches]).astype(np.float32)
        np.testing.assert_array_equal(np.sort(ledger.rows.values["quality"]), np.sort(quality))
        (source := self.open_log(store)).enable_stored_totals()
        assert create_blend(source, table, 200).digest == create_blend(self.open_log(store), table, 200).digest


def assert_close_summaries(summary, expected):
    for name in ("centroids", "sizes", "counts", "quality_sums", "cost_sums"):
        np.testing.assert_allclose(getattr(summary, name), getattr(expected, name), 1e-12, err_msg=name)
    for name in summary.period_sums.dtype.names:
        np.testing.assert_allclose(summary.period_sums[name], expected.period_sums[name], 1e-12, 1e-12, err_msg=name)


ORDINARY_STEPS = [
    *("append_queries", "append_to_any_file", "add_file", "add_topic", "ask_again", "add_grades", "cut_last_line"),
    *("change_nothing", "change_price", "move_period_starts", "crash_during_round"),
]
RARE_STEPS = [
    *("change_pool", "rotate_log", "rotate_log", "restore_rows", "edit_rows", "delete_rows", "copy_values"),
    *("embed_again", "answer_holds", "erase_client", "exclude_client", "discard_period", "change_settings"),
]


@pytest.fixture
def create_history(tmp_path, monkeypatch):
    monkeypatch.setattr(ledger_store, "BLOCK_SIZE", 8192)
    monkeypatch.setattr(blocks, "_MAX_TAIL_SIZE", 4096)
    monkeypatch.setattr(fingerprints, "MIN_FILE_AGE_NS", 10**7)
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)

    def create_history(seed):
        history = History(tmp_path, seed)
        for module in ("summarize.summarizer", "ledger.state", "ledger.holds"):
            monkeypatch.setattr(f"fedrouter.client.{module}.get_time_ms", lambda: history.now_ms)
        history.check_round()
        return history

    return create_history


@pytest.mark.parametrize("seed", range(int(os.environ.get("FEDROUTER_HISTORY_COUNT", 6))))
def test_partial_ledger_gives_the_results_of_the_whole_one(create_history, seed):
    history = create_history(seed)
    for _ in range(24):
        step = history.rng.choice(RARE_STEPS if history.rng.random() < 0.25 else ORDINARY_STEPS)
        print(step)
        getattr(history, step)(int(history.rng.integers(1, 80)))
        history.check_round()
    print(history.pass_kinds)
    assert history.pass_kinds[True]


@pytest.mark.parametrize("seed", [0, 1, 2])
def test_ordinary_rounds_load_a_part_and_read_only_new_rows(create_history, seed):
    history = create_history(seed)
    history.append_rows(history.create_rows(50), "0.jsonl")
    history.append_rows(history.create_rows(50), "0.csv")
    history.pool.append(ModelSpec("new"))
    for _ in range(2):
        history.check_round()
    history.pass_kinds.clear()
    for name in ("0.jsonl", "0.csv", "0.jsonl"):
        history.append_rows(history.create_rows(7), name)
        history.change_price(1)
        history.pool.append(ModelSpec(f"unused-{len(history.pool)}"))
        assert history.summarize_log(history.stores[0])[1].read_row_count == 7
        history.now_ms += 120_000
    first, second = (history.summarize_log(history.stores[0])[0] for _ in range(2))
    assert replace(first, ledger_sequence=0).to_bytes() == replace(second, ledger_sequence=0).to_bytes()
    assert history.pass_kinds == {True: 5}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="these changes need all records in memory")
@pytest.mark.parametrize("step", ["rotate_log", "erase_client", "edit_rows"])
def test_rotation_erasure_or_edit_does_not_load_the_whole_ledger(create_history, step):
    history = create_history(1)
    if step == "rotate_log":
        history.add_file(10)
        history.add_file(10)
        history.check_round()
    with mock.patch.object(history.stores[0], "load_ledger", wraps=history.stores[0].load_ledger) as load_ledger:
        getattr(history, step)(21)
        history.summarize_log(history.stores[0])
    assert load_ledger.call_count == 0


@pytest.mark.parametrize("suffix", ["jsonl", "csv"])
def test_invalid_row_after_the_part_that_was_read_has_its_number_in_the_file(create_history, suffix):
    (history := create_history(0)).config = LogConfig()
    history.append_rows(history.create_rows(10), f"0.{suffix}")
    history.check_round()
    history.append_rows([row | {"quality": 7.0, "model": "small"} for row in history.create_rows(1)], f"0.{suffix}")
    with pytest.raises(InvalidLogError, match=rf"0\.{suffix}:{11 + (suffix == 'csv')}: quality is outside"):
        source = history.open_log(store := history.stores[0])
        store.run_pass(lambda ledger: create_summary(ledger, source, "firm", history.pool, SPACE, history.settings))


def test_near_copies_without_ids_are_held_in_a_partial_pass(create_history):
    history = create_history(0)
    history.check_round()
    history.pass_kinds.clear()
    embedding = np.array(history.create_rows(1)[0]["embedding"])
    for _ in range(4):
        copies = embedding + history.rng.normal(0, 0.14 / np.sqrt(SPACE.dimension), (6, SPACE.dimension))
        rows = [history._create_row(copy.tolist(), "small") | {"query_id": None} for copy in copies]
        history.append_rows(history.create_rows(5) + rows, "0.jsonl")
        history.check_round()
    assert [hold.cause for hold in history.stores[0].load_header().holds] == ["near_copies"] * 4
    assert +history.pass_kinds == {True: 4}
    history.answer_holds(1)
    history.check_round()


def test_edit_that_keeps_the_size_and_the_modification_time_is_read(create_history):
    history = create_history(0)
    history.append_rows([row | {"quality": 0.25, "model": "small"} for row in history.create_rows(9)], "0.jsonl")
    with mock.patch.object(fingerprints, "MIN_FILE_AGE_NS", 0):
        history.check_round()
    shutil.copy2(path := history.log_directory / "0.jsonl", backup := path.with_name(".backup"))
    path.write_text(path.read_text().replace('"quality": 0.25', '"quality": 0.75'))
    shutil.copystat(backup, path)
    assert history.summarize_log(history.stores[0])[1].read_row_count == 9
