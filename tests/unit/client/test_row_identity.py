"""Declared row identity, text digests and holds."""

from contextlib import suppress
from dataclasses import replace

import numpy as np
import pandas as pd
import pytest
from hypothesis import HealthCheck, Phase, given, settings
from hypothesis import strategies as st

from fedrouter import summarize_log
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.identity.encoding import compute_signatures
from fedrouter.client.ledger.holds import resolve_hold
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs import open_log
from fedrouter.client.logs.check import check_log
from fedrouter.client.logs.row_keys import RowKeyCheck
from fedrouter.client.settings import ReleaseSettings
from fedrouter.embedders.text_digest import compute_text_digest
from fedrouter.errors import ConflictError, InvalidLogError, NotFoundError
from tests.support.client_logs import (
    MODELS,
    assert_same_content,
    create_rows,
    find_withheld_queries,
    get_topic_centers,
    resolve_holds,
    summarize_rows,
)
from tests.support.logs import create_question
from tests.unit.client.test_suspected_duplicates import create_fixed_matter

ROWS = create_rows(300, dimension=64).replace_columns(timestamp=np.arange(300))
OTHER_VALUES = create_rows(300, seed=1, topics=range(4, 8), dimension=64)
REWRITTEN_ROWS = replace(ROWS, embedding=OTHER_VALUES.embedding)
KEY_COLUMNS = ["query_id", "timestamp"]


def summarize_directory(directory, row_identity=None):
    options = {"state_directory": directory / "state", "settings": ReleaseSettings(row_identity=row_identity)}
    return summarize_log(directory / "logs", firm_id="firm", models=MODELS, **options)


@pytest.mark.parametrize("row_identity", KEY_COLUMNS)
def test_rewritten_rows_with_a_declared_key_keep_their_sums(row_identity):
    expected_summary = summarize_rows(ROWS, ledger := Ledger())
    assert_same_content(summarize_rows(REWRITTEN_ROWS[::-1], ledger, row_identity=row_identity), expected_summary)
    assert (ledger.queries.count, ledger.header.holds) == (300, [])


@pytest.mark.parametrize("row_identity", [*KEY_COLUMNS, "embedding"])
@pytest.mark.parametrize("is_rotated", [False, True])
@pytest.mark.parametrize("is_declared_late", [False, True])
def test_declared_checklist_with_fixed_costs_is_released(row_identity, is_rotated, is_declared_late):
    first_rows, second_rows = (
        create_fixed_matter(index, query_id=numbers.astype(str), timestamp=numbers)
        for index, numbers in enumerate((np.arange(200), np.arange(200, 400)))
    )
    summarize_rows(first_rows, ledger := Ledger())
    rows = second_rows if is_rotated else first_rows + second_rows
    if is_declared_late:
        with suppress(InvalidLogError):
            summarize_rows(rows, ledger)
        assert find_withheld_queries(ledger).sum() == 200
    assert summarize_rows(rows, ledger, row_identity=row_identity).counts.sum() >= len(rows) - 100
    assert not find_withheld_queries(ledger).any()


def test_declaration_does_not_release_held_rows_with_a_known_key():
    summarize_rows(ROWS, ledger := Ledger())
    rows = ROWS[:200] + REWRITTEN_ROWS[200:]
    for row_identity in (None, "query_id"):
        summarize_rows(rows, ledger, row_identity=row_identity)
        assert find_withheld_queries(ledger).tolist() == [False] * 300 + [True] * 100


def test_declaration_does_not_cover_rows_that_left_the_log_without_a_key():
    summarize_rows(ROWS.replace_columns(query_id=""), ledger := Ledger())
    summarize_rows(ROWS[:200] + REWRITTEN_ROWS[200:], ledger, row_identity="query_id")
    assert find_withheld_queries(ledger).tolist() == [False] * 300 + [True] * 100


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        (ROWS + OTHER_VALUES[:3].replace_columns(query_id=""), "3 rows have no query_id"),
        (ROWS + REWRITTEN_ROWS[:9], "9 values of query_id each belong to several different queries"),
    ],
)
def test_log_that_contradicts_its_declaration_is_refused(rows, message):
    with pytest.raises(InvalidLogError, match=message):
        summarize_rows(rows, row_identity="query_id")


def test_declared_key_that_an_unchanged_file_has_too_is_refused(tmp_path):
    (tmp_path / "logs").mkdir()
    ROWS.write_parquet(tmp_path / "logs/a.parquet")
    expected_summary = summarize_directory(tmp_path, "query_id")
    path = OTHER_VALUES.replace_columns(query_id=ROWS.query_id).write_parquet(tmp_path / "logs/b.parquet")
    with pytest.raises(InvalidLogError, match="several different queries"):
        summarize_directory(tmp_path, "query_id")
    path.unlink()
    assert_same_content(summarize_directory(tmp_path, "query_id"), expected_summary)


def test_hold_of_a_whole_log_is_stored_and_an_erasure_outlasts_it(tmp_path):
    (tmp_path / "logs").mkdir()
    ROWS.write_parquet(tmp_path / "logs/a.parquet")
    summarize_directory(tmp_path)
    OTHER_VALUES.write_parquet(tmp_path / "logs/a.parquet")
    with pytest.raises(InvalidLogError, match="300 evaluations are held"):
        summarize_directory(tmp_path)
    erase_rows(tmp_path / "state", {"client": ["client-4"]})
    with (store := LedgerStore(tmp_path / "state")).hold_lock(), store.update_ledger() as ledger:
        with pytest.raises(NotFoundError, match="hold_id=2"):
            resolve_hold(ledger, 2, "new")
        assert resolve_hold(ledger, 1, "new").cause == "departed_rows"
        with pytest.raises(ConflictError, match="may be uploaded"):
            resolve_hold(ledger, 1, "rewritten")
    assert 150 <= summarize_directory(tmp_path).counts.sum() <= np.count_nonzero(OTHER_VALUES.client != "client-4")
    queries = store.load_ledger().queries.values[300:]
    assert (queries["group"][OTHER_VALUES.client == "client-4"] < 0).all()


def test_rows_that_shared_a_new_group_with_held_ones_are_released(tmp_path):
    rows = create_rows(400, topics=[0], dimension=64)
    (tmp_path / "logs").mkdir()
    rows[:200].write_parquet(tmp_path / "logs/a.parquet")
    summarize_directory(tmp_path)
    reused_ids = np.where(np.arange(200) % 10, rows.query_id[200:], rows.query_id[:200])
    new_rows = create_rows(200, seed=1, topics=[5], dimension=64).replace_columns(query_id=reused_ids)
    new_rows.write_parquet(tmp_path / "logs/b.parquet")
    assert summarize_directory(tmp_path).sizes.sum() == 380


@pytest.mark.parametrize("row_identity", [None, "embedding"])
def test_held_rows_of_new_topics_get_their_own_centroids_once_they_are_released(row_identity):
    rows, new_rows = create_rows(300, topics=[0]), create_rows(600, seed=1, topics=range(1, 7))
    summarize_rows(rows, ledger := Ledger())
    for _ in range(2):
        summarize_rows(log := rows[:200] + new_rows, ledger)
    assert find_withheld_queries(ledger).sum() == 600
    if not row_identity:
        resolve_holds(ledger, "new")
    summary = summarize_rows(log, ledger, row_identity=row_identity)
    assert ((summary.centroids @ get_topic_centers(7).T).max(axis=0) > 0.7).all()


def test_rotated_feedback_is_never_held(tmp_path):
    (tmp_path / "log.toml").write_text('feedback_paths = ["feedback.parquet"]')
    options = {"firm_id": "firm", "models": MODELS, "state_directory": tmp_path, "log_config": tmp_path / "log.toml"}
    for seed in (2, 3):
        feedback = create_rows(300, seed, dimension=64).replace_columns(quality=ROWS.quality, cost=ROWS.cost)
        feedback.write_parquet(tmp_path / "feedback.parquet")
        summarize_log(ROWS.write_parquet(tmp_path / "log.parquet"), **options)
    assert not find_withheld_queries(LedgerStore(tmp_path).load_ledger()).any()


@pytest.mark.parametrize(("query_id", "expected"), [(ROWS.query_id, "query_id"), (np.arange(300) % 30, None)])
def test_check_suggests_only_a_unique_column(tmp_path, query_id, expected):
    path = ROWS.replace_columns(query_id=query_id.astype(str)).write_parquet(tmp_path / "log.parquet")
    assert check_log(open_log(path), MODELS).suggested_row_identity == expected


@pytest.mark.parametrize("is_sorted", [False, True])
def test_check_warns_that_a_sorted_log_without_keys_will_be_held(tmp_path, is_sorted):
    rows = (ROWS[ROWS.cost.argsort()] if is_sorted else ROWS).replace_columns(query_id="")
    warnings = check_log(open_log(rows.write_parquet(tmp_path / "log.parquet")), MODELS).warnings
    assert any("will be held" in warning for warning in warnings) == is_sorted


class TextRows:
    """`rows` with the digests of `texts`, as the reader of a text log gives them."""

    def __init__(self, rows, texts, has_ids=False):
        self._rows, self.embedding = rows if has_ids else rows.replace_columns(query_id=""), rows.embedding
        self._digests = np.array([compute_text_digest(str(text)) for text in texts], np.uint64)

    def estimate_row_count(self):
        return len(self._rows)

    def read_batches(self, models, space):
        return (replace(batch, text_digests=self._digests) for batch in self._rows.read_batches(models, space))


def test_text_with_another_vector_keeps_its_group():
    expected_summary = summarize_rows(TextRows(ROWS, range(300)), ledger := Ledger())
    texts = [f" {index}\n" for index in range(300)]
    assert_same_content(summarize_rows(TextRows(REWRITTEN_ROWS, texts), ledger), expected_summary)
    assert ledger.queries.count == 300


def test_texts_that_share_a_vector_are_distinct_queries():
    siblings, ledger = OTHER_VALUES.replace_columns(embedding=ROWS.embedding, timestamp=1000), Ledger()
    for count in (0, 100, 300):
        rows = ROWS + ROWS[:50] + siblings[:count] + siblings[:10]
        summarize_rows(TextRows(rows, [*range(300), *range(50), *range(300, 300 + count), *range(300, 310)]), ledger)
        assert ledger.queries.count == 300 + max(count, 10)
    assert not find_withheld_queries(ledger).any()


def test_texts_that_share_a_vector_are_all_in_the_sums_but_count_twice_toward_a_raised_floor():
    rows = create_rows(100, topics=[0], models=["small"], dimension=64)
    siblings = create_rows(100, 1, models=["large"], dimension=64).replace_columns(embedding=rows.embedding[0])
    log = rows + siblings + rows[1:5].replace_columns(model="large")
    source, ledger = TextRows(log, [*range(200), *range(1, 5)]), Ledger()
    summary = summarize_rows(source, ledger, max_centroid_count=1)
    assert (summary.counts[0, 2], summary.quality_sums[0, 2]) == pytest.approx((104, log.quality[100:].sum()))
    assert not summarize_rows(source, ledger, max_centroid_count=1, min_cell_size=7).counts[0, 2]


def test_other_spellings_of_a_text_have_its_digest():
    texts = ["Is Müller's lease valid?", "is mu\u0308ller\u2019s  lea\u200bse valid ?", "\uff29s Müller's lease valid"]
    assert len(set(map(compute_text_digest, texts))) == 1
    assert len(set(map(compute_text_digest, [texts[0], "Is Miller's lease valid?", "?", "!"]))) == 4


def test_shuffled_copies_with_other_names_beside_their_originals_are_held():
    rows = ROWS.replace_columns(quality=np.rint(ROWS.quality), cost=0.01, timestamp=-1)
    summarize_rows(TextRows(rows, range(300)), ledger := Ledger())
    summarize_rows(TextRows(rows + rows[np.random.default_rng(0).permutation(300)[:200]], range(500)), ledger)
    assert find_withheld_queries(ledger).tolist() == [False] * 300 + [True] * 200


def test_text_whose_name_was_replaced_is_the_same_query():
    expected_summary = summarize_rows(TextRows(ROWS, range(300)), ledger := Ledger())
    assert_same_content(summarize_rows(TextRows(ROWS, range(300, 600)), ledger), expected_summary)
    assert ledger.queries.count == 300


@pytest.mark.parametrize("time_shift_ms", [0, 1000])
@pytest.mark.parametrize("keeps_original", [False, True])
def test_edited_texts_with_similar_vectors_are_not_released_again(keeps_original, time_shift_ms):
    summarize_rows(TextRows(ROWS, range(300)), ledger := Ledger())
    embeddings = ROWS.embedding + np.random.default_rng(1).normal(0, 0.001, ROWS.embedding.shape)
    columns = {"timestamp": ROWS.timestamp + time_shift_ms, "quality": OTHER_VALUES.quality, "cost": OTHER_VALUES.cost}
    copies = ROWS.replace_columns(embedding=embeddings, **columns)
    if keeps_original:
        signatures = compute_signatures(embeddings.astype(np.float32), ledger.origin.values)
        # Beside its original, a text with exactly that vector is another matter's.
        copies = copies[(signatures != ledger.signatures.values).any(axis=1)]
    rows = ROWS[: 300 if keeps_original else 0] + copies
    with suppress(InvalidLogError):
        summarize_rows(TextRows(rows, range(600)[300 * (not keeps_original) :][: len(rows)]), ledger)
    assert find_withheld_queries(ledger).tolist() == [False] * 300 + [True] * len(copies)


@pytest.mark.parametrize("case", ["repeats", "rounded", "regraded", "siblings"])
def test_names_that_are_replaced_in_place_are_not_held_if_the_rows_keep_their_ids(case):
    rows, texts = ROWS.replace_columns(timestamp=-1), np.arange(300)
    if case == "repeats":
        rows += rows[:40].replace_columns(query_id=OTHER_VALUES.query_id[:40], quality=0.6, cost=0.02)
        texts = np.append(texts, texts[:40])
    elif case == "siblings":
        rows += OTHER_VALUES.replace_columns(embedding=ROWS.embedding)
        texts = np.arange(600)
    rows = ROWS if case == "regraded" else rows
    summarize_rows(TextRows(rows, texts, True), ledger := Ledger())
    query_count = ledger.queries.count
    edits = {"rounded": {"cost": rows.cost.round(5)}, "regraded": {"quality": rows.quality / 2}}.get(case, {})
    summary = summarize_rows(TextRows(rows.replace_columns(**edits), 1000 + texts, True), ledger)
    assert (ledger.queries.count, ledger.header.holds) == (query_count, [])
    assert summary.list_entries()["count"].sum() > 0.9 * query_count


@pytest.mark.parametrize("content", ["embedding", "query"])
def test_known_row_that_becomes_the_last_of_a_csv_file_without_a_line_break_stays_in_the_log(tmp_path, content):
    (tmp_path / "logs").mkdir()
    options = {"firm_id": "firm", "models": MODELS, "state_directory": tmp_path / "state"}
    options |= {"embedder": "default"} if content == "query" else {}

    def write_rows(name, rows, start, line_break):
        texts = [create_question(start + index) for index in range(len(rows))]
        columns = {content: texts if content == "query" else rows.embedding.round(4).tolist(), "model": rows.model}
        text = pd.DataFrame(columns | {"quality": rows.quality, "cost": rows.cost}).to_csv(index=False)
        (tmp_path / "logs" / name).write_text(text.removesuffix("\n") + line_break)

    write_rows("1.csv", ROWS, 0, "\n")
    summarize_log(tmp_path / "logs", **options)
    write_rows("1.csv", ROWS, 0, "")
    for count in (150, 300):
        write_rows("2.csv", OTHER_VALUES[:count], 1000, "")
        summarize_log(tmp_path / "logs", **options)
        ledger = LedgerStore(tmp_path / "state").load_ledger()
        assert ledger.count_log_rows() == 300 + count - 1
        assert "departed_rows" not in [hold.cause for hold in ledger.header.holds]


def test_declared_key_with_other_texts_and_values_is_refused_although_the_vectors_are_equal():
    rows = ROWS + ROWS[:9].replace_columns(quality=0, timestamp=ROWS.timestamp[:9])
    with pytest.raises(InvalidLogError, match="9 values of timestamp each belong to several different queries"):
        summarize_rows(TextRows(rows, range(309)), row_identity="timestamp")


def test_waiting_rows_that_are_redacted_to_one_vector_fill_no_group():
    rows = create_rows(130, topics=[0], dimension=64)
    options = {"row_identity": "query_id", "max_centroid_count": 1}
    summarize_rows(rows[:100], ledger := Ledger(), **options)
    summarize_rows(rows[:115], ledger, **options)
    rows.embedding[100:115] = OTHER_VALUES.embedding[0]
    assert summarize_rows(rows, ledger, **options).sizes.tolist() == [100]


class History:
    """A log in which `client` is each row's true identity. Rows keep their timestamps, or have none."""

    def __init__(self, seed, has_ids, has_timestamps, is_binary):
        self.rng, self.options = np.random.default_rng(seed), (has_ids, has_timestamps, is_binary)
        self.ledger, self.row_count, self.row_identity, self.seen_rows = Ledger(), 0, None, {}
        self.log = self._create_rows(120)

    def _create_rows(self, count):
        has_ids, has_timestamps, is_binary = self.options
        rows = create_rows(count, self.rng.integers(2**32), dimension=64, noise=3)
        numbers = np.arange(self.row_count, self.row_count + count)
        self.row_count += count
        rows = rows.replace_columns(quality=np.rint(rows.quality), cost=0.01) if is_binary else rows
        query_id, timestamp = numbers.astype(str) if has_ids else "", numbers if has_timestamps else -1
        return rows.replace_columns(client=numbers.astype(str), query_id=query_id, timestamp=timestamp)

    def append_rows(self, count):
        self.log += self._create_rows(count)

    def rotate_log(self, count):
        self.log = self.log[min(count, len(self.log) // 2) :]

    def shuffle_log(self, count):
        self.log = self.log[self.rng.permutation(len(self.log))]

    def rewrite_rows(self, count, columns=("embedding",)):
        is_selected = self.rng.permutation(len(self.log)) < count
        values = create_rows(len(self.log), self.rng.integers(2**32), dimension=64, noise=3)
        self.log = (
            self.log[~is_selected] + replace(self.log, **{name: getattr(values, name) for name in columns})[is_selected]
        )

    def rewrite_and_edit_rows(self, count):
        self.rewrite_rows(count, ("embedding", "model", "quality", "cost"))

    def toggle_declaration(self, count):
        columns = [name for name, is_present in zip(KEY_COLUMNS, self.options, strict=False) if is_present]
        self.row_identity = None if self.row_identity or not columns else columns[count % len(columns)]

    def answer_holds(self, count):
        """Answer truthfully. A hold is rewritten if one of its rows is an earlier query or evaluation too."""
        evaluations, identities = self.ledger.evaluations.values, self._list_identities()
        for hold in [hold for hold in self.ledger.header.holds if hold.resolution is None]:
            queries = evaluations["query"][evaluations["hold_id"] == hold.hold_id]
            is_new = all(identities.index(identities[query]) == query for query in queries)
            resolve_hold(self.ledger, hold.hold_id, "new" if is_new and hold.cause != "replaced_model" else "rewritten")

    def release_summary(self):
        with suppress(InvalidLogError):
            summarize_rows(self.log, self.ledger, row_identity=self.row_identity)

    def _list_identities(self):
        records = self.ledger.clients_and_matters.values
        assert len(records) == self.ledger.queries.count
        return records["hash"][np.argsort(records["query"])].tolist()

    def assert_no_row_is_in_two_sums(self):
        identities, evaluations = np.array(self._list_identities(), np.uint64), self.ledger.evaluations.values
        grouped_rows = identities[self.ledger.queries.values["group"] >= 0]
        assert len(set(grouped_rows)) == len(grouped_rows)
        # A renamed cell keeps its members' query.
        frozen_rows = identities[np.unique(evaluations["query"][evaluations["cell"] >= 0])]
        assert len(set(frozen_rows)) == len(frozen_rows)


HARMLESS_OPERATIONS = ["append_rows", "append_rows", "rotate_log", "shuffle_log", "toggle_declaration", "answer_holds"]
GENERATED = settings(
    max_examples=100,
    derandomize=True,
    deadline=None,
    database=None,
    phases=[Phase.generate],
    suppress_health_check=list(HealthCheck),
)


def run_history(options, steps):
    history = History(*options)
    history.release_summary()
    for operation, count, is_released in steps:
        getattr(history, operation)(count)
        if is_released:
            history.release_summary()
    history.release_summary()
    return history


def generate_histories(operations):
    steps = st.tuples(st.sampled_from(operations), st.integers(1, 150), st.booleans())
    options = st.tuples(st.integers(0, 2**16), st.booleans(), st.booleans(), st.booleans())
    return given(options, st.lists(steps, min_size=4, max_size=12))


@GENERATED
@generate_histories([*HARMLESS_OPERATIONS, "rewrite_rows", "rewrite_and_edit_rows"])
def test_no_history_puts_a_row_in_two_sums(options, steps):
    run_history(options, steps).assert_no_row_is_in_two_sums()


@GENERATED
@generate_histories(HARMLESS_OPERATIONS)
def test_no_history_without_copies_loses_a_row(options, steps):
    history = run_history(options, steps)
    held_count = resolve_holds(history.ledger, "new")
    history.release_summary()
    ledger = history.ledger
    assert not find_withheld_queries(ledger).any()
    assert (
        ledger.queries.values["group"][ledger.evaluations.values["query"][ledger.rows.values["evaluation"]]] != -1
    ).all()
    # A log with increasing timestamps needs no answer.
    assert held_count == 0 or not options[2]


def test_check_suggests_the_timestamps_of_texts_whose_ids_restart():
    rows, check = ROWS + ROWS.replace_columns(quality=0, timestamp=300 + ROWS.timestamp), RowKeyCheck()
    (batch,) = rows.read_batches(MODELS, None)
    check.add_rows(replace(batch, text_digests=np.array([compute_text_digest(str(i)) for i in range(600)], np.uint64)))
    assert check.suggest_row_identity() == "timestamp"
