"""Requests per core and added latency of the gateway and of LiteLLM's proxy, in turns against one mock upstream.

Usage: python -m benchmarks.gateway.overhead [--litellm PROGRAM]. It needs Linux and 5 cores.
"""

import argparse
import contextlib
import os
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import httpx

from benchmarks.gateway.load import encode_request, measure_latency, measure_throughput
from benchmarks.gateway.upstream import LAST_WORD
from benchmarks.pinning import pin_cpus
from fedrouter.embedders import EmbedderSettings, create_embedder
from fedrouter.simulation.world import create_world
from tests.support.gateway import (
    create_model_list,
    format_toml,
    run_federation,
    run_gateway,
    run_litellm_proxy,
    write_litellm_config,
)

FIRM_COUNT = 40
_SENTENCE = "The tenant shall keep the premises in good repair, and pay the rent on the first day of each month.\n"
# Name -> prompt bytes, whether the answer streams, and requests per second for the latency.
WORKLOADS = {"1 KB": (1_000, False, 30), "300 KB": (300_000, False, 20), "stream": (1_000, True, 10)}


def start_servers(stack, directory, litellm_program, cpus):
    """Return the upstream's port, and each proxy by name. Every proxy runs on the last of `cpus`."""
    with pin_cpus(cpus[1:-1]):
        command = [sys.executable, "-m", "benchmarks.gateway.upstream"]
        upstream = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
    stack.callback(upstream.terminate)
    port = int(upstream.stdout.readline())
    base_url, world = f"http://127.0.0.1:{port}/v1", create_world(firm_count=FIRM_COUNT)
    embedder = {"model": "mock", "dimension": 256, "base_url": base_url}
    space = create_embedder(EmbedderSettings(**embedder)).embedding_space
    federation = stack.enter_context(run_federation(directory, world.models, space, FIRM_COUNT))
    federation.run_round([world.get_log(index, 10_000) for index in range(FIRM_COUNT)])
    upstreams = {model: {"base_url": base_url} for model in world.models}
    config_text = format_toml({"embedder": embedder, "upstreams": upstreams})
    plugin_settings = {"credentials_path": str(federation.credentials_path), "embedder": embedder}
    plugin_settings |= {"models": world.models, "cost_weight": 10.0}
    with pin_cpus(cpus[-1:]):
        proxies = {"gateway": stack.enter_context(run_gateway(directory / "gateway", federation, config_text))}
        for name in ("litellm", "litellm-rust", "litellm+plugin") if litellm_program else ():
            settings = plugin_settings if name == "litellm+plugin" else {}
            (directory / name).mkdir()
            write_litellm_config(directory / name, create_model_list(world.models, base_url), **settings)
            proxy = run_litellm_proxy(litellm_program, directory / name, use_rust=name == "litellm-rust")
            proxies[name] = stack.enter_context(proxy)
    return port, proxies


def create_targets(upstream_port, proxies, prompt_size, is_stream):
    """Return (port, request, expected parts of the reply) by name."""
    prompt = (_SENTENCE * (prompt_size // len(_SENTENCE) + 1))[:prompt_size]
    fields = {"model": "auto", "messages": [{"role": "user", "content": prompt}], "stream": is_stream}
    parts = [LAST_WORD.encode(), *[b"data: [DONE]"] * is_stream]
    targets = {
        "direct": (upstream_port, encode_request("/v1/chat/completions", "key", fields), parts),
        "embedding": (upstream_port, encode_request("/v1/embeddings", "key", {"input": [prompt[:8000]]}), [b"data"]),
    }
    for name, proxy in proxies.items():
        request = encode_request("/v1/chat/completions", proxy.token, fields)
        targets[name] = httpx.URL(proxy.url).port, request, [*parts, *[b'"decision_id"'] * (name == "gateway")]
    return targets


def measure_workload(targets, rate, seconds, repeat_count):
    samples = defaultdict(lambda: defaultdict(list))
    for target in targets.values():
        measure_throughput(target, 0.5, 8)
    for _ in range(repeat_count):
        for name, target in targets.items():
            p50_ms, p99_ms = measure_latency(target, rate, seconds)
            samples[name]["p50"].append(p50_ms)
            samples[name]["p99"].append(p99_ms)
            if name != "embedding":
                samples[name]["req/s"].append(measure_throughput(target, 0.5 if name == "direct" else seconds))
    return samples


def format_samples(values):
    digit_count = 0 if min(values) >= 20 else 2
    return "{:.{n}f} ({:.{n}f}-{:.{n}f})".format(statistics.median(values), min(values), max(values), n=digit_count)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--litellm", help="The `litellm` command of an environment with litellm[proxy] and fedrouter.")
    parser.add_argument("--seconds", type=float, default=2.0)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--rate", type=float, help="Requests per second for the latency; by default 10 to 30.")
    parser.add_argument("--single-cpu", action="store_true", help="Run everything on one CPU, which then never idles.")
    arguments = parser.parse_args()
    cpus = sorted(os.sched_getaffinity(0))[-5:]
    cpus = cpus[-1:] * 5 if arguments.single_cpu else cpus
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        upstream_port, proxies = start_servers(stack, Path(directory), arguments.litellm, cpus)
        stack.enter_context(pin_cpus(cpus[:1]))
        print("median (range); latency in ms")
        for workload, (prompt_size, is_stream, rate) in WORKLOADS.items():
            targets = create_targets(upstream_port, proxies, prompt_size, is_stream)
            samples = measure_workload(targets, arguments.rate or rate, arguments.seconds, arguments.repeats)
            for name, figures in samples.items():
                print(workload, name, *(f"{key}={format_samples(values)}" for key, values in figures.items()))
            p50_rows = zip(*(samples[name]["p50"] for name in ("gateway", "direct", "embedding")), strict=True)
            added_ms = [gateway - direct - embedding for gateway, direct, embedding in p50_rows]
            print(workload, f"added beyond embedding={format_samples(added_ms)}", flush=True)


if __name__ == "__main__":
    main()
