"""Text batches through one `AsyncRouterClient`, open loop, at a multiple of the nodes' capacity. Answers are checked.

It prints the decisions that were answered in each interval. See journal/bug-overload-starves-queued-calls.md.
"""

import argparse
import asyncio
import collections
import contextlib
import itertools
import os
import time
from pathlib import Path

import uvloop

import fedrouter
from benchmarks.routing.federation import TOKEN, open_federation
from benchmarks.routing.texts import sample_texts
from benchmarks.routing.traffic import TextTraffic, sample_queries
from fedrouter.errors import RetryLaterError

_SEED, _INTERVAL_SECONDS, _CAPACITY_SECONDS = 301, 4, 2


async def measure_overload(urls, traffic, answers, arguments):
    requests = [(row, traffic.get_query(row), weight) for row, weight in enumerate(traffic.cost_weights.tolist())]
    requests, counts, tasks = itertools.cycle(requests), collections.Counter(), set()

    async def send_batch():
        row, texts, cost_weight = next(requests)
        with contextlib.suppress(RetryLaterError):
            if not traffic.matches_answer(row, await client.route_text_batch(texts, cost_weight), *answers):
                os._exit(print("a reply differs from the reference", flush=True) or 1)
            counts[int((time.monotonic() - start_time) / _INTERVAL_SECONDS)] += len(texts)

    async def send_batches():
        while time.monotonic() < start_time + _CAPACITY_SECONDS:
            await send_batch()

    async with fedrouter.AsyncRouterClient(urls, TOKEN, timeout_seconds=arguments.timeout_seconds) as client:
        start_time = time.monotonic()
        await asyncio.gather(*(send_batches() for _ in range(8 * len(urls))))
        capacity = counts.total() / (time.monotonic() - start_time)
        counts.clear()
        start_time, call_rate = time.monotonic(), arguments.load_factor * capacity / traffic.batch_size
        for index in range(int(call_rate * arguments.seconds)):
            if (delay := start_time + index / call_rate - time.monotonic()) > 0 or index % 16 == 0:
                await asyncio.sleep(delay)
            tasks.add(task := asyncio.create_task(send_batch()))
            task.add_done_callback(tasks.discard)
        rates = [counts[index] // _INTERVAL_SECONDS for index in range(arguments.seconds // _INTERVAL_SECONDS)]
    print(f"batch_size={traffic.batch_size} capacity={capacity:.0f}/s answered:", *rates, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--texts", type=Path, required=True)
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--node-cpus", type=int, default=1, help="which all nodes share")
    parser.add_argument("--batch-sizes", type=int, nargs="+", default=[32, 256, 2048])
    parser.add_argument("--load-factor", type=float, default=2)
    parser.add_argument("--seconds", type=int, default=32)
    parser.add_argument("--timeout-seconds", type=float, default=10, help="a short one acts like slower nodes")
    arguments, cpus = parser.parse_args(), sorted(os.sched_getaffinity(0))
    with open_federation(arguments.texts) as federation:
        texts = sample_texts(arguments.texts, sample_queries(federation.world, 8192, _SEED, "topics"), _SEED)
        os.sched_setaffinity(0, cpus[: -arguments.node_cpus])
        for batch_size in arguments.batch_sizes:
            traffic = TextTraffic(texts, federation.embedder, batch_size)
            answers = traffic.prepare_answers(federation.get_table_data(federation.get_latest_version()))
            with contextlib.ExitStack() as stack:
                node_cpus = cpus[-arguments.node_cpus :]
                urls = [stack.enter_context(federation.run_node(cpus=node_cpus)).url for _ in range(arguments.nodes)]
                uvloop.run(measure_overload(urls, traffic, answers, arguments))


if __name__ == "__main__":
    main()
