"""A batch of requests must give the outcomes that the same requests give one by one."""

import random

import psutil

from fedrouter.coordinator.store import members, uploads
from fedrouter.errors import FedRouterError
from fedrouter.formats.messages import LedgerAdvance, RepeatedUpload
from fedrouter.formats.signatures import compute_digest
from tests.support.cluster import wait_until
from tests.support.coordinator import get_caller, run_coordinator
from tests.support.samples import create_summary


def test_batched_advances_and_statuses_match_a_sequential_model(driver):
    rng, ledgers = random.Random(0), dict.fromkeys("xyz", (0, ""))
    driver.add_firms(**dict.fromkeys(ledgers, 100))
    receipt = driver.upload("y", driver.open_round())
    for _ in range(20):
        advances, expected_codes = [], []
        for name in rng.choices([*ledgers, "unknown"], k=8):
            stored, digest = ledgers.get(name, (0, ""))
            expected, new = max(stored + rng.choice([-1, 0, 0, 1]), 0), max(stored + rng.choice([0, 1, 2]), 1)
            request = LedgerAdvance(expected, new, rng.choice("ab") * 64, receipt if name == "y" else None)
            advances.append((get_caller(name), request))
            is_repeat = (new, request.ledger_digest) == (stored, digest)
            is_valid = is_repeat or (new > expected and (expected == stored or not stored))
            expected_codes.append("unauthorized" if name not in ledgers else None if is_valid else "ledger_conflict")
            if expected_codes[-1] is None:
                ledgers[name] = new, request.ledger_digest
        assert [error and error.code for error in uploads.advance_ledgers(driver.store, advances)] == expected_codes
        callers = [get_caller("unknown"), members.Caller("node", "node", "0" * 64), *map(get_caller, ledgers)]
        refusal, node_status, *statuses = uploads.read_statuses(driver.store, callers)
        assert (refusal.code, node_status.ledger_sequence, node_status.latest_receipt) == ("unauthorized", 0, None)
        assert [(status.ledger_sequence, status.ledger_digest) for status in statuses] == list(ledgers.values())
        assert [status.latest_receipt for status in statuses] == [None, receipt, None]


def test_each_repetition_in_a_batch_gets_its_own_firms_upload(driver):
    driver.add_firms(x=100, y=100, z=100)
    first_id = driver.open_round()
    receipts = {name: driver.upload(name, first_id, seed=ord(name)) for name in "xyz"}
    contents = {
        name: create_summary(name, seed=ord(name), round_id=7, ledger_sequence=2, latest_receipt=receipt).to_bytes()
        for name, receipt in receipts.items()
    }
    repetitions = [
        uploads.Repetition(name, 7, RepeatedUpload(2, receipts[owner], compute_digest(contents[owner])))
        for name, owner in ("xx", "zy", "yy")
    ]
    first, refusal, second = uploads.repeat_uploads(driver.store, repetitions)
    assert (first, second) == (contents["x"], contents["y"])
    assert isinstance(refusal, FedRouterError) and refusal.code == "upload_missing"


def test_one_process_builds_successive_rounds_and_a_dead_one_is_replaced(tmp_path):
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        firms, server = [coordinator.admin.add_firm("x", 100)], psutil.Process(coordinator.process.pid)

        def publish_round(build_count):
            assert coordinator.run_round(firms).state == "published"
            wait_until(lambda: coordinator.log_path.read_text().count("build_finished") == build_count)
            return server.children()

        (worker,) = publish_round(1)
        assert publish_round(2) == [worker]
        worker.kill()
        wait_until(lambda: not worker.is_running())
        assert publish_round(3) != [worker]
        assert "build_attempt_failed" not in coordinator.log_path.read_text()
