"""No history of a log lets any linear combination of its uploads isolate too few queries."""

import itertools
import os
import shutil
import tempfile
import threading
from contextlib import nullcontext, suppress
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest
from hypothesis import HealthCheck, Phase, example, given, settings
from hypothesis import strategies as st

from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.erasure.reset import withhold_existing_queries
from fedrouter.client.ledger.corrections import ALL_FIELDS
from fedrouter.client.ledger.discarded_rows import NO_PERIODS
from fedrouter.client.ledger.holds import resolve_hold
from fedrouter.client.ledger.state import Ledger, is_in_last_release
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.log_source import NOT_ROUTED
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.space_change import follow_embedding_space
from fedrouter.client.summarize.summarizer import create_summary
from fedrouter.errors import InvalidLogError, LedgerError
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec, parse_model_pool
from fedrouter.formats.identifiers import hash_identifier
from fedrouter.formats.period_sums import TOKEN_FIELDS, SumFlag, has_flag
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.summary import Summary
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.leak_checker import (
    ANSWER_TOKENS,
    INPUT_PRICE,
    PROMPT_TOKENS,
    QUERY_COUNT,
    QUERY_TASKS,
    TASKS,
    TRACEABLE_MODELS,
    TraceableRows,
)
from tests.support.samples import add_tasks, change_table, create_table_data

QUERIES_BY_HASH = {hash_identifier("query_id", f"query-{query}"): query for query in range(QUERY_COUNT)}


class SimulatedCrashError(Exception):
    pass


class History:
    """Applies operations to one firm's log and ledger. `size` is 1 to 60, and `rng` chooses the rows."""

    def __init__(self, directory, initial_count):
        self.directory, self.tracer, self.uploads = directory, TraceableRows(), []
        self.log, self.next_query = self.tracer.create_rows(range(initial_count)), initial_count
        self.removed_rows, self.erased_queries = self.log[:0], set()
        self.models, self.settings = TRACEABLE_MODELS, ReleaseSettings(row_identity="query_id", thread_count=1)
        self.first_sequence = 0
        self.upload_settings = []
        self.table, self.space, self.is_table_used, self.input_price = None, EmbeddingSpace(), True, None
        self.output_price, self.tasks = None, ()

    def append_queries(self, size, rng):
        queries = range(self.next_query, min(self.next_query + size, QUERY_COUNT))
        self._append_evaluations(queries, [TRACEABLE_MODELS[query % 8] for query in queries])
        self.next_query = queries.stop

    def append_one_query(self, size, rng):
        self.append_queries(1, rng)

    def evaluate_other_model(self, size, rng):
        rows = self.log[rng.permutation(len(self.log))[: size // 3]]
        pairs = {(query, TRACEABLE_MODELS[(query + 4) % 8]) for query in self._get_queries(rows)}
        for known_rows in (self.log, self.removed_rows):
            pairs -= set(zip(self._get_queries(known_rows), known_rows.model, strict=True))
        for query, model in sorted(pairs):
            self._append_evaluations([query], [model])

    def repeat_rows(self, size, rng):
        self.log += self.log[rng.permutation(len(self.log))[:size]]

    def edit_values(self, size, rng):
        """Edit consecutive rows of one model, which corrects whole cells and parts of their neighbors."""
        model = str(rng.choice(TRACEABLE_MODELS))
        queries = list(dict.fromkeys(self._get_queries(self.log[self.log.model == model])))
        for query in queries[rng.integers(3) :][: 1 + size // 4]:
            if self.tracer.has_free_value(model):
                self.log, self.removed_rows = (
                    rows[(rows.query_id != f"query-{query}") | (rows.model != model)]
                    for rows in (self.log, self.removed_rows)
                )
                self._append_evaluations([query], [model])

    def delete_rows(self, size, rng):
        self._remove_rows(rng.permutation(len(self.log)) < 1 + size // 10)

    def rotate_log(self, size, rng):
        self._remove_rows(np.arange(len(self.log)) < 2 * size)

    def restore_rows(self, size, rng):
        self.log, self.removed_rows = self.removed_rows[:size] + self.log, self.removed_rows[size:]

    def export_again(self, size, rng):
        log = self.log[rng.permutation(len(self.log))]
        self.log = log.replace_columns(embedding=log.embedding + rng.normal(0, 3e-5, log.embedding.shape))

    def change_pool(self, size, rng):
        self.models = tuple(rng.permutation(TRACEABLE_MODELS)[: 5 + size % 4].tolist())

    def change_settings(self, size, rng):
        floors = {"min_centroid_size": int(rng.integers(20, 70)), "min_cell_size": int(rng.integers(5, 13))}
        self.settings = replace(self.settings, **floors, max_centroid_count=1 + size % 6)

    def change_embedder(self, size, rng):
        """The new space has the same vectors, so the sums of both spaces can be subtracted."""
        self.space = EmbeddingSpace(f"space-{size}")

    def toggle_row_identity(self, size, rng):
        self.settings = replace(self.settings, row_identity=None if self.settings.row_identity else "query_id")

    def toggle_table_use(self, size, rng):
        self.is_table_used = not self.is_table_used

    def toggle_list_prices(self, size, rng):
        self.input_price = None if self.input_price else INPUT_PRICE

    def fill_token_counts(self, size, rng):
        queries = self._get_queries(self.log)
        self.log = self.log.replace_columns(input_tokens=PROMPT_TOKENS[queries], output_tokens=ANSWER_TOKENS[queries])

    def erase_queries(self, size, rng):
        query = int(rng.integers(self.next_query))
        identifiers = {"query_id": [f"query-{query}"]} if size % 4 else {"client": [f"client-{query // 16}"]}
        queries = {query} if size % 4 else set(range(query // 16 * 16, query // 16 * 16 + 16))
        if LedgerStore(self.directory).ledger_path.exists():
            reported_digests = {upload.upload_digest for upload in erase_rows(self.directory, identifiers).uploads}
            for content in self.uploads[self.first_sequence :]:
                assert compute_digest(content) in reported_digests or not queries & self.tracer.find_covered_queries(
                    content
                )
            self.erased_queries |= queries

    def crash_during_release(self, size, rng):
        call_counter, sync_file = itertools.count(), os.fsync
        other_threads = set(threading.enumerate()) - {threading.current_thread()}  # Earlier tests left these.

        def sync_or_crash(descriptor):
            if threading.current_thread() not in other_threads and next(call_counter) == size % 3:
                raise SimulatedCrashError
            sync_file(descriptor)

        with mock.patch("os.fsync", sync_or_crash), suppress(SimulatedCrashError):
            self.release_summary()

    def lose_and_reset_ledger(self, size, rng):
        shutil.rmtree(self.directory)
        ledger, store = Ledger(), LedgerStore(self.directory)
        ledger.bind_identity("firm", self.space)
        withhold_existing_queries(
            ledger, self.removed_rows + self.log, parse_model_pool(TRACEABLE_MODELS), self.settings
        )
        with store.hold_lock():
            store.save_ledger(ledger)
        # Requests to erase later rows were lost with the ledger.
        self.erased_queries &= set(self._get_queries(self.removed_rows + self.log))
        self.first_sequence = len(self.uploads)

    def release_summary(self):
        store, table = LedgerStore(self.directory), self.table.data if self.table and self.is_table_used else None
        pool = [ModelSpec(name, None, (), self.input_price, self.output_price) for name in self.models]
        # Powers of two on two models lie on a line, so their sums would be rounded. Exact ones show at least as much.
        exact_costs = mock.patch("fedrouter.client.summarize.summarizer.round_shared_costs")
        with suppress(InvalidLogError), store.hold_lock(), exact_costs:
            with store.update_ledger() as ledger:
                self._answer_holds(ledger)
                self._follow_embedding_space(ledger, pool)
                arguments = "firm", pool, self.space, self.settings, table, NO_PERIODS, self.tasks
                content = create_summary(ledger, self.log, *arguments)[0].to_bytes()
                ledger.header.append_release("summary", upload_digest=compute_digest(content))
                self._state_copied_cells(ledger, content)
            self.uploads.append(content)
            self.upload_settings.append(self.settings)
            assert not self.erased_queries & self.tracer.find_covered_queries(self.uploads[-1])

    def _state_copied_cells(self, ledger, content):
        """The first traceable values of two models are equal up to rounding, so the client can take them for an alias.

        It then copies the first model's frozen cell, whose bits the tracer would decode as the second model's rows.
        """
        evaluations, cells = ledger.evaluations.values, ledger.cells.values
        is_sent = is_in_last_release(cells)
        models = cells["model"][is_sent & (cells["corrected_fields"] == ALL_FIELDS)]
        for cell in np.flatnonzero(is_sent & np.isin(cells["model"], models)):
            members = evaluations[(evaluations["cell"] == cell) & (evaluations["row_count"] > 0)]
            id_hashes = dict(ledger.query_ids.values[["query", "hash"]].tolist())
            queries = [QUERIES_BY_HASH[id_hashes[query]] for query in members["query"].tolist()]
            costs = members["cost"][np.isnan(members["output_tokens"])]
            self.tracer.state_cell(
                content, ledger.header.models[cells["model"][cell]], queries, members["quality"], costs
            )

    def _follow_embedding_space(self, ledger, pool):
        """Without a declaration, a log whose rows were all replaced at a change of the embedder is refused."""
        try:
            follow_embedding_space(ledger, self.log, pool, self.space, self.settings)
        except LedgerError as error:
            assert error.code == "embedding_space_changed" and not self.settings.row_identity
            raise InvalidLogError(str(error)) from error

    @staticmethod
    def _answer_holds(ledger):
        """Answer truthfully. A row that was absent at a change of the embedder returns as a copy, with its ID."""
        records, evaluations = ledger.query_ids.values, ledger.evaluations.values
        copies = np.delete(records["query"], np.unique(records["hash"], return_index=True)[1])
        for hold in [hold for hold in ledger.header.holds if hold.resolution is None]:
            has_copy = np.isin(evaluations["query"][evaluations["hold_id"] == hold.hold_id], copies).any()
            resolve_hold(ledger, hold.hold_id, "rewritten" if has_copy else "new")

    def _append_evaluations(self, queries, models, is_routed=True):
        for query, model in zip(queries, models, strict=True):
            if self.tracer.has_free_value(model):
                version = self.table.version if is_routed and self.table and query % 7 else NOT_ROUTED
                self.log += self.tracer.create_rows([query], [model]).replace_columns(table_version=version)

    def _remove_rows(self, is_removed):
        self.log, self.removed_rows = self.log[~is_removed], self.removed_rows + self.log[is_removed]

    @staticmethod
    def _get_queries(rows):
        return rows.embedding[:, :QUERY_COUNT].argmax(axis=1).tolist()


class RoutedHistory(History):
    """Each release is followed by a new table, which routes most later rows, some to another topic's model."""

    def __init__(self, directory, initial_count):
        super().__init__(directory, initial_count)
        self.input_price = INPUT_PRICE

    def append_queries(self, size, rng):
        queries = range(self.next_query, min(self.next_query + size, QUERY_COUNT))
        self._append_evaluations(queries, rng.choice(TRACEABLE_MODELS[size % 6 :], len(queries)).tolist())
        self.next_query = queries.stop

    def release_summary(self):
        super().release_summary()
        version = self.table.version + 1 if self.table else 10
        self.table = RoutingTable(
            change_table(create_table_data(version, self.models, seed=version), embedding_space=self.space)
        )


class TokenHistory(RoutedHistory):
    """The pool has both list prices, so most cells state tokens. Queries are often evaluated on a second model."""

    def __init__(self, directory, initial_count):
        super().__init__(directory, initial_count)
        self.output_price = 4 * INPUT_PRICE

    def append_queries(self, size, rng):
        super().append_queries(size, rng)
        self.evaluate_other_model(size, rng)

    def evaluate_other_model(self, size, rng):
        """Replay one model's queries on another, at times without the first. Scattered rows would fill few cells."""
        model, other_model = rng.choice(TRACEABLE_MODELS, 2, replace=False).tolist()
        rows = self.removed_rows + self.log
        known_queries = set(self._get_queries(rows[rows.model == other_model]))
        queries = dict.fromkeys(self._get_queries(self.log[self.log.model == model]))
        queries = [query for query in queries if query not in known_queries][size % 2 :]
        self._append_evaluations(queries, [other_model] * len(queries), is_routed=size % 3 == 0)
        super().evaluate_other_model(size, rng)


class TaggedHistory(TokenHistory):
    """Rows have task tags, each table has effects for them, and the federation's list changes with the pool."""

    def __init__(self, directory, initial_count):
        super().__init__(directory, initial_count)
        self.tasks = TASKS

    def change_pool(self, size, rng):
        super().change_pool(size, rng)
        self.tasks = TASKS[size % 3 :]

    def release_summary(self):
        self.log = self.log.replace_columns(task=QUERY_TASKS[self._get_queries(self.log)])
        super().release_summary()
        self.table = RoutingTable(add_tasks(self.table.data, TASKS, seed=self.table.version))


OPERATIONS = [name for name in vars(History) if not name.startswith("_") and name != "release_summary"]
STEPS = st.tuples(
    st.sampled_from([*OPERATIONS, *["append_queries", "edit_values"] * 2]),
    st.integers(1, 60),
    st.integers(0, 2**16),
    st.sampled_from([True, True, True, False]),
)
# Rows that missed a change of the embedder return among new ones, without a declaration.
RETURNING_ROW_STEPS = [
    ("rotate_log", 55, 308, True), ("toggle_table_use", 1, 13769, True), ("edit_values", 28, 32767, False),
    ("repeat_rows", 19, 30, True), ("change_pool", 48, 363, True), ("change_pool", 46, 1094, True),
    ("toggle_list_prices", 58, 7973, True), ("repeat_rows", 19, 30, True), ("change_pool", 46, 1094, True),
    ("rotate_log", 31, 306, True), ("change_pool", 46, 1094, True), ("export_again", 32, 242, True),
    ("change_embedder", 51, 24468, True), ("append_queries", 21, 4010, True),
    ("crash_during_release", 25, 25000, True), ("toggle_row_identity", 43, 2, True),
    ("delete_rows", 46, 3434, False), ("restore_rows", 53, 65, False), ("append_queries", 28, 4007, True),
    ("append_queries", 28, 4007, True),
]  # fmt: skip


@pytest.mark.parametrize("row_identity", [None, "query_id"])
@pytest.mark.parametrize("history_class", [History, RoutedHistory, TokenHistory, TaggedHistory])
@settings(
    max_examples=int(os.environ.get("FEDROUTER_PRIVACY_EXAMPLES", 100)),
    derandomize=True,
    deadline=None,
    database=None,
    phases=[Phase.explicit, Phase.generate],
    suppress_health_check=list(HealthCheck),
)
@example(initial_count=126, steps=RETURNING_ROW_STEPS)
@given(initial_count=st.integers(60, 200), steps=st.lists(STEPS, min_size=6, max_size=20))
def test_no_combination_of_uploads_isolates_too_few_queries(history_class, row_identity, initial_count, steps):
    with tempfile.TemporaryDirectory() as directory:
        history = history_class(directory, initial_count)
        history.settings = replace(history.settings, row_identity=row_identity)
        history.release_summary()
        for operation, size, seed, is_released in steps:
            getattr(history, operation)(size, np.random.default_rng(seed))
            if is_released:
                history.release_summary()
    assert history.tracer.find_covered_queries(history.uploads[0]) == set(range(initial_count))
    assert history.tracer.find_leaks(history.uploads) == []
    for field in ("quality_offset", "cost_offset"):
        assert history.tracer.compute_offset_error(history.uploads, field) < 1e-6
    for floors, run in itertools.groupby(zip(history.upload_settings, history.uploads, strict=True), lambda x: x[0]):
        uploads = [content for _, content in run]
        assert history.tracer.find_leaks(uploads, floors.min_centroid_size, floors.min_cell_size) == []


@pytest.mark.parametrize("history_class", [History, TokenHistory])
def test_cells_that_pass_for_an_alias_are_decoded_as_the_first_models_rows(tmp_path, history_class):
    history = history_class(tmp_path, 80)
    history.release_summary()
    queries = list(range(0, 80, 8))
    history._append_evaluations(queries, [TRACEABLE_MODELS[4]] * len(queries))
    history._remove_rows(history.log.model == TRACEABLE_MODELS[0])
    history.release_summary()
    assert not Summary.from_bytes(history.uploads[-1]).counts[:, 0].any()
    variables = set().union(*history.tracer.decode_sums(history.uploads[-1])["quality"])
    assert len({query for query, model, _ in variables if model == TRACEABLE_MODELS[0]}) >= 5
    assert history.tracer.find_leaks(history.uploads) == []


def test_routed_history_transmits_every_kind_of_sum(tmp_path):
    history, rng = RoutedHistory(tmp_path, 100), np.random.default_rng(0)
    for operation in (*[history.append_queries] * 8, history.rotate_log, history.append_one_query):
        history.release_summary()
        operation(17 if operation == history.append_queries else 50, rng)

    entries = Summary.from_bytes(history.uploads[-1]).period_sums
    assert all(has_flag(entries, flag).any() for flag in ~(SumFlag.UNPRICED | SumFlag.BILLED))
    assert all(np.nan_to_num(entries[name]).any() for name in ("net_cost", "quality_offset", "cost_offset"))
    assert history.tracer.find_leaks(history.uploads) == []


@pytest.mark.parametrize("is_overlap_ignored", [False, True])
def test_tagged_history_leaks_a_tag_only_without_the_rule_for_overlapping_cells(tmp_path, is_overlap_ignored):
    history = TaggedHistory(tmp_path, 200)
    patch = mock.patch("fedrouter.client.summarize.summarizer.mark_shared_queries")
    with patch if is_overlap_ignored else nullcontext():
        history.release_summary()
        entries = Summary.from_bytes(history.uploads[0]).period_sums
        queries = history.tracer.decode_sums(history.uploads[0])["draft"][0]
        # A second model has all queries of one entry, and one more with the same tag.
        queries = [query for (query,) in sorted(queries)]
        extra_query = next(
            query for query in range(queries[0] % 8, 200, 8) if query not in queries and query % 13 and query % 23
        )
        history._append_evaluations(
            [*queries, extra_query], [TRACEABLE_MODELS[(queries[0] + 4) % 8]] * (len(queries) + 1)
        )
        history.log = history.log.replace_columns(table_version=NOT_ROUTED)
        history.release_summary()
    assert entries["task_count"].any() and b"secret" not in history.uploads[-1]
    assert ("draft" in dict(history.tracer.find_leaks(history.uploads))) == is_overlap_ignored


@pytest.mark.parametrize("is_overlap_ignored", [False, True])
def test_token_history_leaks_a_prompt_only_without_the_rule_for_overlapping_cells(tmp_path, is_overlap_ignored):
    history = TokenHistory(tmp_path, 200)
    patch = mock.patch("fedrouter.client.summarize.summarizer.mark_shared_queries")
    with patch if is_overlap_ignored else nullcontext():
        history.release_summary()
        # One query of the first model's cells is missing on the second.
        queries = [query for query in range(8, 200, 8) if query % 13 and query % 23]
        history._append_evaluations(queries[1:], [TRACEABLE_MODELS[4]] * len(queries[1:]))
        history.log = history.log.replace_columns(table_version=NOT_ROUTED)
        history.release_summary()
    entries = Summary.from_bytes(history.uploads[-1]).period_sums
    assert all(np.nan_to_num(entries[name]).any() for name in TOKEN_FIELDS) and has_flag(entries, SumFlag.BILLED).any()
    assert ("input_tokens" in dict(history.tracer.find_leaks(history.uploads))) == is_overlap_ignored
