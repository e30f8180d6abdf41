"""The faults of file_systems.py take what a power loss and a full disk take, and nothing else."""

import os

import pytest

from tests.faults.file_systems import cut_power, fill_file_system, mount_file_system

pytestmark = pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="needs a loop device")


def test_power_loss_keeps_only_synced_writes(tmp_path):
    (directory := tmp_path / "data").mkdir()
    (directory / "earlier").write_bytes(b"earlier")
    with mount_file_system(directory):
        with (directory / "log").open("wb", buffering=0) as file:
            file.write(b"synced")
            os.fsync(file.fileno())
            file.write(b" and lost")
        cut_power(directory)
        assert {path.name: path.read_bytes() for path in directory.iterdir()} == {
            "earlier": b"earlier",
            "log": b"synced",
        }


def test_full_file_system_refuses_writes_until_the_fault_ends(tmp_path):
    with mount_file_system(directory := tmp_path / "data"):
        with fill_file_system(directory), pytest.raises(OSError, match="No space left"):
            (directory / "log").write_bytes(bytes(8192))
        (directory / "log").write_bytes(bytes(8192))
