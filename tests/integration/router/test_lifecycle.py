"""Real routing nodes that are killed, paused, stopped and overloaded."""

import asyncio
import collections
import concurrent.futures
import contextlib
import fcntl
import json
import os
import signal
import socket
import subprocess
import threading

import httpx
import psutil
import pytest
import trustme

import fedrouter
from fedrouter.errors import RetryLaterError
from fedrouter.router.audit.reader import find_record
from fedrouter.router.client import wire
from tests.support.cluster import run_command, wait_until
from tests.support.routing import TOKEN, RouterProcess, TablePublisher, create_embeddings

EMBEDDINGS = create_embeddings(200)


def encode_request(node):
    client = fedrouter.RouterClient(node.url, TOKEN)
    return client.nodes[0].encode_request(wire.create_route_request(EMBEDDINGS[0], 10.0, {}))


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_versions_never_fall_across_workers_during_swaps_and_worker_kills(publisher, start_node):
    node = start_node("--workers=3")
    assert (node.route(EMBEDDINGS[0]).status_code, node.send_request("GET", "/healthz").status_code) == (503, 200)
    publisher.publish_table(1)
    node.wait_for_version(1)
    served_versions, stop_event = {1}, threading.Event()

    def check_decisions():
        while not stop_event.is_set():
            with fedrouter.RouterClient(node.url, TOKEN, timeout_seconds=60) as client:
                for embedding in EMBEDDINGS[:20]:
                    min_version = max(served_versions)
                    decision = client.route(embedding)
                    served_versions.add(decision.table_version)
                    assert decision.table_version >= min_version
                    assert decision.model == publisher.tables[decision.table_version].route(embedding).model

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(check_decisions) for _ in range(4)]
        try:
            for version in range(2, 10):
                publisher.publish_table(version, models=tuple("abcdefghij"[version % 3 : version + 2]))
                wait_until(lambda: len(node.list_children()) == 4)
                (child := node.list_children()[0]).kill()
                child.wait(60)  # Otherwise the next iteration could select the same process.
                wait_until(lambda expected=version: expected in served_versions or any(f.done() for f in futures))
        finally:
            stop_event.set()
        assert [future.result() for future in futures] == [None] * 4


def test_killed_supervisor_leaves_no_worker_and_restart_needs_no_coordinator(publisher, start_node):
    publisher.publish_table(5)
    node = start_node("--workers=2").wait_for_version(5)
    decision_id, children = node.route(EMBEDDINGS[0]).json()["decision_id"], node.list_children()
    publisher.set_available(False)
    node.process.kill()
    node.process.wait()
    wait_until(lambda: all(map(has_exited, children)))
    node.start().wait_for_version(5)
    assert find_record(node.data_directory, decision_id).header.table_version == 5


def test_connections_are_spread_over_workers_and_avoid_a_paused_one(publisher, start_node):
    publisher.publish_table(5)
    node = start_node("--workers=3").wait_for_version(5)
    wait_until(lambda: node.get_metric("worker_starts_total") == 3)
    request = encode_request(node)

    def open_connections(stack, count):
        """Return the number of connections that each worker took. A decision ID names the worker's audit stream."""
        streams = [stack.enter_context(socket.create_connection(("127.0.0.1", node.port), 10)) for _ in range(count)]
        for stream in streams:
            stream.sendall(request)
        decisions = [json.loads(stream.recv(65536).partition(b"\r\n\r\n")[2]) for stream in streams]
        return sorted(collections.Counter(entry["decision_id"].split("-")[0] for entry in decisions).values())

    def is_spread_evenly():
        with contextlib.ExitStack() as stack:
            return open_connections(stack, 24) == [8, 8, 8]

    # A worker that the operating system does not run counts as paused, so one attempt may be uneven. With random
    # assignment, three in a row are even once in 27,000 times.
    wait_until(lambda: all(is_spread_evenly() for _ in range(3)))
    worker = next(child for child in node.list_children() if any(c.status == "LISTEN" for c in child.net_connections()))
    worker.suspend()
    with contextlib.ExitStack() as stack:
        assert len(open_connections(stack, 100)) <= 2


def test_blocked_model_is_avoided_at_once_and_after_a_restart_without_the_coordinator(publisher, start_node):
    table = publisher.publish_table(5)
    node = start_node("--workers=2").wait_for_version(5)
    model, option = table.route(EMBEDDINGS[0]).model, f"--data-directory={node.data_directory}"

    def is_model_offered():
        with fedrouter.RouterClient(node.url, TOKEN) as client:
            decisions = [client.route(row) for row in EMBEDDINGS[:20]]
            models = {name for entry in decisions for name in (entry.model, *entry.fallback_models)}
            results = {model in names for names in (models, client.route_batch(EMBEDDINGS).models)}
            (result,) = results | {model in client.get_table_info().allowed_models}
        return result

    assert is_model_offered()
    publisher.set_available(False)
    assert "not in the node's pool" in run_command("router", "block", "typo", option, expected_status=1).stderr
    assert json.loads(run_command("router", "block", model, option, "--json").stdout) == {"blocked_models": [model]}
    assert not is_model_offered()
    (list_path := node.data_directory / "blocked-models.json").write_text("{")
    wait_until(lambda: model in list_path.read_text())
    assert not is_model_offered()
    node.kill()
    node.start().wait_for_version(5)
    assert not is_model_offered()
    run_command("router", "unblock", model, option)
    assert is_model_offered()
    node.kill()
    for path in (node.data_directory / "blocked-models.json", *node.floor_directory.glob("*.blocked")):
        path.write_text("{")
    assert node.start().route(EMBEDDINGS[0]).json()["error"]["code"] == "invalid_block_list"


def test_node_starts_although_its_output_goes_to_a_full_disk(publisher, start_node):
    publisher.publish_table(5)
    (node := start_node().wait_for_version(5)).kill()
    with open("/dev/full", "wb") as output:
        command = [*node.command, f"--port={node.port}"]
        node.process = subprocess.Popen(command, stdout=output, stderr=output, start_new_session=True)

    def is_settled():
        with contextlib.suppress(httpx.TransportError):
            return node.process.poll() is not None or node.get_version() == 5

    wait_until(is_settled)
    assert node.process.poll() is None


def test_second_node_on_the_same_directory_or_port_and_plain_http_off_loopback_are_refused(start_node, tmp_path):
    node, other_directory = start_node(), f"--data-directory={tmp_path / 'other'}"
    command = [argument for argument in node.command if not argument.startswith("--data-directory")]
    for arguments, expected_message in (
        (["--port=0", f"--data-directory={node.data_directory}"], "another routing node"),
        ([f"--port={node.port}", other_directory], "cannot listen"),
        (["--host=0.0.0.0", "--port=0", other_directory], "--tls-certificate is required"),
    ):
        result = subprocess.run([*command, *arguments], capture_output=True, text=True, timeout=120)
        assert (result.returncode, expected_message in json.loads(result.stdout)["error"]["message"]) == (1, True)


def test_graceful_shutdown_finishes_a_request_that_has_begun(publisher, start_node):
    publisher.publish_table(5)
    node = start_node().wait_for_version(5)
    request = encode_request(node)
    with socket.create_connection(("127.0.0.1", node.port)) as stream:
        stream.sendall(request + request[:-100])
        assert stream.recv(65536).startswith(b"HTTP/1.1 200")
        node.process.terminate()
        wait_until(lambda: socket.socket().connect_ex(("127.0.0.1", node.port)) != 0)
        stream.sendall(request[-100:])
        assert stream.makefile("rb").read().startswith(b"HTTP/1.1 200 OK\r\nConnection: close")
    assert node.process.wait(60) == 0


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_clients_lose_no_request_when_a_node_fails(publisher, start_node, number):
    expected_models = publisher.publish_table(5).route_batch(EMBEDDINGS).models
    nodes = [start_node().wait_for_version(5) for _ in range(2)]
    urls = [node.url for node in nodes]

    async def route_through_failure():
        with fedrouter.RouterClient(urls, TOKEN) as client:
            async with fedrouter.AsyncRouterClient(urls, TOKEN) as async_client:
                for is_failing in (False, True):
                    if is_failing:
                        nodes[0].send_signal(number)
                    decisions = await asyncio.gather(*map(async_client.route, EMBEDDINGS))
                    assert [decision.model for decision in decisions] == expected_models
                    assert [client.route(row).model for row in EMBEDDINGS] == expected_models

    asyncio.run(route_through_failure())


def test_tls_needs_the_right_authority(publisher, start_node, tmp_path):
    expected_model, authority = publisher.publish_table(5).route(EMBEDDINGS[0]).model, trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(tmp_path / "server.pem")
    node = start_node(f"--tls-certificate={tmp_path / 'server.pem'}").wait_for_version(5)
    arguments = {"urls": node.url, "token": TOKEN, "ca_certificate_path": tmp_path / "ca.pem"}
    with fedrouter.RouterClient(**arguments) as client:
        assert client.route(EMBEDDINGS[0]).model == expected_model
        assert len(client.route_batch(create_embeddings(20000)).models) == 20000
    assert asyncio.run(fedrouter.AsyncRouterClient(**arguments).route(EMBEDDINGS[0])).model == expected_model
    with pytest.raises(RetryLaterError, match="CERTIFICATE_VERIFY_FAILED"):
        fedrouter.RouterClient(node.url, TOKEN).route(EMBEDDINGS[0])


def test_node_takes_tables_and_replaces_workers_while_its_standard_error_blocks(publisher, tmp_path, request):
    def read_log():
        log_content.extend(pipe.read() or b"")
        return log_content

    publisher.publish_table(5)
    os.mkfifo((node := RouterProcess(publisher, tmp_path / "node")).log_path)
    request.addfinalizer(node.kill)
    with open(os.open(node.log_path, os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as pipe:
        while pipe.write(bytes(4096)):
            pass
        node.start().wait_for_version(5)
        publisher.publish_table(6)
        for child in node.wait_for_version(6).list_children():
            child.kill()
        wait_until(lambda: not child.is_running())
        publisher.publish_table(7)
        with fedrouter.RouterClient(node.url, TOKEN, timeout_seconds=60) as client:
            assert client.route(EMBEDDINGS[0], min_table_version=7).table_version == 7
        log_content = bytearray()
        wait_until(lambda: b'"table_version":7' in read_log() and log_content.count(b"is replaced") == 2)


def test_node_answers_probes_while_its_disk_stalls_and_is_not_ready_once_it_refuses_decisions(publisher, start_node):
    publisher.publish_table(5)
    node = start_node("--workers", 2).wait_for_version(5)
    assert node.route(EMBEDDINGS[0], client="Acme; Beta").status_code == 200
    (label_path,) = (node.data_directory / "audit").glob("label-*")
    with concurrent.futures.ThreadPoolExecutor(1) as executor, label_path.open("rb") as label_file:
        fcntl.flock(label_file, fcntl.LOCK_EX)  # The writer of a new label waits for this lock.
        reply = executor.submit(node.route, EMBEDDINGS[0], client="Doe; Roe")
        for _ in range(6):
            assert node.send_request("GET", "/healthz").status_code == 200 and not reply.done()
        assert (reply.result().status_code, reply.result().json()["error"]["code"]) == (503, "audit_failed")
        assert {node.send_request("GET", "/readyz").status_code for _ in range(6)} == {503}
        assert node.get_metric("ready") == 0
    node.wait_for_version(5)
    assert node.route(EMBEDDINGS[0], client="Doe; Roe").status_code == 200


def test_connections_leave_descriptors_for_the_audit_log(tmp_path):
    with contextlib.closing(TablePublisher(tmp_path)) as publisher, contextlib.ExitStack() as stack:
        node = RouterProcess(publisher, tmp_path / "node", "--workers=1")
        node.command[:0] = "prlimit", "--nofile=256:256"
        stack.callback(node.kill)
        publisher.publish_table(1)
        node.start().wait_for_version(1)
        headers, limits = {"authorization": f"Bearer {TOKEN}"}, httpx.Limits(keepalive_expiry=60)
        client = stack.enter_context(httpx.Client(headers=headers, limits=limits, timeout=60, trust_env=False))
        assert client.get(f"{node.url}/readyz").is_success
        connections = [stack.enter_context(socket.create_connection(("127.0.0.1", node.port))) for _ in range(300)]
        connections[175].settimeout(60)
        assert b"overloaded" in connections[175].recv(4096)
        reply = client.post(f"{node.url}/v1/route", json={"embedding": create_embeddings(1)[0].tolist()})
        assert reply.is_success and "audit_failures_total 0" in client.get(f"{node.url}/metrics").text
