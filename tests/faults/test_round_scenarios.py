"""Stalled uploads, the 60% boundary, uploads racing the seal, and a crash at each step of a round."""

import contextlib
import http.client
import itertools
import json
import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import httpx
import msgspec
import pytest

from fedrouter.cluster.processes import poll_until
from fedrouter.errors import ConflictError, RetryLaterError
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.table import decode_table
from tests.faults.federation import DIMENSION, Federation
from tests.faults.processes import create_trigger_environment, step_clocks
from tests.support.cluster import wait_until
from tests.support.sockets import list_readable_sockets

STORES = [pytest.param(False, id="sqlite"), pytest.param(True, id="replicated", marks=pytest.mark.replicated)]


def get_manifest_digests(federation, report):
    return {entry.firm_id: entry.upload_digest for entry in federation.admin.get_manifest(report.round_id).uploads}


def test_stalled_firms_delay_neither_the_others_nor_the_end_of_the_round(create_cluster):
    federation = Federation(create_cluster(router_count=0, dimension=DIMENSION), [500] * 400)
    stalled_firms, other_firms = federation.firms[:80], federation.firms[80:]
    report = federation.admin.open_round(deadline_seconds=30)
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(8) as executor:
        stalled_uploads = [federation.stall_upload(firm, report) for firm in stalled_firms]
        connections = [stack.enter_context(connection) for connection, _ in stalled_uploads]
        receipts = list(executor.map(lambda firm: federation.send_upload(firm, report, retry_seconds=0), other_firms))
        assert federation.admin.get_round().state == "open", "80% coverage must not seal the round"
        outcome = federation.admin.wait_for_round(report.round_id)
        assert (outcome.state, outcome.upload_count, outcome.coverage) == ("published", 320, 0.8)
        assert outcome.sealed_ms >= outcome.deadline_ms
        assert list_readable_sockets(connections, 0) == [], "the round must end while the bodies are still stalled"
        for connection, remainder in stalled_uploads:
            connection.sendall(remainder)
            response = http.client.HTTPResponse(connection)
            response.begin()
            assert (response.status, json.load(response)["error"]["code"]) == (409, "round_closed")
    assert get_manifest_digests(federation, report) == {receipt.firm_id: receipt.upload_digest for receipt in receipts}


def test_exactly_sixty_percent_publishes_and_one_sample_less_is_refused(create_cluster):
    # Firm 0 summarizes 600 samples, and firm 1 never uploads.
    federation = Federation(create_cluster(dimension=DIMENSION), [600, 400])

    def run_round():
        report = federation.admin.open_round()
        firm = federation.firms[0]
        federation.send_upload(firm, report, federation.encode_summary(firm, report, centroid_count=6))
        return federation.admin.close_round()

    published = run_round()
    assert (published.state, published.credited_weight, published.registered_weight) == ("published", 600, 1000)
    federation.wait_until_served(published.table_version)
    # One sample less is registered, and then one more is registered than the upload summarizes.
    for weights, expected_credit in (((599, 401), 599), ((601, 400), 600)):
        for firm, weight in zip(federation.firms, weights, strict=True):
            federation.admin.set_firm_weight(firm.name, weight)
        refused = run_round()
        assert (refused.state, refused.credited_weight, refused.table_version) == ("refused", expected_credit, None)
    assert [record.version for record in federation.admin.list_tables()] == [published.table_version]
    assert federation.get_served_version() == published.table_version


@pytest.mark.parametrize("replicated", STORES)
def test_manifest_equals_the_acknowledged_uploads_that_race_the_seal(create_cluster, replicated):
    cluster = create_cluster(router_count=0, coordinator_count=3, dimension=DIMENSION, replicated=replicated)
    federation = Federation(cluster, [500] * 40)

    def try_upload(firm, report, seed):
        with contextlib.suppress(ConflictError):
            return federation.send_upload(firm, report, federation.encode_summary(firm, report, seed))

    upload_counts = []
    for seal_index in range(5, 60, 10):
        report = federation.admin.open_round()
        # Each firm sends one upload twice and a conflicting one, to any of the coordinators.
        with ThreadPoolExecutor(12) as executor:
            futures = [
                executor.submit(try_upload, firm, report, seed) for firm in federation.firms for seed in (0, 0, 1)
            ]
            futures[seal_index].result()
            federation.admin.close_round()
        receipts = {future.result() for future in futures} - {None}
        digests = sorted((receipt.firm_id, receipt.upload_digest) for receipt in receipts)
        assert digests == sorted(get_manifest_digests(federation, report).items())
        upload_counts.append(len(receipts))
    assert any(0 < count < 40 for count in upload_counts), "no seal came between the uploads"


@pytest.mark.parametrize("replicated", STORES)
@pytest.mark.parametrize(
    "pattern", ["update participants|insert upload_contents|insert routing_tables", "update rounds"]
)
def test_crash_at_each_step_from_accept_to_publish(create_cluster, monkeypatch, tmp_path, replicated, pattern):
    for name, value in create_trigger_environment(tmp_path / "triggers").items():
        monkeypatch.setenv(name, value)
    cluster = create_cluster(router_count=0, coordinator_count=1, dimension=DIMENSION, replicated=replicated)
    federation = Federation(cluster, [600, 400])
    admin, control, firm, name = federation.admin, federation.control, federation.firms[0], "coordinator-0"

    def finish_round(report):
        return federation.send_upload(firm, report), admin.close_round(report.round_id)

    steps, versions = [], []
    for step_index in itertools.count():
        report = admin.open_round()
        control.arm_trigger(name, step_index, signal.SIGKILL, pattern)
        with ThreadPoolExecutor() as executor:
            future = executor.submit(finish_round, report)
            wait_until(lambda future=future: control.get_fired_step(name) or future.done())
            # The outcome is visible to a reader before the last step.
            poll_until(lambda: control.get_fired_step(name), timeout_seconds=3)
            control.disarm_trigger(name)
            if step := control.get_fired_step(name):
                steps.append(step)
                control.kill(name)
                control.start(name)
            receipt, outcome = future.result()
        assert (outcome.state, outcome.upload_count, outcome.credited_weight) == ("published", 1, 600), step
        assert federation.send_upload(firm, report) == receipt, step
        assert get_manifest_digests(federation, report) == {firm.name: receipt.upload_digest}, step
        assert receipt.upload_digest == compute_digest(federation.encode_summary(firm, report))
        versions.insert(0, outcome.table_version)
        assert [record.version for record in admin.list_tables()] == versions, step
        table = decode_table(admin.download_table(outcome.table_version), firm.public_key)[0]
        assert table.arrays.sample_counts[-1].tolist() == [8 * 33] * 3, step
        if step is None:
            break
    for statement, moment in itertools.product(pattern.split("|"), ("before", "before commit", "after commit")):
        assert any(step.startswith(moment) and statement in step for step in steps), steps


@pytest.mark.parametrize("step_index", range(3))
def test_crash_at_each_step_of_a_lease_renewal(create_cluster, monkeypatch, tmp_path, step_index):
    """The build is paused, because only a slow one renews its lease."""
    for name, value in create_trigger_environment(tmp_path / "triggers").items():
        monkeypatch.setenv(name, value)
    federation = Federation(create_cluster(router_count=0, dimension=DIMENSION), [600, 400])
    admin, control, firm, name = federation.admin, federation.control, federation.firms[0], "coordinator-0"
    report = admin.open_round()
    receipt = federation.send_upload(firm, report)
    # The claim of the build is the only transaction with two writes to `rounds`.
    control.arm_trigger(name, 0, signal.SIGSTOP, "after commit of update rounds, update rounds$")
    with ThreadPoolExecutor() as executor:
        future = executor.submit(admin.close_round, report.round_id)
        wait_until(lambda: control.get_fired_step(name))
        control.arm_trigger(name, step_index, signal.SIGKILL, "update rounds")
        # Only the coordinator resumes, so the build process that it has started in advance stays paused.
        assert len(control.pause(name)) > 1
        os.kill(control.get_info(name).pid, signal.SIGCONT)
        step = wait_until(lambda: control.get_fired_step(name))
        assert step == f"{('before', 'before commit of', 'after commit of')[step_index]} update rounds"
        control.kill(name)
        control.start(name)
        outcome = future.result()
    assert (outcome.state, outcome.upload_count, outcome.credited_weight) == ("published", 1, 600)
    assert get_manifest_digests(federation, report) == {firm.name: receipt.upload_digest}
    assert [record.version for record in admin.list_tables()] == [outcome.table_version]


@pytest.mark.parametrize("replicated", STORES)
def test_96_senders_upload_for_400_firms_while_coordinators_fail(create_cluster, replicated):
    """Each upload is sent twice. One coordinator is killed, and uploads that wait for a paused one are hedged."""
    cluster = create_cluster(router_count=0, coordinator_count=3, dimension=256, replicated=replicated)
    federation = Federation(cluster, [500] * 400)
    report, control = federation.admin.open_round(), federation.control
    contents = [federation.encode_summary(firm, report, centroid_count=32) for firm in federation.firms]
    with ThreadPoolExecutor(96) as executor:
        futures = [
            executor.submit(federation.send_upload, firm, report, content)
            for firm, content in zip(federation.firms, contents, strict=True)
            for _ in range(2)
        ]
        futures[50].result()
        control.kill("coordinator-0")
        futures[200].result()
        control.pause("coordinator-1")
        time.sleep(3)
        control.resume("coordinator-1")
    receipts = [future.result() for future in futures]
    assert receipts[::2] == receipts[1::2]
    outcome = federation.admin.wait_for_round(report.round_id)
    assert (outcome.state, outcome.upload_count, outcome.credited_weight) == ("published", 400, 400 * 500)
    expected_digests = {receipt.firm_id: compute_digest(c) for receipt, c in zip(receipts[::2], contents, strict=True)}
    assert get_manifest_digests(federation, report) == expected_digests
    table = decode_table(federation.admin.download_table(outcome.table_version))[0]
    assert table.arrays.sample_counts[-1].tolist() == [400 * 32 * 33] * 3


@pytest.mark.parametrize("replicated", STORES)
def test_coordinator_paused_before_it_commits_a_table(create_cluster, monkeypatch, tmp_path, replicated):
    """The round has one outcome. With PostgreSQL another coordinator takes over; SQLite's lock makes it wait."""
    for name, value in create_trigger_environment(tmp_path / "triggers").items():
        monkeypatch.setenv(name, value)
    federation = Federation(create_cluster(coordinator_count=2, dimension=DIMENSION, replicated=replicated))
    admin, control, names = federation.admin, federation.control, ["coordinator-0", "coordinator-1"]
    report = admin.open_round()
    for name in names:
        control.arm_trigger(name, 0, signal.SIGSTOP, "before commit of .*insert routing_tables")
    for firm in federation.firms:
        federation.send_upload(firm, report)
    paused_name = wait_until(lambda: next(filter(control.get_fired_step, names), None))
    for name in names:
        control.disarm_trigger(name)
    if replicated:
        federation.wait_until_served(admin.wait_for_round(report.round_id, timeout_seconds=90).table_version)
    else:
        assert (admin.get_round().state, federation.get_served_version()) == ("sealed", 0)
    control.resume(paused_name)
    first_version = admin.wait_for_round(report.round_id).table_version
    second_version = federation.publish_round(seed=1)
    assert [record.version for record in admin.list_tables()] == [second_version, first_version]


def count_store_reads(url):
    text = httpx.get(f"{url}/metrics", trust_env=False, timeout=60).text
    return float(re.search(r"^fedrouter_coordinator_snapshot_reads_total (\S+)", text, re.MULTILINE)[1])


def test_forward_clock_step_does_not_seal_the_round(create_cluster, monkeypatch, tmp_path):
    for name, value in create_trigger_environment(tmp_path / "triggers").items():
        monkeypatch.setenv(name, value)
    federation = Federation(create_cluster(coordinator_count=2, router_count=0, dimension=DIMENSION))
    # A coordinator's round timer starts with its second read of the store.
    wait_until(lambda: all(count_store_reads(url) > 3 for url in federation.cluster.coordinator_urls))
    report = federation.admin.open_round()
    with step_clocks(["coordinator-0", "coordinator-1"], 2 * 86400):
        assert not poll_until(lambda: federation.admin.get_round().state != "open", 2)
        for firm in federation.firms:
            federation.send_upload(firm, report)
        assert federation.admin.wait_for_round(report.round_id).state == "published"


def test_paused_coordinator_delays_but_loses_no_write_on_a_shared_sqlite_store(create_cluster, monkeypatch, tmp_path):
    for name, value in create_trigger_environment(tmp_path / "triggers").items():
        monkeypatch.setenv(name, value)
    federation = Federation(create_cluster(coordinator_count=2, router_count=0, dimension=DIMENSION))
    report, control = federation.admin.open_round(), federation.control
    firms = [
        msgspec.structs.replace(federation.firms[0], coordinator_urls=(url,))
        for url in federation.cluster.coordinator_urls
    ]
    content = federation.encode_summary(federation.firms[0], report)
    control.arm_trigger("coordinator-0", 0, signal.SIGSTOP, "before commit of .*insert upload_contents")
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(federation.send_upload, firms[0], report, content)
        wait_until(lambda: control.get_fired_step("coordinator-0"))
        try:
            with pytest.raises(RetryLaterError):
                federation.send_upload(firms[1], report, content, retry_seconds=5)
        finally:
            control.resume("coordinator-0")
    assert federation.send_upload(firms[1], report, content) == future.result()
    assert federation.admin.get_round().upload_count == 1


def test_coordinator_that_starts_with_its_clock_ahead_does_not_seal_the_round(create_cluster, monkeypatch, tmp_path):
    for name, value in create_trigger_environment(tmp_path / "triggers").items():
        monkeypatch.setenv(name, value)
    federation = Federation(create_cluster(router_count=0, dimension=DIMENSION))
    federation.admin.open_round()
    federation.control.kill("coordinator-0")
    with step_clocks(["coordinator-0"], 2 * 86400):
        federation.control.start("coordinator-0")
        assert not poll_until(lambda: federation.admin.get_round().state != "open", 60)


def test_coordinator_that_resumes_with_its_clock_ahead_does_not_shorten_a_new_round(
    create_cluster, monkeypatch, tmp_path
):
    for name, value in create_trigger_environment(tmp_path / "triggers").items():
        monkeypatch.setenv(name, value)
    federation = Federation(create_cluster(coordinator_count=2, router_count=0, dimension=DIMENSION))
    wait_until(lambda: all(count_store_reads(url) > 3 for url in federation.cluster.coordinator_urls))
    with step_clocks(["coordinator-1"], 3600):
        federation.control.pause("coordinator-1")
        try:
            time.sleep(4)
            federation.admin.get_status()  # The client moves to coordinator-0.
            start_time = time.monotonic()
            report = federation.admin.open_round(4)
        finally:
            federation.control.resume("coordinator-1")
        federation.admin.wait_for_round(report.round_id)
    assert time.monotonic() - start_time > 3.9
