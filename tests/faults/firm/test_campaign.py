"""The short set of seeded faults on a firm. docs/guarantees.md has the commands of the long campaign."""

import subprocess
import sys
from pathlib import Path

import pytest

FAULTS = ["gateway:old_disk+outage", "store:empty_disk", "gateway:partition", "router:disk_loss_without_commands"]
FAULTS += ["gateway:kill,store:errors"]


@pytest.mark.replicated
@pytest.mark.timeout(1200)
def test_firm_keeps_every_promise_under_seeded_faults(tmp_path):
    command = [sys.executable, "-m", "tests.faults.firm.campaign", "--directory", tmp_path, "--seed=1", "--replicated"]
    command += ["--busy-machine"]
    # In its own session, because the kernel sends SIGHUP to an orphaned process group that has a paused member.
    options = {"cwd": Path(__file__).parents[3], "capture_output": True, "text": True, "start_new_session": True}
    result = subprocess.run([*command, "--gap-seconds=2", "--max-erasures=1", "--only", *FAULTS], **options)
    assert result.returncode == 0, result.stdout + result.stderr
