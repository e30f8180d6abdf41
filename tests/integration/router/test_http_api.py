"""The HTTP API of one real node, through several independent HTTP implementations."""

import asyncio
import base64
import contextlib
import json
import shutil
import socket
import subprocess

import httpx
import jsonschema
import msgspec
import numpy as np
import psutil
import pytest

import fedrouter
from fedrouter.cluster.ports import allocate_port
from fedrouter.errors import AuthenticationError, InvalidInputError, NoEligibleModelError, RetryLaterError
from tests.support.cluster import run_command, wait_until
from tests.support.routing import TOKEN, RouterProcess, TablePublisher, create_embeddings

EMBEDDINGS = create_embeddings(300)
VALUES = EMBEDDINGS[0].tolist()
MARKER = "privileged-marker"


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    directory = tmp_path_factory.mktemp("node")
    with contextlib.closing(TablePublisher(directory)) as publisher:
        node = RouterProcess(publisher, directory, "--workers=2", "--allowed-models=a, b,c", "--exploration-rate=0")
        node.table, node.publisher = publisher.publish_table(5, models=("a", "b", "c", "blocked")), publisher
        try:
            yield node.start().wait_for_version(5)
        finally:
            node.kill()


def encode_base64(values):
    return base64.b64encode(np.asarray(values, "<f4").tobytes()).decode()


def get_expected_models(node, embeddings, cost_weight=10):
    return node.table.route_batch(embeddings, cost_weight, allowed_models=["a", "b", "c"]).models


@pytest.mark.parametrize(
    "body",
    [
        json.dumps({"embedding": VALUES, "cost_weight": 3}),
        json.dumps({"cost_weight": 3.0, "max_cost": None, "embedding": VALUES}, indent=2),
        json.dumps({"embedding": encode_base64(VALUES), "cost_weight": 3, "min_table_version": 5}),
        json.dumps({"cost_weight": 3, "embedding": encode_base64(VALUES)}).replace("/", "\\/"),
    ],
    ids=["floats", "indented", "base64", "escaped"],
)
def test_reply_has_every_field_of_the_table_decision(node, body):
    reply = node.send_request("POST", "/v1/route", content=body).json()
    expected = node.table.route(VALUES, 3, allowed_models=["a", "b", "c"])
    assert reply == msgspec.to_builtins(expected) | {"decision_id": reply["decision_id"]}


@pytest.mark.parametrize("form", ["floats", "rows", "matrix", "raw"])
def test_batch_forms_agree(node, form):
    embeddings = {"floats": EMBEDDINGS.tolist(), "rows": [*map(encode_base64, EMBEDDINGS)]}
    arguments = {"json": {"embeddings": embeddings.get(form, encode_base64(EMBEDDINGS)), "cost_weight": 2}}
    if form == "raw":
        headers = {"content-type": "application/octet-stream"}
        arguments = {
            "content": EMBEDDINGS.tobytes(),
            "headers": headers,
            "params": {"cost_weight": 2, "dimension": 256},
        }
    reply = node.send_request("POST", "/v1/route/batch", **arguments).json()
    assert (reply["models"], reply["table_version"]) == (get_expected_models(node, EMBEDDINGS, 2), 5)


@pytest.mark.parametrize(
    ("fields", "expected_status", "expected_code"),
    [
        ({"embedding": VALUES[1:]}, 400, "invalid_embedding"),
        ({"embedding": [0] * 256}, 400, "invalid_embedding"),
        ({"embedding": [1e300] * 256}, 400, "invalid_embedding"),
        ({"embedding": [[value] for value in VALUES]}, 400, "invalid_embedding"),
        ({"embedding": [MARKER] * 256}, 400, "invalid_embedding"),
        ({"embedding": [True] * 256}, 400, "invalid_embedding"),
        ({"embedding": MARKER}, 400, "invalid_embedding"),
        ({"embedding": encode_base64([np.nan] * 256)}, 400, "invalid_embedding"),
        ({"embedding": [float("nan")] * 256}, 400, None),
        ({"cost_weight": -1}, 400, "invalid_input"),
        ({"cost_weight": MARKER}, 400, "invalid_input"),
        ({"input_tokens": -1}, 400, "invalid_input"),
        ({"matter": ""}, 400, "invalid_input"),
        ({"reasons": 2}, 400, "invalid_input"),
        ({"query": MARKER, "queries": [MARKER]}, 400, "invalid_input"),
        ({MARKER: 1}, 400, "invalid_input"),
        ({"embedding_space": MARKER}, 400, "embedding_space_mismatch"),
        ({"allowed_models": ["blocked", MARKER]}, 422, "no_allowed_model"),
        ({"min_table_version": 6}, 503, "table_too_old"),
    ],
)
def test_invalid_request_gets_an_error_that_does_not_quote_it(node, fields, expected_status, expected_code):
    single = {"embedding": VALUES, **fields}
    batch = {**single, "embeddings": [VALUES, single["embedding"]]}
    del batch["embedding"]
    for path, body in (("/v1/route", single), ("/v1/route/batch", batch)):
        response = node.send_request("POST", path, content=json.dumps(body))
        assert response.status_code == expected_status
        assert expected_code in (None, response.json()["error"]["code"])
        assert ("retry-after" in response.headers) == (expected_status == 503)
        assert MARKER not in response.text + node.log_path.read_text()


def test_url_parameters_of_a_json_request_are_refused_and_not_ignored(node):
    feedback = {"decision_id": node.route(VALUES).json()["decision_id"], "quality": 1, "cost": 0.1}
    for path, fields in (
        ("route", {"embedding": VALUES}),
        ("route/batch", {"embeddings": [VALUES]}),
        ("feedback", feedback),
    ):
        for query, expected_status in (
            ("", 200),
            ("?allowed_models=b", 400),
            ("?max_cost=0", 400),
            (f"?client={MARKER}", 400),
        ):
            response = node.send_request("POST", f"/v1/{path}{query}", json=fields)
            assert (response.status_code, MARKER in response.text) == (expected_status, False)


def test_raw_batch_without_its_dimension_is_refused(node):
    headers, content = {"content-type": "application/octet-stream"}, create_embeddings(1, 512).tobytes()
    response = node.send_request("POST", "/v1/route/batch", content=content, headers=headers)
    assert (response.status_code, response.json()["error"]["code"]) == (400, "invalid_embedding")


def test_token_guards_the_api_but_not_the_probes(node):
    for headers in ({}, {"authorization": "Bearer wrong"}, {"authorization": TOKEN}):
        assert httpx.post(f"{node.url}/v1/route", headers=headers, content=b"x" * 5_000_000).status_code == 401
    assert [httpx.get(node.url + path).status_code for path in ("/healthz", "/readyz", "/metrics")] == [200] * 3
    assert [node.send_request("GET", path).status_code for path in ("/v1/route", "/other")] == [405, 404]


def test_text_is_refused_if_the_federation_names_no_embedder(node):
    for path, fields in (("/v1/route", {"query": MARKER}), ("/v1/route/batch", {"queries": [MARKER]})):
        response = node.send_request("POST", path, json=fields)
        assert (response.status_code, response.json()["error"]["code"]) == (400, "no_embedder")


def test_pipelined_mix_of_requests_is_answered_in_order(node):
    decision_id = node.route(VALUES).json()["decision_id"]
    requests = [("route", {"embedding": encode_base64(row)}) for row in EMBEDDINGS]
    requests[100:100] = [("route", {"embedding": []}), ("route/batch", {"embeddings": [VALUES]})]
    # These two bodies are large enough to be received directly into a buffer.
    requests[150:150] = [("route/batch", {"embeddings": encode_base64(EMBEDDINGS)})] * 2
    requests[200:200] = [("feedback", {"decision_id": decision_id, "quality": 1, "cost": 0.1})]
    with socket.create_connection(("127.0.0.1", node.port)) as stream:
        for path, fields in requests:
            body = json.dumps(fields)
            head = f"POST /v1/{path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {TOKEN}\r\n"
            head += f"Content-Length: {len(body)}\r\n\r\n"
            stream.sendall((head + body).encode())
        stream.shutdown(socket.SHUT_WR)
        replies = [json.loads(part.split(b"\r\n\r\n")[1]) for part in stream.makefile("rb").read().split(b"HTTP/")[1:]]
    assert replies.pop(200)["decision_id"] == decision_id
    assert replies.pop(150)["models"] == replies.pop(150)["models"] == get_expected_models(node, EMBEDDINGS)
    assert ("error" in replies.pop(100), "models" in replies.pop(100)) == (True, True)
    assert [reply["model"] for reply in replies] == get_expected_models(node, EMBEDDINGS)


@pytest.mark.skipif(not shutil.which("curl"), reason="needs curl")
@pytest.mark.parametrize(
    "options", [[], ["-HTransfer-Encoding: chunked"], ["-HExpect: 100-continue"], ["--http2"], ["-0"]]
)
def test_curl(node, options):
    command = [
        "curl",
        "-sf",
        "--noproxy",
        "*",
        f"-HAuthorization: Bearer {TOKEN}",
        "-d@-",
        f"{node.url}/v1/route/batch",
    ]
    output = subprocess.check_output(
        [*command, *options], input=json.dumps({"embeddings": EMBEDDINGS.tolist()}).encode()
    )
    assert json.loads(output)["models"] == get_expected_models(node, EMBEDDINGS)


@pytest.mark.skipif(not shutil.which("node"), reason="needs Node.js")
def test_node_fetch(node):
    script = """
        const [url, token] = process.argv.slice(1), rows = JSON.parse(require("fs").readFileSync(0));
        const options = {method: "POST", headers: {authorization: `Bearer ${token}`}};
        const route = (embedding) => fetch(url, {...options, body: JSON.stringify({embedding})})
            .then((response) => response.json()).then((reply) => reply.model);
        Promise.all(rows.map(route)).then((models) => console.log(JSON.stringify(models)));
    """
    rows = json.dumps(EMBEDDINGS[:40].tolist()).encode()
    output = subprocess.check_output(["node", "-e", script, f"{node.url}/v1/route", TOKEN], input=rows)
    assert json.loads(output) == get_expected_models(node, EMBEDDINGS[:40])


@pytest.mark.skipif(not shutil.which("nginx"), reason="needs nginx")
def test_nginx_as_proxy(node, tmp_path):
    port = allocate_port(tmp_path)
    temporary_paths = "".join(f"{name}_temp_path .;" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (tmp_path / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid nginx.pid; events {{}}
        http {{
            access_log off; {temporary_paths}
            upstream node {{ server 127.0.0.1:{node.port}; keepalive 4; }}
            server {{
                listen 127.0.0.1:{port}; proxy_http_version 1.1; proxy_set_header Connection "";
                location /router/ {{ proxy_pass http://node/; proxy_request_buffering off; }}
            }}
        }}
    """)
    with subprocess.Popen(["nginx", "-e", "stderr", "-p", tmp_path, "-c", "nginx.conf"]) as proxy:
        try:
            wait_until((tmp_path / "nginx.pid").exists)
            with fedrouter.RouterClient(f"http://127.0.0.1:{port}/router", token=TOKEN) as client:
                assert [client.route(row).model for row in EMBEDDINGS] == get_expected_models(node, EMBEDDINGS)
                assert client.route_batch(EMBEDDINGS).models == get_expected_models(node, EMBEDDINGS)
        finally:
            proxy.terminate()


def test_blocking_client(node):
    with fedrouter.RouterClient([node.url], token=TOKEN) as client:
        decision = client.route(VALUES, allowed_models={"b"})
        assert (decision.model, client.send_feedback(decision.decision_id, 1, 0.01).model) == ("b", "b")
        large_batch = create_embeddings(20000)
        assert client.route_batch(large_batch, 4).models == get_expected_models(node, large_batch, 4)
        assert client.route_batch([]).models == []
        assert client.get_table_info().allowed_models == ("a", "b", "c")
        with pytest.raises(InvalidInputError, match="dimension"):
            client.route_batch(create_embeddings(2, dimension=128))
        with pytest.raises(NoEligibleModelError):
            client.route_batch(EMBEDDINGS, allowed_models=[])
        with pytest.raises(RetryLaterError, match="min_table_version"):
            client.route_batch(EMBEDDINGS, min_table_version=6)
    with fedrouter.RouterClient([node.url], token="wrong") as client, pytest.raises(AuthenticationError):
        client.route_batch(large_batch)


def test_asynchronous_client(node):
    async def route_all():
        async with fedrouter.AsyncRouterClient([node.url], token=TOKEN) as client:
            cancelled_task = asyncio.create_task(client.route(-EMBEDDINGS[0]))
            await asyncio.sleep(0)
            cancelled_task.cancel()
            decisions = await asyncio.gather(*map(client.route, EMBEDDINGS))
            await client.send_feedback(decisions[0].decision_id, 1, 0.01)
            return [decision.model for decision in decisions], (await client.route_batch(EMBEDDINGS)).models

    assert asyncio.run(route_all()) == (get_expected_models(node, EMBEDDINGS),) * 2


def test_asynchronous_burst_opens_a_bounded_number_of_connections(node):
    async def count_connections():
        async with fedrouter.AsyncRouterClient([node.url], token=TOKEN, timeout_seconds=100) as client:
            await asyncio.gather(*map(client.route, create_embeddings(3000)))
            connections = psutil.Process().net_connections()
            return sum(connection.raddr[1:] == (node.port,) for connection in connections)

    assert 1 <= asyncio.run(count_connections()) <= 256


def test_metrics_sum_over_workers(node):
    names = ("decisions_total", 'model_decisions_total{model="c"}', "request_duration_seconds_count")
    previous_values = [node.get_metric(name) for name in names]
    for row in EMBEDDINGS[:20]:
        node.route(row, allowed_models=["c"])
    assert [node.get_metric(name) for name in names] == [value + 20 for value in previous_values]
    assert (node.get_metric("table_version"), node.get_metric("worker_starts_total")) == (5, 2)


def test_openapi_document_describes_real_requests_and_replies(node):
    document = httpx.get(f"{node.url}/openapi.json").json()
    for path, body in (("/v1/route", {"embedding": VALUES}), ("/v1/route/batch", {"embeddings": [VALUES]})):
        operation, reply = document["paths"][path]["post"], node.send_request("POST", path, json=body).json()
        for value, description in ((body, operation["requestBody"]), (reply, operation["responses"]["200"])):
            jsonschema.validate(value, document | description["content"]["application/json"]["schema"])


def test_audit_commands(node):
    decision = node.route(VALUES).json()
    options = ("--credentials", node.publisher.credentials_path, "--data-directory", node.data_directory)
    explanation = json.loads(run_command("audit", "explain", decision["decision_id"], *options, "--json").stdout)
    assert (explanation["model"], explanation["table_version"]) == (decision["model"], 5)
    assert "not_allowed" in run_command("audit", "explain", decision["decision_id"], *options).stdout
    report = json.loads(run_command("audit", "replay", *options, "--json").stdout)
    assert report["is_verified"] and report["replayed_count"] >= node.get_metric("decisions_total")
