"""Start-up, TLS, outages, shutdown and logs of the gateway."""

import fcntl
import re
import socket
import ssl
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import openai
import psutil
import pytest
import trustme
from aiohttp import web

import fedrouter
from fedrouter.errors import InvalidInputError
from fedrouter.integrations.gateway.api import MAX_BODY_SIZE
from fedrouter.integrations.gateway.settings import load_gateway_config
from fedrouter.integrations.rules.circuits import PROVIDER_SCOPE, Circuits
from fedrouter.integrations.shared_memory import open_shared_map
from fedrouter.simulation.world import create_world
from tests.support.cluster import run_command, wait_until
from tests.support.connect_proxy import run_connect_proxy
from tests.support.gateway import clear_shared_memory, create_completion, format_toml
from tests.support.logs import MARKER, serve_embeddings
from tests.support.mock_upstream import (
    DONE_EVENT,
    encode_chunk,
    repeat_filler,
    reply_with_error,
    reply_with_events,
    reply_with_json,
    run_mock_upstream,
)


def send_raw_request(gateway, content):
    url = httpx.URL(gateway.url)
    with socket.create_connection((url.host, url.port), 30) as connection:
        connection.sendall(content)
        return connection.recv(65536)


def test_marker_is_in_no_log_or_data_file(start_gateway, upstream, services):
    models = services.models
    upstream.handlers = {
        models[0]: reply_with_error(503),
        models[1]: reply_with_events(f"data: {MARKER}\n\n".encode()),
        models[2]: reply_with_events(encode_chunk(models[2], MARKER)),
    }
    with (
        serve_embeddings(statuses=[400, 503, 503]) as embeddings,
        start_gateway(
            {model: {"base_url": upstream.url} for model in models},
            embedder=services.embedder | {"base_url": embeddings.url},
        ) as gateway,
    ):
        for _ in range(3):
            with pytest.raises(openai.APIError, match="the answer is incomplete") as caught:
                list(create_completion(gateway, MARKER, stream=True))
            assert MARKER not in str(caught.value)
        decision_id = create_completion(gateway, MARKER, model=models[3]).fedrouter["decision_id"]
        assert gateway.http.post("/v1/feedback", json={"decision_id": decision_id, "quality": 1, "cost": 1}).is_success
        for template in (
            '{"model": "auto", "messages": ["X"]}',
            '{"model": "X", "messages": [{}]}',
            '{"model": "auto", "messages": [{}], "fedrouter": {"X": 1}}',
            '{"model": "auto", "messages": [{"content": "X\\ud83d"}]}',
            '{"model": "auto", "messages": [{"X": ' + "[" * 100_000,
            '{"decision_id": "X", "quality": 1, "cost": 1}',
            "X",
        ):
            for path in ("/v1/chat/completions", "/v1/feedback", f"/{MARKER}"):
                response = gateway.http.post(path, content=template.replace("X", MARKER))
                assert response.is_client_error and MARKER not in response.text
        head = f"POST /v1/chat/completions HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {gateway.token}\r\n"
        for ending in (
            f"{MARKER}\r\n\r\n",
            f"transfer-encoding: chunked\r\n\r\n{MARKER}\r\n",
            f"content-encoding: gzip\r\ncontent-length: {len(MARKER)}\r\n\r\n{MARKER}",
        ):
            assert b" 400 " in send_raw_request(gateway, (head + ending).encode())
        assert b" 413 " in send_raw_request(gateway, f"{head}content-length: {MAX_BODY_SIZE + 1}\r\n\r\n".encode())
        assert b" 100 " in send_raw_request(
            gateway, f"{head}content-length: 2\r\nexpect: 100-continue\r\n\r\n".encode()
        )
    assert all(MARKER.encode() in body for _, body in upstream.requests) and len(upstream.requests) == 10
    log_text = gateway.log_path.read_text()
    assert (log_text.count("upstream failed"), log_text.count("embedder failed")) == (6, 2)
    assert "request handler failed" not in log_text
    paths = [gateway.log_path, *gateway.data_directory.rglob("*"), *services.federation.directory.rglob("*")]
    assert [path for path in paths if path.is_file() and MARKER.encode() in path.read_bytes()] == []


def test_unreachable_and_stalled_upstreams(start_gateway, upstream, services):
    unreachable_model, stalled_model, healthy_model = services.models[:3]
    upstream.handlers[stalled_model] = reply_with_events(threading.Event())
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        upstreams = {
            unreachable_model: {"base_url": f"http://127.0.0.1:{closed_port.getsockname()[1]}/v1"},
            stalled_model: {"base_url": upstream.url, "timeout_seconds": 0.2},
            healthy_model: {"base_url": upstream.url, "model": "provider/large"},
        }
        with start_gateway(upstreams) as gateway:
            completion = create_completion(gateway)
            assert (completion.model, completion.fedrouter["model"]) == ("provider/large", healthy_model)
            assert completion.fedrouter["failed_models"] == [unreachable_model, stalled_model]
            # A model in its cooldown is still tried when it is the only eligible one.
            with pytest.raises(openai.InternalServerError, match="cannot connect"):
                create_completion(gateway, model=unreachable_model)
            upstream.reset()
            decision = create_completion(
                gateway, routing={"allowed_models": [unreachable_model, healthy_model]}
            ).fedrouter
            assert (decision["model"], decision["failed_models"]) == (healthy_model, [])


def test_other_embedder_with_same_dimension_is_refused(start_gateway, upstream, services):
    upstreams, embedder = {services.models[0]: {"base_url": upstream.url}}, services.embedder | {"model": "other"}
    with start_gateway(upstreams, embedder=embedder, is_ready=False) as gateway:
        wait_until(lambda: gateway.http.get("/readyz").json()["error"]["code"] == "embedding_space_mismatch")
        with pytest.raises(openai.InternalServerError, match=r"other@.*expected .*mock@"):
            create_completion(gateway)
    assert upstream.requests == []


def test_requests_are_answered_while_the_embedder_fails(start_gateway, upstream, services):
    def reply_with_vector(vector):
        return reply_with_json({"data": [{"index": 0, "embedding": vector}]})

    upstreams = {model: {"base_url": upstream.url} for model in services.models}
    with start_gateway(upstreams, embedder=services.embedder | {"base_url": upstream.url}) as gateway:
        for handler in (reply_with_vector([1.0] * 11), reply_with_vector([0.0] * 12), reply_with_error(503)):
            clear_shared_memory(gateway.data_directory)
            upstream.handlers["mock"] = handler
            decision = create_completion(gateway).fedrouter
            assert (decision["model"], decision["is_embedded"]) == (services.models[0], False)
        for model in services.models[1:]:
            assert create_completion(gateway, model=model).model == model
        assert gateway.http.get("/readyz").json()["is_embedder_failing"]
        assert "fedrouter_gateway_embedder_failures_total 6.0" in gateway.http.get("/metrics").text
        upstream.handlers["mock"] = reply_with_vector([1.0] * 12)
        wait_until(lambda: create_completion(gateway).fedrouter["is_embedded"])
        assert not gateway.http.get("/readyz").json()["is_embedder_failing"]
    arguments = "--credentials", services.federation.credentials_path, "--data-directory", gateway.data_directory
    run_command("audit", "replay", *arguments)


def test_refused_requests_reuse_the_embedder_connection(start_gateway, upstream, services):
    async def reply_with_vector(request, fields):
        transports.add(request.transport)
        return web.json_response({"data": [{"index": 0, "embedding": [1.0] * 12}]})

    transports, upstream.handlers["mock"] = set(), reply_with_vector
    embedder = services.embedder | {"base_url": upstream.url}
    with start_gateway({services.models[0]: {"base_url": upstream.url}}, embedder=embedder) as gateway:
        for routing in ({"allowed_models": []}, {"max_cost": 0}, {"min_table_version": 2**52}) * 10:
            with pytest.raises(openai.APIStatusError):
                create_completion(gateway, routing=routing)
    assert len(transports) == 1


def test_metrics_sum_all_workers(start_gateway, upstream, services):
    failing_model, healthy_model = models = services.models[:2]
    upstream.handlers[failing_model] = reply_with_error(503)
    with start_gateway({model: {"base_url": upstream.url} for model in models}, "--workers=2") as gateway:
        url, request = f"{gateway.url}/v1/chat/completions", {"model": "auto", "messages": [{"content": "x"}]}
        wait_until(lambda: "fedrouter_router_worker_starts_total 2.0" in gateway.http.get("/metrics").text)
        with httpx.Client(trust_env=False, timeout=60) as second_client:
            for client in (gateway.http, second_client) * 3:
                clear_shared_memory(gateway.data_directory)
                assert client.post(url, json=request, headers=gateway.http.headers).is_success
            assert second_client.post(url).status_code == 401
            lines = second_client.get(f"{gateway.url}/metrics").text.splitlines()
    assert {
        f'fedrouter_gateway_upstream_calls_total{{model="{failing_model}",outcome="failure"}} 6.0',
        f'fedrouter_gateway_upstream_calls_total{{model="{healthy_model}",outcome="success"}} 6.0',
        'fedrouter_router_errors_total{status="401"} 1.0',
        "fedrouter_router_decisions_total 12.0",
        "fedrouter_router_ready 1.0",
    } <= set(lines)
    rules = (Path(__file__).parents[3] / "deploy" / "prometheus" / "gateway-alerts.yml").read_text()
    assert set(re.findall(r"fedrouter_\w+", rules)) <= {re.split("[ {]", line)[0] for line in lines}


def test_tls_private_ca_and_proxy(start_gateway, services, tmp_path):
    authority, server_context = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    certificate = authority.issue_cert("127.0.0.1", "models.test")
    certificate.configure_cert(server_context)
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    certificate.private_key_and_cert_chain_pem.write_to_path(tmp_path / "server.pem")
    with run_mock_upstream(server_context) as upstream, run_connect_proxy("models.test", upstream.port) as proxy:
        proxied_url = f"https://models.test:{upstream.port}/v1"
        upstreams = {
            services.models[0]: {"base_url": upstream.url},
            services.models[1]: {"base_url": proxied_url, "ca_certificate": "ca.pem", "proxy": proxy.url},
        }
        with (
            start_gateway(upstreams, f"--tls-certificate={tmp_path / 'server.pem'}", is_ready=False) as gateway,
            httpx.Client(verify=ssl.create_default_context(cafile=tmp_path / "ca.pem"), trust_env=False) as client,
        ):
            wait_until(lambda: client.get(f"{gateway.url}/readyz", timeout=60).is_success)
            request = {"model": "auto", "messages": [{"role": "user", "content": "Draft a lease"}]}
            response = client.post(f"{gateway.url}/v1/chat/completions", json=request, headers=gateway.http.headers)
        assert gateway.url.startswith("https://") and response.status_code == 200 and proxy.tunneled_bytes
        # The first upstream's certificate is not trusted, so it receives nothing.
        assert upstream.requested_models == [services.models[1]]


def test_replaced_worker_serves_before_a_follower_has_run(start_gateway, upstream, services):
    with start_gateway({services.models[0]: {"base_url": upstream.url}}) as gateway:
        supervisor = psutil.Process(gateway.process.pid)
        with (gateway.data_directory / "sync.lock").open() as follower_lock:
            supervisor.suspend()
            for worker in supervisor.children():
                worker.kill()
            fcntl.flock(follower_lock, fcntl.LOCK_EX)
            supervisor.resume()
            assert create_completion(gateway).fedrouter["model"] == services.models[0]


def test_killed_workers_are_replaced_and_sigterm_finishes_streams(start_gateway, upstream, services):
    model, gate = services.models[0], threading.Event()
    with start_gateway({model: {"base_url": upstream.url}}, "--workers=2") as gateway:
        feedback = {"decision_id": create_completion(gateway).fedrouter["decision_id"], "quality": 1, "cost": 1}
        workers = psutil.Process(gateway.process.pid).children()
        assert len(workers) == 2
        for worker in workers:
            worker.kill()
        psutil.wait_procs(workers, 60)
        assert gateway.http.post("/v1/feedback", json=feedback).json()["model"] == model
        upstream.handlers[model] = reply_with_events(
            encode_chunk(model, "1"), gate, encode_chunk(model, "2"), DONE_EVENT
        )
        stream = create_completion(gateway, stream=True)
        gateway.process.terminate()
        wait_until(lambda: len(psutil.Process(gateway.process.pid).children()) == 1)
        gate.set()
        assert [chunk.choices[0].delta.content for chunk in stream] == ["1", "2"]
        assert gateway.process.wait(60) == 0


@pytest.mark.parametrize(
    ("changes", "upstream_changes", "expected_message"),
    [
        ({}, {"api_key_variable": "UNSET_TEST_KEY"}, "api_key_variable='UNSET_TEST_KEY'"),
        ({}, {"base_url": "http://models.test/v1"}, "[upstreams.a]: base_url with host=models.test needs https://"),
        ({}, {"base_url": "https://models.test/v1", "ca_certificate": "missing.pem"}, "missing.pem"),
        ({"node": {"exploration_rate": 0.5}}, {}, "exploration_rate=0.5"),
        ({"node": {"blend_path": "missing.blend"}}, {}, "missing.blend"),
    ],
)
def test_invalid_config_fails_at_start(services, tmp_path, changes, upstream_changes, expected_message):
    upstreams = {"a": {"base_url": services.upstream.url, **upstream_changes}}
    (tmp_path / "gateway.toml").write_text(
        format_toml({"embedder": services.embedder, "upstreams": upstreams} | changes)
    )
    result = run_command(
        "gateway", "serve", "--config", tmp_path / "gateway.toml", "--data-directory", tmp_path / "data", "--port=0",
        "--credentials", services.federation.credentials_path, expected_status=1,
    )  # fmt: skip
    assert expected_message in result.stderr and "Traceback" not in result.stderr


def test_blend_from_another_machine_applies_without_a_restart(services, upstream, start_gateway, tmp_path):
    table = fedrouter.RoutingTable.from_bytes(services.federation.admin.download_table(services.table_version))
    blend = fedrouter.create_blend(create_world(firm_count=40, dimension=12).get_log(0, 200), table).to_bytes()
    with start_gateway({model: {"base_url": upstream.url} for model in services.models}) as gateway:
        assert httpx.put(f"{gateway.url}/v1/blend", content=blend[:10], trust_env=False).status_code == 401
        assert gateway.http.put("/v1/blend", content=blend[:-1]).is_client_error
        assert "fedrouter_router_blended 0" in gateway.http.get("/metrics").text
        with fedrouter.RouterClient([gateway.url], token=gateway.token) as client:
            client.send_blend(blend)
        assert (gateway.data_directory / "firm.blend").read_bytes() == blend
        wait_until(lambda: "fedrouter_router_blended 1" in gateway.http.get("/metrics").text)


def test_first_request_after_a_restart_is_answered(start_gateway, upstream, services):
    for is_first_start in (True, False):
        with start_gateway({services.models[0]: {"base_url": upstream.url}}, is_ready=is_first_start) as gateway:
            assert create_completion(gateway).model == services.models[0]


def test_stream_that_outlasts_the_shutdown_gets_an_error_event(start_gateway, upstream, services, monkeypatch):
    """One stream has had only keep-alives, and the last not even those."""
    program = "import fedrouter.http.server.worker as worker; serve = worker.serve_http; "
    program += "worker.serve_http = lambda *arguments: serve(*arguments[:3], 0.1, *arguments[4:]); "
    program += "worker._INTERRUPT_GRACE_SECONDS = 10; from fedrouter.cli.main import main; main()"
    monkeypatch.setattr("tests.support.gateway.FEDROUTER_COMMAND", [sys.executable, "-c", program])
    model = services.models[0]
    upstream.handlers[model] = reply_with_events(encode_chunk(model, "1"), threading.Event())
    with start_gateway({model: {"base_url": upstream.url}}) as gateway, ThreadPoolExecutor() as executor:
        streams, gate = [create_completion(gateway, stream=True) for _ in range(3)], threading.Event()
        upstream.handlers[model] = repeat_filler(b"", b": processing\n\n", 0.1)
        streams.append(create_completion(gateway, stream=True))
        upstream.handlers[model] = reply_with_events(gate, encode_chunk(model, "1"), threading.Event())
        late_call = executor.submit(create_completion, gateway, stream=True)
        wait_until(lambda: len(upstream.requests) == 5)
        gateway.process.terminate()
        for stream in streams:
            with pytest.raises(openai.APIError, match="answer is incomplete"):
                list(stream)
        gate.set()
        with pytest.raises(openai.APIError, match="answer is incomplete"):
            list(late_call.result())
        circuits = Circuits(open_shared_map(gateway.data_directory, "circuits"), (model, "embedder"))
        assert not circuits.get_open_circuits(PROVIDER_SCOPE)


@pytest.mark.parametrize("identifier", ["chatcmpl-9xAbC", "resp_1", "c"])
def test_feedback_with_a_providers_id_names_the_right_field(gateway, identifier):
    response = gateway.http.post("/v1/feedback", json={"decision_id": identifier, "quality": 1})
    assert response.status_code == 400 and "decision_id" in response.text and "cost" not in response.text


def test_feedback_is_counted(gateway, upstream):
    def count_feedback():
        return float(re.search(r"^fedrouter_router_feedback_total (\S+)", gateway.http.get("/metrics").text, re.M)[1])

    count, decision_id = count_feedback(), create_completion(gateway).fedrouter["decision_id"]
    gateway.http.post("/v1/feedback", json={"decision_id": decision_id, "quality": 1})
    assert count_feedback() == count + 1


def test_config_error_names_its_upstream(tmp_path):
    (path := tmp_path / "gateway.toml").write_text('upstreams = {a = {base_url = "u"}, b = {base_url = 1}}')
    with pytest.raises(InvalidInputError, match=r"\$\.upstreams\.b\.base_url"):
        load_gateway_config(path)
