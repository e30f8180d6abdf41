"""What a summary holds of routed rows, token counts and rotated logs."""

import shutil
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from fedrouter import ModelSpec, summarize_log
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.ledger.cells import CellCutter, compute_current_values
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize import release
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.client.upload.preview import describe_upload
from fedrouter.errors import InvalidInputError, InvalidSummaryError
from fedrouter.formats.federation import PriceChange
from fedrouter.formats.period_sums import SumFlag, has_flag
from fedrouter.formats.summary import Summary
from fedrouter.formats.table import ModelChange
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.client_logs import MODELS, assert_same_content, create_rows, get_topic_centers, summarize_rows
from tests.support.samples import change_table, create_table_data

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"
FIRST_ROWS = create_rows(400, models=MODELS[:2])


def create_table(version=100, **header_fields):
    return RoutingTable(change_table(create_table_data(version, MODELS), **header_fields))


def create_routed_rows(row_count, version=100, **options):
    return create_rows(row_count, seed=version, models=["large"], **options).replace_columns(table_version=version)


def count_evaluations(summary, flag):
    return summary.period_sums["count"][has_flag(summary.period_sums, flag)].sum()


@pytest.fixture
def ledger():
    ledger = Ledger()
    assert len(summarize_rows(FIRST_ROWS, ledger).period_sums) == 0
    return ledger


def test_fifth_routed_row_of_any_topic_releases_one_pooled_sum(ledger):
    rows = create_routed_rows(5)
    assert len(summarize_rows(FIRST_ROWS + rows[:4], ledger, table=create_table()).period_sums) == 0
    summary = summarize_rows(FIRST_ROWS + rows, ledger, table=create_table())

    (entry,) = describe_upload(summary.to_bytes()).period_sums
    assert (entry.model, entry.count, entry.period, entry.flags) == ("large", 5, 100, ["routed", "pooled"])
    assert (entry.quality_sum, entry.cost_sum) == pytest.approx((rows.quality.sum(), rows.cost.sum()))
    assert (16 * entry.quality_offset_sum / 5).is_integer() and entry.net_cost_sum is None
    assert not summary.counts[:, 2].any()


def test_only_the_first_unrouted_rows_of_a_model_are_pooled(ledger):
    rows = create_rows(10, seed=100, models=["large"])
    for row_count in (5, 10):
        (entry,) = describe_upload(summarize_rows(FIRST_ROWS + rows[:row_count], ledger).to_bytes()).period_sums
        assert (entry.model, entry.count, entry.flags) == ("large", 5, ["pooled"])
        assert entry.quality_sum == pytest.approx(rows.quality[:5].sum())


def test_routed_rows_of_a_new_topic_wait_for_their_own_centroid(ledger):
    rows = create_routed_rows(60, topics=[4])
    assert len(summarize_rows(FIRST_ROWS + rows[:15], ledger, table=create_table()).period_sums) == 0
    assert summarize_rows(FIRST_ROWS + rows, ledger, table=create_table()).counts[:, 2].sum() >= 40


def test_topic_that_the_table_lacks_has_no_offsets(ledger):
    table = RoutingTable(change_table(create_table().data, min_region_scores=1e6))
    entries = summarize_rows(FIRST_ROWS + create_routed_rows(100, topics=[4, 5]), ledger, table=table).period_sums

    assert len(entries) and not entries["quality_offset"].any() and not entries["cost_offset"].any()


def test_offset_does_not_identify_the_member_with_an_extreme_prediction():
    """Each of 20 candidate queries has a region with its own cost. The other four members have cost 1e-4."""
    candidates, others = create_routed_rows(20, topics=[0]), create_routed_rows(4, 101, topics=[0])
    vectors = np.rint(400 * np.vstack([candidates.embedding, get_topic_centers(1)]))
    costs = 1e-4 * np.append(np.geomspace(3, 2000, 20), [1, 1])[:, None]
    data = create_table_data(101, MODELS, region_count=21)
    table = RoutingTable(change_table(data, region_vectors=vectors, min_region_scores=0, cost_slopes=0, costs=costs))
    rows = create_rows(20, topics=[0], models=["small"]) + others
    for index in (0, 10, 19):
        (entry,) = summarize_rows(rows + candidates[index : index + 1], table=table).period_sums
        # log((4 + exp(1)) / 5) = 0.295, which rounds to 5 / 16.
        assert entry["cost_offset"] == 5 * 5 / 16


def test_offset_of_a_pooled_cell_is_limited_for_a_member_that_is_alone_in_its_cluster():
    ledger, rows = Ledger(), create_rows(20, topics=[0], models=["small"]) + create_routed_rows(5, topics=[0])
    summarize_rows(rows[:24], ledger, table=create_table())
    summarize_rows(rows, ledger, table=create_table(), min_cell_size=6)
    ledger.queries.values["cluster"][24], ledger.evaluations.values["offsets"][20:] = ledger.cluster_indices.count, 0
    ledger.cluster_indices.extend(1)[:] = 1
    ledger.cluster_centers.extend(1)[:] = ledger.cluster_centers.values[0]
    center_scores = np.zeros((2, len(MODELS), 2))
    center_scores[1, :, 1] = 6
    cutter = CellCutter(ledger, compute_current_values(ledger), 5, 0, center_scores)
    members = cutter.select_waiting_evaluations()
    cutter.freeze_cells(members, np.zeros(len(members)), np.zeros(len(members), bool), np.array([True, False]))
    cell = ledger.cells.values[-1]
    assert (cell["flags"], cell["offsets"][1]) == (SumFlag.ROUTED | SumFlag.POOLED, 5 * 5 / 16)


def test_totals_are_the_same_with_and_without_a_table():
    rows = FIRST_ROWS + create_routed_rows(60)
    assert_same_content(summarize_rows(rows, table=create_table()), summarize_rows(rows))


def test_net_cost_is_at_the_registered_prices_and_needs_every_token_count():
    rows = create_rows(30, topics=[0], models=["small"])
    rows = rows.replace_columns(input_tokens=[-1, *[1000] * 29], cost=0.01, timestamp=5)
    model = ModelSpec("small", input_price=2.0, price_changes=(PriceChange(1, 2.0),))
    summary = summarize_rows(rows, models=[model])

    (entry,) = summary.period_sums
    assert (entry["count"], summary.counts.sum()) == (25, 30)
    assert (entry["cost"], entry["net_cost"]) == pytest.approx((25 * 0.005, 25 * 0.003))
    (entry,) = summarize_rows(rows).period_sums
    assert np.isnan(entry["net_cost"]) and entry["input_tokens"] == 25_000


def test_old_periods_merge_but_not_across_a_change(ledger):
    rows = sum((create_routed_rows(200, version) for version in range(100, 112)), FIRST_ROWS)
    change = ModelChange(
        model="large", metric="quality", since_version=103, detected_version=104, size=1, query_share=1
    )
    summary = summarize_rows(rows, ledger, table=create_table(111, model_changes=(change,)))

    assert np.unique(summary.period_sums["period"]).tolist() == [1, 103, *range(106, 112)]


@pytest.mark.parametrize("max_count", [10, 12, 14, 30])
def test_upload_with_too_many_sums_loses_tags_first_and_then_its_smallest_sums(monkeypatch, caplog, max_count):
    """Without tags, the 4 centroids and 3 models give 12 sums, which are listed for their tokens."""
    tasks = ["a", "b", "c", "d"]
    rows = create_rows(2000).replace_columns(input_tokens=100, task=np.random.default_rng(1).choice(tasks, 2000))
    options = {"firm_id": "f", "models": MODELS, "settings": ReleaseSettings(max_centroid_count=4), "tasks": tasks}
    expected = summarize_with_ledger(Ledger(), rows, **options)
    monkeypatch.setattr(release, "MAX_PERIOD_SUM_COUNT", max_count)
    summary = summarize_with_ledger(Ledger(), rows, **options)
    assert len(expected.period_sums) == 48 and len(summary.period_sums) == max_count
    omitted_counts = np.sort(expected.counts, axis=None)[: max(12 - max_count, 0)]
    assert summary.counts.sum() == 2000 - omitted_counts.sum()
    assert (f"omits evaluation_count={omitted_counts.sum()} " in caplog.text) == (max_count < 12)
    is_sent = summary.counts > 0
    np.testing.assert_allclose(summary.quality_sums[is_sent], expected.quality_sums[is_sent])


def test_rotated_sums_stay_outside_the_totals_for_a_limited_number_of_rounds():
    ledger, rows = Ledger(), create_routed_rows(400)
    first_count = summarize_rows(FIRST_ROWS, ledger).counts.sum()
    summaries = [summarize_rows(rows, ledger, table=create_table(), expired_round_count=2) for _ in range(3)]

    assert [count_evaluations(summary, SumFlag.EXPIRED) for summary in summaries] == [first_count, first_count, 0]
    assert not any(summary.counts[:, :2].any() for summary in summaries)
    assert summaries[-1].sizes.sum() <= len(rows)


def test_rows_that_are_deleted_selectively_do_not_expire(ledger):
    rows = FIRST_ROWS[FIRST_ROWS.client != "client-0"] + create_routed_rows(100, topics=[1])
    summary = summarize_rows(rows, ledger, table=create_table())

    assert count_evaluations(summary, SumFlag.EXPIRED) == 0 and summary.sizes.sum() <= len(rows)


def test_erasure_removes_expired_sums(tmp_path):
    options = {"firm_id": "firm", "models": MODELS, "state_directory": tmp_path, "table": create_table()}
    summarize_log(FIRST_ROWS, **options)
    assert count_evaluations(summarize_log(create_routed_rows(400), **options), SumFlag.EXPIRED) > 0
    erase_rows(tmp_path, {"query_id": FIRST_ROWS.query_id.tolist()})

    assert count_evaluations(summarize_log(create_routed_rows(400), **options), SumFlag.EXPIRED) == 0


def test_table_of_another_type_is_refused():
    with pytest.raises(InvalidInputError, match="table has type=str"):
        summarize_rows(FIRST_ROWS, table="latest.table")


def test_version_2_ledger_repeats_its_stored_summary(tmp_path):
    shutil.copytree(FIXTURE_DIRECTORY / "ledger-v2", tmp_path, dirs_exist_ok=True)
    expected = Summary.from_bytes((FIXTURE_DIRECTORY / "summary-v2.summary").read_bytes())
    pool = [ModelSpec(name, input_price=1.0) for name in MODELS]
    summary = summarize_log(tmp_path / "log.parquet", firm_id="firm", models=pool, state_directory=tmp_path / "state")

    assert_same_content(summary, expected)
    assert describe_upload(summary.to_bytes()).period_sums == describe_upload(expected.to_bytes()).period_sums
    assert all(count_evaluations(expected, flag) for flag in ~(SumFlag.UNPRICED | SumFlag.BILLED))


@pytest.mark.parametrize(
    ("field", "value"),
    [("count", 4), ("centroid", 99), ("model", 3), ("flags", 32), ("period", -1), ("quality", np.nan), ("cost", -1)]
    + [(name, np.inf) for name in ("net_cost", "quality_offset", "cost_offset")],
)
def test_invalid_entry_is_refused(field, value):
    summary = Summary.from_bytes((FIXTURE_DIRECTORY / "summary-v2.summary").read_bytes())
    entries = summary.period_sums.copy()
    entries[field][0] = value
    with pytest.raises(InvalidSummaryError, match=f"period_sums.{field}"):
        Summary.from_bytes(replace(summary, period_sums=entries).to_bytes())


def test_entry_that_leaves_a_small_remainder_of_its_total_is_refused():
    summary = Summary.from_bytes((FIXTURE_DIRECTORY / "summary-v2.summary").read_bytes())
    with pytest.raises(InvalidSummaryError, match=r"totals less period_sums: counts.*=1,"):
        replace(summary, counts=summary.counts + (summary.counts > 0)).validate()
