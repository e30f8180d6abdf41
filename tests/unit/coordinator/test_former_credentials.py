"""A revoked or replaced credential has no effect, and no reply reveals the store's address."""

import random
import select
import socket
from contextlib import ExitStack

import httpx
import msgspec
import pytest

from fedrouter.coordinator.admin_client import compute_token_digest
from fedrouter.coordinator.api.application import MAX_REVOCATION_REQUEST_COUNT
from fedrouter.coordinator.backup import back_up_coordinator
from fedrouter.coordinator.enrolment import enrol_members, replace_member_token
from fedrouter.coordinator.settings import initialize_coordinator, load_settings
from fedrouter.coordinator.store import builds, members, review, uploads
from fedrouter.errors import FedRouterError
from fedrouter.formats import admin_messages as api
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.messages import Block, PollReply
from fedrouter.http import transport
from fedrouter.http.poll_reply import decode_poll_reply
from tests.support.cluster import wait_until
from tests.support.coordinator import MODELS, CoordinatorProcess, create_poll, find_free_port, run_coordinator
from tests.support.samples import create_summary, create_table_data


@pytest.fixture
def coordinator(tmp_path):
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        yield coordinator


@pytest.mark.parametrize("seed", range(3))
def test_upload_of_a_revoked_token_is_never_reused(driver, seed):
    """Each firm's token is replaced with or without a grace period, or revoked and issued again."""
    rng, names, digests, upload_rounds = random.Random(seed), "abcd", {}, {}
    reuse_count = invalidation_count = 0

    def issue_digest(name):
        digests[name] = compute_token_digest(str(rng.random()))
        return digests[name]

    driver.add_firms(large=800)
    driver.run(members.add_members, api.NewMembers(tuple(api.NewMember("firm", n, issue_digest(n), 10) for n in names)))
    for _ in range(25):
        driver.upload("large", round_id := driver.open_round())
        for name in names:
            if rng.random() < 0.4:
                content = create_summary(name, round_id=round_id).to_bytes()
                upload = uploads.parse_upload(members.Caller("firm", name, digests[name]), round_id, content, "")
                assert not isinstance(uploads.commit_uploads(driver.store, [upload])[0], FedRouterError)
                upload_rounds[name] = round_id
            action = rng.choice(["revoke", "leak", "rotate", *[None] * 6])
            if action == "revoke":
                driver.run(members.revoke_member, api.MemberName("firm", name))
                driver.run(members.add_members, api.NewMembers((api.NewMember("firm", name, issue_digest(name), 10),)))
            elif action:
                driver.run(
                    members.replace_token, api.NewToken("firm", name, issue_digest(name), 60 * (action == "rotate"))
                )
            if action in ("revoke", "leak"):
                invalidation_count += upload_rounds.pop(name, None) is not None
        driver.seal_round()
        reusable = driver.run(builds.read_build_input, round_id).reusable_uploads
        expected = {name: upload_round for name, upload_round in upload_rounds.items() if upload_round != round_id}
        assert {entry.firm_id: entry.round_id for entry in reusable} == expected
        reuse_count += len(reusable)
        driver.run(builds.publish_round, round_id, create_table_data(), {})
    assert min(reuse_count, invalidation_count) > 5


def test_approved_round_omits_the_upload_of_a_revoked_token(driver):
    driver.add_firms(x=800, y=100)
    driver.run(builds.hold_round, round_id := driver.seal_full_round(), "quality fell", {})
    driver.run(members.revoke_member, api.MemberName("firm", "y"))
    driver.run(members.add_members, api.NewMembers((api.NewMember("firm", "y", "1" * 64, 100),)))
    driver.run(review.approve_round, api.RoundSelector())
    assert driver.run(builds.read_build_input, round_id).uploader_ids == {"x"}


def exchange_blocks(credentials, **blocks):
    """Poll as the node `node` with `blocks`, and return the models that it must then block."""
    with transport.CoordinatorConnection(credentials) as connection:
        poll = create_poll(connection)
        poll = msgspec.structs.replace(poll, node=msgspec.structs.replace(poll.node, blocks=blocks))
        reply = decode_poll_reply(connection.send_request("POST", "/v1/tables/poll", poll))
    blocks = (reply.blocks if isinstance(reply, PollReply) else None) or blocks
    return {name for name, block in blocks.items() if block.is_blocked}


def test_replaced_token_changes_no_block_of_the_current_one(coordinator):
    old = coordinator.admin.add_firm("x", 100)
    assert exchange_blocks(old, a=Block(1, True)) == {"a"}
    coordinator.admin.replace_token(new := coordinator.admin.create_credentials("firm", "x"))
    exchange_blocks(old, a=Block(2, False), b=Block(2, True))
    assert exchange_blocks(new) == {"a"}
    # A node that still has the old token gets its blocks back on an empty disk.
    assert exchange_blocks(old) == {"a", "b"}


def test_reused_name_inherits_no_block(coordinator):
    admin = coordinator.admin
    firms = admin.add_firms({"x": 100, "y": 100})
    for credentials in (firms["x"], firms["y"], admin.add_node("router", "x")):
        exchange_blocks(credentials, a=Block(1, True))
    admin.remove_member("x")
    credentials = admin.add_node("router", "y"), admin.add_firm("x", 100), firms["y"]
    assert [exchange_blocks(entry) for entry in credentials] == [set(), set(), {"a"}]


def test_each_credential_of_a_node_names_its_firm(coordinator, tmp_path):
    admin, first_path, second_path = coordinator.admin, tmp_path / "first.json", tmp_path / "second.json"
    admin.add_firm("x", 100)
    enrol_members(admin, "node", {"router": (first_path, None)})
    enrol_members(admin, "node", {"router": (first_path, None)}, "x")
    replace_member_token(admin, "node", "router", second_path, 60)
    assert [load_credentials(path).get_firm() for path in (first_path, second_path)] == ["x", "x"]


def test_change_log_of_any_size_returns_in_bounded_requests(coordinator, tmp_path, monkeypatch):
    admin, sizes, send_request = coordinator.admin, [], transport.CoordinatorConnection.send_request

    def record_and_send(connection, method, path, body=None, **options):
        sizes.extend([len(msgspec.json.encode(body))] if path == "/v1/changes" else [])
        return send_request(connection, method, path, body, **options)

    monkeypatch.setattr(transport, "CHANGE_BATCH_SIZE", 4000)
    monkeypatch.setattr(transport.CoordinatorConnection, "send_request", record_and_send)
    leaked = admin.add_firm("leaked", 100)
    back_up_coordinator(coordinator.directory, tmp_path / "backup")
    admin.add_firms({f"firm-{index}": 100 for index in range(60)})
    admin.revoke_member("leaked")
    expected = admin.list_firms()
    coordinator.process.kill()
    coordinator.process.wait()
    with run_coordinator(tmp_path / "backup") as restored:
        restored.admin.recover()
        assert (restored.admin.list_firms(), restored.admin.is_token_valid(leaked.token)) == (expected, False)
    assert max(sizes) < 4100


def test_outage_reveals_the_stores_address_to_no_stranger(tmp_path):
    directory, store_port = tmp_path / "coordinator", find_free_port()
    initialize_coordinator(directory, MODELS, [f"http://127.0.0.1:{find_free_port()}"])
    settings = load_settings(directory)
    msgspec.structs.replace(settings, database_url=f"postgresql://user@127.0.0.1:{store_port}/name").save(directory)
    with ExitStack() as stack:
        coordinator = CoordinatorProcess(directory)
        for close in (
            coordinator.process.wait,
            coordinator.process.kill,
            coordinator.http.close,
            coordinator.admin.close,
        ):
            stack.callback(close)
        wait_until(lambda: str(store_port) in coordinator.log_path.read_text())
        for method, path in (("GET", "/v1/federation"), ("GET", "/console"), ("POST", "/v1/revocations")):
            reply = coordinator.http.request(method, path, headers={"authorization": "Bearer x"})
            assert (reply.status_code, "127.0.0.1" in reply.text, "its log" in reply.text) == (503, False, True)


def test_workers_share_the_limit_of_requests_without_a_token(tmp_path):
    def post_revocations():
        return httpx.post(f"{coordinator.url}/v1/revocations", json={}, trust_env=False, timeout=60).status_code

    def stall_until_all_are_refused():
        """A probe can hold a slot while a stalled request arrives, which is then refused and sent again."""
        for connection in select.select(connections, [], [], 0.1)[0]:
            connections.remove(connection)
        while len(connections) < MAX_REVOCATION_REQUEST_COUNT:
            connections.append(stack.enter_context(socket.create_connection(("127.0.0.1", coordinator.port))))
            connections[-1].sendall(b"POST /v1/revocations HTTP/1.1\r\nhost: x\r\ncontent-length: 9\r\n\r\n{")
        return all(post_revocations() == 429 for _ in range(20))

    connections = []
    with run_coordinator(tmp_path / "coordinator", ["--workers=2"]) as coordinator, ExitStack() as stack:
        wait_until(stall_until_all_are_refused)
