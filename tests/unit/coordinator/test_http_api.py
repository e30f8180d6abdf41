"""One coordinator process, through HTTP."""

import contextlib
import itertools
import json
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import jsonschema
import msgspec
import pytest

from fedrouter.coordinator.store import members
from fedrouter.errors import AuthenticationError, InvalidInputError, SignatureError
from fedrouter.formats import admin_messages as api
from fedrouter.formats.changes import Change, ChangeLog
from fedrouter.formats.commands import EnrolMember, sign_commands
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.messages import PROTOCOL_HEADER_NAME, PROTOCOL_VERSION, NodeState, PollReply, TablePoll
from fedrouter.formats.proofs import TableProof
from fedrouter.formats.summary import MAX_SUMMARY_SIZE
from fedrouter.formats.table import decode_table
from fedrouter.http.poll_reply import decode_poll_reply
from fedrouter.http.transport import CoordinatorConnection, decode_reply
from fedrouter.policy.table_delta import apply_table_delta
from tests.support.cluster import wait_until
from tests.support.coordinator import authorize, create_poll, poll_table, run_coordinator
from tests.support.samples import create_summary

_firm_indices = itertools.count()


@pytest.fixture(scope="module")
def shared_coordinator(tmp_path_factory):
    with run_coordinator(tmp_path_factory.mktemp("api") / "coordinator") as coordinator:
        yield coordinator
        assert "Traceback" not in coordinator.log_path.read_text()


@pytest.fixture
def coordinator(shared_coordinator):
    """Each test starts without active firms and without an unfinished round."""
    yield shared_coordinator
    admin = shared_coordinator.admin
    if (latest := admin.get_status().latest_round) and not latest.is_finished:
        admin.close_round()
    for firm in admin.list_firms():
        admin.remove_member(firm.name)


def add_firms(coordinator, count):
    return list(coordinator.admin.add_firms({f"firm-{next(_firm_indices)}": 100 for _ in range(count)}).values())


def send_unversioned(coordinator, method, path, **arguments):
    return httpx.request(method, coordinator.url + path, trust_env=False, timeout=60, **arguments)


def send_raw(coordinator, data):
    connection = socket.create_connection(("127.0.0.1", coordinator.port), timeout=60)
    connection.sendall(data)
    return connection


def create_upload_head(token, round_id, size):
    lines = f"PUT /v1/rounds/{round_id}/upload HTTP/1.1", "host: x", f"authorization: Bearer {token}"
    return "\r\n".join(
        [*lines, f"{PROTOCOL_HEADER_NAME}: {PROTOCOL_VERSION}", f"content-length: {size}", "", ""]
    ).encode()


def read_status(connection):
    with connection, connection.makefile("rb") as file:
        return int(file.readline().split()[1])


def test_stalled_uploads_delay_nobody_and_the_round_publishes_without_them(coordinator):
    firms = add_firms(coordinator, 100)
    round_id = coordinator.admin.open_round().round_id
    with contextlib.ExitStack() as stack:
        for firm in firms[:20]:
            stack.enter_context(send_raw(coordinator, create_upload_head(firm.token, round_id, 9000) + bytes(4000)))
        with ThreadPoolExecutor(8) as executor:
            receipts = list(executor.map(lambda firm: coordinator.upload(firm, round_id), firms[20:]))
        report = coordinator.admin.close_round()
    assert (report.state, report.coverage, report.upload_count) == ("published", 0.8, len(receipts))
    assert {firm.name for firm in report.missing_firms} == {firm.name for firm in firms[:20]}


def test_refusals_need_no_body(coordinator):
    (firm,) = add_firms(coordinator, 1)
    assert read_status(send_raw(coordinator, create_upload_head("unknown", 1, 1000))) == 401
    assert read_status(send_raw(coordinator, create_upload_head(coordinator.admin.credentials.token, 1, 1000))) == 403
    assert read_status(send_raw(coordinator, create_upload_head(firm.token, 1, MAX_SUMMARY_SIZE + 1))) == 413
    assert read_status(send_raw(coordinator, create_upload_head(firm.token, 10**30, 1000))) == 400
    assert read_status(send_raw(coordinator, b"GET /healthz HTTP/1.1\r\nhost: " + b"x" * 20_000 + b"\r\n\r\n")) == 431
    assert read_status(send_raw(coordinator, b"not HTTP\r\n\r\n")) == 400


def test_request_before_malformed_bytes_gets_its_own_reply(coordinator):
    assert read_status(send_raw(coordinator, b"GET /healthz HTTP/1.1\r\nhost: x\r\n\r\nnot HTTP\r\n")) == 200


def test_chunked_body_has_the_same_limit(coordinator):
    (firm,) = add_firms(coordinator, 1)
    chunks = (bytes(1 << 20) for _ in range((MAX_SUMMARY_SIZE >> 20) + 1))
    reply = coordinator.http.put("/v1/rounds/1/upload", content=chunks, headers=authorize(firm))
    assert (reply.status_code, reply.json()["error"]["code"]) == (413, "too_large")


def test_firm_cannot_upload_for_another_or_use_the_admin_api(coordinator):
    firm, other = add_firms(coordinator, 2)
    node = coordinator.admin.add_node("read-only")
    round_id = coordinator.admin.open_round().round_id
    content = create_summary(other.name, round_id=round_id).to_bytes()
    operations = [value for value in vars(api).values() if isinstance(value, api.Operation)]
    for credentials in (firm, node):
        replies = [
            coordinator.http.put(f"/v1/rounds/{round_id}/upload", content=content, headers=authorize(credentials))
        ]
        replies += [coordinator.http.post(operation.path, headers=authorize(credentials)) for operation in operations]
        assert {reply.status_code for reply in replies} == {403}
    assert coordinator.admin.get_round().upload_count == 0


def test_revocation_takes_effect_at_once_and_no_token_is_stored(coordinator):
    (firm,) = add_firms(coordinator, 1)
    poll_table(firm)
    coordinator.admin.revoke_member(firm.name)
    with pytest.raises(AuthenticationError):
        poll_table(firm)
    for path in (*coordinator.directory.glob("store.sqlite*"), coordinator.log_path):
        assert firm.token.encode() not in path.read_bytes()


@pytest.mark.parametrize(
    ("stated_version", "advice"),
    [(None, "upgrade fedrouter"), ("4", "the operator must")],
)
def test_member_with_another_protocol_version_is_refused_and_listed(coordinator, stated_version, advice):
    admin, (firm, other) = coordinator.admin, add_firms(coordinator, 2)
    version = coordinator.run_round([firm, other]).table_version
    proof, round_id = decode_table(admin.download_table(version))[1], admin.open_round().round_id
    headers = {"authorization": f"Bearer {firm.token}"} | (
        {PROTOCOL_HEADER_NAME: stated_version} if stated_version else {}
    )
    poll = {"node_name": "edge", "served_table": msgspec.to_builtins(proof)}
    upload = (Path(__file__).parents[2] / "fixtures/summary-v3.summary").read_bytes()
    for method, path, content in (
        ("GET", "/v1/federation", None),
        ("PUT", f"/v1/rounds/{round_id}/upload", upload),
        ("GET", f"/v1/tables/{version}", None),
        ("POST", "/v1/changes", "{}"),
        ("POST", "/v1/tables/poll", "not JSON"),
        ("POST", "/v1/tables/poll", json.dumps(poll)),
    ):
        reply = send_unversioned(coordinator, method, path, content=content, headers=headers)
        assert (reply.status_code, reply.json()["error"]["code"]) == (426, "upgrade_required")
        assert advice in reply.json()["error"]["message"]

    def get_listing():
        nodes = [(node.state, node.table_version) for node in admin.list_nodes() if node.member_name == firm.name]
        return nodes, [member.name for member in admin.list_firms() if member.is_outdated]

    wait_until(lambda: get_listing() == ([("outdated", version)], [firm.name]))
    assert admin.get_round().upload_count == 0
    for page in ("/console", "/console/firms", "/console/nodes"):
        assert (
            "outdated" in coordinator.http.get(page, auth=("", admin.credentials.token)).text.partition("</style>")[2]
        )
    poll_table(firm, proof, name="edge")
    coordinator.upload(firm, round_id)
    wait_until(lambda: get_listing() == ([("current", version)], []))


def test_previous_protocol_version_serves_nodes_and_stops_a_client_before_it_reads_its_log(coordinator):
    firm = add_firms(coordinator, 1)[0]
    headers = {"authorization": f"Bearer {firm.token}", PROTOCOL_HEADER_NAME: "2"}
    assert send_unversioned(coordinator, "GET", "/v1/federation", headers=headers).status_code == 426
    with CoordinatorConnection(firm, retry_seconds=0) as connection:
        poll = msgspec.json.encode(create_poll(connection, "edge", None, 0.0))
    assert send_unversioned(coordinator, "POST", "/v1/tables/poll", content=poll, headers=headers).is_success
    wait_until(lambda: coordinator.admin.list_firms()[0].is_outdated)


def test_upload_in_the_current_format_needs_no_protocol_version(coordinator):
    firm, round_id = add_firms(coordinator, 2)[0], coordinator.admin.open_round().round_id
    content = create_summary(firm.name, round_id=round_id).to_bytes()
    path, headers = f"/v1/rounds/{round_id}/upload", {"authorization": f"Bearer {firm.token}"}
    assert send_unversioned(coordinator, "PUT", path, content=content, headers=headers).status_code == 200
    assert coordinator.admin.get_round().upload_count == 1


def test_operators_script_needs_no_protocol_version(coordinator):
    headers = {"authorization": f"Bearer {coordinator.admin.credentials.token}"}
    assert send_unversioned(coordinator, "GET", "/v1/federation", headers=headers).status_code == 200
    assert send_unversioned(coordinator, "POST", "/v1/tables/poll", headers=headers).status_code == 426
    assert coordinator.http.get("/v1/federation", headers=headers | {PROTOCOL_HEADER_NAME: "x"}).status_code == 400


def test_table_of_an_outdated_node_raises_the_restore_alarm(tmp_path):
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        headers = {"authorization": f"Bearer {add_firms(coordinator, 1)[0].token}"}
        proof = TableProof(2**50, "0" * 64).sign((coordinator.directory / "signing.key").read_text())
        poll = {"node_name": "edge", "served_table": msgspec.to_builtins(proof), "node": {"node_id": "1"}}
        assert send_unversioned(coordinator, "POST", "/v1/tables/poll", json=poll, headers=headers).status_code == 426
        assert str(proof.version) in coordinator.admin.get_status().restore_alarm


def test_long_polls_return_the_next_table(coordinator):
    firms = add_firms(coordinator, 3)
    version = coordinator.run_round(firms).table_version
    proof = decode_table(poll_table(firms[0]), firms[0].public_key)[1]
    assert (proof.version, poll_table(firms[0], proof), poll_table(firms[0], proof, 0.3)) == (version, b"", b"")
    with ThreadPoolExecutor(30) as executor:
        futures = [executor.submit(poll_table, firms[0], proof, 50, f"node-{index}") for index in range(30)]
        wait_until(lambda: coordinator.get_metric("waiting_polls") == 30)
        new_version = coordinator.run_round(firms).table_version
        assert {future.result() for future in futures} == {coordinator.admin.download_table(new_version)}
    wait_until(lambda: sum(node.table_version == version for node in coordinator.admin.list_nodes()) == 31)
    wait_until(lambda: coordinator.get_metric("table_version") == new_version)


def test_pool_changes_reach_a_node_as_one_small_delta(coordinator):
    admin, firms = coordinator.admin, add_firms(coordinator, 3)
    data, proof = decode_table(admin.download_table(coordinator.run_round(firms).table_version))
    with CoordinatorConnection(firms[0]) as connection:

        def send_poll(proof, wait_seconds=0):
            digest = connection.exchange_changes(ChangeLog()).compute_prefix_digests()[-1]
            poll = TablePoll("node", proof, wait_seconds, NodeState(node_id="1", change_digest=digest, has_table=True))
            return connection.send_request("POST", "/v1/tables/poll", poll)

        assert send_poll(proof, wait_seconds=0.1).json() == {}
        admin.add_model("d", input_price=1, output_price=2)
        admin.set_model_price("a", 0.5)
        content = admin.download_table(admin.set_model_price("d", output_price=1).table_version)
        response = send_poll(proof)
        assert len(response.content) < 1000
        assert apply_table_delta(data, decode_reply(response, PollReply).delta) == content
        data, proof = decode_table(content)
        content = admin.download_table(admin.retire_model("d").table_version)
        assert apply_table_delta(data, decode_reply(send_poll(proof), PollReply).delta) == content
        content = admin.download_table(coordinator.run_round(firms[::-1]).table_version)
        assert decode_poll_reply(send_poll(proof)) == content


def test_waiting_node_gets_the_compressed_table_in_the_same_reply(coordinator):
    firms = add_firms(coordinator, 3)
    proof = decode_table(coordinator.admin.download_table(coordinator.run_round(firms).table_version))[1]
    with CoordinatorConnection(firms[0]) as connection, ThreadPoolExecutor(1) as executor:
        digest = connection.exchange_changes(ChangeLog()).compute_prefix_digests()[-1]
        poll = TablePoll("node", proof, 55, NodeState(node_id="1", change_digest=digest))
        future = executor.submit(connection.send_request, "POST", "/v1/tables/poll", poll, timeout_seconds=120)
        wait_until(lambda: coordinator.get_metric("waiting_polls") == 1)
        content = coordinator.admin.download_table(coordinator.run_round(firms).table_version)
        assert decode_poll_reply(future.result()) == content
        assert len(future.result().content) < len(content)


def test_unsigned_change_is_not_adopted(coordinator):
    (firm,) = add_firms(coordinator, 1)
    forged = Change(2**50, "model a retired", "true", bytes(64))
    with CoordinatorConnection(firm) as connection:
        assert forged not in connection.exchange_changes(ChangeLog((forged,))).changes
    status = coordinator.admin.get_status()
    assert (status.models[0].name, status.restore_alarm) == ("a", None)


def test_only_the_admin_reads_and_returns_enrolments(coordinator):
    (firm,) = add_firms(coordinator, 1)
    private_key = (coordinator.directory / "signing.key").read_text()
    (change,) = sign_commands([EnrolMember("firm", "returned", "1" * 64, 1)], 0, "admin", 1, private_key)
    for credentials in (firm, coordinator.admin.credentials):
        with CoordinatorConnection(credentials) as connection:
            text = str(connection.exchange_changes(ChangeLog((change,))))
        is_enrolled = "returned" in {member.name for member in coordinator.admin.list_firms()}
        assert (firm.name in text) == is_enrolled == (credentials.role == "admin")


def test_forged_proof_raises_no_alarm(coordinator):
    (firm,) = add_firms(coordinator, 1)
    with pytest.raises(InvalidInputError, match="not signed") as error:
        poll_table(firm, TableProof(2**50, "0" * 64, bytes(64)))
    assert (error.value.code, coordinator.admin.get_status().restore_alarm) == (SignatureError.code, None)


def test_schedule_opens_rounds_and_deadlines_seal_them(coordinator):
    add_firms(coordinator, 1)
    round_count = len(coordinator.admin.list_rounds(1000))
    coordinator.admin.set_schedule(api.Schedule(interval_seconds=0.5, deadline_seconds=0.2))
    wait_until(lambda: len(coordinator.admin.list_rounds(1000)) >= round_count + 2)
    coordinator.admin.set_schedule(None)
    report = coordinator.admin.list_rounds(2)[1]
    assert report.state == "refused"
    assert report.sealed_ms >= report.deadline_ms


def test_replies_match_the_openapi_description(coordinator):
    (firm,) = add_firms(coordinator, 1)
    coordinator.admin.open_round()
    document = coordinator.http.get("/openapi.json").json()
    headers = authorize(coordinator.admin.credentials)
    replies = [coordinator.http.post(entry.path, headers=headers) for entry in (api.GET_ROUND, api.GET_STATUS)]
    replies += [coordinator.http.get("/v1/federation", headers=value) for value in (authorize(firm), {})]
    for reply in replies:
        responses = document["paths"][reply.url.path][reply.request.method.lower()]["responses"]
        schema = responses.get(str(reply.status_code), responses["default"])["content"]["application/json"]["schema"]
        jsonschema.validate(reply.json(), {**schema, "components": document["components"]})
    assert [reply.status_code for reply in replies] == [200, 200, 200, 401]
    assert {value.path for value in vars(api).values() if isinstance(value, api.Operation)} < set(document["paths"])
    assert set(document["paths"]["/v1/rounds/{round_id}/upload"]) == {"put", "post"}


def test_logs_are_json_lines(coordinator):
    (firm,) = add_firms(coordinator, 1)
    receipt = coordinator.upload(firm, coordinator.admin.open_round().round_id)
    entries = [json.loads(line) for line in coordinator.log_path.read_text().splitlines()]
    assert [entry["upload_digest"] for entry in entries if entry.get("firm") == firm.name] == [receipt.upload_digest]


def test_trickled_headers_and_bodies_hit_a_total_deadline(tmp_path):
    def trickle_until_reply(connection):
        connection.settimeout(0.1)
        with connection, contextlib.suppress(ConnectionError):
            for _ in range(600):
                connection.sendall(b"x")
                with contextlib.suppress(TimeoutError):
                    return connection.recv(4096)
            pytest.fail("the connection is still open")
        return b""

    with run_coordinator(tmp_path / "coordinator", header_timeout_seconds=1, body_timeout_seconds=1) as coordinator:
        (firm,) = add_firms(coordinator, 1)
        assert trickle_until_reply(send_raw(coordinator, b"GET /healthz HTTP/1.1\r\nhost: ")) == b""
        assert b" 408 " in trickle_until_reply(send_raw(coordinator, create_upload_head(firm.token, 1, 9000)))


def test_revocation_by_another_process_applies_at_once(tmp_path, open_driver):
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        firms = add_firms(coordinator, 6)
        version = coordinator.run_round(firms).table_version
        round_id, driver = coordinator.admin.open_round().round_id, open_driver(coordinator.directory, get_time_ms())
        for index, firm in enumerate(firms[1:]):
            headers = authorize(firm)
            content = create_summary(firm.name, round_id=round_id).to_bytes()
            driver.run(members.revoke_member, api.MemberName("firm", firm.name))
            if index % 2:
                response = coordinator.http.put(f"/v1/rounds/{round_id}/upload", content=content, headers=headers)
            else:
                response = coordinator.http.get(f"/v1/tables/{version}", headers=headers)
            assert response.status_code == 401
        driver.run(members.set_admin_token, "1" * 64)
        headers = {"authorization": f"Bearer {coordinator.admin.credentials.token}"}
        assert coordinator.http.post(api.RETIRE_MODEL.path, json={"name": "a"}, headers=headers).status_code == 401
