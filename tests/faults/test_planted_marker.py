"""A marker planted in query text appears in no upload, state file, coordinator file, log line or error."""

import csv
import json
import subprocess
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

from fedrouter.cluster.layout import FEDROUTER_COMMAND
from tests.faults.federation import DIMENSION, Federation
from tests.faults.firms import BASE_MODELS, create_log_rows, find_marker
from tests.support.cluster import run_cluster, run_command

MARKER = "PRIVILEGEDTEXT"
TABLE = create_log_rows(200, DIMENSION, MARKER, np.random.default_rng(0))
ROWS = TABLE.to_pylist()


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("marker") / "cluster", BASE_MODELS, dimension=DIMENSION) as cluster:
        federation = Federation(cluster, [200, 1])
        federation.admin.open_round()
        yield federation


def get_client_options(firm, directory):
    firm.save(directory / "credentials.json")
    return ["--credentials", directory / "credentials.json", "--state-directory", directory / "state"]


def encode_json_lines(rows):
    return "".join(f"{json.dumps(row)}\n" for row in rows)


def write_csv(path, rows, has_header=True):
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([ROWS[0]] * has_header + rows)


def test_marker_is_absent_after_a_whole_round(federation, tmp_path):
    log_path, options = tmp_path / "log.parquet", get_client_options(federation.firms[0], tmp_path)
    pq.write_table(TABLE, log_path, compression="none")
    results = [run_command("client", command, log_path, *options) for command in ("preview", "upload")]
    federation.wait_until_served(federation.admin.close_round().table_version)
    federation.admin.open_round()
    assert find_marker(MARKER, [tmp_path, Path(federation.cluster.directory)]) == [log_path]
    assert list(tmp_path.glob("state/uploads/*.summary"))
    assert not any(MARKER in result.stdout + result.stderr for result in results)


VALUE_ROWS = [list(row.values()) for row in ROWS]
# Each log has query text where the reader expects something else.
DAMAGED_LOGS = {
    **{
        f"text-as-{name}.jsonl": lambda path, name=name: path.write_text(
            encode_json_lines([*ROWS, {**ROWS[0], name: MARKER}])
        )
        for name in ("embedding", "quality", "timestamp")
    },
    "text-as-model.jsonl": lambda path: path.write_text(encode_json_lines({**r, "model": r["query"]} for r in ROWS)),
    "truncated.jsonl": lambda path: path.write_text(f'{encode_json_lines(ROWS)}{{"query": "{MARKER} and\n{MARKER}\n'),
    "extra-cell.csv": lambda path: write_csv(path, [*VALUE_ROWS, [*VALUE_ROWS[0], MARKER]]),
    "shifted-cells.csv": lambda path: write_csv(path, [*VALUE_ROWS, VALUE_ROWS[0][::-1]]),
    "no-header.csv": lambda path: write_csv(path, VALUE_ROWS, has_header=False),
    "text-as-cost.parquet": lambda path: pq.write_table(TABLE.set_column(3, "cost", TABLE["query"]), path),
}


@pytest.mark.parametrize("file_name", DAMAGED_LOGS)
def test_report_on_a_damaged_log_does_not_quote_query_text(federation, tmp_path, file_name):
    DAMAGED_LOGS[file_name](tmp_path / file_name)
    options = get_client_options(federation.firms[1], tmp_path)
    for arguments in (["check", tmp_path / file_name, *options[:2]], ["preview", tmp_path / file_name, *options]):
        result = subprocess.run([*FEDROUTER_COMMAND, "client", *arguments], capture_output=True, text=True)
        assert result.returncode in (0, 1), result.stderr
        assert MARKER.lower() not in (result.stdout + result.stderr).lower()
        assert "Traceback" not in result.stderr
