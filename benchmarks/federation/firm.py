"""A firm's machine: `client run`, `router serve` and an application's open-loop load, through all rounds."""

import asyncio
import gc
import itertools
import json
import subprocess
import time
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.compute
import pyarrow.parquet

import fedrouter
from benchmarks.federation.plan import FEDROUTER, ROUND_NAMES
from benchmarks.federation.sampling import SampledProcess, freeze_processes
from fedrouter.client.evaluation.blend_sample import create_blend
from fedrouter.errors import FedRouterError
from fedrouter.formats.messages import Progress, ProgressPoll
from fedrouter.http.transport import CoordinatorConnection, decode_reply
from fedrouter.router.serving.warm_up import SERVER_KERNELS
from fedrouter.simulation.demo.firm_tasks import DemoFirm, score_own_router
from fedrouter.simulation.legal import LegalWorld, attach_embeddings
from fedrouter.simulation.scoring import (
    FRONTIER_COST_WEIGHTS,
    TEST_QUERY_COUNT,
    compare_scores,
    get_model_indices,
    score_choices,
)

LOAD_STREAM, LOAD_TEXT_COUNT = 50, 20_000
FINAL_LOAD_SECONDS = 10
DIMENSION = CLUSTER_COUNT = 256
BYTES_PER_TOKEN = 4
# As in the client's systemd unit.
CLIENT_NICENESS = 10


def compile_kernels(directory):
    """Run a small job, because a new installation compiles its kernels once."""
    world = LegalWorld(1, 3, 6000, 6000)
    logs = [world.get_firm(index).write_log(directory / str(index)) for index in range(world.firm_count)]
    models = [model.name for model in world.model_specs]
    summarize_log = partial(fedrouter.summarize_log, models=models, embedder="default")
    summaries = [summarize_log(log, firm_id=log.name, state_directory=log.with_suffix(".state")) for log in logs]
    summarize_log(world.get_firm(0).write_log(logs[0], 1), firm_id="0", state_directory=logs[0].with_suffix(".state"))
    create_blend(logs[0], fedrouter.build_table(summaries, world.model_specs), embedder="default")
    for load_kernel in SERVER_KERNELS:
        load_kernel()


def measure_limit(path):
    """Return the CPU seconds to decode the file, add each token's vector, and multiply the rows by the centroids."""
    start_time, row_count, token_count = time.process_time(), 0, 0
    for batch in pyarrow.parquet.ParquetFile(path).iter_batches(use_threads=False):
        row_count += len(batch)
        token_count += pyarrow.compute.sum(pyarrow.compute.binary_length(batch["query"])).as_py() / BYTES_PER_TOKEN
    read_seconds, matrix = time.process_time() - start_time, np.ones((1024, 1024), np.float32)
    start_time = time.process_time()
    for _ in range(20):
        matrix @ matrix
    flop_rate = 20 * 2 * len(matrix) ** 3 / (time.process_time() - start_time)
    return read_seconds + 2 * DIMENSION * (token_count + row_count * CLUSTER_COUNT) / flop_rate, flop_rate


def generate_logs(plan, firm_index, directory):
    simulation, start_time = plan.world.get_firm(firm_index), time.monotonic()
    compile_kernels(directory / "warm-up")
    compile_seconds = time.monotonic() - start_time
    paths = [next(simulation.write_log(directory / name, index).iterdir()) for index, name in enumerate(("log", "new"))]
    limits, flop_rates = zip(*map(measure_limit, paths), strict=True)
    record = {"limits": [*limits, 0], "flop_rate": max(flop_rates), "compile_seconds": compile_seconds}
    (directory / "machine.json").write_text(json.dumps(record))


async def send_load(client, texts, rate, rng, samples, first_times):
    """Append each request's scheduled time, its latency, how late it was sent, and its version or 0 for a failure.

    `first_times` gets the time of the first decision with each table and blend.
    """

    async def route_text(text, scheduled_time):
        send_delay = time.time() - scheduled_time
        try:
            decision = await client.route_text(text)
            first_times.setdefault((version := decision.table_version, decision.blend_digest), time.time())
        except FedRouterError as error:
            print(error, flush=True)
            version = 0
        samples.append((scheduled_time, time.time() - scheduled_time, send_delay, version))

    scheduled_time, tasks = time.time(), set()
    for text in itertools.cycle(texts):
        scheduled_time += rng.exponential(1 / rate)
        await asyncio.sleep(max(0.0, scheduled_time - time.time()))
        tasks.add(task := asyncio.create_task(route_text(text, scheduled_time)))
        task.add_done_callback(tasks.discard)


async def wait_until(predicate):
    while not predicate():
        await asyncio.sleep(0.5)


def list_blends(client):
    return [event for event in client.list_events("blend_refreshed") if event["blend_digest"]]


def wait_for_next_round(credentials, round_id):
    progress = Progress()
    with CoordinatorConnection(credentials) as connection:
        while progress.round_id <= round_id:
            progress = decode_reply(
                connection.send_request("POST", "/v1/progress", ProgressPoll(progress, 2)), Progress
            )


async def follow_rounds(plan, firm, node, client, url, first_times):
    """Return the load's samples, and the score of the node's last table and blend."""
    simulation, samples = firm.simulation, []
    texts, queries = (
        simulation.sample_queries(LOAD_TEXT_COUNT, LOAD_STREAM),
        simulation.sample_queries(TEST_QUERY_COUNT),
    )
    rate, rng = plan.decision_rate * simulation.row_count / sum(plan.row_counts), np.random.default_rng(firm.index)
    # A collection of the simulation's objects would delay the load.
    gc.freeze()
    await wait_until(lambda: node.list_events("table activated"))
    async with fedrouter.AsyncRouterClient([url], token=(firm.node_directory / "token").read_text().strip()) as router:
        load = asyncio.create_task(send_load(router, texts.texts, rate, rng, samples, first_times))
        await wait_until(lambda: list_blends(client))
        for path in (firm.directory / "new").iterdir():
            path.rename(firm.log_directory / path.name)
        if plan.is_firm_lost(firm.index):
            round_id = client.list_events("upload_acknowledged")[0]["round_id"]
            await asyncio.to_thread(wait_for_next_round, plan.load_credentials("firm", firm.index), round_id)
            await asyncio.sleep(rng.uniform(0, 2))
            freeze_processes(client, node)
        await wait_until(lambda: len(list_blends(client)) >= len(ROUND_NAMES))
        await asyncio.sleep(FINAL_LOAD_SECONDS)
        load.cancel()
        options = {"input_tokens": queries.input_tokens, "max_quality_loss": 1}
        choices = [
            get_model_indices((await router.route_text_batch(queries.texts, w, **options)).models)
            for w in FRONTIER_COST_WEIGHTS
        ]
    return samples, score_choices(np.stack(choices), attach_embeddings(queries))


def round_milliseconds(seconds):
    return (2 ** (np.rint(16 * np.log2(np.maximum(1000 * seconds, 0.01))) / 16)).astype(np.float16)


def run_firm(plan, firm_index, directory, output_directory, port):
    firm, output = DemoFirm(plan.world, firm_index, None, directory), Path(output_directory, f"firm-{firm_index}")
    node_arguments = ["--credentials", plan.get_credentials_path("node", firm_index)]
    node_arguments += ["--data-directory", firm.node_directory]
    client_arguments = [firm.log_directory, "--credentials", plan.get_credentials_path("firm", firm_index)]
    client_arguments += ["--state-directory", firm.state_directory, "--data-directory", firm.node_directory]
    firm.node_directory.mkdir(exist_ok=True)
    serve_arguments = [*node_arguments, f"--port={port}"]
    sampling = {"interval_seconds": 0.5, "flush_path": directory / "flush-probe"}
    with (
        SampledProcess(output.with_suffix(".client.log"), "client", "run", *client_arguments) as client,
        SampledProcess(output.with_suffix(".node.log"), "router", "serve", *serve_arguments, **sampling) as node,
    ):
        client.process.nice(CLIENT_NICENESS)
        url, first_times = f"http://127.0.0.1:{port}", {}
        requests, score = asyncio.run(follow_rounds(plan, firm, node, client, url, first_times))
        record = {"uploads": client.list_events("upload_acknowledged"), "blends": list_blends(client)}
        record["tables"] = node.list_events("table activated")
        record["first_decisions"] = [(*key, first_time) for key, first_time in first_times.items()]
    record |= json.loads((directory / "machine.json").read_text()) | {"row_count": firm.simulation.row_count}
    replay = subprocess.run([*FEDROUTER, "audit", "replay", "--json", *map(str, node_arguments)], capture_output=True)
    record["replay"] = {"status": replay.returncode, "output": (replay.stdout + replay.stderr).decode()[-1000:]}
    own_score = score_own_router(firm)
    comparison = compare_scores(score, own_score)
    record["regrets"] = score.mean_regret, own_score.mean_regret, comparison.error_bars.item()
    times, latencies, send_delays, versions = np.array(requests).reshape(-1, 4).T
    record["load_start_time"] = times.min().item()
    # Sorted within each second and in steps of 4%, a latency compresses to a few bits.
    seconds, milliseconds = (times - times.min()).astype(np.uint16), round_milliseconds(latencies)
    order = np.lexsort((milliseconds, seconds))
    np.savez_compressed(
        output.with_suffix(".npz"),
        record=np.frombuffer(msgspec.json.encode(record), np.uint8),
        client=client.samples,
        node=node.samples,
        send_delay_ms=np.sort(round_milliseconds(send_delays)),
        request_seconds=seconds[order],
        request_ms=milliseconds[order],
        request_versions=versions[order].astype(np.int64),
    )
