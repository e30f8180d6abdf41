"""An application may fork while a thread of its `Router` holds a lock."""

import fcntl
import multiprocessing
import os
import signal
import threading

from fedrouter.formats.files import lock_directory
from fedrouter.policy.table.blend import Blend


def test_child_forked_during_a_directory_lock_does_not_keep_it(tmp_path):
    with lock_directory(tmp_path):
        child = multiprocessing.get_context("fork").Process(target=signal.pause)
        child.start()
    descriptor = os.open(tmp_path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)  # Raises BlockingIOError if the child has the lock.
    finally:
        os.close(descriptor)
        child.kill()
        child.join()


def test_child_forked_while_a_thread_computes_a_blends_digest_can_compute_one(monkeypatch):
    has_started, may_finish = threading.Event(), threading.Event()

    def encode_blend(blend):
        if threading.current_thread() is thread:
            has_started.set()
            may_finish.wait()
        return b""

    monkeypatch.setattr(Blend, "to_bytes", encode_blend)
    (thread := threading.Thread(target=lambda: object.__new__(Blend).digest)).start()
    assert has_started.wait(30)
    child = multiprocessing.get_context("fork").Process(target=lambda: object.__new__(Blend).digest)
    child.start()
    may_finish.set()
    child.join(30)
    exit_code = child.exitcode
    child.kill()
    assert exit_code == 0
