"""`Router` on one core: concurrent tasks with vectors and with texts, and one thread. Every decision is checked."""

import argparse
import asyncio
import itertools
import tempfile
import time
from pathlib import Path

import fedrouter
from benchmarks.pinning import pin_cpus
from benchmarks.routing.federation import open_federation
from benchmarks.routing.load import BUILD_DIRECTORY, split_cpus
from benchmarks.routing.texts import sample_texts
from benchmarks.routing.traffic import TextTraffic, Traffic, sample_queries
from fedrouter.numerics.compilation import wait_for_compilation

_SEED = 301


def measure_calls(federation, route, traffic, task_count, seconds):
    """Return the calls per second, and the CPU microseconds of all threads per call."""
    requests = [(traffic.get_query(index), weight) for index, weight in enumerate(traffic.cost_weights.tolist())]
    indices, results = itertools.cycle(range(len(requests))), []

    async def route_queries():
        while time.perf_counter() < start_time + seconds:
            index = next(indices)
            results.append((index, await route(*requests[index])))

    async def run_tasks():
        await asyncio.gather(*(route_queries() for _ in range(task_count)))

    start_time, start_cpu_seconds = time.perf_counter(), time.process_time()
    asyncio.run(run_tasks())
    figures = (
        len(results) / (time.perf_counter() - start_time),
        1e6 * (time.process_time() - start_cpu_seconds) / len(results),
    )
    if not all(traffic.is_right_reply(*result, federation.get_table_data) for result in results):
        raise AssertionError("a decision differs from the reference")
    return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--texts", type=Path, required=True)
    parser.add_argument("--tasks", type=int, nargs="+", default=[1, 16, 128, 512])
    parser.add_argument("--seconds", type=float, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with (
        open_federation(arguments.texts) as federation,
        tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory,
        pin_cpus(split_cpus(1)[0]),
        fedrouter.Router(
            federation.credentials_path, f"{directory}/data", floor_directory=directory,
            blend_path=federation.blend_path,
        ) as router,
    ):  # fmt: skip
        texts = sample_texts(arguments.texts, sample_queries(federation.world, 32768, _SEED, "topics"), _SEED)
        text_traffic = TextTraffic(texts, federation.embedder)
        traffic = Traffic(text_traffic.embeddings)
        router.record_feedback(router.route_text(texts[1]).decision_id, 1, 0)  # Starts the exploration.
        wait_for_compilation()

        async def route_blocking(*request):
            return router.route(*request)

        cases = [("route", route_blocking, traffic, 1)]
        for task_count in arguments.tasks:
            cases += [("route_async", router.route_async, traffic, task_count)]
            cases += [("route_text_async", router.route_text_async, text_traffic, task_count)]
        for name, *case in cases:
            runs = [measure_calls(federation, *case, arguments.seconds) for _ in range(arguments.repeats)]
            rates, times = (";".join(f"{value:.0f}" for value in values) for values in zip(*runs, strict=True))
            print(f"{name} tasks={case[-1]} per_second={rates} cpu_us={times}", flush=True)


if __name__ == "__main__":
    main()
