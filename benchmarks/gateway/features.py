"""What keys, shadow mode and the holdout add to the CPU time of a chat request.

Usage: python -m benchmarks.gateway.features. It needs Linux. With keys, each request has one of 4,000.
"""

import argparse
import contextlib
import itertools
import os
import tempfile
from collections import defaultdict
from pathlib import Path

import httpx

from benchmarks.gateway.cpu_per_request import measure_closed_loop
from benchmarks.gateway.load import Call, encode_request, measure_throughput
from benchmarks.gateway.overhead import format_samples, sample_texts, start_federation, wait_until_idle
from benchmarks.gateway.upstream import LAST_WORD
from benchmarks.pinning import pin_cpus
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.keys import generate_key, save_keys
from tests.support.cluster import wait_until
from tests.support.gateway import format_toml, run_gateway

KEY_COUNT, CONNECTION_COUNT = 4000, 128
RATE_LIMITS = {"requests_per_minute": 10**6, "tokens_per_minute": 10**9}
# Name -> the settings of the gateway, and those of each key.
VARIANTS = {
    "token": ({}, None),
    "keys": ({}, {}),
    "keys, rate limits": ({}, RATE_LIMITS),
    "keys, budgets": ({}, {"monthly_budget": 1e4}),
    "token, shadow": ({"shadow": True}, None),
    "token, holdout": ({"holdout_share": 0.05}, None),
}


def create_call(gateway, key_settings):
    secrets = [gateway.token] * KEY_COUNT
    if key_settings is not None:
        keys, secrets = zip(
            *(generate_key(key_settings | {"user": f"user {index}"}) for index in range(KEY_COUNT)), strict=True
        )
        with FirmStore(None, gateway.data_directory) as store:
            store.run(save_keys, keys)
        wait_until(lambda: gateway.http.get("/v1/models", headers={"authorization": f"Bearer {secrets[0]}"}).is_success)
    requests = [
        encode_request(
            "/v1/chat/completions", secret, {"model": "auto", "messages": [{"role": "user", "content": text}]}
        )
        for secret, text in zip(secrets, sample_texts(KEY_COUNT, 1000, 0), strict=True)
    ]
    return Call(httpx.URL(gateway.url).port, requests, [LAST_WORD.encode(), b'"decision_id"'])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--variants", nargs="*", choices=VARIANTS, default=list(VARIANTS))
    parser.add_argument("--seconds", type=float, default=4.0)
    parser.add_argument("--repeats", type=int, default=5)
    arguments, cpus = parser.parse_args(), sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        _, federation, config = start_federation(stack, directory := Path(name), cpus[:-1])
        for upstream in config["upstreams"].values():
            upstream |= {"input_price": 1, "output_price": 4}
        gateways, calls, samples = {}, {}, defaultdict(list)
        for index, label in enumerate(arguments.variants):
            text = format_toml(config | VARIANTS[label][0] | {"baseline_model": list(config["upstreams"])[-1]})
            with pin_cpus(cpus[-1:]):
                gateways[label] = stack.enter_context(run_gateway(directory / f"gateway-{index}", federation, text))
            calls[label] = create_call(gateways[label], VARIANTS[label][1])
        for label, gateway in gateways.items():
            wait_until_idle(gateway.process.pid)
            measure_throughput(calls[label], 1, CONNECTION_COUNT)
        for _, label in itertools.product(range(arguments.repeats), gateways):
            samples[label].append(
                measure_closed_loop(gateways[label], calls[label], arguments.seconds, CONNECTION_COUNT)["cpu_us"]
            )
        print("CPU µs per request: median (range)")
        for label, values in samples.items():
            print(f"{label:20} {format_samples(values)}")


if __name__ == "__main__":
    main()
