"""Erasures, exclusions and the age limit reach the rows that they must, and no others."""

import shutil
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from fedrouter import summarize_log
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.erasure.reset import withhold_existing_queries
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs import open_log
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.client.upload.preview import preview_offline
from fedrouter.formats.erasure_log import ErasedSet, create_erasure_entry
from fedrouter.formats.federation import get_time_ms, parse_model_pool
from fedrouter.formats.identifiers import hash_identifier
from fedrouter.formats.period_sums import SumFlag, has_flag
from tests.support.client_logs import MODELS, create_rows, summarize_rows
from tests.support.logs import create_text_frame, serve_embeddings, write_config

ROWS = create_rows(400, topics=[0], models=["small"])
ROUTED_ROWS = create_rows(400, seed=1, topics=[0], models=["large"]).replace_columns(table_version=7)


@pytest.fixture
def summarize(tmp_path):
    def summarize_files(*parts, config_text=None):
        (directory := tmp_path / "logs").mkdir(exist_ok=True)
        for index, rows in enumerate(parts):
            rows.write_parquet(directory / f"{index}.parquet")
        config = config_text and write_config(tmp_path, config_text)
        return summarize_log(directory, firm_id="f", models=MODELS, state_directory=tmp_path, log_config=config)

    return summarize_files


def count_evidence(summary):
    return summary.sizes.sum(), summary.list_entries()["count"].sum()


@pytest.mark.parametrize("is_deleted_first", [False, True])
@pytest.mark.parametrize(("client", "kind"), [("", "client"), ("Acme", "matter")])
def test_erasure_withholds_an_unlabeled_row_that_has_left_the_log(summarize, tmp_path, is_deleted_first, client, kind):
    """The row may have got the erased label after the last pass that read it."""
    rows = ROWS.replace_columns(client=client)
    expected_counts = count_evidence(summarize(rows))
    if is_deleted_first:
        summarize(rows[1:])
    erase_rows(tmp_path, {kind: ["withdrawn"]})
    for _ in range(2):
        assert (np.subtract(expected_counts, count_evidence(summarize(rows[1:]))) >= (20, 5)).all()
    assert count_evidence(summarize(rows)) == expected_counts
    # A pass has read the row since the erasure.
    assert count_evidence(summarize(rows[1:])) == expected_counts


def test_erasure_keeps_a_row_of_another_client_that_was_deleted_in_another_round(summarize, tmp_path):
    expected_counts = count_evidence(summarize(ROWS))
    summarize(ROWS[1:])
    erase_rows(tmp_path, {"client": ["withdrawn"]})
    assert count_evidence(summarize(ROWS[1:])) == count_evidence(summarize(ROWS[2:])) == expected_counts


def test_sums_of_a_row_that_is_absent_after_an_erasure_return_with_it(summarize, tmp_path):
    expected_counts = count_evidence(summarize(ROWS))
    for client in ("withdrawn", "also withdrawn"):
        erase_rows(tmp_path, {"client": [client]})
        for _ in range(2):
            assert (np.subtract(expected_counts, count_evidence(summarize(ROWS[:-1]))) >= (20, 5)).all()
    assert count_evidence(summarize(ROWS)) == count_evidence(summarize(ROWS[:-1])) == expected_counts


def test_erasure_in_the_round_of_a_rotation_keeps_the_expired_sums_of_other_clients(summarize, tmp_path):
    summarize(ROWS)
    erase_rows(tmp_path, {"client": ["withdrawn"]})
    sums = summarize(ROUTED_ROWS).period_sums
    assert sums["count"][has_flag(sums, SumFlag.EXPIRED)].sum() == 400


@pytest.mark.parametrize(
    ("client", "mode", "is_sent"), [("", "exclude", False), ("", "keep", True), ("Cole", "exclude", True)]
)
def test_unlabeled_rows_setting_reaches_expired_sums(summarize, client, mode, is_sent):
    summarize(ROWS.replace_columns(client=client))
    assert has_flag(summarize(ROUTED_ROWS).period_sums, SumFlag.EXPIRED).any()
    summary = summarize(ROUTED_ROWS, config_text=f'exclude = {{clients = ["Acme"], unlabeled_rows = "{mode}"}}')
    assert has_flag(summary.period_sums, SumFlag.EXPIRED).any() == is_sent


@pytest.mark.parametrize("is_rotated", [False, True])
def test_exclusion_with_row_numbers_as_ids_keeps_the_sums_of_other_clients(summarize, is_rotated):
    row_numbers, config_text = np.arange(400).astype(str), 'exclude = {clients = ["Acme"]}'
    rows, routed_rows = (part.replace_columns(query_id=row_numbers) for part in (ROWS, ROUTED_ROWS))
    excluded_rows = create_rows(400, seed=2).replace_columns(query_id=row_numbers, client="Acme")
    summarize(rows)
    log = routed_rows if is_rotated else rows
    expected_counts = count_evidence(summarize(log))
    assert count_evidence(summarize(log, excluded_rows, config_text=config_text)) == expected_counts


@pytest.mark.parametrize("is_newest_first", [False, True])
def test_age_limit_reaches_an_old_repeat_in_any_order(is_newest_first):
    new_rows = ROWS.replace_columns(timestamp=get_time_ms(), quality=1)
    old_rows = ROWS[:100].replace_columns(timestamp=get_time_ms() - 100 * 86_400_000, quality=0)
    rows, ledger = new_rows + old_rows if is_newest_first else old_rows + new_rows, Ledger()
    summarize_rows(rows, ledger)
    for summary in (summarize_rows(rows, ledger, max_age_days=30), summarize_rows(rows, max_age_days=30)):
        assert summary.quality_sums.sum() == summary.counts.sum() > 200


def test_age_limit_reaches_the_embeddings_of_rows_that_got_their_timestamps_later():
    new_rows = create_rows(400, seed=1, topics=[1], models=["small"]).replace_columns(timestamp=get_time_ms())
    summarize_rows(ROWS + new_rows, ledger := Ledger())
    old_rows = ROWS.replace_columns(timestamp=get_time_ms() - 100 * 86_400_000)
    summary = summarize_rows(old_rows + new_rows, ledger, max_age_days=30)
    assert summary.sizes.sum() == summary.counts.sum() == 400


def test_archive_with_old_repeats_does_not_age_the_queries_of_another_file(tmp_path):
    def count_queries(*names):
        for name, frame in frames.items():
            (directory / name).unlink(missing_ok=True)
            if name in names:
                frame.to_parquet(directory / name)
        options = {"state_directory": tmp_path / "state", "settings": ReleaseSettings(max_age_days=30)}
        return summarize_log(directory, firm_id="f", models=MODELS, **options).sizes.sum()

    def create_file_frame(rows, model, age_days):
        columns = {"model": model, "quality": rows.quality, "cost": rows.cost}
        timestamp = get_time_ms() - age_days * 86_400_000
        return pd.DataFrame(columns | {"embedding": list(rows.embedding), "timestamp": timestamp})

    (directory := tmp_path / "logs").mkdir()
    frames = {
        "current.parquet": create_file_frame(ROWS, "small", 1),
        "archive.parquet": create_file_frame(ROWS[::5], "large", 100),
        "other.parquet": create_file_frame(create_rows(100, seed=2, topics=[1]), "small", 1),
    }
    query_count = count_queries("current.parquet", "other.parquet")
    assert count_queries(*frames) == query_count
    count_queries("archive.parquet", "other.parquet")
    frames["archive.parquet"] = frames["archive.parquet"][1:]
    assert count_queries("archive.parquet", "other.parquet") <= 100
    assert count_queries(*frames) == query_count


def test_age_limit_keeps_the_embedding_of_a_recent_row_with_an_old_repeat():
    old_rows = ROWS[::5].replace_columns(timestamp=get_time_ms() - 100 * 86_400_000, model="large")
    rows, ledger = ROWS.replace_columns(timestamp=get_time_ms()) + old_rows, Ledger()
    assert [summarize_rows(rows, ledger, max_age_days=30).sizes.sum() for _ in range(2)] == [400, 400]


@pytest.mark.parametrize("is_erased", [False, True])
@pytest.mark.parametrize("column", ["timestamp", "query_id", "unused"])
def test_relabeled_row_leaves_the_upload_after_the_cache_is_deleted(tmp_path, column, is_erased):
    def count_evaluations():
        frame.to_parquet(path := tmp_path / "log.parquet")
        return summarize_log(path, firm_id="f", models=["small"], **options).counts.sum()

    frame = create_text_frame(200).assign(client="Beta", **{column: 1_700_000_000 + np.arange(200)})
    with serve_embeddings() as server:
        config = server.config
        config += "" if is_erased else '[exclude]\nclients = ["Acme"]'
        options = {"state_directory": tmp_path / "state", "log_config": write_config(tmp_path, config)}
        evaluation_count = count_evaluations()
        if is_erased:
            erase_rows(tmp_path / "state", {"client": ["Acme"]})
        # Neither a deleted row nor a new row of Acme with the same score and cost changes a sum.
        frame.loc[200] = frame.loc[0]
        frame.loc[200, ["query", "client", column]] = "A new question", "Acme", 1_700_000_200
        assert count_evaluations() == evaluation_count
        frame = frame[1:].copy()
        frame.loc[200, "query"] = "Another new question"
        assert count_evaluations() == evaluation_count
        (tmp_path / "state/embeddings.sqlite3").unlink()
        frame.loc[50, "client"] = "Acme"
        assert count_evaluations() <= evaluation_count - 5
        assert server.inputs.count(frame["query"][50]) == 1


def test_excluded_rows_with_common_times_and_values_do_not_withdraw_absent_rows(tmp_path):
    def count_evaluations(rows):
        rows.to_parquet(path := tmp_path / "log.parquet")
        return summarize_log(path, firm_id="f", models=["small"], **options).counts.sum()

    minutes = np.random.default_rng(0).integers(0, 2000, 600)
    frame = create_text_frame(600).assign(
        client=["Acme"] * 200 + ["Beta"] * 400, timestamp=1_700_000_000 + 60 * minutes
    )
    with serve_embeddings() as server:
        config = f'exclude.clients = ["Acme"]\n{server.config}'
        options = {"state_directory": tmp_path / "state", "log_config": write_config(tmp_path, config)}
        evaluation_count = count_evaluations(frame)
        count_evaluations(frame[:400])
        assert count_evaluations(frame) == evaluation_count


def test_erased_rows_that_stay_in_the_log_do_not_justify_chance_matches(tmp_path):
    def count_evaluations(rows):
        rows.to_parquet(path := tmp_path / "log.parquet")
        return summarize_log(path, firm_id="f", models=["small"], **options).counts.sum()

    frame = create_text_frame(1400).assign(client=["Acme"] * 1000 + ["Beta"] * 400)
    frame["timestamp"] = 1_700_000_000 + np.arange(1400)
    frame.loc[1399, ["timestamp", "quality"]] = frame.loc[0, ["timestamp", "quality"]]
    frame.loc[1398, ["timestamp", "quality"]] = frame.loc[1, ["timestamp", "quality"]]
    with serve_embeddings() as server:
        config = server.config
        options = {"state_directory": tmp_path / "state", "log_config": write_config(tmp_path, config)}
        for rows in (frame[1000:], frame):
            count_evaluations(rows)
        erase_rows(tmp_path / "state", {"client": ["Acme"]})
        evaluation_count = count_evaluations(frame)
        count_evaluations(frame[:1398])
        assert count_evaluations(frame) == evaluation_count


def test_row_with_several_labels_counts_once(tmp_path):
    columns = {"embedding": list(ROWS.embedding), "model": "small", "cost": 0.01}
    repeats = [
        pd.DataFrame(columns | {"quality": 0, "client": "A; B"}),
        pd.DataFrame(columns | {"quality": 1, "client": "A"}),
    ]
    pd.concat(repeats).to_parquet(tmp_path / "log.parquet")
    preview = preview_offline(tmp_path / "log.parquet", MODELS, tmp_path / "state")
    assert (preview.statistics.row_count, preview.statistics.read_row_count) == (800, 800)
    assert {sums.quality_sum / sums.count for centroid in preview.centroids for sums in centroid.sums} == {0.5}


@pytest.mark.parametrize("label", ["Acme, Beta", '{"id": 7, "display_name": "Acme"}'])
def test_exclusion_reaches_a_deleted_row_whose_label_only_may_name_the_client(summarize, label):
    rows = ROWS.replace_columns(client=["Cole"] * 399 + [label])
    expected_counts = count_evidence(summarize(rows))
    assert count_evidence(summarize(rows[:-1], config_text='exclude = {clients = ["Birch"]}')) == expected_counts
    summary = summarize(rows[:-1], config_text='exclude = {clients = ["Acme"]}')
    assert (np.subtract(expected_counts, count_evidence(summary)) >= (20, 5)).all()


def test_correction_applies_after_the_number_of_labels_has_changed(summarize):
    expected_cost = summarize(ROWS.replace_columns(client="A; B")).cost_sums.sum() / 100
    assert summarize(ROWS.replace_columns(cost=ROWS.cost / 100)).cost_sums.sum() == pytest.approx(expected_cost)


def test_correction_applies_to_a_version_2_ledger_that_counted_label_copies(tmp_path):
    shutil.copytree(Path(__file__).parents[2] / "fixtures/ledger-v2-label-copies", tmp_path, dirs_exist_ok=True)
    options = {"firm_id": "firm", "models": MODELS, "state_directory": tmp_path / "state"}
    summary = summarize_log(
        tmp_path / "log.parquet", **options, log_config=write_config(tmp_path, "cost_factor = 0.01")
    )
    assert summary.cost_sums.sum() == pytest.approx(pd.read_parquet(tmp_path / "log.parquet")["cost"].sum() / 100)


def test_erased_decisions_that_no_pass_has_read_are_withheld(summarize, tmp_path):
    rows = ROWS[:200].replace_columns(query_id="")
    summarize(rows)
    # The hash 0 is that of a record without a decision ID.
    decision_hashes = {0, *(hash_identifier("query_id", value) for value in ROWS.query_id[200:300])}
    erase_rows(tmp_path, {"matter": ["2041"]}, decision_hashes=decision_hashes)
    summarize(rows + ROWS[200:])
    reasons = LedgerStore(tmp_path).load_ledger().queries.values["withhold_reasons"]
    assert np.flatnonzero(reasons).tolist() == list(range(200, 300))


def test_reset_bars_the_erased_texts_that_have_no_cached_vector(tmp_path):
    frame, path = create_text_frame(400).assign(client="Cole"), tmp_path / "log.parquet"
    pd.concat([frame[:100].assign(client="Acme"), frame[:200]]).to_parquet(path)
    with serve_embeddings() as server:
        config = write_config(tmp_path, server.config)
        source = open_log(
            path, config, cache_directory=tmp_path, erased_set=ErasedSet([create_erasure_entry({"client": ["Acme"]})])
        )
        (ledger := Ledger()).bind_identity("firm", source.detect_embedding_space())
        source.accept_all_queries(MODELS)
        withhold_existing_queries(ledger, source, parse_model_pool(MODELS), ReleaseSettings())
        frame.to_parquet(path)
        source = open_log(path, config, cache_directory=tmp_path)
        assert summarize_with_ledger(ledger, source, firm_id="firm", models=MODELS).sizes.sum() == 200
