"""Where a one-core node's time goes, with the default embedder, a blend and exploration, alternating with nginx.

It needs 4 CPUs, nginx and a C compiler. Every reply is checked. See journal/routing-profile.md.
"""

import argparse
import collections
import contextlib
import sys
import time
from pathlib import Path

import numpy as np
import psutil

import fedrouter
from benchmarks.routing import peers
from benchmarks.routing.federation import TOKEN, Federation, open_federation
from benchmarks.routing.load import WARM_UP_SECONDS, run_load
from benchmarks.routing.suite import REQUIRED_RATE, format_number
from benchmarks.routing.texts import create_document, sample_texts
from benchmarks.routing.traffic import TextTraffic, Traffic, sample_queries

_SEED = 301


class UsageMeter:
    """In place of the barrier of `run_load`, it reads the times at the load's start and end."""

    def __init__(self, server):
        self._server, self._readings = server, []

    def wait(self):
        core, times = psutil.cpu_times(percpu=True)[self._server.cpus[0]], collections.Counter()
        times.update(user=core.user + core.nice, kernel=core.system + core.softirq + core.irq, disk_wait=core.iowait)
        times.update(stolen=core.steal)
        self._readings.append(times)

    def get_microseconds(self, decision_count):
        start, end = self._readings
        return {f"{name}_us": 1e6 * (end[name] - start[name]) / decision_count for name in end}


def create_cases(federation, texts_path):
    """Return the traffic and the arguments of `run_load`, by name."""
    texts = sample_texts(texts_path, sample_queries(federation.world, 32768, _SEED, "topics"), _SEED)
    text_traffic, rng = TextTraffic(texts, federation.embedder), np.random.default_rng(_SEED)
    vectors = Traffic(text_traffic.embeddings)

    def create_prompts(size):
        prompts = [f"{create_document(texts[1:200], size, rng)}\n\n{text}" for text in texts[1:129]]
        return TextTraffic(prompts, federation.embedder), {"connection_count": 32}

    lone_caller = {"connection_count": 1, "generator_cpus": psutil.Process().cpu_affinity()[:1]}
    return {
        "vectors": (vectors, {}),
        "texts": (text_traffic, {}),
        "paced_vectors": (vectors, {"rate": REQUIRED_RATE}),
        "paced_texts": (text_traffic, {"rate": REQUIRED_RATE / 2}),
        "json_vectors": (Traffic(vectors.embeddings[:8192], "floats"), {}),
        "connections": (vectors, {"connection_count": 5000}),
        "lone_vector": (vectors, lone_caller),
        "lone_text": (text_traffic, lone_caller),
        "prompts_34kb": create_prompts(34_000),
        "prompts_400kb": create_prompts(400_000),
        "vector_batches": (Traffic(vectors.embeddings, "raw"), {"connection_count": 4}),
        "text_batches": (TextTraffic(texts, federation.embedder, 256), {"connection_count": 4}),
    }


def measure_load(server, traffic, seconds, **arguments):
    figures = run_load(server, traffic, seconds=seconds, barrier=(meter := UsageMeter(server)), **arguments)
    return figures | meter.get_microseconds(figures["decisions_per_second"] * (seconds + WARM_UP_SECONDS))


@contextlib.contextmanager
def run_node(federation, store_url):
    """Yield a node that has received feedback, and so explores."""
    options = [f"--blend={federation.blend_path}", *([f"--store-url={store_url}"] if store_url else [])]
    with federation.run_node(1, *options) as node, fedrouter.RouterClient(node.url, TOKEN) as client:
        client.send_feedback(client.route_text("Draft a lease").decision_id, 1, 0)
        time.sleep(1)
        yield node


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["vectors", "texts"], help="see `create_cases`, or `all`")
    parser.add_argument("--texts", type=Path, required=True, help="a Parquet file with the column `query`")
    parser.add_argument("--models", type=int, help="by default the pool has 14")
    parser.add_argument("--store-url", help="an empty PostgreSQL database")
    parser.add_argument("--flush-ms", type=float, default=0, help="sleep this long after each flush of a log")
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--repeats", type=int, default=3)
    arguments, runs = parser.parse_args(), collections.defaultdict(list)
    with open_federation(arguments.texts, arguments.models) as federation:
        if arguments.flush_ms:
            command = sys.executable, "-m", "benchmarks.alternatives.audit_commit", "default", str(arguments.flush_ms)
            federation.get_node_command = lambda *options: [
                *command, *Federation.get_node_command(federation, *options)[3:]
            ]  # fmt: skip
        cases = create_cases(federation, arguments.texts)
        for seed in range(arguments.repeats):
            with run_node(federation, arguments.store_url) as node:
                for name in cases if arguments.cases == ["all"] else arguments.cases:
                    options = cases[name][1] | {"get_table_data": federation.get_table_data, "seed": seed}
                    runs[name].append(measure_load(node, cases[name][0], arguments.seconds, **options))
            with peers.run_nginx() as peer:
                runs["nginx"].append(measure_load(peer, cases["vectors"][0], arguments.seconds))
    for name, figures in runs.items():
        keys = [key for key in figures[0] if any(run.get(key) for run in figures)]
        print(f"{name}:", *(f"{key}={';'.join(format_number(run.get(key)) for run in figures)}" for key in keys))


if __name__ == "__main__":
    main()
