"""Scheduling policies for the process that follows the coordinator. See journal/routing-latency.md.

Each policy is applied from outside to a running node, which needs root and, for time slices, Linux 6.12 on x86-64.
"""

import argparse
import contextlib
import ctypes
import os
import struct

import psutil

from benchmarks.routing.federation import open_federation
from benchmarks.routing.suite import Suite, format_number

_SCHED_SETATTR = 314
# Name -> (policy, nice value, time slice in ms) of the follower, and the worker's time slice. 0 is the default slice.
POLICIES = {
    "nice10": ((os.SCHED_OTHER, 10, 0), 0),
    "batch19": ((os.SCHED_BATCH, 19, 0), 0),
    "short_slice": ((os.SCHED_BATCH, 10, 0.1), 0),
    "long_slice": ((os.SCHED_BATCH, 10, 100), 0),
    "long_slices": ((os.SCHED_BATCH, 10, 100), 20),
    "idle": ((os.SCHED_IDLE, 0, 0), 0),
    "idle_long_slice": ((os.SCHED_IDLE, 0, 0), 20),
}


def set_policy(process, policy, nice_value, slice_ms):
    attributes = struct.pack("IIQiIQQQ", 48, policy, 0, nice_value, 0, int(slice_ms * 1e6), 0, 0)
    for thread in process.threads():
        if ctypes.CDLL(None, use_errno=True).syscall(_SCHED_SETATTR, thread.id, attributes, 0):
            raise OSError(ctypes.get_errno(), "sched_setattr failed")


def create_node_runner(run_node, follower_policy, worker_slice_ms):
    @contextlib.contextmanager
    def run_node_with_policy():
        with run_node() as node:
            for child in psutil.Process(node.process.pid).children():
                is_worker = any(entry.status == psutil.CONN_LISTEN for entry in child.net_connections())
                set_policy(child, *((os.SCHED_OTHER, 0, worker_slice_ms) if is_worker else follower_policy))
            yield node

    return run_node_with_policy


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("policies", nargs="*", default=list(POLICIES))
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with open_federation() as federation:
        suite, run_node = Suite(federation, arguments.seconds), federation.run_node
        for _ in range(arguments.repeats):
            for name in arguments.policies:
                federation.run_node = create_node_runner(run_node, *POLICIES[name])
                print(name, *(f"{key}={format_number(value)}" for key, value in suite.measure_swaps().items()))


if __name__ == "__main__":
    main()
