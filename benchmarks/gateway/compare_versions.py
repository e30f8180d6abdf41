"""The CPU time per request of this gateway, as a ratio to that of another version. It works on a loaded machine.

Usage: python -m benchmarks.gateway.compare_versions SRC [--pairs 16]. It needs Linux and 3 cores.

Both gateways serve at once on one core, so other load slows both alike. Two processes of the same version can differ
by 6% for as long as they run, so each pair has new ones.
"""

import argparse
import contextlib
import os
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.gateway.load import measure_throughput
from benchmarks.gateway.overhead import WORKLOADS, create_targets, get_cpu_seconds, start_federation, wait_until_idle
from benchmarks.pinning import pin_cpus
from tests.support.gateway import format_toml, run_gateway


def measure_cpu_time(gateway, call, seconds):
    """Return the µs per request."""
    measure_throughput(call, 0.7)
    start_cpu_seconds, start_time = get_cpu_seconds(gateway.process.pid), time.perf_counter()
    request_count = measure_throughput(call, seconds) * (time.perf_counter() - start_time)
    return 1e6 * (get_cpu_seconds(gateway.process.pid) - start_cpu_seconds) / request_count


def measure_pair(gateways, upstream_port, workload, seconds):
    """Return the µs per request by name."""
    calls = create_targets(upstream_port, gateways, *WORKLOADS[workload])
    with ThreadPoolExecutor(len(gateways)) as executor:
        futures = {name: executor.submit(measure_cpu_time, gateways[name], calls[name], seconds) for name in gateways}
    return {name: future.result() for name, future in futures.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("other_source", type=Path, help="src/ of the other gateway.")
    parser.add_argument("--workloads", nargs="*", choices=WORKLOADS, default=["1 KB", "stream"])
    parser.add_argument("--pairs", type=int, default=16)
    parser.add_argument("--seconds", type=float, default=2.5)
    arguments, cpus, ratios = parser.parse_args(), sorted(os.sched_getaffinity(0)), defaultdict(list)
    environments = [("gateway", None), ("gateway[other]", {"PYTHONPATH": str(arguments.other_source)})]
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        port, federation, config = start_federation(stack, Path(directory), cpus[1:-1])
        for _ in range(arguments.pairs):
            with contextlib.ExitStack() as pair_stack:
                gateways = {}
                environments.reverse()
                for name, environment in environments:
                    path = Path(tempfile.mkdtemp(dir=directory))
                    with pin_cpus(cpus[-1:]):
                        context = run_gateway(path, federation, format_toml(config), environment=environment)
                        gateways[name] = pair_stack.enter_context(context)
                for gateway in gateways.values():
                    wait_until_idle(gateway.process.pid)
                pair_stack.enter_context(pin_cpus(cpus[:1]))
                for workload in arguments.workloads:
                    times = measure_pair(gateways, port, workload, arguments.seconds)
                    ratios[workload].append(times["gateway"] / times["gateway[other]"])
                    print(workload, *(f"{name}={times[name]:.0f}us" for name in sorted(times)), flush=True)
    for workload, values in ratios.items():
        logarithms = np.log(values)
        standard_error = logarithms.std(ddof=1) / np.sqrt(len(values))
        print(workload, f"ratio={np.exp(logarithms.mean()):.3f} standard_error={standard_error:.3f}")


if __name__ == "__main__":
    main()
