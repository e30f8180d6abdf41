"""No combination of the token sums of several models isolates a prompt's length."""

import shutil
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from fedrouter import summarize_log
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.logs import open_log
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.formats.federation import ModelSpec, PriceChange
from fedrouter.formats.summary import Summary
from tests.support.client_logs import create_rows, summarize_rows
from tests.support.leak_checker import find_isolated_queries

# At this price, a sum's input cost is its number of tokens, and each query has its own power of two.
POOL = [ModelSpec(name, input_price=1e6 * 2.0**-40) for name in ("small", "large")]
SMALL_ROWS = create_rows(50, topics=[0], models=["small"]).replace_columns(
    input_tokens=2 ** np.arange(50), cost=2.0 ** np.arange(-40, 10)
)
LARGE_ROWS = SMALL_ROWS.replace_columns(model="large", quality=create_rows(50, seed=1).quality)


def decode_token_sums(summary):
    """Return the queries of each transmitted token sum."""
    entries = summary.period_sums[~np.isnan(summary.period_sums["net_cost"])]
    token_sums = ((entries["cost"] - entries["net_cost"]) * 2.0**40).astype(np.int64).tolist()
    return [{(query,) for query in range(50) if token_sum >> query & 1} for token_sum in token_sums]


@pytest.mark.parametrize("unscored_query", [0, 17, 49])
@pytest.mark.parametrize("row_counts", [[50], [25, 35, 50]])
def test_unscored_answer_does_not_isolate_its_prompt(unscored_query, row_counts):
    ledger, sums = Ledger(), []
    for count in row_counts:
        rows = SMALL_ROWS[:count] + LARGE_ROWS[:count][np.arange(count) != unscored_query]
        sums += decode_token_sums(summarize_rows(rows, ledger, POOL))
    assert len(set().union(*sums)) == 50
    assert find_isolated_queries(sums, 5) is None


def test_models_with_the_same_cells_all_have_token_sums():
    assert list(map(len, decode_token_sums(summarize_rows(SMALL_ROWS + LARGE_ROWS, models=POOL)))) == [50, 50]


def test_raised_floor_also_covers_token_sums():
    rows, ledger = SMALL_ROWS + LARGE_ROWS[:45], Ledger()
    summarize_rows(rows, ledger, POOL)
    assert find_isolated_queries(decode_token_sums(summarize_rows(rows, ledger, POOL, min_cell_size=10)), 10) is None


PRICED_POOL = [ModelSpec(name, input_price=2, output_price=8) for name in ("small", "large")]
TOKENS = np.random.default_rng(0).integers(200, 3000, (2, 20))
TOKEN_ROWS = SMALL_ROWS[:20].replace_columns(
    input_tokens=TOKENS[0], cached_tokens=0, output_tokens=TOKENS[1], cost=[2e-6, 8e-6] @ TOKENS
)


@pytest.mark.parametrize("discount", [1, 0.63])
def test_cell_states_its_tokens_and_its_bill(discount):
    summary = summarize_rows(TOKEN_ROWS.replace_columns(cost=discount * TOKEN_ROWS.cost), models=PRICED_POOL)
    (entry,) = summary.period_sums
    assert (entry["input_tokens"], entry["cached_tokens"], entry["output_tokens"]) == (
        TOKENS[0].sum(),
        0,
        TOKENS[1].sum(),
    )
    assert summary.cost_sums.sum() == pytest.approx(discount * TOKEN_ROWS.cost.sum())


def test_row_that_paid_another_price_does_not_show_its_size():
    excesses = []
    for row in range(5):
        rows = TOKEN_ROWS.replace_columns(cost=TOKEN_ROWS.cost * np.where(np.arange(20) == row, 3, 1))
        excesses.append(summarize_rows(rows, models=PRICED_POOL).cost_sums.sum() - TOKEN_ROWS.cost.sum())
    assert excesses == pytest.approx(excesses[:1] * 5, rel=1e-5) and excesses[0] > 0


def test_single_cache_hit_is_not_sent():
    rows = TOKEN_ROWS.replace_columns(cached_tokens=np.where(np.arange(20) == 3, TOKENS[0], 0))
    assert np.nansum(summarize_rows(rows, models=PRICED_POOL).period_sums["cached_tokens"]) == 0


def test_overlapping_cells_send_nothing_that_depends_on_their_prompts():
    rows = TOKEN_ROWS.replace_columns(output_tokens=100, cost=2e-6 * TOKENS[0] + 8e-4)
    large_rows = rows[1:].replace_columns(model="large", quality=0.5)
    summary = summarize_rows(rows + large_rows, models=PRICED_POOL)
    assert summary.cost_sums[0] == pytest.approx(rows.cost.mean() * np.array([20, 19]))
    assert summary.period_sums["output_tokens"].tolist() == [2000, 1900]


@pytest.mark.parametrize("first_rows", [TOKEN_ROWS.replace_columns(output_tokens=-1), TOKEN_ROWS], ids=["log", "pool"])
def test_cell_that_has_sent_dollars_never_gets_token_sums(first_rows):
    """The difference between the two would be the fee of the first row."""
    costs, ledger = TOKEN_ROWS.cost + 0.014 * (np.arange(20) == 0), Ledger()
    summarize_rows(first_rows.replace_columns(cost=costs), ledger, POOL if first_rows is TOKEN_ROWS else PRICED_POOL)
    summary = summarize_rows(TOKEN_ROWS.replace_columns(cost=costs), ledger, PRICED_POOL)
    assert np.isnan(summary.period_sums["output_tokens"]).all()
    assert summary.cost_sums.sum() == pytest.approx(costs.sum())


@pytest.mark.parametrize("rows", [TOKEN_ROWS, TOKEN_ROWS.replace_columns(output_tokens=-1)], ids=["tokens", "dollars"])
def test_new_price_needs_no_reread(tmp_path, rows):
    log, ledger, statistics = open_log(rows.write_parquet(tmp_path / "log.parquet")), Ledger(), []
    for changes in ((), (PriceChange(0, 0.5),)):
        pool = [ModelSpec("small", None, changes, 2, 8)]
        summarize_with_ledger(ledger, log, firm_id="firm", models=pool, report_statistics=statistics.append)
    assert [entry.read_row_count for entry in statistics] == [20, 0]


def test_dollar_cells_of_release_0_3_4_send_the_same_sums_and_new_rows_send_tokens(tmp_path):
    """Its log has token counts and a row with a fee, and one cell spans the change of the input price."""
    shutil.copytree(Path(__file__).parents[2] / "fixtures/ledger-v4-prices", tmp_path, dirs_exist_ok=True)
    pool = [ModelSpec("small", None, (PriceChange(1_700_000_062_000, 11 / 14, 0.5, 4.0),), 1.0, 4.0)]
    options = {"firm_id": "firm", "models": pool, "state_directory": tmp_path / "state"}
    expected = Summary.from_bytes((tmp_path / "upload.summary").read_bytes()).list_entries()
    entries = summarize_log(tmp_path / "log.parquet", **options).list_entries()
    for name in ("count", "cost", "net_cost", "output_tokens"):
        np.testing.assert_allclose(entries[name], expected[name], 1e-15)

    log = pd.read_parquet(tmp_path / "log.parquet")
    embeddings = list(1 + np.random.default_rng(1).normal(size=(len(log), 16)))
    new_rows = log.assign(embedding=embeddings, timestamp=log.timestamp + pd.Timedelta(days=1), cost=log.cost * 0.93)
    pd.concat([log, new_rows.assign(quality=log.quality[::-1].to_numpy())]).to_parquet(tmp_path / "log.parquet")
    entries = summarize_log(tmp_path / "log.parquet", **options).list_entries()
    has_tokens = entries["output_tokens"] > 0
    assert entries["cost"][~has_tokens].sum() == pytest.approx(expected["cost"].sum())
    assert entries["count"][has_tokens].sum() > len(new_rows) / 2


@pytest.mark.parametrize("pool", [PRICED_POOL, ["small", "large"]], ids=["listed", "unlisted"])
def test_stated_paid_share_gives_the_upload_of_a_firm_without_a_discount(tmp_path, caplog, pool):
    """The share also applies to the sums of an earlier upload."""
    rows, ledger = TOKEN_ROWS.replace_columns(output_tokens=-1), Ledger()
    expected = summarize_rows(rows, models=pool).list_entries()
    path = rows.replace_columns(cost=rows.cost / 2).write_parquet(tmp_path / "log.parquet")
    first = summarize_with_ledger(ledger, open_log(path), firm_id="firm", models=pool)
    assert first.cost_sums.sum() == pytest.approx(rows.cost.sum() / 2)
    (config_path := tmp_path / "log.toml").write_text("[paid_shares]\nsmall = 0.5\nsmal = 0.1")
    entries = summarize_with_ledger(ledger, open_log(path, config_path), firm_id="firm", models=pool).list_entries()
    for name in ("count", "cost", "net_cost", "input_tokens"):
        np.testing.assert_allclose(entries[name], expected[name], 1e-6)
    assert "models=['smal']" in caplog.text


def test_stated_paid_share_changes_no_bill_of_known_tokens(tmp_path):
    path = TOKEN_ROWS.replace_columns(cost=TOKEN_ROWS.cost / 2).write_parquet(tmp_path / "log.parquet")
    (config_path := tmp_path / "log.toml").write_text("[paid_shares]\nsmall = 0.5")
    summary = summarize_with_ledger(Ledger(), open_log(path, config_path), firm_id="firm", models=PRICED_POOL)
    assert summary.cost_sums.sum() == pytest.approx(TOKEN_ROWS.cost.sum() / 2)


def test_overlapping_cells_of_unlisted_models_isolate_no_prompt():
    entries = summarize_rows(
        TOKEN_ROWS + TOKEN_ROWS[1:].replace_columns(model="large"), models=["small", "large"]
    ).list_entries()
    (token_sum,) = entries["input_tokens"][~np.isnan(entries["input_tokens"])]
    assert token_sum in (TOKENS[0].sum(), TOKENS[0, 1:].sum())
