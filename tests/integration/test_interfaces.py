"""The public names, flags, fields and statuses, used as an outside program uses them."""

import base64
import json
import multiprocessing
import os
import signal
import subprocess
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import httpx
import numpy as np
import pandas as pd
import pytest

import fedrouter
from fedrouter.cluster.layout import FEDROUTER_COMMAND
from tests.support.cluster import run_command, wait_until

MODELS = ["cheap", "strong"]
DECISION_FIELDS = {
    "model", "fallback_models", "table_version", "region", "expected_quality", "expected_cost", "decision_id"
}  # fmt: skip


def create_topics(dimension):
    """Return the centers of an easy and a hard topic."""
    return np.eye(2, dimension, dtype=np.float32)


def write_log(path, seed, row_count=400, dimension=256):
    """Write a log with pandas. `cheap` answers the easy topic as well as `strong` does, and fails on the hard one."""
    generator = np.random.default_rng(seed)
    topics, model_indices = generator.integers(2, size=(2, row_count))
    noise = generator.normal(0, 0.4 / np.sqrt(dimension), (row_count, dimension))
    frame = pd.DataFrame(
        {
            "embedding": (create_topics(dimension)[topics] + noise).tolist(),
            "model": np.array(MODELS)[model_indices],
            "quality": np.where(topics > model_indices, 0.2, 0.9) + generator.uniform(-0.05, 0.05, row_count),
            "cost": np.array([0.001, 0.01])[model_indices],
        }
    )
    if path.suffix == ".jsonl":
        frame.to_json(path, orient="records", lines=True)
    else:
        (frame.to_csv if path.suffix == ".csv" else frame.to_parquet)(path)
    return path


def summarize_firm(directory, firm_index, suffix=".parquet", **log_settings):
    log_path = write_log(directory / f"{firm_index}{suffix}", firm_index, **log_settings)
    return fedrouter.summarize_log(
        log_path, firm_id=f"firm-{firm_index}", models=MODELS, state_directory=directory / f"state-{firm_index}"
    )


def run_json_command(*arguments, expected_status=0):
    return json.loads(run_command(*arguments, "--json", expected_status=expected_status).stdout)


@pytest.mark.parametrize(
    ("firm_count", "row_count", "dimension", "suffix"),
    [(1, 300, 256, ".parquet"), (2, 300, 8, ".csv"), (3, 400, 33, ".jsonl"), (3, 200, 1536, ".parquet")],
)
def test_small_federation_routes_by_topic(tmp_path, firm_count, row_count, dimension, suffix):
    summaries = [
        summarize_firm(tmp_path, index, suffix, row_count=row_count, dimension=dimension) for index in range(firm_count)
    ]
    for summary in summaries:
        assert summary.centroids.shape == (len(summary.sizes), dimension)
        assert summary.counts.shape == summary.quality_sums.shape == summary.cost_sums.shape == (len(summary.sizes), 2)
        assert summary.sizes.min() >= 20
        assert summary.cost_sums.sum(axis=0) / summary.counts.sum(axis=0) == pytest.approx([0.001, 0.01])
    table = fedrouter.build_table(summaries, models=MODELS, previous=None)
    table.save(tmp_path / "table")
    next_table = fedrouter.build_table(summaries, models=MODELS[::-1], previous=table)
    assert next_table.version > table.version
    topics = create_topics(dimension)
    for candidate in (table, fedrouter.load_table(tmp_path / "table"), next_table):
        assert list(candidate.route_batch(topics, cost_weight=10.0).models) == ["cheap", "strong"]
        decision = candidate.route(topics[1].tolist(), cost_weight=1000.0)
        assert (decision.model, decision.table_version) == ("cheap", candidate.version)


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_summaries_and_errors_pass_between_processes(tmp_path, start_method):
    local_summary = summarize_firm(tmp_path, 0)  # The children inherit any thread pool that this call starts.
    with ProcessPoolExecutor(2, multiprocessing.get_context(start_method)) as executor:
        futures = [
            executor.submit(
                fedrouter.summarize_log,
                tmp_path / name,
                firm_id="firm-0",
                models=MODELS,
                state_directory=tmp_path / key,
            )
            for key, name in (("first", "0.parquet"), ("second", "missing.parquet"))
        ]
        assert futures[0].result(120).to_bytes() == local_summary.to_bytes()
        assert isinstance(futures[1].exception(120), fedrouter.FedRouterError)
        table = executor.submit(fedrouter.build_table, [local_summary], MODELS).result(120)
    assert table.route(create_topics(256)[1]).model == "strong"


def find_wrong_exceptions(function, valid_arguments, invalid_values_by_name):
    """Replace one argument at a time, and describe each call that does not raise FedRouterError."""
    outcomes = []
    for name, values in invalid_values_by_name.items():
        for value in values:
            try:
                function(**{**valid_arguments, name: value})
                outcome = "no exception"
            except fedrouter.FedRouterError:
                continue
            except Exception as error:
                outcome = repr(error)
            outcomes.append(f"{function.__qualname__}({name}={value!r:.60}): {outcome:.120}")
    return outcomes


def check_routing_arguments(router):
    embedding = np.ones(256)
    invalid_embeddings = [None, "text", 3, {}, [], embedding[1:], embedding * 0, embedding * np.nan, [None] * 256]
    parameters = {
        "cost_weight": [-1, np.nan, np.inf, "high", [1, 2]],
        "allowed_models": ["cheap", [], ["other"], 3, [[]]],
        "min_quality": [2, np.nan, "high"],
        "max_cost": [-1, np.nan, "low"],
    }
    batches = [None, "text", embedding, *([embedding, value] for value in invalid_embeddings)]
    return find_wrong_exceptions(
        router.route, {"embedding": embedding}, {"embedding": [*invalid_embeddings, [embedding]], **parameters}
    ) + find_wrong_exceptions(router.route_batch, {"embeddings": [embedding]}, {"embeddings": batches, **parameters})


def test_invalid_arguments_raise_fedrouter_error(tmp_path):
    summary = summarize_firm(tmp_path, 0)
    table = fedrouter.build_table([summary], MODELS)
    table.save(table_path := tmp_path / "table")
    log_path, invalid_models = tmp_path / "0.parquet", [None, 3, "cheap", [], ["a", "a"], ["a,b"], ["other"], [None]]
    (garbage_path := tmp_path / "garbage.parquet").write_bytes(b"\xff" * 100)
    unwritable_paths = [None, 3, "a\0b", log_path / "child"]
    unreadable_paths = [*unwritable_paths, tmp_path / "missing", garbage_path]
    other_summary = summarize_firm(tmp_path, 1, dimension=8)
    outcomes = find_wrong_exceptions(
        fedrouter.summarize_log,
        {"log": log_path, "firm_id": "firm-0", "models": MODELS, "state_directory": tmp_path / "state-0"},
        {
            "log": [*unreadable_paths, write_log(tmp_path / "short.csv", 5, row_count=0), tmp_path / "1.parquet"],
            "firm_id": [None, 3, "", "firm-1"],
            "models": invalid_models,
            "state_directory": [*unwritable_paths, log_path],
            "log_config": unreadable_paths[1:],
            "embedding_space": ["default", 3],
            "settings": [None, {}],
        },
    )
    outcomes += find_wrong_exceptions(
        fedrouter.build_table,
        {"summaries": [summary], "models": MODELS},
        {
            "summaries": [None, 3, [], [None], summary, [summary.to_bytes()], [summary] * 2, [summary, other_summary]],
            "models": invalid_models,
            "previous": [3, table_path],
        },
    )
    outcomes += find_wrong_exceptions(
        fedrouter.load_table,
        {"path": table_path},
        {"path": unreadable_paths, "public_key": ["", "key", 3, b"key", "00" * 32]},
    )
    outcomes += find_wrong_exceptions(table.save, {}, {"path": [*unwritable_paths, tmp_path]})
    for value_type in (fedrouter.Summary, fedrouter.RoutingTable):
        outcomes += find_wrong_exceptions(
            value_type.from_bytes, {}, {"content": [None, 3, "text" * 99, b"", b"x" * 99]}
        )
    for client_type in (fedrouter.RouterClient, fedrouter.AsyncRouterClient):
        outcomes += find_wrong_exceptions(
            client_type,
            {"urls": ["https://localhost"], "token": "token"},
            {
                "urls": [None, 3, [], [None], [b"http://localhost"], ["localhost"], ["http://localhost:port"]],
                "token": [None, 3, "", "a\nb"],
                "timeout_seconds": [None, "long", 0, np.nan],
                "hedge_seconds": [None, "long", -1],
                "ca_certificate_path": unreadable_paths[1:],
            },
        )
    assert not outcomes + check_routing_arguments(table), "\n".join(outcomes + check_routing_arguments(table))


@pytest.fixture(scope="module")
def cluster_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("interfaces") / "cluster"
    try:
        run_json_command("cluster", "up", "--directory", directory, "--models", ",".join(MODELS), "--routers", 2)
        yield directory
    finally:
        run_json_command("cluster", "down", "--directory", directory)


def read_cluster_file(directory):
    return json.loads((directory / "cluster.json").read_text())


def post_request(node, path, body):
    return httpx.post(node["url"] + path, json=body, headers={"Authorization": f"Bearer {node['token']}"})


def run_admin_command(directory, *arguments, expected_status=0):
    credentials = read_cluster_file(directory)["admin_credentials"]
    return run_json_command("admin", "--credentials", credentials, *arguments, expected_status=expected_status)


@pytest.fixture(scope="module")
def table_version(cluster_directory):
    """Run a refused round and a published one."""
    directory, nodes = cluster_directory.parent, read_cluster_file(cluster_directory)["routers"]
    reply = post_request(nodes[0], "/v1/route", {"embedding": [1] * 256})
    assert reply.status_code == 503 and int(reply.headers["Retry-After"]) >= 0
    assert [httpx.get(nodes[0]["url"] + path).status_code for path in ("/healthz", "/readyz")] == [200, 503]
    upload_commands = []
    for index in range(2):
        credentials, log_path = directory / f"firm-{index}.json", write_log(directory / f"{index}.csv", index)
        run_admin_command(
            cluster_directory, "firm", "add", f"firm-{index}", "--sample-weight", 400, "--output", credentials
        )
        upload_commands.append(
            ("client", "upload", log_path, "--credentials", credentials, "--state-directory", directory / str(index))
        )
    # A firm that has tried `summarize_log` keeps its state directory.
    fedrouter.summarize_log(directory / "0.csv", firm_id="firm-0", models=MODELS, state_directory=directory / "0")
    assert run_json_command(*upload_commands[0], expected_status=75)["error"]["code"] == "no_open_round"
    round_id = run_admin_command(cluster_directory, "round", "open", "--deadline-seconds", 600)["round_id"]
    run_json_command(*upload_commands[0])
    report = run_admin_command(cluster_directory, "round", "close", expected_status=1)
    assert (report["round_id"], report["state"], report["upload_count"]) == (round_id, "refused", 1)
    assert 0.4 < report["coverage"] <= 0.5 and report["table_version"] is None
    assert run_admin_command(cluster_directory, "round", "open")["round_id"] > round_id
    for command in upload_commands:
        run_json_command(*command)
    report = run_admin_command(cluster_directory, "round", "close")
    assert (report["state"], report["upload_count"]) == ("published", 2)
    assert run_admin_command(cluster_directory, "round", "close") == report
    assert run_admin_command(cluster_directory, "round", "show") == report
    wait_until(lambda: all(httpx.get(node["url"] + "/readyz").is_success for node in nodes))
    return report["table_version"]


def test_cluster_serves_its_table_through_every_interface(cluster_directory, table_version, tmp_path):
    nodes, credentials = read_cluster_file(cluster_directory)["routers"], cluster_directory.parent / "firm-0.json"
    topics = create_topics(256)
    run_admin_command(cluster_directory, "table", "download", table_version, "--output", tmp_path / "table")
    table = fedrouter.load_table(tmp_path / "table", public_key=json.loads(credentials.read_text())["public_key"])
    for embedding in (topics[1].tolist(), base64.b64encode(topics[1].tobytes()).decode()):
        body = {"embedding": embedding, "cost_weight": 10, "allowed_models": MODELS, "min_table_version": table_version}
        reply = post_request(nodes[0], "/v1/route", body).json()
        assert reply.keys() >= DECISION_FIELDS
        assert (reply["model"], reply["fallback_models"], reply["table_version"]) == (
            "strong",
            ["cheap"],
            table_version,
        )
    reply = post_request(nodes[0], "/v1/route/batch", {"embeddings": topics.tolist()}).json()
    assert (reply["models"], reply["table_version"]) == (MODELS, table_version)
    for body, status_codes in [
        ({"embedding": [1] * 255}, {400}),
        ({"embedding": [0] * 256}, {400}),
        ({"embedding": base64.b64encode((topics[0] * np.nan).tobytes()).decode()}, {400}),
        ({"embedding": [1] * 256, "allowed_models": ["other"]}, {422}),
        ({"embedding": [1] * 256, "min_table_version": table_version + 1}, {503}),
    ]:
        reply = post_request(nodes[0], "/v1/route", body)
        assert reply.status_code in status_codes and reply.json()["error"].keys() == {"code", "message"}
    assert httpx.post(nodes[0]["url"] + "/v1/route", json={"embedding": [1] * 256}).status_code == 401

    with (
        fedrouter.RouterClient([node["url"] for node in nodes], token=nodes[0]["token"]) as client,
        fedrouter.Router(credentials, data_directory=tmp_path / "node") as router,
    ):
        outcomes = []
        for candidate in (table, client, router):
            decision = candidate.route(topics[1], cost_weight=10.0)
            assert (decision.model, decision.table_version) == ("strong", table_version)
            assert list(candidate.route_batch(topics, cost_weight=10.0).models) == MODELS
            outcomes += check_routing_arguments(candidate)
        for function, candidate in ((client.send_feedback, client), (router.record_feedback, router)):
            outcomes += find_wrong_exceptions(
                function,
                {"decision_id": candidate.route(topics[0]).decision_id, "quality": 1, "cost": 0.01},
                {"decision_id": [None, 3, "x"], "quality": [None, 2, np.nan], "cost": ["x", -1], "model": [3, "other"]},
            )
    invalid_paths = [3, "a\0b", credentials / "child"]
    outcomes += find_wrong_exceptions(
        fedrouter.Router,
        {"credentials_path": credentials, "data_directory": tmp_path / "node"},
        {
            "credentials_path": [None, *invalid_paths, tmp_path / "table"],
            "data_directory": [None, *invalid_paths],
            "floor_directory": invalid_paths,
            "blend_path": invalid_paths,
            "timeout_seconds": [None, "long", np.nan],
            "allowed_models": ["cheap", [], 3, [3]],
            "exploration_rate": [None, "high", 0.5],
            "audit_size_mib": ["large", 0],
        },
    )
    assert not outcomes, "\n".join(outcomes)


def test_cluster_up_restarts_a_killed_node_on_its_port(cluster_directory, table_version):
    before = read_cluster_file(cluster_directory)
    assert Path(before["admin_credentials"]).is_absolute()
    assert {process["role"] for process in before["processes"]} == {"coordinator", "router"}
    assert all(os.getpgid(process["pid"]) == process["pid"] for process in before["processes"])
    os.killpg(next(process["pid"] for process in before["processes"] if process["name"] == "router-0"), signal.SIGKILL)
    with fedrouter.RouterClient(
        [node["url"] for node in before["routers"]], token=before["routers"][0]["token"]
    ) as client:
        assert {client.route(np.ones(256)).table_version for _ in range(4)} == {table_version}
    run_json_command("cluster", "up", "--directory", cluster_directory)
    assert read_cluster_file(cluster_directory)["routers"] == before["routers"]
    wait_until(lambda: post_request(before["routers"][0], "/v1/route", {"embedding": [1] * 256}).is_success)


def test_coordinator_prints_its_url_as_json(tmp_path):
    run_json_command("coordinator", "init", "--directory", tmp_path, "--models", "a,b")
    command = [*FEDROUTER_COMMAND, "coordinator", "serve", "--directory", tmp_path, "--port", "0", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert httpx.get(json.loads(process.stdout.readline())["url"] + "/healthz", timeout=60).is_success
        finally:
            process.terminate()
        assert process.stdout.read() == b""


def test_command_works_without_a_writable_kernel_cache(tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path / "file" / "cache"))
    monkeypatch.setenv("NUMBA_CACHE_LOCATOR_CLASSES", "UserProvidedCacheLocator")
    assert run_json_command("client", "history", "--state-directory", tmp_path) == []


def test_history_of_a_missing_state_directory_is_an_error(tmp_path):
    result = run_json_command("client", "history", "--state-directory", tmp_path / "missing", expected_status=1)
    assert result["error"]["code"] == "not_found"


@pytest.mark.parametrize(
    "arguments",
    [["unknown"], ["cluster", "up"], ["demo", "--firms", "x"], ["client", "upload", "log.csv", "--unknown"]],
)
def test_usage_error_exits_2_and_prints_json(arguments):
    assert run_json_command(*arguments, expected_status=2)["error"]["code"] == "usage"


@pytest.mark.parametrize(("dimension", "deviation"), [(16, 0.05), (256, 0.01)])
def test_compact_topics_of_a_small_log_are_released_separately(tmp_path, dimension, deviation):
    """Some of these queries are within cosine 0.99 of their topic's mean, and most are not."""
    generator = np.random.default_rng(0)
    embeddings = np.eye(4, dimension)[generator.integers(4, size=600)] + generator.normal(
        0, deviation, (600, dimension)
    )
    frame = pd.DataFrame({"embedding": embeddings.tolist(), "model": "cheap", "quality": 0.5, "cost": 0.01})
    frame.to_parquet(tmp_path / "log.parquet")
    options = {"firm_id": "f", "models": MODELS, "state_directory": tmp_path}
    # Without IDs, only the firm knows that they are no noisy copies of four queries.
    with pytest.raises(fedrouter.errors.InvalidLogError, match="evaluations are held"):
        fedrouter.summarize_log(tmp_path / "log.parquet", **options)
    (config := tmp_path / "log.toml").write_text('row_identity = "embedding"')
    summary = fedrouter.summarize_log(tmp_path / "log.parquet", log_config=config, **options)
    assert summary.sizes.sum() >= 300 and set(summary.centroids.argmax(axis=1)) == {0, 1, 2, 3}
