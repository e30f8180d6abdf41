"""Replacing a key, a token or the embedder of a running federation, without a failed decision."""

import contextlib
import dataclasses
import json
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import fedrouter
from fedrouter.errors import AuthenticationError, ConflictError, FedRouterError
from fedrouter.formats.admin_messages import NewEmbeddingSpace
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.messages import FederationStatus
from fedrouter.formats.proofs import TableProof
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.summary import Summary
from fedrouter.http.transport import CoordinatorConnection
from tests.faults.federation import DIMENSION, Federation
from tests.support.cluster import run_command, wait_until
from tests.support.coordinator import create_poll
from tests.support.embedder import get_test_model_directory, get_test_spec

QUERY = np.ones(DIMENSION)


def run_admin(federation, *arguments):
    result = run_command("admin", "--credentials", federation.cluster.admin_credentials, *arguments, "--json")
    return json.loads(result.stdout)


@contextlib.contextmanager
def keep_routing(route):
    """Call `route` throughout the block, and fail if any call does."""
    stop_event = threading.Event()

    def route_until_stopped():
        while not stop_event.wait(0.005):
            route()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(route_until_stopped)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


def test_signing_key_is_rotated_and_old_decisions_replay(create_cluster, tmp_path):
    federation = Federation(create_cluster(dimension=DIMENSION, router_count=0, coordinator_count=2))
    directory, firm = Path(federation.cluster.admin_credentials).parent, federation.firms[0]
    leaked_key = (directory / "signing.key").read_text().strip()
    federation.publish_round()
    with fedrouter.Router(firm, tmp_path / "node") as router, keep_routing(lambda: router.route(QUERY)):
        old_decision = router.route(QUERY)
        for _ in range(2):
            run_command("coordinator", "rotate-key", "--directory", directory)
        version = federation.publish_round(seed=1)
        wait_until(lambda: router.table.version == version)
    report = federation.admin.open_round()
    federation.send_upload(firm, report).verify(firm.public_key)
    with CoordinatorConnection(firm) as connection:
        forged_proof = TableProof(2 * version, "0" * 64).sign(leaked_key)
        connection.send_request("POST", "/v1/tables/poll", create_poll(connection, "node", forged_proof))
    status = federation.admin.get_status()
    assert (status.key_rotation_count, status.restore_alarm) == (2, None)
    run_admin(federation, "node", "add", "new", "--output", tmp_path / "new.json")
    assert load_credentials(tmp_path / "new.json").key_chain
    arguments = "--credentials", tmp_path / "new.json", "--data-directory", tmp_path / "node", "--json"
    run_command("audit", "replay", *arguments)
    explanation = json.loads(run_command("audit", "explain", old_decision.decision_id, *arguments).stdout)
    assert explanation["table_version"] == old_decision.table_version


def test_nodes_stay_current_while_their_firms_token_is_replaced(create_cluster, tmp_path):
    federation = Federation(create_cluster(dimension=DIMENSION, router_count=0))
    admin, old = federation.admin, federation.firms[0]
    old.save(tmp_path / "firm.json")
    federation.publish_round()

    def list_nodes():
        return sorted((node.firm, node.state, node.token_expires_ms is not None) for node in admin.list_nodes())

    def change_price(factor, *routers):
        version = admin.set_model_price("small", factor).table_version
        wait_until(lambda: all(router.table.version == version for router in routers))

    with (
        fedrouter.Router(tmp_path / "firm.json", tmp_path / "updated") as updated,
        fedrouter.Router(old, tmp_path / "outdated") as outdated,
        keep_routing(lambda: (updated.route(QUERY), outdated.route(QUERY))),
    ):
        run_admin(federation, "firm", "replace-token", old.name, "--output", tmp_path / "new.json")
        change_price(2, updated, outdated)
        wait_until(lambda: list_nodes() == [(old.name, "current", True)] * 2)
        report = admin.open_round()
        with pytest.raises(AuthenticationError, match="replaced"):
            federation.send_upload(old, report)
        federation.send_upload(load_credentials(tmp_path / "new.json"), report, federation.encode_summary(old, report))
        shutil.copy(tmp_path / "new.json", tmp_path / "firm.json")
        change_price(3, updated, outdated)
        wait_until(lambda: list_nodes() == [(old.name, "current", False), (old.name, "current", True)])
        admin.revoke_member(old.name)
        admin.add_firm(old.name, 10).save(tmp_path / "firm.json")
        change_price(4, updated)
        wait_until(lambda: list_nodes() == [(old.name, "current", False), (old.name, "refused", False)])
        wait_until(lambda: (updated.get_sync_state(), outdated.get_sync_state()) == ("current", "refused"))
        refusal_time = time.monotonic()

        def has_polled_since_the_refusal():
            elapsed_seconds = time.monotonic() - refusal_time
            return any(
                node.state == "refused" and node.poll_age_seconds < elapsed_seconds for node in admin.list_nodes()
            )

        wait_until(has_polled_since_the_refusal)


def test_embedder_is_changed_under_text_traffic(create_cluster, tmp_path):
    federation = Federation(
        create_cluster(embedder=str(get_test_model_directory()), dimension=DIMENSION, router_count=0)
    )
    admin, specs = federation.admin, [get_test_spec(DIMENSION, seed) for seed in (0, 1)]

    def publish_round(spec):
        report = admin.open_round()
        for firm in federation.firms:
            summary = Summary.from_bytes(federation.encode_summary(firm, report))
            federation.send_upload(
                firm, report, dataclasses.replace(summary, embedding_space=spec.embedding_space).to_bytes()
            )
        return admin.close_round().table_version

    publish_round(specs[0])
    with (
        fedrouter.Router(federation.firms[0], tmp_path / "node") as router,
        keep_routing(lambda: router.route_text("Is this clause valid?")),
    ):
        run_admin(federation, "set-embedder", get_test_model_directory(1), "--dimension", DIMENSION)
        version = admin.retire_model("small").table_version
        wait_until(lambda: router.table.version == version)
        assert router.table.header.embedder == specs[0]
        version = publish_round(specs[1])
        wait_until(lambda: router.route_text("Is this clause valid?").table_version == version)
        assert router.table.header.embedder == specs[1]
    with CoordinatorConnection(federation.firms[0]) as connection:
        assert connection.fetch_json("GET", "/v1/federation", FederationStatus).embedder == specs[1]
        assert all(compute_digest(connection.fetch_file(file.digest)) == file.digest for file in specs[1].files)
    with pytest.raises(FedRouterError, match="embedding_space"):
        publish_round(specs[0])
    with pytest.raises(ConflictError, match="close it first"):
        admin.change_embedder(NewEmbeddingSpace(specs[0].embedding_space, specs[0]))
