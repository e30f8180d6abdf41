"""A lone node whose disk has no space for its firm store at the first start."""

import asyncio
import contextlib
import sqlite3

import pytest

from fedrouter.errors import RetryLaterError
from fedrouter.firm_store.core import FirmStore
from fedrouter.integrations.usage import recorder as recorder_module
from fedrouter.integrations.usage.recorder import UsageRecorder
from tests.support.cluster import wait_until
from tests.unit.integrations.test_budget import spend_budget, start_call


def test_budget_applies_once_a_full_disk_has_space_for_the_database(tmp_path, monkeypatch):
    def raise_disk_full(*arguments, **keywords):
        raise sqlite3.OperationalError("database or disk is full")

    with FirmStore(None, tmp_path) as store, contextlib.closing(UsageRecorder(store, tmp_path)) as recorder:
        recorder.set_firm_budget(1, True)
        with monkeypatch.context() as patch, pytest.raises(RetryLaterError, match="cannot renew"):
            patch.setattr(sqlite3, "connect", raise_disk_full)
            patch.setattr(recorder_module, "_ADMISSION_TIMEOUT_SECONDS", 0.5)
            asyncio.run(start_call(recorder, 0.5))
        wait_until(lambda: not recorder.start_syncing().is_offline, 30)
        assert asyncio.run(spend_budget(recorder, 1, 0.5)) == 2
