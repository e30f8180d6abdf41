"""Contract of uploads, ledgers and members, on every dialect."""

import threading
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from fedrouter.coordinator.store import federation, members, nodes, retention, rounds, uploads
from fedrouter.errors import (
    AuthenticationError,
    AuthorizationError,
    ConflictError,
    EmbeddingSpaceError,
    FedRouterError,
    InvalidSummaryError,
    NotFoundError,
    SignatureError,
)
from fedrouter.formats import admin_messages as api
from fedrouter.formats.messages import LedgerAdvance
from fedrouter.formats.proofs import Receipt
from tests.support.coordinator import get_caller


@pytest.fixture
def round_id(driver):
    driver.add_firms(x=600, y=400)
    return driver.open_round()


def get_error_code(function, *arguments, **keywords):
    with pytest.raises(FedRouterError) as error:
        function(*arguments, **keywords)
    return error.value.code


def test_retry_returns_the_same_receipt_even_after_the_next_round_opens(driver, round_id):
    receipt = driver.upload("x", round_id)
    receipt.verify(driver.public_key)
    assert driver.upload("x", round_id) == receipt
    driver.run(rounds.cancel_round, api.RoundSelector())
    next_round_id = driver.open_round()
    assert driver.upload("x", round_id) == receipt
    assert driver.read_status(get_caller("x")).latest_receipt == receipt
    assert (driver.get_round(round_id).credited_weight, driver.get_round(next_round_id).upload_count) == (600, 0)


def test_other_bytes_conflict_and_leave_the_first_upload(driver, round_id):
    receipt = driver.upload("x", round_id)
    assert get_error_code(driver.upload, "x", round_id, seed=1) == "upload_conflict"
    assert driver.run(rounds.get_manifest, api.RoundSelector()).uploads[0].upload_digest == receipt.upload_digest


def test_late_upload_enters_neither_its_round_nor_the_next(driver, round_id):
    driver.seal_round()
    next_round_id = driver.open_round()
    assert get_error_code(driver.upload, "x", round_id) == "round_closed"
    assert driver.get_round(round_id).upload_count == driver.get_round(next_round_id).upload_count == 0
    assert driver.upload("x", next_round_id).round_id == next_round_id


def test_one_batch_judges_each_upload_separately(driver, round_id):
    first, other = (driver.create_upload("x", round_id, seed=seed) for seed in (0, 1))
    batch = [first, other, driver.create_upload("y", round_id, dimension=8), first, driver.create_upload("y", round_id)]
    outcomes = uploads.commit_uploads(driver.store, batch)
    assert list(map(type, outcomes)) == [Receipt, ConflictError, EmbeddingSpaceError, Receipt, Receipt]
    assert outcomes[0] == outcomes[3]
    assert driver.get_round().credited_weight == 1000


@pytest.mark.parametrize(
    ("settings", "error_class"),
    [
        ({"dimension": 128}, EmbeddingSpaceError),
        ({"models": ("a", "other")}, InvalidSummaryError),
        ({"ledger_sequence": 1}, ConflictError),
        ({"latest_receipt": Receipt(1, "x", "0" * 64, 1, bytes(64))}, SignatureError),
        ({"latest_receipt": Receipt(1, "y", "0" * 64, 1, bytes(64))}, AuthorizationError),
    ],
)
def test_bad_upload_changes_nothing(driver, round_id, settings, error_class):
    status = driver.run(federation.get_status, api.Request())
    with pytest.raises(error_class):
        driver.upload("x", round_id, **settings)
    assert driver.run(federation.get_status, api.Request()) == status
    assert driver.list_stored_uploads(round_id, "x") == []
    assert driver.upload("x", round_id).credited_weight == 600


def test_raised_floor_applies_from_the_next_round(driver, round_id):
    change = api.SettingsChange(min_centroid_size=101)
    assert get_error_code(driver.run, federation.change_settings, change) == "round_unfinished"
    driver.seal_round()
    driver.run(federation.change_settings, change)
    with pytest.raises(InvalidSummaryError, match="expected 101"):
        driver.upload("x", driver.open_round())


def test_racing_coordinators_acknowledge_exactly_the_manifest(driver, open_driver):
    names = [f"f{index}" for index in range(24)]
    driver.add_firms(**dict.fromkeys(names, 100))
    round_id, drivers = driver.open_round(), [driver, open_driver(driver.directory)]
    attempts = [(drivers[seed % 2], name, seed // 2) for name in names for seed in range(4)]
    is_half_done = threading.Event()

    def upload(index):
        target, name, seed = attempts[index]
        if index == len(attempts) // 2:
            is_half_done.set()
        try:
            return target.upload(name, round_id, seed=seed)
        except ConflictError:
            return None

    with ThreadPoolExecutor(6) as executor:
        results = executor.map(upload, range(len(attempts)))
        is_half_done.wait()
        sealed_report = driver.seal_round()
        acknowledged = {(receipt.firm_id, receipt.upload_digest) for receipt in results if receipt}
    manifest = driver.run(rounds.get_manifest, api.RoundSelector())
    assert acknowledged == {(entry.firm_id, entry.upload_digest) for entry in manifest.uploads}
    assert len(acknowledged) == sealed_report.upload_count == len(driver.list_stored_uploads(round_id, *names)) > 0


def test_ledger_is_a_compare_and_set(driver, round_id):
    def advance(expected, new, digest="a"):
        return driver.advance_ledger(get_caller("x"), LedgerAdvance(expected, new, digest * 64))

    advance(0, 1)
    advance(0, 1)
    for arguments in ((0, 1, "b"), (0, 2), (1, 1, "b"), (2, 3)):
        assert get_error_code(advance, *arguments) == "ledger_conflict"
    advance(1, 5)
    assert get_error_code(driver.upload, "x", round_id, ledger_sequence=1) == "ledger_conflict"
    assert driver.upload("x", round_id, ledger_sequence=5).firm_id == "x"


def test_enrolment_is_all_or_nothing(driver):
    driver.add_firms(x=1)
    entries = (api.NewMember("firm", "new", "1" * 64, 5), api.NewMember("firm", "x", "2" * 64, 5))
    with pytest.raises(ConflictError, match="already enrolled"):
        driver.run(members.add_members, api.NewMembers(entries))
    assert driver.run(members.list_firms, api.Request()) == [api.Member("x", "active", 1, None)]
    assert driver.add_firms(x=7, y=1) == api.Enrolment(added_count=1, existing_count=1)
    assert driver.run(members.list_firms, api.Request())[0].sample_weight == 7


def test_revoked_firm_keeps_its_credit_and_its_ledger(driver, round_id):
    driver.advance_ledger(get_caller("x"), LedgerAdvance(0, 3, "a" * 64))
    driver.upload("x", round_id, ledger_sequence=3)
    driver.run(members.revoke_member, api.MemberName("firm", "x"))
    with pytest.raises(AuthenticationError):
        driver.upload("x", round_id, ledger_sequence=3)
    with pytest.raises(ConflictError, match="revoked"):
        driver.add_firms(x=600)
    driver.run(members.add_members, api.NewMembers((api.NewMember("firm", "x", "1" * 64, 600),)))
    assert driver.read_status(members.Caller("firm", "x", "1" * 64)).ledger_sequence == 3
    assert driver.seal_round().state == "sealed"


def test_removal_waits_for_the_round_and_keeps_the_manifest(driver, round_id):
    driver.upload("x", round_id)
    driver.upload("y", round_id)
    with pytest.raises(ConflictError, match="unfinished"):
        driver.run(members.remove_member, api.MemberName("firm", "x"))
    assert driver.run(members.list_firms, api.Request())[0].state == "active"
    driver.run(rounds.cancel_round, api.RoundSelector())
    driver.run(members.remove_member, api.MemberName("firm", "x"))
    assert driver.list_stored_uploads(round_id, "x", "y") == ["y"]
    assert len(driver.run(rounds.get_manifest, api.RoundSelector()).uploads) == 2
    assert [firm.name for firm in driver.run(members.list_firms, api.Request())] == ["y"]
    with pytest.raises(NotFoundError):
        driver.run(members.set_weight, api.WeightChange("x", 1))


def test_retention_deletes_old_uploads_only(driver):
    driver.add_firms(x=100)
    driver.run(federation.change_settings, api.SettingsChange(retained_round_count=1))
    round_ids = [driver.publish_round().round_id for _ in range(3)] + [driver.seal_full_round()]
    receipt = driver.upload("x", round_ids[0])
    assert [driver.run(retention.delete_expired_uploads) for _ in range(2)] == [2, 0]
    assert [driver.list_stored_uploads(round_id, "x") for round_id in round_ids] == [[], [], ["x"], ["x"]]
    assert driver.upload("x", round_ids[0]) == receipt
    assert len(driver.list_tables()) == 3


def test_admin_request_takes_effect_once(driver):
    driver.add_firms(x=100)
    replies = [driver.store.run_once("request", rounds.open_round, api.NewRound())]
    driver.seal_round()
    replies.append(driver.store.run_once("request", rounds.open_round, api.NewRound()))
    assert replies[0] == replies[1]
    assert [entry.round_id for entry in driver.run(rounds.list_rounds, api.Page())] == [
        msgspec.json.decode(replies[0])["round_id"]
    ]


def test_request_ids_survive_a_clock_step_and_expire_later(driver, round_id, monkeypatch):
    def count_rounds(request_id):
        return len(msgspec.json.decode(driver.store.run_once(request_id, rounds.list_rounds, api.Page())))

    assert count_rounds("first") == 1
    driver.seal_round()
    driver.now_ms += 10 * 86_400_000
    driver.open_round()
    assert (count_rounds("second"), count_rounds("first")) == (2, 1)
    monkeypatch.setattr("fedrouter.coordinator.store.transactions.MIN_RETAINED_REQUEST_COUNT", 0)
    assert (count_rounds("third"), count_rounds("first")) == (2, 2)


def test_rejected_admin_request_stays_rejected(driver, round_id):
    for _ in range(2):
        assert get_error_code(driver.store.run_once, "request", rounds.open_round, api.NewRound()) == "round_unfinished"
        driver.seal_round()
    assert driver.get_round().round_id == round_id


def test_node_inventory_keeps_the_latest_poll(driver):
    driver.add_firms(x=100)
    driver.run(
        nodes.record_polls, [nodes.NodePoll("x", "expired", "id", get_caller("x").token_digest, None, driver.now_ms)]
    )
    driver.advance_time(nodes.NODE_RETENTION_MS + 1)
    old, new, now_ms = driver.publish_round().version, driver.publish_round().version, driver.now_ms
    for name, version, time_ms in [
        ("a", new, now_ms),
        ("b", old, now_ms),
        ("c", None, now_ms - 200_000),
        ("a", old, now_ms - 1),
    ]:
        driver.run(
            nodes.record_polls, [nodes.NodePoll("x", name, "id", get_caller("x").token_digest, version, time_ms)]
        )
    driver.run(nodes.delete_expired_nodes)
    assert [node.state for node in driver.run(nodes.list_nodes, api.Request())] == ["current", "lagging", "silent"]


def test_node_with_a_revoked_token_is_refused_until_it_stops_polling(driver):
    def list_states():
        return [node.state for node in driver.run(nodes.list_nodes, api.Request())]

    driver.add_firms(x=100)
    digest = get_caller("x").token_digest
    for name, age_ms in (("running", 0), ("stopped", 2 * nodes.SILENCE_MS)):
        driver.run(nodes.record_polls, [nodes.NodePoll("x", name, name, digest, None, driver.now_ms - age_ms)])
    driver.run(members.revoke_member, api.MemberName("firm", "x"))
    assert list_states() == ["refused", "silent"]
    driver.now_ms += 2 * nodes.SILENCE_MS
    assert list_states() == ["silent", "silent"]
    driver.run(nodes.record_polls, [], {(digest, "running"): driver.now_ms})
    assert list_states() == ["refused", "silent"]
    driver.run(nodes.record_polls, [], {(digest, ""): driver.now_ms})
    assert list_states() == ["refused", "silent"]


def test_polls_from_a_clock_that_was_ahead_do_not_freeze_the_node_list(driver):
    driver.add_firms(x=100)
    digest, now_ms = get_caller("x").token_digest, driver.now_ms
    for name, time_ms in (("running", now_ms + 86_400_000), ("stopped", now_ms + 86_400_000), ("running", now_ms)):
        driver.now_ms = time_ms
        driver.run(nodes.record_polls, [nodes.NodePoll("x", name, name, digest, None, time_ms)])
    assert [node.state for node in driver.run(nodes.list_nodes, api.Request())] == ["waiting", "silent"]
    assert driver.run(nodes.begin_catch_up, 25_000) == now_ms
