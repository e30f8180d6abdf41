import itertools
import threading
from datetime import UTC, datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedrouter.client.logs import open_log, parquet_reader
from fedrouter.client.logs.columns import FieldRequest
from fedrouter.client.logs.config import LogConfig
from fedrouter.client.logs.parquet_reader import has_typed_numbers
from fedrouter.client.logs.readers import list_segments
from fedrouter.client.logs.rows import create_field_request
from fedrouter.client.segments import SegmentRecord
from fedrouter.errors import EmbeddingSpaceError, FedRouterError, InvalidLogError
from fedrouter.formats.federation import EmbeddingSpace
from tests.support.logs import MODELS, create_frame, read_log


@pytest.fixture(autouse=True)
def use_small_batches(monkeypatch):
    monkeypatch.setattr(parquet_reader, "BATCH_BYTE_COUNT", 12000)


def write_frame(frame, path, list_type=None, **options):
    table = pa.Table.from_pandas(frame)
    if list_type:
        table = table.set_column(0, "embedding", table["embedding"].cast(list_type))
    pq.write_table(table, path, data_page_size=4096, dictionary_pagesize_limit=8192, **options)
    return path


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"row_group_size": 700, "compression": "zstd", "use_dictionary": False},
        {"data_page_version": "2.0", "compression": "gzip", "write_page_checksum": True},
        {"compression": "none", "version": "1.0", "write_page_index": True},
        {"list_type": pa.large_list(pa.float64())},
        {"list_type": pa.list_(pa.field("item", pa.float32(), nullable=False), 7)},
        {"use_dictionary": False, "use_byte_stream_split": ["embedding.list.element"]},
        {"compression": "lz4"},
        {"write_statistics": False},
    ],
)
def test_writer_options_give_the_same_rows(tmp_path, options):
    frame = create_frame(2000, dimension=7)
    path = write_frame(frame, tmp_path / "log.parquet", **options)
    rows, problems = read_log(path, dimension=7)
    assert problems == {}
    np.testing.assert_array_equal(rows.embeddings, np.stack(frame.embedding))
    np.testing.assert_array_equal(rows.cost, frame.cost)


def test_missing_embedding_keeps_other_rows_aligned(tmp_path):
    frame = create_frame(2000)
    frame.at[900, "embedding"] = None
    rows, problems = read_log(write_frame(frame, tmp_path / "log.parquet", row_group_size=800))
    assert problems == {"missing_embedding": 1}
    np.testing.assert_array_equal(rows.embeddings, np.stack(frame.drop(900).embedding))
    np.testing.assert_array_equal(rows.cost, frame.drop(900).cost)


def test_null_row_without_statistics_is_not_taken_for_a_shorter_dimension(tmp_path):
    frame = create_frame(7)  # 6 rows of 8 values and one null are 7 * 7 levels.
    frame.at[3, "embedding"] = None
    assert read_log(write_frame(frame, tmp_path / "log.parquet", write_statistics=False))[1] == {"missing_embedding": 1}


def test_unequal_lengths_with_an_even_total_are_refused(tmp_path):
    frame = create_frame(100)
    frame.at[10, "embedding"], frame.at[20, "embedding"] = np.ones(7, "f4"), np.ones(9, "f4")
    with pytest.raises(EmbeddingSpaceError, match=r"log\.parquet:11: embedding has dimension=7"):
        read_log(write_frame(frame, tmp_path / "log.parquet"))


def test_damaged_file_raises_only_product_errors(tmp_path):
    path = write_frame(create_frame(300), tmp_path / "log.parquet", compression="none")
    content, rng, refused_count = path.read_bytes(), np.random.default_rng(0), 0
    for _ in range(150):
        damaged = np.frombuffer(content, np.uint8).copy()
        damaged[rng.integers(4, len(content) - 8, 6)] = rng.integers(0, 256, 6)
        path.write_bytes(damaged.tobytes())
        try:
            read_log(path)
        except FedRouterError:
            refused_count += 1
    assert refused_count > 20


def test_damaged_footer_gives_the_same_rows_or_a_product_error(tmp_path):
    """Several of these files abort the process in PyArrow's accessors of column chunk metadata."""
    frame = create_frame(30)
    path = write_frame(frame, tmp_path / "log.parquet", store_schema=False)
    content, refused_count = path.read_bytes(), 0
    footer_size = int.from_bytes(content[-8:-4], "little")
    for offset, mask in itertools.product(range(len(content) - 8 - footer_size, len(content) - 8), (2, 16)):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ mask]) + content[offset + 1 :])
        try:
            open_log(path).list_segments(MODELS, EmbeddingSpace(dimension=8))
            rows = read_log(path)[0]
        except FedRouterError:
            refused_count += 1
        else:
            np.testing.assert_array_equal(rows.embeddings, np.stack(frame.embedding))
            np.testing.assert_array_equal(rows.cost, frame.cost)
    assert refused_count > 100


def test_flipped_bit_in_a_page_with_a_checksum_is_refused(tmp_path):
    frame = create_frame(300)
    options = {"compression": "none", "use_dictionary": False, "write_statistics": False, "write_page_checksum": True}
    content = (path := write_frame(frame, tmp_path / "log.parquet", **options)).read_bytes()
    for value in (frame.cost[299], frame.embedding[299]):
        damaged = bytearray(content)
        damaged[content.index(value.tobytes()) + 6] ^= 1
        path.write_bytes(damaged)
        with pytest.raises(InvalidLogError, match="damaged"):
            read_log(path)


def test_null_element_without_statistics_is_one_invalid_row(tmp_path):
    frame = create_frame(2000)
    frame["embedding"] = [row.tolist() for row in frame.embedding]
    frame.embedding[1500][3] = None
    path = write_frame(frame, tmp_path / "log.parquet", write_statistics=False)
    with pytest.raises(InvalidLogError, match=r"log\.parquet:1501: embedding contains NaN, infinity or null"):
        read_log(path)
    rows, problems = read_log(path, "max_invalid_rows = 100")
    assert problems == {"non_finite_embedding": 1}
    np.testing.assert_array_equal(rows.cost, frame.drop(1500).cost)


def test_fingerprint_changes_only_for_a_changed_row_group(tmp_path):
    frame, space = create_frame(900), EmbeddingSpace(dimension=8)
    path = write_frame(frame[:600], tmp_path / "log.parquet", row_group_size=300)
    old = open_log(path).list_segments(MODELS, space).fingerprints
    frame.loc[10, "quality"] = 0.123
    log = open_log(write_frame(frame, path, row_group_size=300))
    new = (listing := log.list_segments(MODELS, space)).fingerprints
    assert (new[0] != old[0], new[1] == old[1], len(set(new))) == (True, True, 3)
    batches = list(log.read_segments(MODELS, space, selection := {2: SegmentRecord()}))
    assert {index for index, _ in batches} == {2}
    np.testing.assert_array_equal(np.concatenate([batch.cost for _, batch in batches]), frame.cost[600:])
    records = listing.complete_records(selection)
    assert log.list_segments([*MODELS, "another"], space).find_changes(records).unchanged == records
    assert not log.list_segments(MODELS[:2], space).find_changes(records).unchanged


def test_closing_an_abandoned_pass_joins_no_thread(tmp_path, monkeypatch):
    """The garbage collector may close it in a starting thread, which holds a lock that `Thread.join` needs."""
    frame, joined_threads = create_frame(500), []
    space = EmbeddingSpace(dimension=len(frame.embedding[0]))
    batches = open_log(write_frame(frame, tmp_path / "log.parquet")).read_batches(MODELS, space)
    next(batches)
    monkeypatch.setattr(threading.Thread, "join", lambda thread, timeout=None: joined_threads.append(thread.name))
    batches.close()
    assert not [name for name in joined_threads if name.startswith("log-")]


def test_repeated_texts_count_with_their_decoded_size(tmp_path):
    pq.write_table(pa.table({"query": ["x" * 1000] * 500}), path := tmp_path / "log.parquet")
    (segment,), request = list_segments([path]), FieldRequest({"query": ["query"]}, ["query"])
    columns = [read_batch().get_cells("query") for read_batch in parquet_reader.read_parquet(segment, request, "")]
    assert sum(map(len, columns)) == 500
    assert max(column.nbytes for column in columns) <= parquet_reader.BATCH_BYTE_COUNT


def read_repeated_texts(directory, monkeypatch, create_column):
    """Return the row count of each batch. The limit holds 10 of the long texts."""
    monkeypatch.setattr(parquet_reader, "BATCH_BYTE_COUNT", 8 << 20)
    monkeypatch.setattr(parquet_reader, "_MAX_BATCH_BYTE_COUNT", 100_000)
    texts = [f'"short {index}"' for index in range(200)] + [f'"{"x" * 9998}"'] * 200
    pq.write_table(pa.table({"query": create_column(texts)}), path := directory / "log.parquet")
    (segment,), request = list_segments([path]), FieldRequest({"query": ["query"]}, ["query"])
    return [len(read_batch().get_cells("query")) for read_batch in parquet_reader.read_parquet(segment, request, "")]


@pytest.mark.parametrize(
    "create_column",
    [
        pa.array,
        lambda texts: pa.array(texts, pa.large_string()),
        lambda texts: pa.array(texts).dictionary_encode(),
        lambda texts: pa.array([[{"role": "user", "content": text}] for text in texts]),
        lambda texts: pa.array([[("content", text)] for text in texts], pa.map_(pa.string(), pa.string())),
    ],
)
def test_long_text_that_repeats_after_the_first_rows_is_read_in_bounded_batches(tmp_path, monkeypatch, create_column):
    assert read_repeated_texts(tmp_path, monkeypatch, create_column) == [200] + [10] * 20


@pytest.mark.xfail(
    pa.cpp_version_info.major > 20,
    strict=True,
    raises=AssertionError,
    reason="PyArrow reads no dictionary of an extension type",
)
def test_long_text_that_repeats_in_a_json_column_is_read_in_bounded_batches(tmp_path, monkeypatch):
    assert read_repeated_texts(tmp_path, monkeypatch, lambda texts: pa.array(texts, pa.json_())) == [200] + [10] * 20


@pytest.mark.parametrize("create_column", [pa.array, lambda texts: pa.array(texts).dictionary_encode()])
def test_long_text_that_occurs_once_leaves_the_batches_large(tmp_path, monkeypatch, create_column):
    monkeypatch.setattr(parquet_reader, "BATCH_BYTE_COUNT", 8 << 20)
    texts = [f"short {index}" for index in range(10_000)]
    texts[500] = "x" * 200_000
    pq.write_table(pa.table({"query": create_column(texts)}), path := tmp_path / "log.parquet")
    (segment,), request = list_segments([path]), FieldRequest({"query": ["query"]}, ["query"])
    columns = [read_batch().get_cells("query") for read_batch in parquet_reader.read_parquet(segment, request, "")]
    assert [text for column in columns for text in column.to_pylist()] == texts and len(columns) <= 4


def test_nested_decimals_and_times_are_read_like_columns(tmp_path):
    costs, time = [Decimal("0.0041"), Decimal("0.0000001")], datetime(2026, 3, 4, 5, 6, 7, 8000, UTC)
    members = [pa.array(costs, pa.decimal128(18, 12)), pa.array([time] * 2, pa.timestamp("ns", "UTC"))]
    table = pa.Table.from_pandas(create_frame(2).drop(columns="cost"))
    table = table.append_column("usage", pa.StructArray.from_arrays(members, ["cost", "time"]))
    pq.write_table(table, path := tmp_path / "log.parquet")
    rows, _ = read_log(path, '[columns]\ncost = "usage.cost"\ntimestamp = "usage.time"')
    assert rows.cost.tolist() == list(map(float, costs))
    assert rows.timestamps_ms.tolist() == [round(1000 * time.timestamp())] * 2


def test_decimal_column_with_a_null_is_filled_from_the_next_candidate():
    request, cost_type = FieldRequest({"cost": ("total_cost", "cost_details.total")}, []), pa.decimal128(18, 12)
    columns = {
        "total_cost": pa.array([Decimal("0.25"), None, None], cost_type),
        "cost_details": pa.array([{}, {"total": Decimal("0.5")}, {}], pa.map_(pa.string(), cost_type)),
    }
    assert request.extract_fields(columns)["cost"].cast(pa.float64()).to_pylist() == [0.25, 0.5, None]


@pytest.mark.parametrize(("cost", "expected"), [(1.5, True), ("1.500", False)])
def test_only_typed_numbers_allow_larger_batches(tmp_path, cost, expected):
    pq.write_table(pa.table({"query": ["a"], "client": ["b"], "cost": [cost]}), path := tmp_path / "log.parquet")
    assert has_typed_numbers(list_segments([path]), create_field_request(LogConfig(), has_embedder=True)) == expected
