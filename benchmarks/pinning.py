"""CPU affinity for benchmarks. It needs Linux."""

import contextlib
import os


@contextlib.contextmanager
def pin_cpus(cpus):
    """Processes started in the block inherit `cpus`."""
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cpus)
