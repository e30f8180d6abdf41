"""Embeddings on their way from a log through the encoding threads, and the order of those threads."""

import gc
import os
import threading

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedrouter import summarize_log
from fedrouter.client.ledger import store as ledger_store
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.logs import parquet_reader
from fedrouter.client.logs.config import LogConfig
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize import windows
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.errors import EmbeddingSpaceError, InvalidLogError
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.numerics.matrix_product import create_onnx_product
from fedrouter.numerics.ordered_tasks import map_ordered_tasks
from tests.support.client_logs import MODELS, assert_same_content, create_rows, summarize_rows

ROWS = create_rows(6000, dimension=32)


@pytest.fixture(autouse=True)
def use_small_sizes(monkeypatch):
    monkeypatch.setattr(parquet_reader, "BATCH_BYTE_COUNT", 20000)
    monkeypatch.setattr(windows, "_MAX_WINDOW_ROW_COUNT", 700)
    monkeypatch.setattr(ledger_store, "BLOCK_SIZE", 4096)


def summarize_file(rows, directory, log_config=None, **options):
    path = rows.write_parquet(directory / "log.parquet", data_page_size=8192, row_group_size=2500, **options)
    arguments = {"state_directory": directory, "log_config": log_config, "settings": ReleaseSettings(thread_count=3)}
    return summarize_log(path, firm_id="firm", models=MODELS, **arguments)


def replace_embedding(rows, index, value):
    embeddings = rows.embedding.copy()
    embeddings[index] = value
    return rows.replace_columns(embedding=embeddings)


@pytest.mark.parametrize(
    "options", [{}, {"use_dictionary": False}, {"compression": "zstd", "data_page_version": "1.0"}]
)
def test_file_with_unusable_and_repeated_rows_gives_the_summary_of_its_usable_rows(tmp_path, options):
    rows = ROWS + ROWS[::9]
    is_usable = np.random.default_rng(0).random(len(rows)) < np.where(np.arange(len(rows)) < 3000, 0.7, 1)
    log = replace_embedding(rows.replace_columns(model=np.where(is_usable, rows.model, "other")), ~is_usable, np.nan)
    assert_same_content(summarize_file(log, tmp_path, **options), summarize_rows(rows[is_usable], thread_count=1))


@pytest.mark.parametrize(("value", "cause"), [(np.nan, "contains NaN"), (np.inf, "contains NaN"), (0, "is the zero")])
@pytest.mark.parametrize("index", [0, 5321])
def test_invalid_embedding_is_located_and_leaves_no_state(tmp_path, index, value, cause):
    rows = replace_embedding(ROWS, [index, 5990], value)
    with pytest.raises(InvalidLogError, match=f"log.parquet:{index + 1}: embedding {cause}"):
        summarize_file(rows, tmp_path)
    assert not (tmp_path / "ledger").exists() and not list(tmp_path.glob("blocks/*"))


def test_unequal_lengths_in_a_later_page_are_refused(tmp_path):
    table = pq.read_table(ROWS.write_parquet(tmp_path / "log.parquet"))
    offsets = np.arange(len(ROWS) + 1, dtype=np.int32) * 32
    offsets[5000] += 1
    table = table.set_column(0, "embedding", pa.ListArray.from_arrays(offsets, ROWS.embedding.astype("f4").ravel()))
    pq.write_table(
        table,
        tmp_path / "log.parquet",
        data_page_size=8192,
        compression="none",
        data_page_version="2.0",
        use_dictionary=False,
    )
    with pytest.raises(EmbeddingSpaceError, match="5000: embedding has dimension=33"):
        summarize_log(tmp_path / "log.parquet", firm_id="firm", models=MODELS, state_directory=tmp_path)


def test_file_that_is_truncated_during_the_pass_is_refused(tmp_path):
    path = ROWS.write_parquet(tmp_path / "log.parquet", row_group_size=2500, use_dictionary=False)
    settings = ReleaseSettings(thread_count=1, report_progress=lambda *_: os.truncate(path, 32 * 4 * 1100))
    with pytest.raises(InvalidLogError, match="truncated"):
        summarize_log(path, firm_id="firm", models=MODELS, state_directory=tmp_path, settings=settings)


def test_invalid_embedding_is_skipped_if_the_config_allows_it(tmp_path):
    summary = summarize_file(replace_embedding(ROWS, 4000, np.nan), tmp_path, LogConfig(max_invalid_rows=1))
    assert_same_content(summary, summarize_rows(ROWS[np.arange(len(ROWS)) != 4000]))


def test_invalid_embedding_from_a_custom_source_is_refused():
    with pytest.raises(InvalidLogError, match="zero or not finite"):
        summarize_rows(replace_embedding(ROWS, 10, np.nan))


def test_other_dimension_from_a_custom_source_is_refused():
    with pytest.raises(InvalidLogError, match=r"shape=\(6000, 32\), expected \(6000, 64\)"):
        summarize_with_ledger(
            Ledger(), ROWS, firm_id="firm", models=MODELS, embedding_space=EmbeddingSpace(dimension=64)
        )


@pytest.mark.parametrize("row_count", [1, 7, 256])
def test_product_is_exact_at_the_largest_weights(row_count):
    """A CPU without VNNI saturates with larger weights."""
    matrix = np.repeat(np.int8([[63], [-63], [1]]), 257, axis=1)
    quantized = np.repeat(np.uint8([[255], [1]] * 128), 257, axis=1)[:row_count]
    products = create_onnx_product(matrix, is_signed=True)(quantized)
    np.testing.assert_array_equal(products, (quantized.astype(int) - 128) @ matrix.T.astype(int))


def test_sections_run_in_order_and_the_earliest_failure_is_raised():
    entered_items, has_later_failure = [], threading.Event()

    def process_item(item, ticket):
        if item == 3:
            has_later_failure.set()
            raise ValueError(item)
        assert has_later_failure.wait(60)
        with ticket.enter_section(0):
            entered_items.append(item)
            if item == 2:
                raise ValueError(item)

    with pytest.raises(ValueError, match="2"):
        list(map_ordered_tasks(process_item, range(20), section_count=1, thread_count=4))
    assert entered_items == [0, 1, 2]


def test_batches_are_freed_without_the_garbage_collector(tmp_path):
    path = ROWS.write_parquet(tmp_path / "log.parquet")
    summarize_log(path, firm_id="firm", models=MODELS, state_directory=tmp_path / "warm-up")
    gc.collect()
    gc.disable()
    try:
        initial_byte_count = pa.total_allocated_bytes()
        summarize_log(path, firm_id="firm", models=MODELS, state_directory=tmp_path / "state")
        assert pa.total_allocated_bytes() - initial_byte_count < parquet_reader.BATCH_BYTE_COUNT
    finally:
        gc.enable()
