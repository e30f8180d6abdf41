"""A patch must give back exactly the bytes that the coordinator signed, whatever the parent."""

from pathlib import Path

import numpy as np
import pytest

from fedrouter.errors import InvalidTableError
from fedrouter.formats.table import ARRAY_SPECS, TableArrays, TableData, decode_table
from fedrouter.formats.table_compression import compress_table
from fedrouter.formats.table_patch import apply_patch, create_patch
from fedrouter.policy.builder.rounding import round_table
from tests.support.samples import add_atoms, add_input_costs, add_tasks, create_table_data

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"


def generate_table(rng):
    region_count, dimension, model_count = rng.choice([1, 5, 32]), rng.choice([16, 256]), rng.integers(1, 4)
    seed, models = rng.integers(1000), ("a", "b", "c")[:model_count]
    table = create_table_data(1, models, int(region_count), int(dimension), int(rng.integers(1, 5)), seed)
    for add_arrays in (add_atoms, add_tasks, add_input_costs):
        table = add_arrays(table, seed=seed) if rng.random() < 0.5 else table
    magnitudes = rng.choice([0, -0.0, 1e-7, 0.01, 1, 30000], (region_count, 1))
    table = table.replace_arrays({"region_centers": magnitudes * rng.uniform(-1, 1, (region_count, dimension))})
    return round_table(table) if rng.random() < 0.5 else table


def test_generated_tables_are_restored_from_any_parent():
    rng = np.random.default_rng(0)
    for _ in range(100):
        parent, table = generate_table(rng), generate_table(rng)
        for source in (parent.arrays, table.arrays):
            assert apply_patch(source, create_patch(source, table.to_bytes())) == table.to_bytes()


def test_stored_tables_of_all_formats_are_restored_from_each_other():
    contents = [path.read_bytes() for path in sorted(FIXTURE_DIRECTORY.glob("table-v*.table"))]
    assert len(contents) >= 5
    for parent in (decode_table(content)[0].arrays for content in contents):
        assert [apply_patch(parent, create_patch(parent, content)) for content in contents] == contents


def test_reordered_regions_and_atoms_cost_few_bytes():
    parent, rng = round_table(add_atoms(create_table_data(region_count=200), 100)), np.random.default_rng(0)
    orders = {"K": rng.permutation(200)[:190], "A": rng.permutation(100)[:95]}
    orders["K+1"], arrays = np.append(orders["K"], 200), parent.arrays.get_mapping()
    for name, spec in ARRAY_SPECS.items():
        for axis, axis_name in enumerate(spec.axes):
            if axis_name in orders:
                arrays[name] = arrays[name].take(orders[axis_name], axis)
    content = TableData(parent.header, TableArrays(**arrays)).to_bytes()
    patch = create_patch(parent.arrays, content)
    assert apply_patch(parent.arrays, patch) == content
    assert len(patch) < len(compress_table(content)) / 10


def test_damaged_patch_raises_only_the_error_of_an_invalid_table():
    parent, rng = add_atoms(create_table_data(region_count=4, dimension=16)), np.random.default_rng(0)
    patch = create_patch(parent.arrays, parent.to_bytes())
    for index in rng.integers(8, len(patch) - 8, 100):
        for damaged in (patch[:index], patch[:index] + bytes([patch[index] ^ 16]) + patch[index + 1 :]):
            with pytest.raises(InvalidTableError, match="table patch"):
                apply_patch(parent.arrays, damaged)
