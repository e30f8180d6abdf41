"""The size of the transactions that upload audit records follows the store's speed."""

from types import SimpleNamespace

import pytest

from fedrouter.router.shared_store import pacing


@pytest.fixture
def pacer(monkeypatch):
    """It has measured a fast store. A `start_time` of -x stands for a transaction of x seconds."""
    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: 0.0))
    pacer = pacing.UploadPacer(lambda rate: None)
    assert pacer.count_chunks(4096) == 1
    for _ in range(20):
        pacer.record_chunk("stream", 32768, -0.02)
    pacer.finish_upload(True)
    assert pacer.count_chunks(4096) == 8
    return pacer


def test_failed_upload_is_repeated_with_one_chunk(pacer):
    pacer.finish_upload(False)
    assert pacer.count_chunks(4096) == 1


def test_slow_store_gets_one_chunk_at_once_and_from_then_on(pacer):
    pacer.record_chunk("stream", 32768, -2.0)
    for _ in range(10):
        assert pacer.count_chunks(4096) == 1
        pacer.record_chunk("stream", 4096, -0.25)
