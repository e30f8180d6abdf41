"""Open-loop load through `AsyncRouterClient` on running nodes, which may be on other machines and may fail.

Run one copy on each load machine, with the same --start-time, then combine their files with --report.
"""

import argparse
import asyncio
import concurrent.futures
import functools
import gc
import time
from pathlib import Path

import numpy as np
import uvloop

import fedrouter
from benchmarks.routing.traffic import Traffic, sample_embeddings
from fedrouter.simulation.world import create_world

WARM_UP_SECONDS = 5
FAILED, WRONG = -1.0, -2.0


async def generate_load(arguments, seed):
    """Return rows of (scheduled time, latency or FAILED or WRONG), in seconds."""
    table = fedrouter.load_table(arguments.table)
    embeddings = sample_embeddings(create_world(seed=101), 8192, seed)
    traffic = Traffic(embeddings, "raw" if arguments.batch_size > 1 else "base64", arguments.batch_size)
    answers, rows = traffic.compute_answers(table.data), traffic.embeddings.reshape(traffic.request_count, -1, 256)
    request_rate = arguments.rate / arguments.processes / arguments.batch_size
    rng, duration = np.random.default_rng(seed), WARM_UP_SECONDS + arguments.seconds
    times = np.sort(rng.uniform(0, duration, round(request_rate * duration)))
    latencies, cost_weights, tasks = np.full(len(times), FAILED), traffic.cost_weights.tolist(), set()
    client = fedrouter.AsyncRouterClient(arguments.urls, arguments.token, ca_certificate_path=arguments.ca_certificate)
    gc.freeze()

    async def send_request(index, scheduled_time):
        row = index % len(rows)
        try:
            if arguments.batch_size > 1:
                reply = await client.route_batch(rows[row], cost_weights[row])
                answer = tuple(reply.models)
            else:
                reply = await client.route(rows[row, 0], cost_weights[row])
                answer = reply.model, reply.region
        except fedrouter.FedRouterError:
            return
        is_right = (reply.table_version, answer) == (table.version, answers[row])
        latencies[index] = time.time() - scheduled_time if is_right else WRONG

    async with client:
        for index, scheduled_time in enumerate((arguments.start_time + times).tolist()):
            # uvloop's timers have a resolution of 1 ms, and a late start counts as latency.
            while (delay := scheduled_time - time.time()) > 0:
                await asyncio.sleep(delay - 0.001 if delay > 0.002 else 0)
            task = asyncio.create_task(send_request(index, scheduled_time))
            tasks.add(task)
            task.add_done_callback(tasks.discard)
        await asyncio.gather(*tasks)
    return np.column_stack([times - WARM_UP_SECONDS, latencies]).astype(np.float32)[times >= WARM_UP_SECONDS]


def run_generator(arguments, seed):
    return uvloop.run(generate_load(arguments, seed))


def print_report(samples, batch_size, interval_seconds=5):
    times, latencies = samples.T
    print(f"failed_count={(latencies == FAILED).sum()} wrong_count={(latencies == WRONG).sum()}")
    for start in range(0, round(times.max()), interval_seconds):
        values = latencies[(times >= start) & (times < start + interval_seconds) & (latencies >= 0)]
        percentiles = 1000 * np.percentile(values, [50, 99, 99.9, 100])
        rate = batch_size * len(values) / interval_seconds
        print(f"from {start:3} s: {rate:.0f} decisions/s, p50, p99, p99.9 and max {percentiles.round(2).tolist()} ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--urls", nargs="+")
    parser.add_argument("--token")
    parser.add_argument("--ca-certificate", type=Path)
    parser.add_argument("--table", type=Path, help="the table that the nodes serve")
    parser.add_argument("--rate", type=float, default=5000, help="decisions per second from this machine")
    parser.add_argument("--batch-size", type=int, default=1)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=20, help="a multiple of 5")
    parser.add_argument("--start-time", type=float, default=time.time() + 10, help="Unix time")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--output", type=Path, help="also save the samples to this .npy file")
    parser.add_argument("--report", nargs="+", type=Path, help="only summarize these saved files")
    arguments = parser.parse_args()
    if arguments.report:
        samples = np.concatenate([np.load(path) for path in arguments.report])
    else:
        seeds = range(arguments.seed * arguments.processes, (arguments.seed + 1) * arguments.processes)
        with concurrent.futures.ProcessPoolExecutor(arguments.processes) as executor:
            samples = np.concatenate(list(executor.map(functools.partial(run_generator, arguments), seeds)))
        if arguments.output:
            np.save(arguments.output, samples)
    print_report(samples, arguments.batch_size)


if __name__ == "__main__":
    main()
