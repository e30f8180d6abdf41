"""A lone recorder on a real file system that fills up, and then loses its power."""

import asyncio
import multiprocessing
import os
import shutil
import signal
import time

import pytest

from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.usage import get_month
from fedrouter.integrations.shared_memory import get_map_path
from fedrouter.integrations.usage import call_log
from fedrouter.integrations.usage.reading import ship_logs
from fedrouter.integrations.usage.recorder import UsageRecorder
from fedrouter.integrations.usage.report import create_report
from tests.faults.file_systems import cut_power, fill_file_system, mount_file_system
from tests.support.usage import commit_records, create_record

pytestmark = [
    pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="needs a loop device"),
    pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning"),
]
CALL_COUNT = 600


def run_full_recorder(directory):
    """Return the reports before and after the recovery of its log."""

    def record_calls():
        recorder = UsageRecorder(FirmStore(None, directory), directory, "node")
        recorder.append_record(create_record("first", 1.0))
        commit_records(recorder)
        with fill_file_system(directory):
            for index in range(1, CALL_COUNT):
                recorder.append_record(create_record(f"d-{index}", 1.0, client=f"{index:0100d}"))
                asyncio.run(recorder.flush_records())
            os.kill(os.getpid(), signal.SIGKILL)

    with mount_file_system(directory):
        volatile_directory = get_map_path(directory, "usage")
        (worker := multiprocessing.get_context("fork").Process(target=record_calls)).start()
        worker.join()
        assert worker.exitcode == -signal.SIGKILL
        cut_power(directory)
        shutil.rmtree(volatile_directory, ignore_errors=True)
        report = create_report(directory, get_month(time.time()))
        with FirmStore(None, directory) as store:
            ship_logs(store, directory)
        return report, create_report(directory, get_month(time.time()))


def test_reserve_keeps_the_usage_of_a_full_disk_through_a_reboot(tmp_path):
    for report in run_full_recorder(tmp_path / "data"):
        assert (report.total.cost, report.gaps) == (CALL_COUNT, [])


def test_usage_beyond_the_reserve_is_a_gap_after_a_reboot(tmp_path, monkeypatch):
    monkeypatch.setattr(call_log, "_RESERVE_SIZE", 8192)
    for report in run_full_recorder(tmp_path / "data"):
        assert report.total.cost < CALL_COUNT and report.gaps
