"""Lets threads wait for another thread, and survives an exception from a signal handler.

`threading.Condition` does not: its methods are Python code, which such an exception can leave with the lock in the
wrong state.
"""

import collections
import threading
import time
from collections.abc import Callable


class ThreadWaiters:
    def __init__(self) -> None:
        self._locks: collections.deque[threading.Lock] = collections.deque()
        self._mutex = threading.Lock()

    def wait_until(self, predicate: Callable[[], bool], timeout_seconds: float) -> bool:
        """Return False after the timeout. Whoever makes `predicate` true calls `wake_all` afterwards."""
        end_time = time.monotonic() + timeout_seconds
        while not predicate():
            (lock := threading.Lock()).acquire()
            self._locks.append(lock)
            if not (predicate() or lock.acquire(timeout=max(end_time - time.monotonic(), 0))):
                return False
        return True

    def wake_all(self) -> None:
        with self._mutex:
            for _ in range(len(self._locks)):
                self._locks.popleft().release()
