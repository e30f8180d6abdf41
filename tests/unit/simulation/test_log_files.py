import json

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from fedrouter.client.logs import open_log
from fedrouter.errors import InvalidInputError
from fedrouter.simulation.log_files import write_log
from fedrouter.simulation.world import create_world
from tests.support.cluster import run_command


def read_column(log, world, name):
    return np.concatenate([getattr(batch, name) for batch in log.read_batches(world.models, world.embedding_space)])


@pytest.mark.parametrize("suffix", ["parquet", "csv", "jsonl"])
def test_client_reads_back_the_same_rows(tmp_path, suffix):
    world = create_world("drift", firm_count=1, dimension=8)
    log, path = world.get_log(0, 9000), tmp_path / f"log.{suffix}"
    assert write_log(log, path) == 9000
    for name in ("embeddings", "model_indices", "quality", "cost", "timestamps_ms"):
        assert_array_equal(read_column(open_log(path), world, name), read_column(log, world, name))
    assert list(tmp_path.iterdir()) == [path]


def test_unknown_suffix_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match=r"suffix='\.xlsx'"):
        write_log(create_world(firm_count=1).get_log(0, 10), tmp_path / "log.xlsx")


def test_command_writes_logs_and_keeps_existing_ones(tmp_path):
    arguments = ["simulate", "--output-directory", tmp_path, "--firms", 3, "--format", "jsonl", "--dimension", 8]
    result = json.loads(run_command(*arguments, "--rows", 30, "--json").stdout)
    assert len(result["models"]) == 14
    assert [(firm["name"], firm["sample_weight"]) for firm in result["firms"]] == [
        (f"firm-00{i}", 30) for i in range(3)
    ]
    content = (tmp_path / "firm-001.jsonl").read_text()
    assert "--overwrite" in run_command(*arguments, "--rows", 40, expected_status=1).stderr
    assert (tmp_path / "firm-001.jsonl").read_text() == content
    run_command(*arguments, "--rows", 40, "--firm-index", 1, "--overwrite")
    assert (tmp_path / "firm-001.jsonl").read_text().startswith(content)
    assert [len(path.read_text().splitlines()) for path in sorted(tmp_path.iterdir())] == [30, 40, 30]


def test_command_refuses_logs_that_exceed_the_disk(tmp_path):
    result = run_command("simulate", "--output-directory", tmp_path, "--rows", 10**15, expected_status=1)
    assert "GB free" in result.stderr and not list(tmp_path.iterdir())
