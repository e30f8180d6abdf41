"""Copies of a query with more noise than the query index tolerates, and no `query_id`."""

import numpy as np
import pandas as pd
import pytest

from fedrouter import summarize_log
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.identity.key_table import MAX_DUPLICATE_DISTANCE
from fedrouter.client.identity.missing_queries import MAX_MISSING_DISTANCE
from fedrouter.client.ledger import retirement
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize import windows
from fedrouter.errors import InvalidLogError
from fedrouter.formats.identifiers import hash_identifier
from fedrouter.policy.table.reference import quantize_embeddings
from tests.support.client_logs import (
    assert_same_content,
    create_rows,
    get_topic_centers,
    resolve_holds,
    summarize_new_rows,
    summarize_rows,
)
from tests.support.logs import write_config

COSINES = [0.99, 0.995, 0.999, 0.9999]


def create_anonymous_rows(row_count, shared_mean_norm, seed=0, **arguments):
    rows = create_rows(row_count, seed, **arguments)
    embeddings = rows.embedding + shared_mean_norm * get_topic_centers(9)[8]
    return rows.replace_columns(embedding=embeddings / np.linalg.norm(embeddings, axis=1, keepdims=True), query_id="")


def embed_again(rows, cosine, seed=1):
    """Return a copy of each row at `cosine` to the original."""
    standard_deviation = np.sqrt((1 / cosine**2 - 1) / rows.embedding.shape[1])
    noise = np.random.default_rng(seed).normal(0, standard_deviation, rows.embedding.shape)
    return rows.replace_columns(embedding=rows.embedding + noise)


@pytest.mark.parametrize("shared_mean_norm", [0, 2])
@pytest.mark.parametrize("cosine", COSINES)
def test_noisy_copies_of_one_query_do_not_fill_a_cell(cosine, shared_mean_norm):
    rows = create_anonymous_rows(200, shared_mean_norm, models=["small"])
    copies = embed_again(rows[[0] * 40], cosine).replace_columns(model="large")
    assert not summarize_rows(rows + copies).counts[:, 1:].any()
    if cosine > 0.99:
        assert summarize_rows(rows + copies, row_identity="embedding").counts.sum(axis=0).tolist() == [200, 0, 0]


@pytest.mark.parametrize("shared_mean_norm", [0, 2])
@pytest.mark.parametrize("cosine", COSINES)
def test_noisy_copies_of_one_query_do_not_fill_a_group(cosine, shared_mean_norm):
    rows, ledger = create_anonymous_rows(112, shared_mean_norm), Ledger()
    first = summarize_rows(rows[:100], ledger, max_centroid_count=1)
    second = summarize_rows(rows + embed_again(rows[[100] * 12], cosine), ledger, max_centroid_count=1)
    assert second.sizes.tolist() == first.sizes.tolist() == [100]


@pytest.mark.parametrize("shared_mean_norm", [0, 2])
@pytest.mark.parametrize("cosine", [0.98, *COSINES])
def test_reembedded_log_less_one_row_changes_nothing(cosine, shared_mean_norm):
    rows, ledger = create_anonymous_rows(1000, shared_mean_norm), Ledger()
    first = summarize_rows(rows, ledger)
    assert_same_content(summarize_rows(embed_again(rows, cosine)[:0:-1], ledger), first)


@pytest.mark.parametrize(("shared_mean_norm", "min_query_count"), [(0, 1500), (2, 1400)])
def test_new_queries_beside_a_reembedded_log_are_released(shared_mean_norm, min_query_count):
    """With a large shared mean, some new queries are as near to an old one as its copy, and are withheld."""
    rows, ledger = create_anonymous_rows(1000, shared_mean_norm), Ledger()
    summarize_rows(rows, ledger, max_centroid_count=1)
    log = embed_again(rows, 0.99) + create_anonymous_rows(500, shared_mean_norm, seed=1)
    assert min_query_count <= summarize_rows(log, ledger, max_centroid_count=1).sizes.sum() <= 1500


@pytest.mark.parametrize("shared_mean_norm", [0, 2])
def test_rotated_log_is_not_taken_for_a_reembedded_one(shared_mean_norm):
    ledger = Ledger()
    summarize_rows(create_anonymous_rows(1000, shared_mean_norm), ledger, max_centroid_count=1)
    rows = create_anonymous_rows(1500, shared_mean_norm, seed=1)
    assert summarize_new_rows(rows, ledger, max_centroid_count=1).sizes.tolist() == [1500]


@pytest.mark.parametrize(("cosine", "row_identity"), [(0.99, None), (0.995, None), (0.995, "embedding")])
def test_many_copies_at_the_limit_of_the_signatures_fill_no_cell(cosine, row_identity):
    for seed in range(20):
        rows = create_anonymous_rows(200, 0, seed, models=["small"])
        copies = embed_again(rows[[0] * 200], cosine, seed).replace_columns(model="large")
        assert not summarize_rows(rows + copies, row_identity=row_identity).list_entries()["model"].any(), seed


@pytest.mark.parametrize("row_identity", [None, "timestamp"])
@pytest.mark.parametrize("shared_mean_norm", [0, 2])
def test_copies_at_cosine_0_99_without_query_id_do_not_outweigh_other_queries(shared_mean_norm, row_identity):
    rows, ledger = create_anonymous_rows(200, shared_mean_norm, models=["small"]), Ledger()
    copies = embed_again(rows[[0] * 200], 0.99).replace_columns(model="large", quality=1.0)
    log = rows + copies + rows[1:9].replace_columns(model="large", quality=0)
    log = log.replace_columns(timestamp=np.arange(len(log)))
    for _ in range(2):
        summary = summarize_rows(log, ledger, max_centroid_count=1, row_identity=row_identity)
        assert 0 < summary.quality_sums[0, 2] <= summary.counts[0, 2] / 2
        assert {hold.cause for hold in ledger.header.holds} == {"near_copies"}
        resolve_holds(ledger, "rewritten")


def test_groups_of_held_near_copies_are_in_no_centroid_until_the_firm_answers():
    rows, ledger = create_anonymous_rows(200, 0, models=["small"]), Ledger()
    log = rows + embed_again(rows[[0] * 200], 0.98).replace_columns(model="large")
    for _ in range(2):
        summary = summarize_rows(log, ledger, max_centroid_count=1)
        held_count = np.count_nonzero(ledger.evaluations.values["hold_id"])
        assert 200 <= summary.sizes.sum() <= len(ledger.queries.values) - held_count < 210
    resolve_holds(ledger, "new")
    assert summarize_rows(log, ledger, max_centroid_count=1).sizes.sum() == ledger.queries.count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a group is frozen before its members are held")
def test_vectors_of_held_near_copies_are_in_no_centroid():
    rows, ledger = create_anonymous_rows(200, 0, models=["small"]), Ledger()
    log = rows + embed_again(rows[[0] * 50], 0.98).replace_columns(model="large")
    summary = summarize_rows(log[np.random.default_rng(0).permutation(250)], ledger, max_centroid_count=1)
    held_count = np.count_nonzero(ledger.evaluations.values["hold_id"])
    assert summary.sizes.sum() <= len(ledger.queries.values) - held_count


def test_copies_at_cosine_0_99_that_arrive_one_in_each_round_fill_no_cell():
    rows, ledger = create_anonymous_rows(200, 0, models=["small"]), Ledger()
    copies = embed_again(rows[[0] * 30], 0.99).replace_columns(model="large")
    for count in range(31):
        assert not summarize_rows(rows + copies[:count], ledger).list_entries()["model"].any()


@pytest.mark.parametrize("statement", ["answer", "declaration", "query_id"])
def test_distinct_queries_of_compact_topics_fill_cells_once_the_firm_states_that(statement):
    """Two queries of a topic are at cosine 0.975, as two noisy copies of one query can be."""
    rows, ledger = create_anonymous_rows(600, 0, noise=0.16), Ledger()
    if statement == "query_id":
        rows = rows.replace_columns(query_id=np.arange(600).astype(str))
    else:
        with pytest.raises(InvalidLogError, match="evaluations are held"):
            summarize_rows(rows, ledger)
    if statement == "answer":
        resolve_holds(ledger, "new")
    summary = summarize_rows(rows, ledger, row_identity="embedding" if statement == "declaration" else None)
    assert summary.counts.sum() >= 540


def test_answer_about_near_copies_does_not_explain_rows_that_have_left_the_log():
    rows, ledger = create_anonymous_rows(200, 0), Ledger()
    copies = embed_again(rows[[0] * 20], 0.99).replace_columns(model="large")
    for log in (rows + copies, rows[:150] + copies):
        summarize_rows(log, ledger)
    resolve_holds(ledger, "rewritten")
    summarize_rows(rows[:150] + copies + create_anonymous_rows(50, 0, seed=1), ledger)
    assert ledger.header.holds[-1].cause == "departed_rows"


@pytest.mark.parametrize("shared_mean_norm", [0, 2])
def test_noisy_copies_do_not_outweigh_the_other_queries_of_a_cell(shared_mean_norm):
    rows, ledger = create_anonymous_rows(200, shared_mean_norm, models=["small"]), Ledger()
    copies = embed_again(rows[[0] * 200], 0.999).replace_columns(model="large", quality=1.0)
    log = rows + copies + rows[1:9].replace_columns(model="large", quality=0.0)
    summary = summarize_rows(log, ledger, max_centroid_count=1)
    assert (summary.counts[0, 2], summary.quality_sums[0, 2]) == (10, 2.0)
    assert_same_content(summarize_rows(log, ledger, max_centroid_count=1), summary)
    corrected = summarize_rows(log.replace_columns(cost=log.cost / 100), ledger, max_centroid_count=1)
    np.testing.assert_allclose(corrected.cost_sums, summary.cost_sums / 100, 1e-5)


def test_near_copies_do_not_count_toward_the_floor_of_a_correction():
    rows = create_anonymous_rows(200, 0, topics=[0], models=["small"])
    copies = embed_again(rows[:3], 0.995).replace_columns(quality=[0.77, 0.64, 0.99])
    large_rows = (rows[:3] + copies + rows[3:5]).replace_columns(model="large")
    first = summarize_rows(rows + large_rows, ledger := Ledger(), max_centroid_count=1)
    large_rows.quality[:6] = 0.11, 0.43, 0.62, 0.27, 0.37, 0.05
    second = summarize_rows(rows + large_rows, ledger, max_centroid_count=1)
    assert (first.counts[0, 2], second.counts[0, 2]) == (8, 0)


@pytest.mark.parametrize("is_feedback_first", [False, True])
def test_request_that_is_both_feedback_and_a_logged_row_has_one_vote(is_feedback_first):
    rows = create_rows(1500, models=["small"])
    feedback = rows.replace_columns(embedding=np.rint(127 * rows.embedding), query_id="", table_version=7)
    summarize_rows(feedback + rows if is_feedback_first else rows + feedback, ledger := Ledger(), max_centroid_count=1)
    assert ledger.queries.count > 1510
    assert ledger.cells.values["size"].sum() == 1500


def test_request_that_is_both_feedback_and_a_logged_row_is_in_one_group():
    rows = create_rows(1500, models=["small"])
    feedback = rows.replace_columns(embedding=np.rint(127 * rows.embedding), query_id="", table_version=7)
    assert summarize_rows(rows + feedback, max_centroid_count=1).sizes.sum() == 1500


def test_feedback_copies_in_other_windows_are_in_no_group(monkeypatch):
    monkeypatch.setattr(windows, "get_window_row_count", lambda dimension: 200)
    rows = create_rows(1500)
    feedback = rows.replace_columns(embedding=np.rint(127 * rows.embedding), query_id="", table_version=7)
    log = (rows + feedback)[np.random.default_rng(0).permutation(3000)]
    summary = summarize_rows(log, ledger := Ledger(), max_centroid_count=1)
    assert ledger.queries.count > 1510
    assert summary.sizes.sum() == summary.counts.sum() == 1500
    assert_same_content(summarize_rows(log, ledger, max_centroid_count=1), summary)


@pytest.mark.parametrize("is_uploaded_first", [False, True])
def test_erasure_of_a_logged_row_covers_its_unlabeled_feedback(tmp_path, is_uploaded_first):
    rows = create_rows(1500, models=["small"]).replace_columns(client="Acme", quality=1)
    other_rows = create_rows(1500, 1, range(8), ["small"]).replace_columns(quality=0, table_version=7)
    feedback = rows.replace_columns(embedding=np.rint(127 * rows.embedding), query_id="", client="", table_version=7)
    log = (other_rows + feedback)[np.random.default_rng(0).permutation(3000)] + rows
    options = {"firm_id": "f", "models": ["small"], "state_directory": tmp_path}
    summarize_log(log if is_uploaded_first else other_rows, **options)
    erase_rows(tmp_path, {"client": ["Acme"]})
    assert summarize_log(log, **options).list_entries()["quality"].sum() == 0


def summarize_routed_rows(directory, **rows_by_name):
    """`log` is the firm's own log, and `feedback` a node's."""
    (directory / "logs").mkdir()
    for name, rows in rows_by_name.items():
        rows.replace_columns(table_version=7).write_parquet(directory / "logs" / f"{name}.parquet")
    options = {"state_directory": directory / "state", "settings": ReleaseSettings(max_centroid_count=1)}
    config = write_config(directory, 'feedback_paths = ["logs/feedback.parquet"]')
    return summarize_log(directory / "logs", firm_id="f", models=["small"], log_config=config, **options)


def test_request_that_is_both_feedback_and_a_routed_row_is_released_once_and_erased_whole(tmp_path):
    rows = create_rows(1500, topics=[0], models=["small"]).replace_columns(client="Acme")
    feedback = rows.replace_columns(embedding=quantize_embeddings(rows.embedding), query_id="", client="")
    summary = summarize_routed_rows(tmp_path, log=rows, feedback=feedback)
    assert summary.sizes.sum() == summary.counts.sum() == 1500
    erase_rows(tmp_path / "state", {"client": ["Acme"]})
    queries = LedgerStore(tmp_path / "state").load_ledger().queries.values
    assert len(queries) > 1500
    assert queries["withhold_reasons"].all()


@pytest.mark.parametrize("name", ["log", "feedback"])
def test_similar_routed_requests_of_one_source_are_no_copies(tmp_path, name):
    rows = create_rows(400, models=["small"]).replace_columns(quality=1, cost=0.01, query_id="")
    summarize_routed_rows(tmp_path, **{name: rows + embed_again(rows, 0.997)})
    queries = LedgerStore(tmp_path / "state").load_ledger().queries.values
    assert len(queries) > 500
    assert not queries["withhold_reasons"].any()


@pytest.mark.parametrize("is_first_request_logged", [False, True])
def test_logged_row_is_no_copy_of_the_feedback_on_another_request(tmp_path, is_first_request_logged):
    """That request has its own logged row, or else another `table_version`."""
    rows = create_rows(400, models=["small"]).replace_columns(quality=1, cost=0.01, query_id="", table_version=7)
    later_rows = embed_again(rows, 0.993).replace_columns(table_version=7 if is_first_request_logged else 8)
    rows.write_parquet(tmp_path / "feedback.parquet")
    options = {"log_config": write_config(tmp_path, 'feedback_paths = ["feedback.parquet"]')}
    first_rows = rows if is_first_request_logged else create_rows(100, seed=1, models=["small"])
    for log in (first_rows, first_rows + later_rows):
        path = log.write_parquet(tmp_path / "log.parquet")
        summarize_log(path, firm_id="f", models=["small"], state_directory=tmp_path / "state", **options)
    queries = LedgerStore(tmp_path / "state").load_ledger().queries.values
    assert len(queries) > 700
    assert not queries["withhold_reasons"].any()


def summarize_requests_of_two_clients(state_directory):
    """Birch's logged rows and Acme's feedback fill in the same templates, and have one score and cost."""
    rows = create_rows(400, models=["small"]).replace_columns(client="Birch", quality=1, cost=0.01)
    feedback = embed_again(rows, 0.99).replace_columns(client="Acme", query_id="", table_version=7)
    summarize_log(rows + feedback, firm_id="f", models=["small"], state_directory=state_directory)


def test_erasure_keeps_the_similar_requests_of_another_client(tmp_path):
    summarize_requests_of_two_clients(tmp_path)
    erase_rows(tmp_path, {"client": ["Acme"]})
    ledger = LedgerStore(tmp_path).load_ledger()
    acme_queries = retirement.find_tagged_queries(ledger.clients_and_matters, [hash_identifier("client", "Acme")])
    signatures, queries = ledger.signatures.values, np.arange(400)
    distances = np.bitwise_count(signatures[queries, None] ^ signatures[acme_queries]).sum(axis=2).min(axis=1)
    is_distinct = distances > MAX_DUPLICATE_DISTANCE
    assert is_distinct.sum() > 300
    assert not ledger.queries.values["withhold_reasons"][queries[is_distinct]].any()


def test_repeated_erasure_does_not_adopt_the_query_ids_of_similar_requests(tmp_path, monkeypatch):
    summarize_requests_of_two_clients(tmp_path)
    with monkeypatch.context() as patch:
        # Release 0.3.3 barred the similar requests of any client.
        patch.setattr(retirement, "MAX_DUPLICATE_DISTANCE", MAX_MISSING_DISTANCE)
        report = erase_rows(tmp_path, {"client": ["Acme"]})
    assert erase_rows(tmp_path, {"client": ["Acme"]}).query_count == report.query_count
    assert not LedgerStore(tmp_path).load_erased_set().get_digests("query_id")


@pytest.mark.parametrize("table_version", [-1, 7])
@pytest.mark.parametrize("feedback_matter", [None, "M-1", "The matter's name"])
def test_erasure_of_a_matter_covers_feedback_with_other_labels(tmp_path, table_version, feedback_matter):
    rows = create_rows(400, models=["small"]).replace_columns(query_id="", client="", table_version=table_version)
    feedback = embed_again(rows, 0.996).replace_columns(client="Acme", table_version=7)
    pd.read_parquet(rows.write_parquet(path := tmp_path / "log.parquet")).assign(matter="M-1").to_parquet(path)
    feedback.write_parquet(feedback_path := tmp_path / "feedback.parquet")
    pd.read_parquet(feedback_path).assign(matter=feedback_matter).to_parquet(feedback_path)
    options = {"log_config": write_config(tmp_path, 'feedback_paths = ["feedback.parquet"]')}
    summarize_log(path, firm_id="f", models=["small"], state_directory=tmp_path / "state", **options)
    ledger = LedgerStore(tmp_path / "state").load_ledger()
    distances = np.bitwise_count(ledger.signatures.values[400:, None] ^ ledger.signatures.values[:400]).sum(axis=2)
    copies = 400 + np.flatnonzero(np.isin(distances.min(axis=1), (7, 8, 9)))
    assert len(copies) > 100
    assert np.isin(copies, retirement.add_feedback_copies(ledger, np.arange(400))).mean() > 0.99
