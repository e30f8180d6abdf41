"""Scheduling policies for the process that follows the coordinator. See journal/routing-latency.md.

`switching` is the node's own. Each other policy is applied from outside to a running node, which needs root on
x86-64 and, for time slices, Linux 6.12.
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
    "short10": ((os.SCHED_BATCH, 10, 0.1), 0),
    "long10": ((os.SCHED_BATCH, 10, 100), 20),
    "long19": ((os.SCHED_BATCH, 19, 100), 20),
    "idle": ((os.SCHED_IDLE, 0, 0), 0),
}


def set_policy(process, policy, nice_value, slice_ms):
    attributes = struct.pack("IIQiIQQQ", 48, policy, 0, nice_value, 0, int(slice_ms * 1e6), 0, 0)
    for thread in process.threads():
        if ctypes.CDLL(None, use_errno=True).syscall(_SCHED_SETATTR, thread.id, attributes, 0):
            raise OSError(ctypes.get_errno(), "sched_setattr failed")


def create_node_runner(run_node, follower_policy, worker_slice_ms):
    @contextlib.contextmanager
    def run_node_with_policy():
        with run_node() as node, contextlib.ExitStack() as stack:
            supervisor = psutil.Process(node.process.pid)
            supervisor.suspend()  # Otherwise it would switch the policy itself.
            stack.callback(supervisor.resume)
            for child in supervisor.children():
                is_worker = any(entry.status == psutil.CONN_LISTEN for entry in child.net_connections())
                set_policy(child, *((os.SCHED_OTHER, 0, worker_slice_ms) if is_worker else follower_policy))
            yield node

    return run_node_with_policy


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("policies", nargs="*", default=["switching", *POLICIES])
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--table-delay", action="store_true", help="also time a swap on a saturated core")
    arguments = parser.parse_args()
    with open_federation() as federation:
        suite, run_node = Suite(federation, arguments.seconds), federation.run_node
        for _ in range(arguments.repeats):
            for name in arguments.policies:
                federation.run_node = create_node_runner(run_node, *POLICIES[name]) if name in POLICIES else run_node
                figures = suite.measure_swaps() | (suite.measure_table_delay() if arguments.table_delay else {})
                print(name, *(f"{key}={format_number(value)}" for key, value in figures.items()))


if __name__ == "__main__":
    main()
