"""A build's publication ends its lease, which must not cost the coordinator its build process."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from fedrouter.coordinator.rounds import scheduler


@pytest.mark.parametrize("has_published", [True, False])
def test_build_process_is_kept_if_it_replies_just_after_its_lease_has_ended(tmp_path, monkeypatch, has_published):
    monkeypatch.setattr(scheduler, "LEASE_RENEWAL_SECONDS", 0.2)
    worker = Mock(returncode=None, wait=AsyncMock())

    async def fail_renewal(*_):
        if has_published:
            asyncio.get_running_loop().call_soon(worker.stdout.feed_data, b"\n")
        return False

    async def run_build():
        worker.stdout = asyncio.StreamReader()
        rounds = scheduler.RoundScheduler(Mock(run_procedure=fail_renewal), tmp_path, 60)
        rounds._worker = worker
        return await rounds._run_worker(1)

    assert (asyncio.run(run_build()), worker.kill.called) == (None, not has_published)
