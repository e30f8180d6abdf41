"""The number of cores that this process may use."""

import os


def count_usable_cores() -> int:
    """Unlike `os.cpu_count`, respect the affinity mask on systems that have one."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
