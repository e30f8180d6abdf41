"""Requests per core and added latency of the gateway and of LiteLLM's proxy, in turns against one mock upstream.

Usage: python -m benchmarks.gateway.overhead [--litellm PROGRAM ...]. It needs Linux, nginx and 3 cores.

The federation has the default embedder, and the prompts are passages of Python's own manual. The added latency is the
difference to `direct`: a caller of the upstream. nginx only forwards, so it shows what any proxy costs on the machine.
"""

import argparse
import contextlib
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import httpx
import numpy as np
import psutil
import pyarrow.parquet

from benchmarks.gateway.load import Call, encode_request, measure_latencies, measure_throughput
from benchmarks.gateway.traffic import CORPUS
from benchmarks.gateway.upstream import LAST_WORD
from benchmarks.pinning import pin_cpus
from fedrouter.cluster.ports import allocate_port
from fedrouter.embedders import EmbedderSettings, create_embedder
from fedrouter.simulation.world import create_world
from tests.support.cluster import wait_until
from tests.support.gateway import (
    create_model_list,
    format_toml,
    run_federation,
    run_gateway,
    run_litellm_proxy,
    write_litellm_config,
)

FIRM_COUNT = 40
# Name -> message count, bytes per message, and whether the answer streams.
WORKLOADS = {"1 KB": (1, 1_000, False), "300 KB": (1, 300_000, False), "stream": (1, 1_000, True)}
WORKLOADS["100 x 1 KB"] = 100, 1_000, False
_NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; error_log stderr; events {{ worker_connections 16384; }}
http {{
    access_log off;
    client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
    client_body_buffer_size 1m; keepalive_requests 1000000;
    proxy_http_version 1.1; proxy_set_header Connection ""; proxy_buffering off; proxy_buffer_size 64k;
    proxy_buffers 8 64k;
    upstream mock {{ server 127.0.0.1:{upstream_port}; keepalive 64; keepalive_requests 1000000; }}
    server {{
        listen 127.0.0.1:{port};
        location / {{ proxy_pass http://mock; }}
    }}
}}
"""


def start_nginx(stack, directory, upstream_port):
    port = allocate_port(directory)
    (directory / "nginx.conf").write_text(_NGINX_CONFIG.format(upstream_port=upstream_port, port=port))
    process = stack.enter_context(subprocess.Popen(["nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr"]))
    stack.callback(process.terminate)
    wait_until((directory / "nginx.pid").exists)
    return SimpleNamespace(url=f"http://127.0.0.1:{port}", token="key", process=process)


def get_cpu_seconds(pid):
    """Return the CPU time of a process and its children."""
    processes = psutil.Process(pid), *psutil.Process(pid).children(recursive=True)
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def wait_until_idle(pid):
    """After its installation, a gateway compiles its kernels in the background, and meanwhile runs their sources."""

    def is_idle():
        start_seconds = get_cpu_seconds(pid)
        time.sleep(1)
        return get_cpu_seconds(pid) - start_seconds < 0.1

    wait_until(is_idle, timeout_seconds=300)


def start_idle_polling(stack, cpus):
    """Keep `cpus` from halting, as the kernel's idle=poll does, with loops that any other process preempts at once."""
    for cpu in cpus:
        process = stack.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
        stack.callback(process.terminate)
        os.sched_setaffinity(process.pid, [cpu])
        os.sched_setscheduler(process.pid, os.SCHED_IDLE, os.sched_param(0))


def sample_texts(count, length, seed):
    starts = np.random.default_rng(seed).integers(len(CORPUS) - length, size=count)
    return [CORPUS[start : start + length] for start in starts]


def write_text_log(path, world, firm_index, row_count=5000):
    """Give passages of the corpus the outcomes of a simulated firm's queries."""
    batch = next(world.generate_batches(firm_index, row_count))
    columns = {"query": sample_texts(row_count, 600, firm_index), "model": np.take(world.models, batch.model_indices)}
    pyarrow.parquet.write_table(pyarrow.table(columns | {"quality": batch.quality, "cost": batch.cost}), path)
    return path


def start_federation(stack, directory, upstream_cpus, has_mock_embedder=False):
    """Start the upstream and a federation with a table. Return the upstream's port, the federation and a config."""
    with pin_cpus(upstream_cpus):
        command = [sys.executable, "-m", "benchmarks.gateway.upstream"]
        upstream = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
    stack.callback(upstream.terminate)
    port = int(upstream.stdout.readline())
    base_url, world = f"http://127.0.0.1:{port}/v1", create_world(firm_count=FIRM_COUNT)
    config = {"upstreams": {model: {"base_url": base_url} for model in world.models}}
    if has_mock_embedder:
        config["embedder"] = {"model": "mock", "dimension": 256, "base_url": base_url}
        embedder = create_embedder(EmbedderSettings(**config["embedder"])).embedding_space
        logs = [world.get_log(index, 10_000) for index in range(FIRM_COUNT)]
    else:
        embedder = "default"
        logs = [write_text_log(directory / f"{index}.parquet", world, index) for index in range(FIRM_COUNT)]
    federation = stack.enter_context(run_federation(directory, world.models, embedder, FIRM_COUNT))
    federation.run_round(logs)
    return port, federation, config


def start_servers(stack, directory, arguments, cpus):
    """Return the upstream's port, and each proxy by name. Every proxy runs on the last of `cpus`."""
    port, federation, config = start_federation(stack, directory, cpus[1:-1], arguments.mock_embedder)
    config_text, models = format_toml(config), list(config["upstreams"])
    plugin_settings = {"credentials_path": str(federation.credentials_path), "embedder": config.get("embedder")}
    plugin_settings |= {"models": models, "cost_weight": 10.0}
    with pin_cpus(cpus[-1:]):
        proxies = {"nginx": start_nginx(stack, directory, port)}
        for source in (None, *arguments.other_source):
            name = f"gateway[{source.resolve().parent.name}]" if source else "gateway"
            environment = {"PYTHONPATH": str(source)} if source else None
            gateway = run_gateway(directory / name, federation, config_text, environment=environment)
            proxies[name] = stack.enter_context(gateway)
            wait_until_idle(proxies[name].process.pid)
        variants = [(program.parents[1].name, program, {}) for program in arguments.litellm]
        variants += [(f"{name}+plugin", program, plugin_settings) for name, program, _ in variants[:1]]
        for name, program, settings in variants:
            (directory / name).mkdir()
            write_litellm_config(directory / name, create_model_list(models, f"http://127.0.0.1:{port}/v1"), **settings)
            proxies[name] = stack.enter_context(run_litellm_proxy(program, directory / name))
    return port, proxies


def create_targets(upstream_port, proxies, message_count, message_size, is_stream):
    """Return by name the call to each proxy."""
    bodies = []
    for seed in range(FIRM_COUNT, FIRM_COUNT + 3_000_000 // (message_count * message_size)):
        texts = sample_texts(message_count, message_size, seed)
        messages = [{"role": ("user", "assistant")[index % 2], "content": text} for index, text in enumerate(texts)]
        bodies.append({"model": "auto", "messages": messages[::-1], "stream": is_stream})
    parts = [LAST_WORD.encode(), *[b"data: [DONE]"] * is_stream]
    targets = {}
    for name, proxy in {
        "direct": SimpleNamespace(url=f"http://127.0.0.1:{upstream_port}", token="key"),
        **proxies,
    }.items():
        requests = [encode_request("/v1/chat/completions", proxy.token, body) for body in bodies]
        expected_parts = [*parts, *[b'"decision_id"'] * name.startswith("gateway")]
        targets[name] = Call(httpx.URL(proxy.url).port, requests, expected_parts)
    return targets


def measure_workload(targets, rate, seconds, repeat_count):
    samples = defaultdict(lambda: defaultdict(list))
    for call in targets.values():
        measure_throughput(call, 1, 8)
    for _ in range(repeat_count):
        for name, call in targets.items():
            figures = samples[name]
            figures["req/s"].append(measure_throughput(call, seconds / 2))
            time.sleep(0.5)  # LiteLLM writes its logs after the replies.
            # No proxy is timed above a third of its capacity, where it would mostly show its queue.
            figures["rate"].append(min(rate, figures["req/s"][-1] / 3))
            p50_ms, p99_ms = np.percentile(measure_latencies(call, figures["rate"][-1], seconds), (50, 99))
            figures["p50"].append(p50_ms)
            figures["p99"].append(p99_ms)
            if name != "direct":
                figures["added"].append(p50_ms - samples["direct"]["p50"][-1])
    return samples


def format_samples(values):
    digit_count = 0 if min(values) >= 20 else 2
    return "{:.{n}f} ({:.{n}f}-{:.{n}f})".format(statistics.median(values), min(values), max(values), n=digit_count)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    litellm_help = "The `litellm` command of an environment with litellm[proxy]. The first also needs fedrouter."
    parser.add_argument("--litellm", type=Path, nargs="*", default=[], help=litellm_help)
    parser.add_argument("--other-source", type=Path, nargs="*", default=[], help="src/ of other gateways to compare.")
    parser.add_argument("--mock-embedder", action="store_true", help="Use an embeddings endpoint that answers at once.")
    parser.add_argument("--workloads", nargs="*", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--seconds", type=float, default=3.0)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--rate", type=float, default=30.0, help="Requests per second for the latency.")
    parser.add_argument("--idle-poll", action="store_true", help="Exclude the time that a halted CPU needs to wake.")
    arguments = parser.parse_args()
    cpus = sorted(os.sched_getaffinity(0))[-5:]
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        upstream_port, proxies = start_servers(stack, Path(directory), arguments, cpus)
        stack.enter_context(pin_cpus(cpus[:1]))
        if arguments.idle_poll:
            start_idle_polling(stack, cpus[1:])
        print("median (range); latency in ms")
        for workload in arguments.workloads:
            targets = create_targets(upstream_port, proxies, *WORKLOADS[workload])
            for name, figures in measure_workload(
                targets, arguments.rate, arguments.seconds, arguments.repeats
            ).items():
                print(
                    workload, name, *(f"{key}={format_samples(values)}" for key, values in figures.items()), flush=True
                )


if __name__ == "__main__":
    main()
