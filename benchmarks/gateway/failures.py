"""Latency through the gateway while its most used model fails in each way. Any lost or wrong reply ends the run.

Usage: python -m benchmarks.gateway.failures [--rate 800]. It needs Linux and 4 cores.

The model fails 2 s after the start of an open loop, until its end. `recovery` is the time from then until the last
half second in which p99, by scheduled send time, exceeds --normal-ms.
"""

import argparse
import contextlib
import os
import re
import tempfile
import threading
import time
from pathlib import Path

import httpx
import numpy as np

from benchmarks.gateway.load import measure_latencies, measure_throughput
from benchmarks.gateway.overhead import WORKLOADS, create_targets, start_federation
from benchmarks.gateway.upstream import FAULTS
from benchmarks.pinning import pin_cpus
from tests.support.gateway import format_toml, run_gateway

_FAULT_START_SECONDS = 2


def count_successes(gateway):
    pattern = r'upstream_calls_total\{model="(.*?)",outcome="success"\} (\S+)'
    return {model: float(count) for model, count in re.findall(pattern, gateway.http.get("/metrics").text)}


def measure_fault(gateway, call, set_fault, model, fault, arguments):
    threading.Timer(_FAULT_START_SECONDS, set_fault, [f"{model} {fault}"]).start()
    latencies = measure_latencies(call, arguments.rate, arguments.seconds)
    p99_ms = np.array([np.percentile(part, 99) for part in np.array_split(latencies, 2 * arguments.seconds)])
    before_ms, during_ms = p99_ms[: 2 * _FAULT_START_SECONDS - 1], p99_ms[2 * _FAULT_START_SECONDS :]
    recovery_seconds = (max(np.flatnonzero(during_ms > arguments.normal_ms), default=-1) + 1) / 2
    set_fault("")
    start_time, start_count = time.monotonic(), count_successes(gateway)[model]
    while count_successes(gateway)[model] < start_count + 500:
        measure_latencies(call, arguments.rate, 0.25)
    print(
        f"fault={fault} answered={len(latencies)} p99_before={np.median(before_ms):.1f}ms",
        f"p99_during={np.median(during_ms):.1f}ms worst_p99={during_ms.max():.0f}ms slowest={max(latencies):.0f}ms",
        f"recovery={recovery_seconds}s traffic_back_after={time.monotonic() - start_time:.1f}s",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--rate", type=float, default=800)
    parser.add_argument("--seconds", type=int, default=8)
    parser.add_argument("--normal-ms", type=float, default=200)
    arguments = parser.parse_args()
    cpus = sorted(os.sched_getaffinity(0))[-5:]
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        port, federation, config = start_federation(stack, Path(directory), cpus[1:-1])
        with pin_cpus(cpus[-1:]):
            gateway = stack.enter_context(run_gateway(Path(directory, "gateway"), federation, format_toml(config)))
        stack.enter_context(pin_cpus(cpus[:1]))
        control = stack.enter_context(httpx.Client(base_url=f"http://127.0.0.1:{port}", trust_env=False))
        call = create_targets(port, {"gateway": gateway}, *WORKLOADS["1 KB"])["gateway"]
        capacity, counts = measure_throughput(call, 2), count_successes(gateway)
        model = max(counts, key=counts.get)
        print(f"capacity={capacity:.0f}/s model={model} share={counts[model] / sum(counts.values()):.0%}")
        for fault in arguments.faults:
            measure_fault(gateway, call, lambda text: control.post("/fault", content=text), model, fault, arguments)


if __name__ == "__main__":
    main()
