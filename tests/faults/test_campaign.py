"""The short set of seeded faults. docs/guarantees.md has the commands of the long campaign."""

import subprocess
import sys
from pathlib import Path

import pytest

STORE_FAULTS = ["postgres:pause_patroni", "machine:old_disk", "coordinator:pause_in_transaction", "machine:empty_disk"]
TEXT_FAULTS = ["coordinator:rotate_key", "coordinator:old_disk_with_nodes"]


@pytest.mark.timeout(1200)
@pytest.mark.parametrize(
    "arguments",
    [
        pytest.param(["--seed", "1", "--faults", "15"], id="sqlite"),
        pytest.param(["--seed", "1", "--text", "--only", *TEXT_FAULTS], id="text"),
        pytest.param(["--seed", "2", "--faults", "6", "--short-rounds"], id="short_rounds"),
        pytest.param(
            ["--seed", "1", "--replicated", "--only", *STORE_FAULTS], id="replicated", marks=pytest.mark.replicated
        ),
    ],
)
def test_history_under_seeded_faults_keeps_every_promise(tmp_path, arguments):
    run_campaign_process(tmp_path, arguments)


def run_campaign_process(directory, arguments):
    command = [sys.executable, "-m", "tests.faults.campaign", "--directory", directory, "--requests-per-second", "200"]
    # In its own session, because the kernel sends SIGHUP to an orphaned process group that has a paused member.
    result = subprocess.run(
        [*command, *arguments], cwd=Path(__file__).parents[2], capture_output=True, text=True, start_new_session=True
    )
    assert result.returncode == 0, result.stdout + result.stderr
