"""No discarded row is in an upload, and each price change applies once. The oracle is the log's own values."""

import shutil
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from fedrouter import summarize_log
from fedrouter.client.ledger.discarded_rows import Periods
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.space_change import follow_embedding_space
from fedrouter.client.summarize.summarizer import create_summary
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec, PriceChange
from fedrouter.formats.summary import Summary
from tests.support.client_logs import MODELS, create_rows, summarize_rows
from tests.support.samples import change_table, create_table_data

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"
START_MS, DAY_MS, DIMENSION, COST = 1_700_000_000_000, 86_400_000, 32, 0.01


class Firm:
    """Good rows have the score 1 and faulty ones 0. A row of `small` costs about COST times the price of its time."""

    def __init__(self, monkeypatch, seed, log_kind):
        self.rng, self.log_kind, self.ledger, self.log = np.random.default_rng(seed), log_kind, Ledger(), None
        self.now_ms, self.version, self.space = START_MS, 0, EmbeddingSpace(dimension=DIMENSION)
        self.discarded_ranges, self.price_changes, self.min_cell_size = (), (), 5
        for module in ("ledger.state", "summarize.summarizer", "summarize.space_change"):
            monkeypatch.setattr(f"fedrouter.client.{module}.get_time_ms", lambda: self.now_ms)

    def append_rows(self, row_count, duration_ms, quality=1, price_factor=1):
        rows = create_rows(row_count, self.rng.integers(2**32), range(3), dimension=DIMENSION, noise=1.5)
        times_ms = self.now_ms + np.sort(self.rng.integers(1, duration_ms, row_count))
        rows = rows.replace_columns(
            quality=quality,
            cost=COST * self.rng.uniform(0.9, 1.1, row_count) * np.where(rows.model == "small", price_factor, 1),
            timestamp=times_ms if self.log_kind == "dated" else -1,
            table_version=self.version if self.log_kind == "routed" and self.version else -1,
        )
        self.log, self.now_ms = self.log + rows if self.log else rows, self.now_ms + duration_ms

    def publish_table(self):
        self.version = self.now_ms = self.now_ms + 1000

    def upload_log(self):
        pool = [ModelSpec("small", price_changes=self.price_changes), *map(ModelSpec, MODELS[1:])]
        settings = ReleaseSettings(row_identity="query_id", min_cell_size=self.min_cell_size, thread_count=1)
        table = (self.version and change_table(create_table_data(self.version, MODELS))) or None
        periods = Periods(self.version, self.discarded_ranges)
        follow_embedding_space(self.ledger, self.log, pool, self.space, settings, periods)
        # A table of the earlier space is not passed on.
        table = None if self.space.name == "second" else table
        summary, statistics = create_summary(self.ledger, self.log, "firm", pool, self.space, settings, table, periods)
        self.ledger.header.append_release("upload", round_id=self.now_ms)
        unsent_count = statistics.waiting_evaluation_count + sum(statistics.withheld_evaluation_counts.values())
        assert statistics.released_evaluation_count + unsent_count == len(set(self.log.query_id))
        return summary.list_entries()


def compute_mean_cost(entries):
    return entries["cost"][entries["model"] == 0].sum() / entries["count"][entries["model"] == 0].sum()


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("log_kind", ["dated", "undated", "routed"])
def test_no_discarded_row_is_in_an_upload_until_its_period_is_restored(monkeypatch, log_kind, seed):
    firm = Firm(monkeypatch, seed, log_kind)
    rng, is_absent, is_embedder_changed, is_floor_raised = firm.rng, seed % 2, seed % 3 == 0, seed % 4 == 1
    for row_count in (900, rng.integers(10, 300)):
        firm.append_rows(row_count, DAY_MS)
        firm.upload_log()
        firm.publish_table()
    good_version = firm.version
    for _ in range(rng.integers(1, 3)):
        firm.append_rows(rng.integers(100, 400), DAY_MS, quality=0)
        if not is_absent:
            firm.upload_log()
        firm.publish_table()
    firm.discarded_ranges = ((good_version, firm.version),)
    for index in range(3):
        if index == seed % 2:
            firm.space = EmbeddingSpace("second", DIMENSION) if is_embedder_changed else firm.space
            firm.min_cell_size += 4 * is_floor_raised
        firm.append_rows(rng.integers(100, 400), DAY_MS)
        entries = firm.upload_log()
        firm.publish_table()
        assert entries["quality"].sum() == entries["count"].sum() > 0.4 * firm.log.quality.sum()
    firm.discarded_ranges = ()
    entries = firm.upload_log()
    assert entries["count"].sum() - entries["quality"].sum() > 0.25 * np.count_nonzero(firm.log.quality == 0)


@pytest.mark.parametrize("is_absent", [False, True])
def test_discarded_repeats_of_waiting_rows_are_in_no_upload(monkeypatch, is_absent):
    firm = Firm(monkeypatch, 0, "undated")
    for row_count in (900, 200):
        firm.append_rows(row_count, DAY_MS)
        firm.upload_log()
        firm.publish_table()
    good_version, rows = firm.version, firm.log
    firm.log += rows.replace_columns(quality=0)
    firm.now_ms += DAY_MS
    if not is_absent:
        firm.upload_log()
    firm.publish_table()
    firm.discarded_ranges = ((good_version, firm.version),)
    for _ in range(2):
        firm.log += rows
        firm.append_rows(600, DAY_MS)
        entries = firm.upload_log()
        assert entries["quality"].sum() == entries["count"].sum() > 700


def test_first_log_loses_only_its_rows_from_the_discarded_table_in_force(monkeypatch):
    firm = Firm(monkeypatch, 0, "dated")
    firm.append_rows(900, DAY_MS)
    firm.publish_table()
    firm.append_rows(300, DAY_MS, quality=0)
    firm.upload_log()
    firm.discarded_ranges = ((firm.version, firm.now_ms + 1),)
    entries = firm.upload_log()
    assert entries["quality"].sum() == entries["count"].sum() > 500


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("log_kind", ["dated", "undated", "routed"])
def test_each_price_change_applies_once(monkeypatch, log_kind, seed):
    """The first log reaches back for months, and its waiting rows share cells with rows at the new prices."""
    firm = Firm(monkeypatch, seed, log_kind)
    firm.append_rows(900, 90 * DAY_MS)
    firm.upload_log()
    for factor in firm.rng.choice([0.3, 0.5, 2.0, 3.0], 2, replace=False).tolist():
        firm.publish_table()
        change, late_round_count = PriceChange(firm.now_ms, factor), firm.rng.integers(3)
        for index in range(late_round_count + 2):
            if index == late_round_count:
                firm.price_changes += (change,)
            firm.min_cell_size += 3 * (firm.rng.random() < 0.2)
            firm.append_rows(firm.rng.integers(100, 600), 3_600_000, price_factor=factor)
            entries = firm.upload_log()
            assert index < late_round_count or compute_mean_cost(entries) == pytest.approx(COST, rel=0.03)


@pytest.mark.parametrize(
    "has_price_changes",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no cell spans a price change"),
        ),
    ],
)
def test_rows_of_small_rounds_are_uploaded_once_a_large_round_follows(monkeypatch, has_price_changes):
    """Each small round has about 33 rows of `small`, which would fill six cells."""
    firm, factor = Firm(monkeypatch, 0, "dated"), 1.0
    firm.append_rows(900, DAY_MS)
    firm.upload_log()
    for row_count in [100] * 12 + [3000]:
        firm.publish_table()
        if has_price_changes and row_count == 100:
            factor += 0.1
            firm.price_changes += (PriceChange(firm.now_ms, factor),)
        firm.append_rows(row_count, DAY_MS, price_factor=factor)
        entries = firm.upload_log()
    assert entries["count"][entries["model"] == 0].sum() > 0.9 * np.count_nonzero(firm.log.model == "small")


def test_late_price_follows_uneven_traffic_within_one_upload(monkeypatch):
    firm = Firm(monkeypatch, 0, "dated")
    firm.append_rows(600, 90 * DAY_MS)
    change = PriceChange(firm.now_ms, 3.0)
    firm.append_rows(1200, DAY_MS, price_factor=3)
    firm.upload_log()
    firm.price_changes = (change,)
    assert compute_mean_cost(firm.upload_log()) == pytest.approx(COST, rel=0.03)


def test_ledger_of_release_0_4_0_opens_whole_and_takes_a_late_price_once(tmp_path):
    """It has an erasure, a hold and totals. `small` costs COST before START_MS, and three times that afterwards."""
    shutil.copytree(FIXTURE_DIRECTORY / "ledger-v6", tmp_path, dirs_exist_ok=True)
    options = {"firm_id": "firm", "state_directory": tmp_path / "state"}
    expected = Summary.from_bytes((tmp_path / "summary").read_bytes())
    summary = summarize_log(tmp_path / "logs", models=["small", "large"], **options)
    np.testing.assert_array_equal(summary.centroids, expected.centroids)
    for name in ("centroid", "model", "count", "quality", "cost"):
        np.testing.assert_allclose(summary.list_entries()[name], expected.list_entries()[name], 1e-12)
    ledger = LedgerStore(tmp_path / "state").load_ledger()
    assert [(hold.cause, hold.evaluation_count) for hold in ledger.header.holds] == [("reused_key", 10)]
    assert (ledger.queries.count, len(ledger.header.erasures)) == (312, 1)
    assert ledger.queries.values["is_anonymous"].tolist() == [0] * 160 + [1] * 152
    pool = [ModelSpec("small", price_changes=(PriceChange(START_MS, 3),)), "large"]
    entries = summarize_log(tmp_path / "logs", models=pool, **options).list_entries()
    assert compute_mean_cost(entries) == pytest.approx(COST, rel=0.03)


def test_price_that_was_entered_just_before_the_upgrade_from_release_0_3_4_applies_once(tmp_path):
    """The fixture's last pass knew only the second change, after 62 of its 120 rows."""
    shutil.copytree(FIXTURE_DIRECTORY / "ledger-v4-prices", tmp_path, dirs_exist_ok=True)
    changes = PriceChange(START_MS, 3.0, 3.0, 12.0), PriceChange(START_MS + 62_000, 11 / 14, 0.5, 4.0)
    options = {"firm_id": "firm", "state_directory": tmp_path / "state"}
    summary = summarize_log(tmp_path / "log.parquet", models=[ModelSpec("small", None, changes, 1.0, 4.0)], **options)
    earlier_sum = Summary.from_bytes((tmp_path / "upload.summary").read_bytes()).list_entries()["cost"].sum()
    expected_sum = earlier_sum - 2 / 3 * pd.read_parquet(tmp_path / "log.parquet").cost[:62].sum()
    assert summary.list_entries()["cost"].sum() == pytest.approx(expected_sum, rel=0.03)


TOKEN_POOL = [ModelSpec("small", input_price=2.5, output_price=10)]


@pytest.mark.parametrize("round_row_count", [2000, 50])
@pytest.mark.parametrize("cause", ["cache", "fee"])
def test_cost_sum_is_the_logs_if_the_ratio_of_bill_to_list_price_depends_on_the_length(cause, round_row_count):
    rng, ledger = np.random.default_rng(1), Ledger()
    cached_tokens = rng.integers(30_000, 60_000, 2000) * (rng.random(2000) < 0.2) * (cause == "cache")
    input_tokens, output_tokens = 1 + rng.lognormal([[6.5], [5]], 1.2, (2, 2000)).astype(int)
    rows = create_rows(2000, models=["small"], dimension=DIMENSION, noise=1.5).replace_columns(
        input_tokens=input_tokens + cached_tokens,
        output_tokens=output_tokens,
        cost=2.5e-6 * (input_tokens + 0.1 * cached_tokens) + 1e-5 * output_tokens + 0.01 * (cause == "fee"),
    )
    for count in range(round_row_count, 2001, round_row_count):
        summary = summarize_rows(rows[:count], ledger, TOKEN_POOL, row_identity="query_id", max_centroid_count=4)
    assert compute_mean_cost(summary.list_entries()) == pytest.approx(rows.cost.mean(), rel=0.1)


@pytest.mark.parametrize("price", [1.25e-6, 2e-6, 3e-6])
def test_rounded_dollar_sums_of_overlapping_cells_have_the_mean_of_the_log(price):
    rng = np.random.default_rng(1)
    rows = create_rows(6000, models=["large"], dimension=DIMENSION, noise=1.5)
    rows = rows.replace_columns(cost=1.5e-7 * rng.integers(900, 1100, 6000))
    other_rows = rows.replace_columns(model="small", cost=rows.cost * price / 1.5e-7)[rng.random(6000) < 0.5]
    summarize_rows(rows, ledger := Ledger())
    other_rows = other_rows.replace_columns(quality=rng.random(len(other_rows)))
    entries = summarize_rows(rows + other_rows, ledger).list_entries()
    assert compute_mean_cost(entries) == pytest.approx(other_rows.cost.mean(), rel=0.03)
