"""Open-loop load through `AsyncRouterClient` on running nodes, which may be on other machines and may fail.

Run one copy on each load machine, with the same --start-time, then combine their files with --report. Arrivals are a
Poisson process, latency counts from the scheduled time, and every answer is checked. It needs Linux.
"""

import argparse
import asyncio
import ctypes
import gc
import itertools
import multiprocessing
import os
import struct
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from subprocess import PIPE
from urllib.parse import urlsplit

import numpy as np
import uvloop

import fedrouter
from benchmarks.routing.load import SAMPLE_DTYPE, build_generator
from benchmarks.routing.texts import sample_texts
from benchmarks.routing.traffic import TextTraffic, Traffic, check_feedback_files, sample_embeddings, sample_queries
from fedrouter.embedders import load_embedder
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.policy.table.blend import load_blend
from fedrouter.simulation.world import create_world

# A histogram's rows are intervals of time. Its columns are these upper limits, 1% apart, then failed and wrong calls.
ROWS_PER_SECOND = 10
BIN_SECONDS = np.geomspace(1e-5, 100, 1620)
FAILED, WRONG = -2, -1
_CLOCK_REALTIME, _TFD_TIMER_ABSTIME = 0, 1


@dataclass
class Load:
    """`rate` is in decisions per second, over one process for each of `cpus`. The nodes may serve later versions of
    the table if those give the same decisions."""

    urls: list
    token: str
    ca_certificate: Path
    table: Path
    cpus: list
    rate: float
    seconds: int
    batch_size: int = 1
    seed: int = 0
    is_control: bool = False
    texts: Path | None = None
    embedder_directory: Path | None = None
    blend: Path | None = None
    feedback_interval: int = 0

    def __post_init__(self):
        table, world = fedrouter.load_table(self.table), create_world(seed=101)
        if self.texts:
            texts = sample_texts(self.texts, sample_queries(world, 8192, self.seed, "topics"), self.seed)
            embedder = load_embedder(table.header.embedder, self.embedder_directory)
            self.traffic = TextTraffic(texts, embedder, self.batch_size)
        else:
            form = "raw" if self.batch_size > 1 else "base64"
            self.traffic = Traffic(sample_embeddings(world, 8192, self.seed), form, self.batch_size)
        table = table.apply_blend(load_blend(self.blend)) if self.blend else table
        self.answers, self.min_version = self.traffic.prepare_answers(table.data), table.version
        self.request_rate = self.rate / len(self.cpus) / self.batch_size
        self.generator = build_generator(self.urls[0].startswith("https")) if self.is_control else None

    def start_processes(self, pool, start_time):
        """Return the pending results: each process's histogram, CPU seconds and feedback outcomes."""
        return pool.starmap_async(self.run_process, [(cpu, start_time) for cpu in self.cpus], 1)

    def run_process(self, cpu, start_time):
        os.sched_setaffinity(0, [cpu])
        rng = np.random.default_rng([self.seed, cpu])
        return (
            self.measure_control(rng, start_time)
            if self.is_control
            else uvloop.run(self.measure_calls(rng, start_time))
        )

    def measure_control(self, rng, start_time):
        """The C generator takes the nodes in turn, does not fail over, and checks only the status."""
        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
            self.traffic.write_requests(Path(directory, "requests"), self.token)
            command = [self.generator, ",".join(urlsplit(url).netloc for url in self.urls), "requests", "output"]
            command += [2 * len(self.urls), self.request_rate, self.seconds, rng.integers(1 << 30), 1]
            with subprocess.Popen(map(str, command), cwd=directory, stdin=PIPE, stdout=PIPE) as process:
                process.stdout.readline()
                time.sleep(get_start_delay(start_time))
                process.stdin.close()
                process.wait()
            samples = np.fromfile(Path(directory, "output.samples"), SAMPLE_DTYPE)
        latencies = np.where(samples["status"] == 200, samples["latency"], FAILED)
        return create_histogram(samples["scheduled"], latencies, self.seconds), 0, []

    async def measure_calls(self, rng, start_time):
        call_count = round(self.request_rate * self.seconds)
        offsets = np.sort(rng.uniform(0, self.seconds, call_count))
        times, latencies = memoryview(start_time + offsets), memoryview(np.full(call_count, float(FAILED)))
        traffic, weights = self.traffic, self.traffic.cost_weights.tolist()
        queries = [(row, traffic.get_query(row), weights[row]) for row in rng.permutation(len(weights)).tolist()]
        self.answers[0].route(traffic.embeddings[0])  # Loads the kernels that check an explored decision.
        client = fedrouter.AsyncRouterClient(self.urls, self.token, ca_certificate_path=self.ca_certificate)
        route = getattr(client, "route" + "_text" * bool(self.texts) + "_batch" * (self.batch_size > 1))
        tasks, graded_ids = {}, []  # A failed feedback call adds None.

        async def send_request(index):
            row, query, cost_weight = queries[index % len(queries)]
            try:
                reply = await route(query, cost_weight)
                latency = time.time() - times[index]
                is_right = traffic.matches_answer(row, reply, *self.answers) and reply.table_version >= self.min_version
                latencies[index] = latency if is_right else WRONG
                if self.feedback_interval and index % self.feedback_interval == 0:
                    for decision_id in reply.decision_ids if self.batch_size > 1 else [reply.decision_id]:
                        await client.send_feedback(decision_id, 0.75, 0.004)
                        graded_ids.append(get_short_decision_id(decision_id))
            except fedrouter.FedRouterError:
                graded_ids.extend([None] * (latencies[index] != FAILED))
            finally:
                del tasks[index]

        def start_request(index):
            tasks[index] = create_task(send_request(index))

        create_task = asyncio.get_running_loop().create_task
        gc.freeze()
        await asyncio.sleep(get_start_delay(start_time) / 2)
        start_cpu_seconds = time.process_time()
        async with client:
            await call_at_times(times, start_request)
            await asyncio.gather(*tasks.values())
        cpu_seconds = time.process_time() - start_cpu_seconds
        return create_histogram(offsets, np.asarray(latencies), self.seconds), cpu_seconds, graded_ids


def get_start_delay(start_time):
    if (delay := start_time - time.time()) < 0:
        raise RuntimeError(f"start_time={start_time} passed {-delay:.1f} s ago")
    return delay


def create_histogram(offsets, latencies, seconds):
    histogram = np.zeros((seconds * ROWS_PER_SECOND, len(BIN_SECONDS) + 2), np.int32)
    columns = np.where(latencies < 0, latencies, np.searchsorted(BIN_SECONDS, latencies))
    np.add.at(histogram, ((offsets * ROWS_PER_SECOND).astype(int), columns.astype(int)), 1)
    return histogram


async def call_at_times(times, callback):
    """Call `callback(index)` at each Unix time. The loop's own timers would be up to 1 ms late, so use a timerfd."""
    loop, libc, index = asyncio.get_running_loop(), ctypes.CDLL(None), 0
    descriptor, end_event = libc.timerfd_create(_CLOCK_REALTIME, 0), asyncio.Event()

    def run_due_callbacks():
        nonlocal index
        now = time.time()
        while index < len(times) and times[index] <= now:
            callback(index)
            index += 1
        if index == len(times):
            loop.remove_reader(descriptor)
            end_event.set()
        else:
            timer = struct.pack("4q", 0, 0, int(times[index]), int(times[index] % 1 * 1e9))
            libc.timerfd_settime(descriptor, _TFD_TIMER_ABSTIME, timer, None)

    loop.add_reader(descriptor, run_due_callbacks)
    run_due_callbacks()
    await end_event.wait()
    os.close(descriptor)


def merge_results(results):
    """Return the sum of the histograms and the acknowledged grades' IDs. Print the CPU time per call."""
    histograms, cpu_times, id_lists = zip(*results, strict=True)
    histogram, cpu_seconds, graded_ids = sum(histograms), sum(cpu_times), list(itertools.chain(*id_lists))
    if graded_ids:
        print(f"{graded_ids.count(None)} of {len(graded_ids)} feedback calls failed")
    if cpu_seconds:
        print(f"{1e6 * cpu_seconds / histogram.sum():.0f} us of CPU time per call, the generator's included")
    return histogram, list(filter(None, graded_ids))


def print_stored_grades(feedback_paths, graded_ids):
    row_count = check_feedback_files(feedback_paths, graded_ids)
    print(f"all {len(graded_ids)} acknowledged grades are among {row_count} stored rows")


def print_interval(name, histogram, start_seconds, end_seconds, batch_size):
    counts = histogram[round(start_seconds * ROWS_PER_SECOND) : round(end_seconds * ROWS_PER_SECOND)].sum(axis=0)
    cumulative_counts = counts[:FAILED].cumsum()
    indices = np.searchsorted(cumulative_counts, cumulative_counts[-1] * np.array([0.5, 0.99, 0.999, 1]))
    print(
        f"{name:10} {batch_size * cumulative_counts[-1] / (end_seconds - start_seconds):7.0f}/s",
        "p50 {:.2f} p99 {:.2f} p99.9 {:.1f} max {:.1f} ms,".format(*1000 * BIN_SECONDS[indices]),
        f"{counts[FAILED]} failed, {counts[WRONG]} wrong",
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--urls", nargs="+")
    parser.add_argument("--token")
    parser.add_argument("--ca-certificate", type=Path)
    parser.add_argument("--table", type=Path, help="the table that the nodes serve")
    parser.add_argument("--cpus", nargs="+", type=int, default=[0], help="one process runs on each")
    parser.add_argument("--rate", type=float, default=5000, help="decisions per second from this machine")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--batch-size", type=int, default=1)
    parser.add_argument("--texts", type=Path, help="send texts from the column `query` of this Parquet file")
    parser.add_argument("--embedder-directory", type=Path, help="a copy of a node's embedders/, in place of the hub")
    parser.add_argument("--blend", type=Path, help="the blend that the nodes serve")
    parser.add_argument("--feedback-interval", type=int, default=0, help="grade one request in this many")
    parser.add_argument("--feedback-files", nargs="+", type=Path, help="with --report: the nodes' feedback files")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--control", dest="is_control", action="store_true", help="use the C load generator")
    parser.add_argument("--start-time", type=float, default=time.time() + 20, help="Unix time")
    parser.add_argument("--output", type=Path, help="save the histogram to this .npy file, and the grades beside it")
    parser.add_argument("--report", nargs="+", type=Path, help="only summarize these saved files")
    parser.add_argument("--split", nargs="+", type=float, default=[1], help="the seconds at which intervals begin")
    arguments = parser.parse_args()
    if arguments.report:
        histogram = sum(map(np.load, arguments.report))
        if arguments.feedback_files:
            graded_ids = [line for path in arguments.report for line in path.with_suffix(".ids").read_text().split()]
            print_stored_grades(arguments.feedback_files, graded_ids)
    else:
        load = Load(**{name: getattr(arguments, name) for name in Load.__dataclass_fields__})
        with multiprocessing.Pool(len(load.cpus)) as pool:
            histogram, graded_ids = merge_results(load.start_processes(pool, arguments.start_time).get())
        if arguments.output:
            np.save(arguments.output, histogram)
            arguments.output.with_suffix(".ids").write_text("\n".join(graded_ids))
    for start, end in itertools.pairwise([0, *arguments.split, len(histogram) / ROWS_PER_SECOND]):
        print_interval(f"{start:g} to {end:g} s", histogram, start, end, arguments.batch_size)


if __name__ == "__main__":
    main()
