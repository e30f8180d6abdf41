"""A node must get back exactly the bytes that the coordinator signed."""

import lzma
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from fedrouter.errors import InvalidTableError
from fedrouter.formats.table_compression import compress_table, decompress_table
from fedrouter.policy.builder.rounding import round_table
from tests.support.samples import create_table_data

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"


@pytest.mark.parametrize("name", ["table-v1", "table-v2", "table-v3", "table-v3-rotated-key", "table-v4"])
def test_every_table_format_is_restored(name):
    content = (FIXTURE_DIRECTORY / f"{name}.table").read_bytes()
    assert decompress_table(compress_table(content)) == content


def test_stored_compressed_table_opens():
    content = (FIXTURE_DIRECTORY / "compressed-table-v1.xz").read_bytes()
    assert decompress_table(content) == (FIXTURE_DIRECTORY / "table-v2.table").read_bytes()


@pytest.mark.parametrize("magnitude", [0, 1e-7, 1, 30000])
@pytest.mark.parametrize("vector_limit", [0, 1, 127])
def test_arbitrary_centers_are_restored(magnitude, vector_limit):
    table, generator = create_table_data(), np.random.default_rng(1)
    shape = table.arrays.region_centers.shape
    centers = (magnitude * generator.uniform(-2, 2, shape).clip(-1, 1)).astype(np.float16)
    vectors = generator.integers(-vector_limit, vector_limit + 1, shape).astype(np.int8)
    content = replace(table, arrays=replace(table.arrays, region_centers=centers, region_vectors=vectors)).to_bytes()
    assert decompress_table(compress_table(content)) == content


def test_centers_that_follow_from_the_vectors_save_half_a_byte_per_coordinate():
    table = create_table_data(region_count=64, dimension=256)
    centers = table.arrays.region_vectors / 1500 + table.arrays.feature_vectors[0] / 3000
    content = round_table(
        replace(table, arrays=replace(table.arrays, region_centers=centers.astype(np.float16)))
    ).to_bytes()
    assert len(compress_table(content)) < len(lzma.compress(content)) - centers.size / 2


@pytest.mark.parametrize("size", [6, 100, -100])
def test_truncated_table_is_refused(size):
    with pytest.raises(InvalidTableError, match="compressed table"):
        decompress_table(compress_table(create_table_data().to_bytes())[:size])
