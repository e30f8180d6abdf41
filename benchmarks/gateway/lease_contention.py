"""Measures the leases' lock while many requests wait for one budget. See journal/bug-lease-lock-times-out.md.

Usage: python -m benchmarks.gateway.lease_contention. Restrict it with `taskset` to emulate a machine without idle CPUs.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import multiprocessing
import random
import tempfile
import time
import uuid
from pathlib import Path

import numpy as np

from fedrouter.errors import FedRouterError
from fedrouter.firm_store import leases
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.usage import Caller
from fedrouter.integrations.usage.recorder import UsageRecorder
from tests.support.postgres import run_postgres_server
from tests.support.usage import create_record

_KEY_COUNT, _KEY_BUDGET, _CALL_SECONDS = 150, 100.0, 7.5


async def send_request(recorder, caller, amount, arguments, samples):
    end_time = time.thread_time() + arguments.request_cpu_seconds
    while time.thread_time() < end_time:
        sum(range(1000))
    try:
        reservation = await recorder.reserve_budget(caller, amount)
    except FedRouterError as error:
        return samples["errors"].append(error.code)
    record = create_record(uuid.uuid4().hex, 1.0, **caller._asdict())
    recorder.start_call(record, reservation, amount)
    await asyncio.sleep(random.uniform(0, 2 * _CALL_SECONDS))
    recorder.append_record(record)
    start_time = time.monotonic()
    await recorder.flush_records()
    samples["limited_flush" if caller.key else "flush"].append(time.monotonic() - start_time)


async def send_requests(recorder, arguments, samples):
    """The limited key has room for two calls at a time."""
    async with asyncio.TaskGroup() as tasks:
        for _ in range(arguments.waiting_requests):
            tasks.create_task(send_request(recorder, Caller(key="0"), 0.4 * _KEY_BUDGET, arguments, samples))
        due_time = start_time = time.monotonic()
        while (due_time := due_time + random.expovariate(arguments.rate)) < start_time + arguments.seconds:
            await asyncio.sleep(due_time - time.monotonic())
            tasks.create_task(send_request(recorder, Caller(), 2.0, arguments, samples))


def run_worker(index, store_url, directory, arguments):
    def run_timed(procedure, *values, **options):
        if procedure is not leases.renew_leases:
            return run_procedure(procedure, *values, **options)
        start_time = time.monotonic()
        try:
            return run_procedure(procedure, *values, **options)
        except FedRouterError:
            samples["errors"].append("renewal")
            raise
        finally:
            samples["renewal"].append(time.monotonic() - start_time)

    random.seed(index)
    samples, store = collections.defaultdict(list), FirmStore(store_url)
    run_procedure, store.run = store.run, run_timed
    with contextlib.closing(UsageRecorder(store, directory / f"worker-{index}", "node")) as recorder:
        recorder.set_firm_budget(1e9)
        recorder.set_budgets({f"key:{key_index}": _KEY_BUDGET for key_index in range(_KEY_COUNT)})
        recorder.start_syncing()
        start_cpu_seconds = time.process_time()
        asyncio.run(send_requests(recorder, arguments, samples))
        samples["cpu"].append(time.process_time() - start_cpu_seconds)
    return samples


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--rate", type=float, default=40, help="requests a second without a key's budget, per worker")
    parser.add_argument("--waiting-requests", type=int, default=150, help="per worker")
    parser.add_argument("--request-cpu-seconds", type=float, default=0.005)
    parser.add_argument("--seconds", type=float, default=55)
    arguments, samples = parser.parse_args(), collections.defaultdict(list)
    with tempfile.TemporaryDirectory() as name, run_postgres_server(Path(name), is_durable=True) as server:
        store_url = server.create_database()
        jobs = [(index, store_url, Path(name), arguments) for index in range(arguments.workers)]
        with multiprocessing.get_context("fork").Pool(arguments.workers) as pool:
            for worker_samples in pool.starmap(run_worker, jobs):
                for key, values in worker_samples.items():
                    samples[key] += values
    result = {"errors": collections.Counter(samples.pop("errors", ())), "cpu_seconds": round(sum(samples.pop("cpu")))}
    for key, values in sorted(samples.items()):
        result[key] = {
            "count": len(values),
            "p50_p99_max_ms": np.round(np.percentile(values, (50, 99, 100)) * 1e3).tolist(),
        }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
