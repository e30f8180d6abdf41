"""A ledger keeps its evidence, and its groups, when the federation changes its embedder."""

import shutil
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest

import fedrouter
from fedrouter.client.erasure.erased_queries import ErasedQueries
from fedrouter.client.erasure.reset import withhold_existing_queries
from fedrouter.client.identity.encoding import compute_signatures
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs import open_log
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.space_change import follow_embedding_space
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.errors import LedgerError
from fedrouter.formats.erasure_log import ErasedSet, create_erasure_entry
from fedrouter.formats.federation import EmbeddingSpace, parse_model_pool
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.client_logs import MODELS, create_rows, find_withheld_queries, summarize_rows
from tests.support.embedder import get_test_spec, load_test_embedder
from tests.support.logs import create_text_frame, serve_embeddings

OLD_ROWS = create_rows(600, dimension=64)
NEW_ROWS = replace(OLD_ROWS, embedding=create_rows(600, seed=1, dimension=32).embedding)


def convert_rows(rows, ledger):
    follow_embedding_space(ledger, rows, parse_model_pool(MODELS), EmbeddingSpace(dimension=32), ReleaseSettings())
    return summarize_rows(rows, ledger)


def create_table(seed):
    data, spec = fedrouter.build_table([summarize_rows(create_rows(200))], MODELS).data, get_test_spec(seed=seed)
    header = msgspec.structs.replace(data.header, embedder=spec, embedding_space=spec.embedding_space)
    return RoutingTable(replace(data, header=header))


def assert_totals(summary, embeddings, quality):
    assert summary.sizes.sum() == len(embeddings)
    np.testing.assert_allclose(summary.sizes @ summary.centroids, embeddings.sum(axis=0), atol=0.02)
    np.testing.assert_allclose(summary.quality_sums.sum(), quality, rtol=1e-6)


def test_text_log_needs_only_the_table(tmp_path):
    frame, table, path = create_text_frame(200), create_table(0), tmp_path / "log.csv"
    frame.to_csv(path)
    summary = fedrouter.summarize_log(path, firm_id="f", models=MODELS, state_directory=tmp_path, table=table)
    assert summary.embedding_space == table.embedding_space
    assert_totals(summary, load_test_embedder().embed_texts(list(frame["query"])), frame.quality.sum())
    assert len(fedrouter.create_blend(path, table).quality) == 200
    assert fedrouter.build_table([summary], MODELS, previous=table).header.embedder == table.header.embedder


@pytest.mark.parametrize("is_hosted", [False, True])
def test_shuffled_texts_without_ids_keep_their_groups(tmp_path, monkeypatch, is_hosted):
    monkeypatch.setattr("fedrouter.client.summarize.space_change.REEMBEDDING_NOISE", 0)  # Exact sums show the members.
    frame, path = create_text_frame(400), tmp_path / "log.parquet"
    frame.to_parquet(path)
    options = {"firm_id": "f", "models": MODELS, "state_directory": tmp_path}
    with serve_embeddings() as server:
        (config := tmp_path / "log.toml").write_text(server.config)
        fedrouter.summarize_log(path, **options, **{"log_config": config} if is_hosted else {"table": create_table(0)})
    expected_groups = LedgerStore(tmp_path).load_ledger().queries.values["group"]
    frame[::-1].to_parquet(path)
    summary = fedrouter.summarize_log(path, **options, table=create_table(1))
    assert_totals(summary, load_test_embedder(seed=1).embed_texts(list(frame["query"])), frame.quality.sum())
    np.testing.assert_array_equal(LedgerStore(tmp_path).load_ledger().queries.values["group"], expected_groups)


@pytest.mark.parametrize(
    "rows",
    [NEW_ROWS[::-1], NEW_ROWS.replace_columns(query_id=""), NEW_ROWS[::-1].replace_columns(query_id="")],
    ids=["id", "position", "values"],
)
def test_vectors_are_linked_by_query_id_position_or_values(rows):
    first_summary = summarize_rows(OLD_ROWS, ledger := Ledger())
    expected_groups = ledger.queries.values["group"].copy()
    assert_totals(convert_rows(rows, ledger), NEW_ROWS.embedding, first_summary.quality_sums.sum())
    np.testing.assert_array_equal(ledger.queries.values["group"], expected_groups)
    assert_no_wrong_link(ledger, 600)
    assert summarize_rows(rows + create_rows(600, seed=2, dimension=32), ledger).sizes.sum() > 900


@pytest.mark.parametrize("cause", ["deleted", "unlinked", "equal"])
def test_group_is_released_whole_and_distinct_or_not_at_all(cause):
    summarize_rows(OLD_ROWS, ledger := Ledger())
    is_member = ledger.queries.values["group"] == ledger.queries.values["group"][0]
    rows = {
        "deleted": NEW_ROWS[1:],
        "unlinked": NEW_ROWS[~is_member] + NEW_ROWS[is_member].replace_columns(query_id="", cost=1),
        "equal": replace(NEW_ROWS, embedding=np.where(is_member[:, None], NEW_ROWS.embedding[0], NEW_ROWS.embedding)),
    }[cause]
    summary = convert_rows(rows, ledger)
    np.testing.assert_allclose(summary.sizes @ summary.centroids, NEW_ROWS.embedding[~is_member].sum(axis=0), atol=0.02)
    assert find_withheld_queries(ledger)[600:].all()


@pytest.mark.parametrize("is_binary", [False, True])
@pytest.mark.parametrize("grows_at_change", [False, True])
def test_vectors_in_several_files_are_linked_by_position(tmp_path, is_binary, grows_at_change):
    (tmp_path / "logs").mkdir()

    def summarize_files(rows, end):
        rows = rows.replace_columns(query_id="", quality=np.rint(rows.quality) if is_binary else rows.quality)
        (rows[:250] + rows[500:end]).write_parquet(tmp_path / "logs/a.parquet")
        rows[250:500].write_parquet(tmp_path / "logs/b.parquet")
        source, space = open_log(tmp_path / "logs"), EmbeddingSpace(dimension=rows.embedding.shape[1])
        follow_embedding_space(ledger, source, parse_model_pool(MODELS), space, ReleaseSettings())
        return summarize_with_ledger(ledger, source, firm_id="firm", models=MODELS, embedding_space=space)

    ledger = Ledger()
    summarize_files(OLD_ROWS, 500)
    old_summary = summarize_files(OLD_ROWS, 550)
    summary = summarize_files(NEW_ROWS, 600 if grows_at_change else 550)
    # With binary scores, the rows at the end of a file can be ambiguous.
    assert summary.sizes.sum() >= old_summary.sizes.sum() - 120 * is_binary
    assert_no_wrong_link(ledger, 550)


def assert_no_wrong_link(ledger, query_count):
    signatures = compute_signatures(NEW_ROWS.embedding[:query_count].astype(np.float32), ledger.origin.values)
    is_linked = find_withheld_queries(ledger)[:query_count] == 0
    np.testing.assert_array_equal(ledger.signatures.values[:query_count][is_linked], signatures[is_linked])


def test_shifted_row_numbers_link_no_wrong_query():
    summarize_rows(OLD_ROWS[:500].replace_columns(query_id=np.arange(500).astype(str)), ledger := Ledger())
    convert_rows((NEW_ROWS[500:550] + NEW_ROWS[100:500]).replace_columns(query_id=np.arange(450).astype(str)), ledger)
    assert_no_wrong_link(ledger, 500)
    assert not find_withheld_queries(ledger)[100:500].any()


@pytest.mark.parametrize("has_ids", [False, True])
def test_rows_of_equal_score_in_another_order_link_no_wrong_query(has_ids):
    columns = {
        "model": "small",
        "quality": np.arange(600) // 200 / 2,
        "cost": 0.01 if has_ids else 1.03 ** -np.arange(600),
    }
    old_rows, new_rows = (
        rows.replace_columns(**columns, query_id=rows.query_id if has_ids else "") for rows in (OLD_ROWS, NEW_ROWS)
    )
    summarize_rows(old_rows, ledger := Ledger())
    convert_rows(new_rows[:200][::-1] + new_rows[200:], ledger)
    assert_no_wrong_link(ledger, 600)
    assert not find_withheld_queries(ledger).any()


def test_log_that_cannot_be_linked_is_refused():
    summarize_rows(OLD_ROWS, ledger := Ledger())
    with pytest.raises(LedgerError, match="600 of 600 rows cannot be linked"):
        convert_rows(NEW_ROWS[::-1].replace_columns(query_id="", cost=1), ledger)


def test_rows_from_before_a_reset_stay_withheld_in_the_new_space():
    (ledger := Ledger()).bind_identity("firm", EmbeddingSpace(dimension=64))
    withhold_existing_queries(ledger, OLD_ROWS, parse_model_pool(MODELS), ReleaseSettings())
    later_rows = create_rows(200, seed=2, models=MODELS[:1], dimension=32)
    assert_totals(convert_rows(NEW_ROWS + later_rows, ledger), later_rows.embedding, later_rows.quality.sum())


def test_stored_ledger_with_earlier_signatures_finds_a_query_in_both_spaces(tmp_path):
    shutil.copytree(Path(__file__).parents[2] / "fixtures/ledger-v2-earlier-signatures", tmp_path, dirs_exist_ok=True)
    ledger = LedgerStore(tmp_path / "state").load_ledger()
    assert [(len(space.origin), space.query_count) for space in ledger.header.earlier_spaces] == [(24, 40)]
    for name in ("earlier-log.parquet", "log.parquet"):
        columns = pq.read_table(tmp_path / name).to_pydict()
        erased_queries = ErasedQueries(
            ledger, ErasedSet([create_erasure_entry({"query_id": [columns["query_id"][7]]})])
        )
        assert np.flatnonzero(erased_queries.match_embeddings(np.float32(columns["embedding"]))).tolist() == [7]
    options = {"firm_id": "firm", "models": MODELS, "state_directory": tmp_path / "state"}
    assert fedrouter.summarize_log(tmp_path / "log.parquet", **options).sizes.sum() == 40
    saved_ledger = LedgerStore(tmp_path / "state").load_ledger()
    assert saved_ledger.queries.count == 40
    np.testing.assert_array_equal(saved_ledger.earlier_signatures.values, ledger.earlier_signatures.values)


@pytest.mark.parametrize("is_rounded", [False, True])
def test_log_with_few_failures_and_corrected_costs_is_linked_by_position(is_rounded):
    columns = {"model": "small", "query_id": "", "quality": np.random.default_rng(1).random(600) < 0.94}
    old_cost, new_cost = (OLD_ROWS.cost, OLD_ROWS.cost.round(4)) if is_rounded else (0.01, 0.0105)
    summarize_rows(OLD_ROWS.replace_columns(**columns, cost=old_cost), ledger := Ledger())
    convert_rows(NEW_ROWS.replace_columns(**columns, cost=new_cost), ledger)
    assert (ledger.queries.count, find_withheld_queries(ledger).sum()) == (600, 0)
    assert_no_wrong_link(ledger, 600)


def test_log_that_is_sorted_by_score_and_has_corrected_costs_is_refused():
    columns = {"model": "small", "query_id": "", "quality": np.arange(600) >= 50}
    summarize_rows(OLD_ROWS.replace_columns(**columns, cost=0.01), ledger := Ledger())
    with pytest.raises(LedgerError, match="600 of 600 rows cannot be linked"):
        convert_rows(NEW_ROWS.replace_columns(**columns, cost=0.02), ledger)


def test_reordered_ties_of_a_log_that_is_sorted_by_a_rounded_score_keep_their_groups():
    quality, centroids = OLD_ROWS.quality.round(2), []
    for tie_order in (np.arange(600), -np.arange(600)):
        summarize_rows(
            OLD_ROWS.replace_columns(quality=quality)[quality.argsort(kind="stable")], ledger := Ledger(), ["small"]
        )
        rows = NEW_ROWS.replace_columns(quality=quality)[np.lexsort([tie_order, quality])]
        centroids.append(convert_rows(rows[rows.model == "small"], ledger).centroids)
    np.testing.assert_array_equal(*centroids)
