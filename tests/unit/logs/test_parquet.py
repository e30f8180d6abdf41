import itertools

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedrouter.client.logs import open_log, parquet_pages, parquet_reader
from fedrouter.client.logs.parquet_footer import read_column_chunks
from fedrouter.errors import FedRouterError, InvalidLogError
from fedrouter.formats.federation import EmbeddingSpace
from tests.support.logs import MODELS, create_frame, read_log


@pytest.fixture(autouse=True)
def use_small_runs(monkeypatch):
    monkeypatch.setattr(parquet_pages, "RUN_VALUE_COUNT", 1000)
    monkeypatch.setattr(parquet_reader, "BATCH_VALUE_COUNT", 3000)


def write_frame(frame, path, list_type=None, **options):
    table = pa.Table.from_pandas(frame)
    if list_type:
        table = table.set_column(0, "embedding", table["embedding"].cast(list_type))
    pq.write_table(table, path, data_page_size=4096, dictionary_pagesize_limit=8192, **options)
    return path


@pytest.mark.parametrize(
    ("options", "is_decoded_by_page"),
    [
        ({}, True),
        ({"row_group_size": 700, "compression": "zstd", "use_dictionary": False}, True),
        ({"data_page_version": "2.0", "compression": "gzip", "write_page_checksum": True}, True),
        ({"compression": "none", "version": "1.0", "write_page_index": True}, True),
        ({"list_type": pa.large_list(pa.float64())}, True),
        ({"list_type": pa.list_(pa.field("item", pa.float32(), nullable=False), 7)}, True),
        ({"use_dictionary": False, "use_byte_stream_split": ["embedding.list.element"]}, False),
        ({"compression": "lz4"}, False),
        ({"write_statistics": False}, True),
    ],
)
def test_writer_options_give_the_same_rows(tmp_path, options, is_decoded_by_page):
    frame = create_frame(2000, dimension=7)
    path = write_frame(frame, tmp_path / "log.parquet", **options)
    assert bool(parquet_pages.plan_column(parquet_reader.list_row_groups(path)[0], 0)) == is_decoded_by_page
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
    with pytest.raises(InvalidLogError, match="different dimensions"):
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
            list(open_log(path).list_segments(MODELS, EmbeddingSpace(dimension=8)))
            rows = read_log(path)[0]
        except FedRouterError:
            refused_count += 1
        else:
            np.testing.assert_array_equal(rows.embeddings, np.stack(frame.embedding))
    assert refused_count > 100


def test_column_chunks_agree_with_pyarrow(tmp_path):
    frame = create_frame(900).assign(flag=True, tags=[["a", None]] * 900, **{f"c{index}": 1.5 for index in range(20)})
    path = write_frame(frame, tmp_path / "log.parquet", row_group_size=50, write_page_index=True)
    metadata = pq.read_metadata(path)
    row_groups = read_column_chunks(path, 18, metadata.num_columns)
    for group_index, column_index in itertools.product(range(18), range(metadata.num_columns)):
        chunk, expected = row_groups[group_index][column_index], metadata.row_group(group_index).column(column_index)
        assert (chunk.value_count, chunk.null_count) == (expected.num_values, expected.statistics.null_count)
        assert (chunk.byte_range.start, len(chunk.byte_range), chunk.uncompressed_size) == (
            expected.dictionary_page_offset or expected.data_page_offset,
            expected.total_compressed_size,
            expected.total_uncompressed_size,
        )


def test_fingerprint_changes_only_for_a_changed_row_group(tmp_path):
    frame, space = create_frame(900), EmbeddingSpace(dimension=8)
    path = write_frame(frame[:600], tmp_path / "log.parquet", row_group_size=300)
    old = list(open_log(path).list_segments(MODELS, space))
    frame.loc[10, "quality"] = 0.123
    log = open_log(write_frame(frame, path, row_group_size=300))
    new = list(log.list_segments(MODELS, space))
    assert (new[0] != old[0], new[1] == old[1], len(set(new))) == (True, True, 3)
    batches = list(log.read_segments(MODELS, space, [2]))
    assert {index for index, _ in batches} == {2}
    np.testing.assert_array_equal(np.concatenate([batch.cost for _, batch in batches]), frame.cost[600:])
    assert list(log.list_segments(MODELS[:2], space))[1] != new[1]
