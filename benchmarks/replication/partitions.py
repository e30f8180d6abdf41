"""Time from the end of a network partition to the next acknowledged commit, with a network namespace per store node.

As root, with nftables: unshare --net python -m benchmarks.replication.partitions
"""

import argparse
import contextlib
import itertools
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from fedrouter.cluster.layout import get_store_directory
from fedrouter.cluster.store.configuration import parse_node_addresses, write_store_configuration
from fedrouter.cluster.store.coordination import Coordination
from fedrouter.errors import RetryLaterError
from tests.support.cluster import wait_until
from tests.support.replicated_store import MACHINE_INDICES, get_machine_names, run_replicated_store

HOSTS = [f"192.168.{index}.2" for index in MACHINE_INDICES]
ALL_PAIRS = list(itertools.permutations(MACHINE_INDICES, 2))
# Long enough for a failover, and for Patroni to demote a primary that cannot reach etcd.
PARTITION_SECONDS = 20
DOWNTIME_SECONDS = 3
# The launcher replaces argv[0] with its own interpreter.
EXEC_COMMAND = (sys.executable, "-c", "import os, sys; os.execvp(sys.argv[1], sys.argv[1:])")


def run_commands(text, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", text], check=True)


@contextlib.contextmanager
def create_namespace(index):
    """Yield the command prefix of a new network namespace, which this one routes for."""
    with subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE) as holder:
        path, gateway = f"/proc/{holder.pid}/ns/net", f"192.168.{index}.1"
        wait_until(lambda: os.readlink(path) != os.readlink("/proc/self/ns/net"))
        run_commands(
            f"ip link add name store{index} up type veth peer name uplink netns {holder.pid};"
            f"ip address add {gateway}/24 dev store{index}; echo 1 > /proc/sys/net/ipv4/ip_forward"
        )
        prefix = ["nsenter", f"--net={path}"]
        run_commands(
            f"ip link set lo up; ip link set uplink up; ip address add {HOSTS[index]}/24 dev uplink;"
            f"ip route add default via {gateway}",
            prefix,
        )
        yield prefix


def drop_packets(pairs):
    """Drop the packets of each (source, destination) pair of node indexes. The writer still reaches every node."""
    rules = "".join(f"ip saddr {HOSTS[source]} ip daddr {HOSTS[destination]} drop; " for source, destination in pairs)
    table = f"table ip partition {{ chain forward {{ type filter hook forward priority 0; {rules} }}; }}"
    subprocess.run(["nft", table], check=True)
    time.sleep(PARTITION_SECONDS)
    subprocess.run(["nft", "delete table ip partition"], check=True)


def crash_machine(store, index):
    store.kill_processes(*get_machine_names(index))
    time.sleep(DOWNTIME_SECONDS)
    store.start_processes(*get_machine_names(index))


def cut_off_primary(store, primary):
    drop_packets([pair for pair in ALL_PAIRS if primary in pair])


def split_all(store, primary):
    drop_packets(ALL_PAIRS)


def cut_off_primary_then_split_all(store, primary):
    """The second partition begins while the former primary rejoins."""
    cut_off_primary(store, primary)
    time.sleep(9)
    drop_packets(ALL_PAIRS)


def split_all_then_crash_standby(store, primary):
    drop_packets(ALL_PAIRS)
    crash_machine(store, (primary + 1) % len(MACHINE_INDICES))


def split_all_then_crash_candidate(store, primary):
    """The candidate crashes between the record of its promotion and the start of its timeline."""
    coordination = Coordination(store.configuration)
    last_promotion = coordination.read_state().promotion
    drop_packets(ALL_PAIRS)

    def find_new_promotion():
        with contextlib.suppress(RetryLaterError):
            return (promotion := coordination.read_state().promotion) != last_promotion and promotion

    crash_machine(store, int(wait_until(find_new_promotion).name[-1]))


FAULTS = {
    fault.__name__: fault
    for fault in (
        cut_off_primary,
        split_all,
        cut_off_primary_then_split_all,
        split_all_then_crash_standby,
        split_all_then_crash_candidate,
    )
}


def measure_fault(store, inject_fault):
    """`resume_seconds` runs from the last repair, and is 0 if commits had resumed before it."""
    primary, *_ = store.wait_until_healthy()
    with store.write_continuously() as times:
        wait_until(lambda: len(times) >= 10, 150)
        inject_fault(store, primary)
        repair_time = time.monotonic()
        store.wait_until_healthy()
        rejoin_seconds = time.monotonic() - repair_time
        start_count = len(times)
        wait_until(lambda: len(times) >= start_count + 10, 150)
    gaps = [(end - start, end) for start, end in itertools.pairwise(times)]
    resume_time = max((end for gap, end in gaps if gap > 2), default=repair_time)
    return {
        "gap_seconds": round(max(gaps)[0], 1),
        "resume_seconds": round(max(0.0, resume_time - repair_time), 1),
        "rejoin_seconds": round(rejoin_seconds, 1),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=FAULTS)
    parser.add_argument("--directory", type=Path, help="a new directory in which the logs stay")
    arguments = parser.parse_args()
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        parser.error("this changes routes and the packet filter; run it under `unshare --net`")
    run_commands("ip link set lo up")
    with contextlib.ExitStack() as stack:
        directory = arguments.directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        directory.mkdir(exist_ok=True)
        prefixes = [stack.enter_context(create_namespace(index)) for index in MACHINE_INDICES]

        def move_to_namespaces(cluster):
            shutil.rmtree(get_store_directory(directory))
            write_store_configuration(get_store_directory(directory), parse_node_addresses(HOSTS))
            for index in MACHINE_INDICES:
                for name in get_machine_names(index):
                    cluster.get_process(name).argv[:0] = [*EXEC_COMMAND, *prefixes[index]]

        store = stack.enter_context(run_replicated_store(directory, move_to_namespaces))
        for fault in arguments.faults:
            for _ in range(arguments.trials):
                result = measure_fault(store, FAULTS[fault])
                print(json.dumps({"fault": fault, **result}), flush=True)
        lost_count = len(store.find_lost_ids())
        print(json.dumps({"acknowledged_count": len(store.acknowledged_ids), "lost_count": lost_count}))
    raise SystemExit(1 if lost_count else 0)


if __name__ == "__main__":
    main()
