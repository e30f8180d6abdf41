"""Runs a firm with two gateways, a routing node and a store under load and seeded faults, and checks the history.

Usage: python -m tests.faults.firm.campaign --directory NEW_DIRECTORY [--replicated] [--full-load]
"""

import argparse
import contextlib
import itertools
import json
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedrouter.cluster.info import ClusterSettings, load_cluster_info
from fedrouter.cluster.launcher import start_cluster, stop_cluster
from fedrouter.cluster.layout import FEDROUTER_COMMAND, create_layout
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.files import create_private_directory
from fedrouter.simulation.model_server import create_embedder_settings
from fedrouter.simulation.world import create_world
from tests.faults.file_systems import mount_data_directories
from tests.faults.firm.billing_provider import BYTES_PER_TOKEN
from tests.faults.firm.callers import (
    KEY_CALLS_PER_RATE,
    LIMITED_TEAM_SIZE,
    MIN_PROMPT_SIZE,
    RESTRICTED_CLIENT,
    Key,
    LoadSettings,
)
from tests.faults.firm.checker import print_report
from tests.faults.firm.faults import (
    MONTH_TURN_FAULT,
    FirmFaultInjector,
    FirmProcessControl,
    get_floor_directory,
    record_disk_stalls,
)
from tests.faults.firm.final_state import read_final_state, read_grade_rows
from tests.faults.firm.history import JUDGE_MODEL, FirmSetup
from tests.faults.firm.operations import Operations
from tests.faults.firm.provider import OUTPUT_TOKENS, assign_prices, compute_cost
from tests.faults.firm.store_proxy import StoreProxy
from tests.faults.history import HistoryWriter
from tests.faults.processes import create_trigger_environment
from tests.support.cluster import wait_until
from tests.support.gateway import format_toml

# A fifth of the requests are probes that get a refusal, and faults cut others short.
FULL_LOAD = {"requests_per_second": 450.0, "stream_seconds": 7.5, "workers": 4, "caller_processes": 3}
MIN_FULL_LOAD = {"provider_calls_per_second": 300, "mean_open_streams": 1500}
# 40 days pass the turn of a month, and the retention of audit and usage records.
_CLOCK_OFFSETS_SECONDS = [*(days * 86400 for days in (-40, 40, -2, 2)), -30, 30]
_MODEL_COUNT, _STABLE_MODEL_COUNT, _LOG_ROW_COUNT, _WORLD_FIRM_COUNT = 5, 3, 1000, 2
_CONTEXT_TOKENS = 200_000
_LIMITED_USERS = [f"limited-{index}" for index in range(150)]
# Its budget is spent during the third key's.
_LIMITED_TEAM = "limited-team"


@contextlib.contextmanager
def run_process(*command):
    """Yield the JSON object that the process prints at its start. It must exit 0 after SIGTERM.

    It has a session of its own, as each node has, because the scheduler shares the CPUs among sessions.
    """
    options = {"stdout": subprocess.PIPE, "cwd": Path(__file__).parents[3], "start_new_session": True}
    with subprocess.Popen(list(map(str, command)), **options) as process:
        try:
            yield json.loads(process.stdout.readline())
        finally:
            process.terminate()
    assert process.returncode == 0, f"{command} exited {process.returncode}"


def write_log(directory, world, embedding_space):
    queries, rows = world.sample_queries(0, _LOG_ROW_COUNT), np.arange(_LOG_ROW_COUNT)
    model_indices, input_tokens = rows % _MODEL_COUNT, MIN_PROMPT_SIZE // BYTES_PER_TOKEN * (1 + rows % 7)
    columns = {"embedding": list(queries.embeddings), "model": [world.models[index] for index in model_indices]}
    prices = np.array(list(assign_prices(world.models[:_MODEL_COUNT]).values()))[model_indices].T
    columns |= {"quality": queries.quality[rows, model_indices], "cost": compute_cost(prices, input_tokens)}
    columns |= {"input_tokens": input_tokens, "output_tokens": [OUTPUT_TOKENS] * _LOG_ROW_COUNT}
    columns |= {"query_id": [f"query-{row}" for row in rows]}
    columns |= {name: [f"logged-{name}"] * _LOG_ROW_COUNT for name in ("client", "matter")}
    pq.write_table(pa.table(columns), directory / "log.parquet")
    (directory / "log.toml").write_text(format_toml({"embedding_space": embedding_space}))


def write_gateway_config(path, models, embedder, provider_url, budgets, arguments):
    settings = {
        "monthly_budget": budgets["firm"],
        "teams": {_LIMITED_TEAM: {"monthly_budget": budgets[f"team:{_LIMITED_TEAM}"]}},
        "embedder": {name: getattr(embedder, name) for name in ("model", "dimension", "base_url", "filter_words")},
        "upstreams": {
            model: {
                "base_url": provider_url,
                "input_price": price,
                "cached_input_price": 0,
                "output_price": output_price,
            }
            | {"context_tokens": _CONTEXT_TOKENS}
            for model, (price, output_price) in assign_prices(models).items()
        },
        "judge": {
            "model": JUDGE_MODEL,
            "has_exclusions": False,
            "sample_rate": min(1, 30 / arguments.requests_per_second),
        },
    }
    settings["upstreams"][models[0]]["provider"] = "in-house"
    settings["clients"] = {RESTRICTED_CLIENT: {"allowed_providers": ["in-house"]}}
    path.write_text(format_toml(settings))


def create_cluster(directory, settings, seed):
    """Write the layout of `cluster up`, with a proxy between each node and the store. Return the proxies by name."""
    cluster, proxies = create_layout(create_private_directory(directory), settings), {}
    for process in cluster.get_processes("router", "gateway"):
        proxies[process.name] = StoreProxy(cluster.store_url, f"{seed} {process.name}")
        process.argv[process.argv.index(cluster.store_url)] = proxies[process.name].url
        process.argv += ["--floor-directory", str(get_floor_directory(directory, process.name))]
    cluster.save()
    return proxies


def add_keys(operations, users, team, *options):
    rows = operations.run_command(
        "gateway", "key", "add", *(f"--user={user}" for user in users), "--team", team, *options
    )
    return msgspec.convert(rows if len(users) > 1 else [rows], list[Key])


def create_load_settings(cluster, operations, budgets, arguments):
    budget_option, models = (
        f"--monthly-budget={budgets[f'user:{_LIMITED_USERS[0]}']}",
        [entry.partition("=")[0] for entry in cluster.settings.models],
    )
    limited_keys = add_keys(operations, _LIMITED_USERS[:LIMITED_TEAM_SIZE], _LIMITED_TEAM, budget_option)
    restriction = f"--allowed-models={models[_STABLE_MODEL_COUNT - 1]}"
    return LoadSettings(
        history_directory=str(operations.directory / "history"), seed=arguments.seed, gateways=cluster.gateways,
        routers=cluster.routers, dimension=cluster.settings.dimension, stable_models=models[:_STABLE_MODEL_COUNT],
        blockable_models=models[_STABLE_MODEL_COUNT:],
        keys=add_keys(operations, [f"user-{index}" for index in range(20)], "litigation"),
        limited_keys=limited_keys + add_keys(operations, _LIMITED_USERS[LIMITED_TEAM_SIZE:], "tax", budget_option),
        revocable_keys=add_keys(operations, [f"revocable-{index}" for index in range(50)], "litigation"),
        restricted_key=add_keys(operations, ["restricted"], "litigation", restriction)[0],
        requests_per_second=arguments.requests_per_second / arguments.caller_processes,
        stream_seconds=arguments.stream_seconds, max_prompt_size=arguments.max_prompt_size,
    )  # fmt: skip


def has_spent_budget(history_directory):
    return any(b'"status":402' in path.read_bytes() for path in history_directory.glob("callers-*/events.jsonl"))


def run_workload(cluster, operations, proxies, budgets, arguments):
    injector = FirmFaultInjector(cluster, operations, arguments.seed, proxies, arguments.clock_offsets)
    operations.run_round()
    settings = create_load_settings(cluster, operations, budgets, arguments)
    (settings_path := operations.directory / "load.json").write_bytes(msgspec.json.encode(settings))
    operations.rotate_gateway_key()
    injector.wait_until_recovered(list(proxies))
    schedule = arguments.only or [*itertools.islice(injector.generate_names(), arguments.faults), MONTH_TURN_FAULT]
    with contextlib.ExitStack() as stack:
        command = sys.executable, "-m", "tests.faults.firm.callers", settings_path
        callers = [stack.enter_context(run_process(*command, index)) for index in range(arguments.caller_processes)]
        for caller in callers[:-1]:  # All end their sessions together, while the last one is awaited.
            stack.callback(os.kill, caller["pid"], signal.SIGTERM)
        # The longest sessions must have reached their steady state.
        warm_time = time.monotonic() + 6 * arguments.stream_seconds * arguments.full_load
        revocable_users = [key.user for key in settings.revocable_keys]
        with operations.run_loops(settings.blockable_models, revocable_users, arguments.max_erasures):
            # Once a fault has cost a worker's leases, a budget may end with 503 instead.
            wait_until(lambda: has_spent_budget(operations.directory / "history"), 120, interval_seconds=0.5)
            time.sleep(max(warm_time - time.monotonic(), 0))
            for name in schedule:
                time.sleep(arguments.gap_seconds)
                injector.inject_faults(name)
            time.sleep(arguments.gap_seconds)
    # The judge may still add a row.
    min_row_count = _LOG_ROW_COUNT + len(read_grade_rows(cluster.store_url))
    if (statistics := operations.run_round()["statistics"])["row_count"] < min_row_count:
        operations.record_anomaly(f"the last upload has statistics={statistics}, expected {min_row_count} rows")
    operations.wait_for_latest_table([*cluster.routers, *cluster.gateways])
    operations.writer.record_event(read_final_state(cluster, operations))


def run_campaign(arguments):
    directory = create_private_directory(arguments.directory.resolve())
    os.environ.update(create_trigger_environment(directory / "triggers"), FEDROUTER_TEST_CLOCKS_ONLY="1")
    writer, world = HistoryWriter(directory / "history" / "campaign"), create_world(firm_count=_WORLD_FIRM_COUNT)
    models, config_path = tuple(world.models[:_MODEL_COUNT]), directory / "gateway.toml"
    prices_by_model, provider_command = assign_prices(models), (sys.executable, "-m", "tests.faults.firm.provider")
    call_cost = compute_cost(prices_by_model[models[0]], MIN_PROMPT_SIZE / BYTES_PER_TOKEN)
    key_budget = KEY_CALLS_PER_RATE * arguments.requests_per_second * call_cost
    budgets = {f"user:{user}": key_budget for user in _LIMITED_USERS}
    budgets |= {"firm": arguments.firm_budget, f"team:{_LIMITED_TEAM}": (LIMITED_TEAM_SIZE - 0.5) * key_budget}
    writer.record_event(FirmSetup(budgets=budgets, is_machine_busy=arguments.busy_machine))
    threading.Thread(target=record_disk_stalls, args=(writer,), daemon=True).start()
    simulation_command = "gateway", "simulate-models", f"--firms={_WORLD_FIRM_COUNT}", "--port=0", "--json"
    with (
        run_process(*FEDROUTER_COMMAND, *simulation_command) as simulation,
        run_process(*provider_command, directory / "history" / "provider", *models) as provider,
        contextlib.ExitStack() as mounts,
    ):
        embedder = create_embedder_settings(world, simulation["base_url"])
        write_gateway_config(config_path, models, embedder, provider["base_url"], budgets, arguments)
        write_log(directory, world, simulation["embedding_space"])
        pool = tuple(model + "={}/{}".format(*prices_by_model[model]) * arguments.list_prices for model in models)
        settings = ClusterSettings(
            models=pool, worker_count=arguments.workers, replicated=arguments.replicated, gateway_count=2,
            embedding_space=simulation["embedding_space"], dimension=embedder.dimension,
            gateway_config=str(config_path),
        )  # fmt: skip
        proxies = create_cluster(directory / "cluster", settings, arguments.seed)
        if arguments.file_systems:
            mount_data_directories(load_cluster_info(directory / "cluster"), mounts)
        try:
            cluster = start_cluster(directory / "cluster")
            with AdminClient(load_credentials(cluster.admin_credentials)) as admin:
                admin.add_firm("firm", _LOG_ROW_COUNT).save(directory / "firm.json")
                run_workload(
                    cluster, Operations(directory, cluster.store_url, admin, writer), proxies, budgets, arguments
                )
        finally:
            stop_cluster(directory / "cluster")
            for name in proxies:
                FirmProcessControl(directory / "cluster").clear_memory(name)
    return print_report(directory / "history", MIN_FULL_LOAD if arguments.full_load else {})


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="new directory for the cluster and the history")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--faults", type=int, default=20)
    parser.add_argument(
        "--only", nargs="+", default=[], metavar="ROLE:KIND[+outage][,ROLE:KIND]", help="in place of a random choice"
    )
    parser.add_argument("--gap-seconds", type=float, default=4, help="from a recovery to the next fault")
    parser.add_argument("--max-erasures", type=int, default=50, help="matters that are erased one after another")
    parser.add_argument("--busy-machine", action="store_true", help="allow for disk stalls and late polls")
    parser.add_argument("--replicated", action="store_true")
    parser.add_argument("--file-systems", action="store_true", help="real power losses and full disks; needs root")
    parser.add_argument(
        "--clock-offsets", type=int, nargs="+", default=_CLOCK_OFFSETS_SECONDS, help="in seconds, taken in turn"
    )
    parser.add_argument("--list-prices", action="store_true", help="otherwise only gateway.toml states the prices")
    parser.add_argument("--firm-budget", type=float, default=1e9, help="in USD; a call costs about 4")
    parser.add_argument("--requests-per-second", type=float, default=30, help="to both gateways together")
    parser.add_argument("--stream-seconds", type=float, default=1, help="the mean duration of a stream")
    parser.add_argument("--max-prompt-size", type=int, default=400_000, help="in bytes")
    parser.add_argument("--workers", type=int, default=2, help="of each node")
    parser.add_argument("--caller-processes", type=int, default=1)
    parser.add_argument("--full-load", action="store_true", help=f"sets {FULL_LOAD}, and needs {MIN_FULL_LOAD}")
    if parser.parse_args().full_load:
        parser.set_defaults(**FULL_LOAD)
    sys.exit(not run_campaign(parser.parse_args()))


if __name__ == "__main__":
    main()
