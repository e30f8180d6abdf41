"""Cached kernels follow their imports, and a table decides while its kernels compile."""

import subprocess
import sys
import threading

import numpy as np
import pytest

from fedrouter.numerics.compilation import compile_in_background, define_kernel, is_compiling, wait_for_compilation
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.routing import create_embeddings
from tests.support.samples import add_input_costs, create_table_data

HELPER_SOURCE = """
from constants import FACTOR
from fedrouter.numerics.compilation import compile_inline
@compile_inline
def scale_value(value):
    return FACTOR * value + {offset}
"""
KERNEL_SOURCE = """
from fedrouter.numerics.compilation import njit
from helper import scale_value
@njit(cache=True)
def compute_result():
    return scale_value(10)
print(compute_result(), sum(compute_result.stats.cache_hits.values()))
"""


def write_kernel(directory):
    (directory / "constants.py").write_text("FACTOR = 2")
    (directory / "helper.py").write_text(HELPER_SOURCE.format(offset=0))
    (directory / "kernel.py").write_text(KERNEL_SOURCE)


def run_kernel_file(directory):
    return subprocess.check_output([sys.executable, "-B", "-c", "import kernel"], cwd=directory, text=True).strip()


def test_cached_kernel_follows_a_constant_and_a_helper_in_other_files(tmp_path):
    def run_kernel(factor, offset):
        (tmp_path / "constants.py").write_text(f"FACTOR = {factor}")
        (tmp_path / "helper.py").write_text(HELPER_SOURCE.format(offset=offset))
        return run_kernel_file(tmp_path)

    (tmp_path / "kernel.py").write_text(KERNEL_SOURCE)
    assert [run_kernel(*values) for values in [(2, 0), (2, 0), (3, 0), (3, 1)]] == ["20 0", "20 1", "30 0", "31 0"]


@pytest.mark.parametrize(("pattern", "size"), [("*.nb?", 0), ("*.nbc", 0), ("*.nbi", 100), ("*.nbc", 4096)])
def test_cache_file_that_a_power_loss_cut_short_is_replaced(tmp_path, monkeypatch, pattern, size):
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path / "cache"))
    write_kernel(tmp_path)
    run_kernel_file(tmp_path)
    for path in tmp_path.rglob(pattern):
        path.write_bytes(path.read_bytes()[:size])
    assert [run_kernel_file(tmp_path) for _ in range(2)] == ["20 0", "20 1"]


def test_interrupted_cache_write_after_an_upgrade_does_not_load_the_old_kernel(tmp_path, monkeypatch):
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path / "cache"))
    write_kernel(tmp_path)
    assert run_kernel_file(tmp_path) == "20 0"
    old_contents = {path: path.read_bytes() for path in tmp_path.rglob("*.nbc")}
    (tmp_path / "kernel.py").write_text(KERNEL_SOURCE.replace("(10)", "(100)"))
    assert run_kernel_file(tmp_path) == "200 0"
    for path in tmp_path.rglob("*.nbc"):  # Numba saves the index first, and then this file.
        path.unlink()
    for path, content in old_contents.items():
        path.write_bytes(content)
    assert run_kernel_file(tmp_path) == "200 0"


@define_kernel((np.uint8, 1))
def load_increment(values):
    values[0] += np.uint8(1)


def test_results_are_the_same_during_and_after_compilation(monkeypatch):
    monkeypatch.setattr("fedrouter.numerics.compilation._compiler_thread", None)
    table, embeddings = RoutingTable(add_input_costs(create_table_data())), create_embeddings(100)
    may_finish, values = threading.Event(), np.array([255], np.uint8)

    def compute_results():
        batch = table.route_batch(embeddings, explore=True, input_tokens=range(100))
        return batch, table.route(embeddings[0]), table.estimate_models(embeddings[1], 900), table.estimate_models(None)

    compile_in_background(may_finish.wait)
    try:
        results, increment = compute_results(), load_increment()
        increment(values)
        assert (is_compiling(), table._kernels, values[0]) == (True, None, 0)
    finally:
        may_finish.set()
        wait_for_compilation()
    increment(values)
    assert (compute_results(), values[0]) == (results, 1)
    assert table._kernels is not None


def test_load_cached_never_compiles(tmp_path, monkeypatch):
    def add_one(value):
        return value + 1

    monkeypatch.setattr("numba.config.CACHE_DIR", str(tmp_path))
    name, loader = add_one.__qualname__, define_kernel(int)(add_one)
    assert (loader.load_cached(), list(tmp_path.rglob("*.nbc")), loader()(1)) == (False, [], 2)
    add_one.__qualname__ = name
    assert define_kernel(int)(add_one).load_cached()
