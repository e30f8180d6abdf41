"""Later rounds: appends, new exports, rotation, age, corrections, erasure and exclusion."""

import json

import numpy as np
import pytest

from fedrouter import summarize_log
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.erasure.reset import withhold_existing_queries
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.upload.preview import preview_offline
from fedrouter.errors import InvalidInputError, InvalidLogError, LedgerError
from fedrouter.formats.federation import ModelSpec, PriceChange, get_time_ms, parse_model_pool
from tests.support.client_logs import MODELS, assert_same_content, create_rows, get_topic_centers, summarize_rows

DAY_MS = 86_400_000


@pytest.fixture
def summarize(tmp_path):
    """Summarize with a ledger on disk."""
    options = {"firm_id": "firm", "models": MODELS, "state_directory": tmp_path / "state"}
    return lambda log, **arguments: summarize_log(log, **options | arguments)


def summarize_single_cluster(rows, ledger, **settings):
    return summarize_rows(rows, ledger, max_centroid_count=1, **settings)


def test_few_added_deleted_or_edited_rows_change_nothing(summarize):
    rows = create_rows(1000)
    first = summarize(rows)
    edited_row = rows[[500]].replace_columns(quality=1.0, cost=9.0)
    for log in (rows[1:], rows[:500] + edited_row + rows[501:], rows + create_rows(3, seed=1)):
        assert_same_content(summarize(log), first)


@pytest.mark.parametrize("has_query_ids", [False, True])
def test_shuffled_and_reembedded_log_changes_nothing(summarize, has_query_ids):
    rows, rng = create_rows(3000), np.random.default_rng(1)
    rows = rows if has_query_ids else rows.replace_columns(query_id="")
    first = summarize(rows)
    # Each copy is at cosine 0.9995 to the original.
    embeddings = (rows.embedding + rng.normal(0, 2e-3, rows.embedding.shape)).astype(np.float16)
    assert_same_content(summarize(rows.replace_columns(embedding=embeddings)[rng.permutation(3000)[1:]]), first)


def test_export_to_another_format_with_rounding_changes_nothing(summarize, tmp_path):
    rows = create_rows(500)
    first = summarize(rows.write_parquet(tmp_path / "log.parquet"))
    columns = zip(rows.embedding.round(4).tolist(), rows.model, rows.quality.round(2), rows.cost.round(5), strict=True)
    lines = [json.dumps(dict(zip(("embedding", "model", "quality", "cost"), row, strict=True))) for row in columns]
    (tmp_path / "log.jsonl").write_text("\n".join(reversed(lines)))
    assert_same_content(summarize(tmp_path / "log.jsonl"), first)


def test_new_rows_wait_until_they_fill_a_group_or_cell():
    rows, ledger = create_rows(60).replace_columns(model="small"), Ledger()
    summaries = [summarize_single_cluster(rows[:count], ledger) for count in (20, 24, 25, 39, 40, 44)]
    assert [(s.sizes[0], s.counts[0, 0]) for s in summaries] == [
        (20, 20),
        (20, 20),
        (20, 25),
        (20, 39),
        (40, 39),
        (40, 44),
    ]


def test_waiting_row_that_left_the_log_is_not_released():
    rows, ledger = create_rows(60), Ledger()
    summarize_single_cluster(rows[:20], ledger)
    summarize_single_cluster(rows[:30], ledger)
    summary = summarize_single_cluster(rows[:20] + rows[30:], ledger, row_identity="query_id")
    np.testing.assert_allclose(summary.centroids[0], (rows[:20] + rows[30:]).embedding.mean(axis=0), atol=3e-5)


def test_new_model_on_known_queries_adds_cells_only(summarize):
    rows = create_rows(400)
    first = summarize(rows)
    second = summarize(rows + rows.replace_columns(model="new"), models=[*MODELS, "new"])
    np.testing.assert_array_equal(second.centroids, first.centroids)
    np.testing.assert_array_equal(second.counts, np.column_stack([first.counts, first.sizes]))


def test_retiring_a_model_keeps_the_other_evidence(summarize):
    rows = create_rows(1000)
    first, second = summarize(rows), summarize(rows, models=["large"])
    np.testing.assert_array_equal(second.sizes, first.sizes)
    np.testing.assert_array_equal(second.counts, first.counts[:, 2:])
    assert_same_content(summarize(rows), first)


def test_new_topic_gets_a_cluster_when_all_are_in_use():
    rows, ledger = create_rows(4000), Ledger()
    summarize_rows(rows, ledger, max_centroid_count=8)
    summary = summarize_rows(rows + create_rows(60, seed=1, topics=[7]), ledger, max_centroid_count=8)
    assert len(summary.sizes) == 8
    assert summary.sizes[(summary.centroids @ get_topic_centers(8)[7]).argmax()] == 60


def test_floors_raised_later_merge_clusters_and_lose_no_query():
    rows, ledger = create_rows(1000), Ledger()
    assert summarize_rows(rows, ledger).sizes.min() < 100
    summary = summarize_rows(rows, ledger, min_centroid_size=100)
    assert summary.sizes.min() >= 100 and summary.sizes.sum() == 1000


def test_rotation_retires_whole_groups_and_their_other_rows_stay_out():
    rows, ledger = create_rows(140).replace_columns(model="small"), Ledger()
    summarize_single_cluster(rows[:100], ledger)
    assert summarize_single_cluster(rows[10:100], ledger).sizes.tolist() == [100]
    summary = summarize_single_cluster(rows[33:], ledger, row_identity="query_id")
    np.testing.assert_allclose(summary.centroids[0], rows.embedding[40:].mean(axis=0), atol=3e-5)
    assert summary.quality_sums[0, 0] == pytest.approx(rows.quality[35:].sum())


def test_log_replaced_by_a_much_shorter_one_is_released(summarize):
    assert len(summarize(create_rows(3000)).sizes) > 40
    assert summarize(create_rows(300, seed=1), settings=ReleaseSettings(row_identity="query_id")).sizes.sum() >= 270


def test_reset_of_a_readable_ledger_does_not_strand_new_rows():
    rows, ledger = create_rows(1100), Ledger()
    summarize_rows(rows, ledger)
    withhold_existing_queries(ledger, rows, parse_model_pool(MODELS), ReleaseSettings())
    assert summarize_rows(rows + create_rows(330, seed=1), ledger).sizes.sum() >= 320


def test_pass_over_a_partial_log_loses_no_evidence(summarize):
    rows = create_rows(2000)
    first = summarize(rows)
    assert summarize(rows[:1000]).counts.sum() < 1300
    restored = summarize(rows)
    assert (restored.sizes.sum(), restored.counts.sum()) == (first.sizes.sum(), first.counts.sum())


def test_evidence_retires_at_the_maximum_age():
    timestamps = get_time_ms() - DAY_MS * np.repeat([30, 10, 1], [18, 22, 20])
    rows, ledger = create_rows(60).replace_columns(model="small", timestamp=timestamps), Ledger()
    summarize_single_cluster(rows, ledger)
    summary = summarize_single_cluster(rows, ledger, max_age_days=20)
    assert (summary.sizes[0], summary.counts[0, 0]) == (40, 40)
    first_summary = summarize_single_cluster(rows, Ledger(), max_age_days=20)
    assert (first_summary.sizes[0], first_summary.counts[0, 0]) == (42, 42)


def test_cents_entered_as_dollars_are_corrected(summarize):
    rows = create_rows(1000)
    first, corrected = summarize(rows.replace_columns(cost=100 * rows.cost)), summarize(rows)
    np.testing.assert_array_equal(corrected.counts, first.counts)
    np.testing.assert_allclose(corrected.cost_sums, first.cost_sums / 100, 1e-6)


def test_correction_that_would_reveal_an_unchanged_value_retires_the_cell():
    rows, ledger = create_rows(21).replace_columns(model="small"), Ledger()
    summarize_single_cluster(rows, ledger)
    # The last cell has six rows. From both of its sums, the factor 100 would give the sixth cost.
    summary = summarize_single_cluster(rows.replace_columns(cost=rows.cost / np.repeat([100, 1], [20, 1])), ledger)
    assert summary.counts[0, 0] == 15
    assert summary.cost_sums[0, 0] == pytest.approx(rows.cost[:15].sum() / 100)


def test_second_regrading_retires_the_cell():
    rows, ledger = create_rows(20).replace_columns(model="small", quality=np.linspace(0.1, 0.4, 20)), Ledger()
    summarize_single_cluster(rows, ledger)
    is_regraded = np.arange(20) < 5
    regraded = summarize_single_cluster(rows.replace_columns(quality=rows.quality + 0.5 * is_regraded), ledger)
    assert regraded.quality_sums[0, 0] == pytest.approx(rows.quality.sum() + 2.5)
    # Compared with the first upload, only one value would differ.
    reverted = summarize_single_cluster(rows.replace_columns(quality=rows.quality + 0.2 * (np.arange(20) == 0)), ledger)
    assert reverted.counts[0, 0] == 15


def test_price_change_does_not_touch_earlier_rows_without_timestamps(summarize, tmp_path):
    rows = create_rows(200, models=["small"])
    path = rows.write_parquet(tmp_path / "log.parquet")
    first = summarize(path, models=["small"])
    model = ModelSpec("small", price_changes=(PriceChange(get_time_ms(), 0.5),))
    assert_same_content(summarize(path, models=[model]), first)


def test_only_changed_segments_are_read_and_the_result_is_the_same(summarize, tmp_path):
    rows, ledger = create_rows(1500), Ledger()
    (directory := tmp_path / "log").mkdir()
    for index in range(5):
        rows[300 * index :][:300].write_parquet(directory / f"{index}.parquet")
        (directory / f"{index - 3}.parquet").unlink(missing_ok=True)
        assert preview_offline(directory, MODELS, tmp_path / "state").statistics.read_row_count == 300
        expected = summarize_rows(rows[300 * max(index - 2, 0) : 300 * index + 300], ledger)
        assert_same_content(summarize(directory), expected)


def test_erasure_reports_the_uploads_and_holds_for_later_rows(summarize, tmp_path):
    rows, other_rows = create_rows(400, topics=[0, 1]), create_rows(200, seed=1, topics=[2])
    for log in (rows, rows + other_rows, rows + other_rows):
        summarize(log)
    report = erase_rows(tmp_path / "state", {"client": ["Client-2 ", "nobody"]})
    assert (report.query_count, report.unmatched_identifier_count) == (200, 1)
    assert [upload.sequence for upload in report.uploads] == [2, 3]
    summary = summarize(rows + other_rows + create_rows(200, seed=2, topics=[2]))
    np.testing.assert_allclose(summary.sizes @ summary.centroids, rows.embedding.sum(axis=0), atol=0.01)
    assert summary.counts.sum() <= 400


def test_erasure_works_after_the_row_left_the_log_and_dry_run_changes_nothing(summarize, tmp_path):
    rows = create_rows(400)
    first = summarize(rows)
    identifiers = {"query_id": [rows.query_id[0]]}
    assert erase_rows(tmp_path / "state", identifiers, dry_run=True).retired_group_count == 1
    assert_same_content(summarize(rows[1:]), first)
    erase_rows(tmp_path / "state", identifiers)
    assert 20 <= first.sizes.sum() - summarize(rows).sizes.sum() < 40


@pytest.mark.parametrize("is_erased", [False, True])
def test_withdrawal_of_3_percent_of_the_rows_keeps_80_percent_of_the_evaluations(summarize, tmp_path, is_erased):
    is_withdrawn = np.random.default_rng(1).permutation(3000) < 90
    rows = create_rows(3000, topics=range(10)).replace_columns(client=np.where(is_withdrawn, "Acme", "Beta"))
    path, config = rows.write_parquet(tmp_path / "log.parquet"), tmp_path / "log.toml"
    summarize(path)
    config.write_text(f"[exclude]\nclients = {[] if is_erased else ['Acme']}")
    if is_erased:
        erase_rows(tmp_path / "state", {"client": ["Acme"]})
    summary = summarize(path, log_config=config)
    assert 0.8 * 3000 <= summary.summarized_weight == summary.list_entries()["count"].sum() <= 0.9 * 3000
    # The other members of the retired groups and cells join no new ones.
    assert_same_content(summarize(path, log_config=config), summary)
    assert summary.sizes.sum() < 0.6 * 3000


def test_cells_of_a_distant_cluster_outlast_its_only_group(summarize, tmp_path):
    rows, centers = create_rows(200, topics=[0], models=["small"]), get_topic_centers(4)
    other_rows = create_rows(33, seed=1, topics=[3], models=["large"])
    rows += create_rows(200, seed=2, topics=[1], models=["small"])
    # The shared direction gives the two centers a small positive projection on each other.
    log = rows + other_rows.replace_columns(embedding=other_rows.embedding + 0.6 * centers[0])
    # The last three rows wait, so the cluster never becomes empty.
    for row_count in (430, 433):
        summarize(log[:row_count])
    erase_rows(tmp_path / "state", {"query_id": [other_rows.query_id[0]]})
    summary = summarize(log)
    assert (summary.sizes.sum(), summary.counts[:, 2].sum()) == (400, 25)


def test_erasure_needs_a_ledger(tmp_path):
    with pytest.raises(LedgerError, match="holds no ledger"):
        erase_rows(tmp_path, {"client": ["a"]})


def test_exclusion_after_release_retires_the_sums_that_hold_its_rows(summarize, tmp_path):
    rows = create_rows(400).replace_columns(client=["withdrawn"] + ["other"] * 399)
    path, config = rows.write_parquet(tmp_path / "log.parquet"), tmp_path / "log.toml"
    first = summarize(path)
    config.write_text('[exclude]\nclients = ["withdrawn"]\n')
    second = summarize(path, log_config=config)
    assert first.sizes.sum() - second.sizes.sum() >= 20 and first.counts.sum() - second.counts.sum() >= 5
    with pytest.raises(InvalidInputError, match="no log config is given"):
        summarize(path)
    config.write_text("[exclude]\nclients = []\n")
    assert summarize(path, log_config=config).sizes.sum() == summarize(path).sizes.sum() == second.sizes.sum()


def test_exclusion_finds_a_row_that_was_labeled_after_its_release(summarize, tmp_path):
    rows, path, config = create_rows(400), tmp_path / "log.parquet", tmp_path / "log.toml"
    first = summarize(rows.replace_columns(client="").write_parquet(path))
    config.write_text('[exclude]\nclients = ["withdrawn"]\nunlabeled_rows = "keep"\n')
    second = summarize(rows.replace_columns(client=["withdrawn"] + [""] * 399).write_parquet(path), log_config=config)
    assert first.sizes.sum() - second.sizes.sum() >= 20 and first.counts.sum() - second.counts.sum() >= 5


def test_empty_log_changes_nothing(summarize):
    rows = create_rows(200)
    first = summarize(rows)
    with pytest.raises(InvalidLogError):
        summarize(rows[:0])
    assert_same_content(summarize(rows), first)
