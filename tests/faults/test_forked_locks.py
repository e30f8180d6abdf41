"""An application may fork while a thread of its `Router` holds a lock."""

import fcntl
import multiprocessing
import os
import signal

from fedrouter.formats.files import lock_directory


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
