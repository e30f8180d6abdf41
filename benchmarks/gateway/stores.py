"""Starts a gateway with a budget and keys on each kind of firm store."""

import itertools
import tempfile
from pathlib import Path

from benchmarks.gateway.overhead import wait_until_idle
from benchmarks.gateway.traffic import add_keys
from benchmarks.pinning import pin_cpus
from tests.support.gateway import format_toml, run_gateway
from tests.support.postgres import run_postgres_server


def add_budget(config):
    prices = {"input_price": 1, "output_price": 4}
    return config | {"monthly_budget": 1e6, "upstreams": {key: v | prices for key, v in config["upstreams"].items()}}


def start_gateways(stack, directory, federation, config, cpus, store_cpus, other_sources=()):
    """Return the gateways by label. Each has a worker for each of `cpus`. PostgreSQL flushes its commits."""
    with pin_cpus(store_cpus):
        postgres = stack.enter_context(
            run_postgres_server(Path(stack.enter_context(tempfile.TemporaryDirectory())), True)
        )
    gateways = {}
    for source, store in itertools.product((None, *other_sources), ("SQLite", "PostgreSQL")):
        store_url = postgres.create_database() if store == "PostgreSQL" else None
        text = format_toml(add_budget(config) | ({"store_url": store_url} if store_url else {}))
        path, environment = directory / f"gateway-{len(gateways)}", source and {"PYTHONPATH": str(source)}
        with pin_cpus(cpus):
            context = run_gateway(path, federation, text, f"--workers={len(cpus)}", environment=environment)
            gateway = stack.enter_context(context)
        add_keys(gateway, store_url)
        wait_until_idle(gateway.process.pid)
        gateways[f"{store}[{source.resolve().parent.name}]" if source else store] = gateway
    return gateways
