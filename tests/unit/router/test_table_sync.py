"""P2 and P4: the served version never falls, and a running or restarted node does not need the coordinator."""

import errno
import multiprocessing
import shutil
import signal
import threading
import time
from pathlib import Path

import msgspec
import pytest

from fedrouter.errors import AuthenticationError, FedRouterError, InvalidInputError, RetryLaterError
from fedrouter.formats import floors
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.signatures import generate_private_key, generate_successor_key, get_key_chain
from fedrouter.formats.table import TableData
from fedrouter.http.server.messages import encode_error_reply
from fedrouter.router.state import table_store, table_sync
from fedrouter.router.state.shared_state import ACTIVE_VERSION, LAST_CONTACT_MS, REFUSED_MS, SharedState
from tests.support.cluster import wait_until
from tests.support.routing import RouterProcess, create_embeddings, fail_writing
from tests.support.samples import create_table_data

EMBEDDING = create_embeddings(1)[0]


@pytest.fixture(autouse=True)
def shorten_retry_interval(monkeypatch):
    monkeypatch.setattr(table_sync, "_RETRY_SECONDS", 0.05)


def get_version(router):
    """Return None if the node has no table. A refusal for a stalled disk says nothing of that, so it is repeated."""

    def try_route():
        try:
            return [router.route(EMBEDDING).table_version]
        except RetryLaterError as error:
            return [] if error.code == "audit_failed" else [None]

    return wait_until(try_route)[0]


def serve_version(publisher, open_router, version):
    publisher.publish_table(version)
    with open_router() as router:
        wait_until(lambda: get_version(router) == version)


def damage_table_copy(tmp_path):
    next(tmp_path.glob("floor/*.table")).write_bytes(b"damaged")


def assert_version_stays(publisher, router, expected_version):
    publisher.wait_for_polls(3)
    assert get_version(router) == expected_version


def test_node_without_a_table_asks_to_retry(open_router):
    with pytest.raises(RetryLaterError, match=r"no table within timeout_seconds=0\.1"):
        open_router(timeout_seconds=0.1)


def test_running_node_follows_new_tables_and_outlives_the_coordinator(publisher, open_router):
    publisher.publish_table(5)
    router = open_router()
    publisher.publish_table(6, models=("a", "b", "c", "d"))
    wait_until(lambda: get_version(router) == 6)
    publisher.set_available(False)
    assert_version_stays(publisher, router, 6)
    assert router.table.models == ("a", "b", "c", "d")


def test_restart_during_an_outage_resumes(publisher, open_router):
    serve_version(publisher, open_router, 5)
    publisher.set_available(False)
    assert get_version(open_router()) == 5


def test_reboot_during_an_outage_waits_for_the_coordinator(publisher, open_router, tmp_path):
    serve_version(publisher, open_router, 5)
    shutil.rmtree(tmp_path / "floor")
    publisher.set_available(False)
    router = open_router(timeout_seconds=0)
    assert_version_stays(publisher, router, None)
    publisher.set_available(True)
    wait_until(lambda: get_version(router) == 5)


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_restored_data_directory_never_serves_its_old_table(publisher, open_router, tmp_path, is_rebooted):
    serve_version(publisher, open_router, 5)
    shutil.copytree(tmp_path / "data", tmp_path / "backup")
    serve_version(publisher, open_router, 6)
    shutil.rmtree(tmp_path / "data")
    (tmp_path / "backup").rename(tmp_path / "data")
    if is_rebooted:
        shutil.rmtree(tmp_path / "floor")
    else:
        next(tmp_path.glob("floor/*.table")).write_bytes(publisher.tables[5].to_bytes())
    publisher.set_available(False)
    router = open_router(timeout_seconds=0)
    assert_version_stays(publisher, router, None)
    publisher.set_available(True)
    assert wait_until(lambda: get_version(router)) == 6


@pytest.mark.parametrize("damaged_floors", [(), ("data",), ("floor",), ("data", "floor")])
def test_truncated_newest_table_never_falls_back(publisher, open_router, tmp_path, damaged_floors):
    serve_version(publisher, open_router, 5)
    serve_version(publisher, open_router, 6)
    path = tmp_path / "data/tables/6.table"
    path.write_bytes(path.read_bytes()[:1000])
    damage_table_copy(tmp_path)
    for name in damaged_floors:
        next((tmp_path / name).glob("floor*.json")).write_text("{")
    publisher.publish_bytes(5, publisher.tables[5].to_bytes())
    router = open_router(timeout_seconds=0)
    assert_version_stays(publisher, router, None)
    publisher.publish_bytes(6, publisher.tables[6].to_bytes())
    assert wait_until(lambda: get_version(router)) == 6


def test_node_with_an_empty_disk_shows_its_floor_to_a_restored_coordinator(publisher, open_router, tmp_path):
    serve_version(publisher, open_router, 6)
    shutil.rmtree(tmp_path / "data")
    damage_table_copy(tmp_path)
    publisher.publish_table(5)
    router = open_router(timeout_seconds=0)
    publisher.wait_for_polls(3)
    publisher.polls.clear()
    assert_version_stays(publisher, router, None)
    assert {poll.served_table and poll.served_table.version for poll in publisher.polls} == {None, 6}


@pytest.mark.parametrize("kind", ["forged", "unsigned", "corrupt", "older", "garbage"])
def test_bad_table_is_refused(publisher, open_router, tmp_path, kind):
    publisher.publish_table(5)
    router = open_router()
    content = create_table_data(6).to_bytes(publisher.private_key)
    contents = {
        "forged": create_table_data(6).to_bytes(generate_private_key()),
        "unsigned": create_table_data(6).to_bytes(),
        "corrupt": content[:5000] + bytes([content[5000] ^ 1]) + content[5001:],
        "older": create_table_data(4).to_bytes(publisher.private_key),
        "garbage": b"<html>",
    }
    publisher.publish_bytes(6, contents[kind])
    assert_version_stays(publisher, router, 5)
    assert [path.name for path in (tmp_path / "data/tables").iterdir()] == ["5.table"]
    publisher.publish_table(7)
    wait_until(lambda: get_version(router) == 7)


@pytest.mark.parametrize("module", [table_store, floors])
def test_full_disk_delays_a_table_but_never_lowers_the_version(publisher, open_router, monkeypatch, module):
    def fail_write(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    publisher.publish_table(5)
    with monkeypatch.context() as patch:
        with open_router() as router:
            patch.setattr(module, "write_file_atomically", fail_write)
            publisher.publish_table(6)
            assert_version_stays(publisher, router, 5)
        router = open_router()
        assert_version_stays(publisher, router, 5)
    wait_until(lambda: get_version(router) == 6)


def test_full_disk_does_not_keep_a_retired_model_in_use(publisher, open_router, monkeypatch):
    def get_models(router):
        decision = router.route(EMBEDDING)
        return decision.table_version, {decision.model, *decision.fallback_models}

    publisher.publish_table(5, models=("a", "b", "c"))
    with monkeypatch.context() as patch:
        with open_router() as router:
            assert get_models(router) == (5, {"a", "b", "c"})
            patch.setattr(table_store, "write_file_atomically", fail_writing)
            publisher.publish_table(6, models=("a", "c"))
            wait_until(lambda: get_models(router) == (5, {"a", "c"}), timeout_seconds=20)
        publisher.set_available(False)
        router = open_router()
        assert get_models(router) == (5, {"a", "c"})
    publisher.publish_table(7, models=("c", "a", "b"))
    publisher.set_available(True)
    wait_until(lambda: get_models(router) == (7, {"a", "b", "c"}))


@pytest.mark.parametrize("is_emptied", [False, True])
def test_lost_table_is_replaced_by_its_copy_during_an_outage(publisher, open_router, tmp_path, is_emptied):
    serve_version(publisher, open_router, 5)
    serve_version(publisher, open_router, 6)
    publisher.set_available(False)
    shutil.rmtree(tmp_path / "data") if is_emptied else (tmp_path / "data/tables/6.table").write_bytes(b"damaged")
    assert get_version(open_router(timeout_seconds=20)) == 6


def restore_directories(tmp_path, is_in_place=False):
    for name in ("data", "floor"):
        if is_in_place:
            with next((tmp_path / name).glob("*state")).open("r+b") as file:
                file.write((tmp_path / f"{name}.backup" / Path(file.name).name).read_bytes())
        else:
            (tmp_path / name).rename(tmp_path / f"{name}.replaced")
            (tmp_path / f"{name}.backup").rename(tmp_path / name)


@pytest.fixture
def backed_up_router(publisher, open_router, tmp_path):
    """A node at version 6 without a coordinator. Both of its directories have a backup at version 5."""
    serve_version(publisher, open_router, 5)
    for name in ("data", "floor"):
        shutil.copytree(tmp_path / name, tmp_path / f"{name}.backup")
    publisher.publish_table(6)
    router = open_router()
    wait_until(lambda: get_version(router) == 6)
    publisher.set_available(False)
    return router


def revert_to_snapshot(tmp_path):
    """Overwriting keeps the inodes, as a snapshot of the file system does."""
    (tmp_path / "data/tables/6.table").unlink()
    for name in ("data", "floor"):
        shutil.copytree(tmp_path / f"{name}.backup", tmp_path / name, dirs_exist_ok=True)


@pytest.mark.parametrize("restore_backup", [restore_directories, revert_to_snapshot])
def test_backup_of_both_directories_confirms_nothing(
    publisher, open_router, backed_up_router, tmp_path, restore_backup
):
    backed_up_router.close()
    restore_backup(tmp_path)
    for _ in range(2):
        with open_router(timeout_seconds=0) as router:
            assert_version_stays(publisher, router, None)
    publisher.set_available(True)
    assert get_version(open_router()) == 6


@pytest.mark.parametrize("is_damaged", [False, True])
def test_third_floor_applies_without_the_second(publisher, open_router, backed_up_router, tmp_path, is_damaged):
    backed_up_router.close()
    revert_to_snapshot(tmp_path)
    next(tmp_path.glob("floor/*.json")).write_text("{") if is_damaged else shutil.rmtree(tmp_path / "floor")
    publisher.publish_bytes(5, publisher.tables[5].to_bytes())
    publisher.set_available(True)
    assert_version_stays(publisher, router := open_router(timeout_seconds=0), None)
    publisher.publish_bytes(6, publisher.tables[6].to_bytes())
    assert wait_until(lambda: get_version(router)) == 6


def test_node_with_the_same_paths_and_another_name_resumes(open_router, backed_up_router, tmp_path):
    """Containers can share /dev/shm, and mount their own volumes at the same paths."""
    backed_up_router.close()
    revert_to_snapshot(tmp_path)
    assert get_version(open_router(name="other-container")) == 5


@pytest.mark.parametrize("is_in_place", [False, True])
def test_node_stays_whole_when_both_directories_are_restored(open_router, backed_up_router, tmp_path, is_in_place):
    with backed_up_router._member.follower._mutex:  # The node would create a directory that is missing for a moment.
        restore_directories(tmp_path, is_in_place)
    if is_in_place:
        backed_up_router._member.state.repair_words()
    assert get_version(second := open_router(timeout_seconds=20)) == 6
    backed_up_router._member.state.set_word(ACTIVE_VERSION, 7)
    assert second._member.state.get_word(ACTIVE_VERSION) == 7


def test_deleted_files_are_repaired_under_a_running_node(publisher, open_router, tmp_path):
    publisher.publish_table(5)
    open_router()
    publisher.set_available(False)
    # In one step, because the node would repair the directory during a recursive deletion.
    (tmp_path / "floor").rename(tmp_path / "deleted")
    (tmp_path / "data/tables/5.table").write_bytes(b"damaged")
    wait_until(lambda: list((tmp_path / "floor").glob("floor-*.json")))
    assert get_version(open_router()) == 5


@pytest.mark.parametrize("directory_name", ["data", "floor"])
def test_router_that_starts_after_a_directory_was_replaced_joins_the_running_node(
    publisher, open_router, tmp_path, directory_name
):
    publisher.publish_table(5)
    first = open_router(name="first")
    shutil.copytree(tmp_path / directory_name, tmp_path / "backup")
    (tmp_path / directory_name).rename(tmp_path / "replaced")
    (tmp_path / "backup").rename(tmp_path / directory_name)
    second = open_router(name="second")
    publisher.publish_table(6)
    wait_until(lambda: get_version(first) == 6)
    assert get_version(second) == 6
    publisher.wait_for_polls(4)
    assert {poll.node_name for poll in publisher.polls} == {"first"}
    first.close()
    publisher.publish_table(7)
    wait_until(lambda: get_version(second) == 7)


def test_routers_of_one_directory_share_the_version_and_hand_over_the_sync(publisher, open_router):
    publisher.publish_table(5)
    first, second = open_router(), open_router()
    publisher.publish_table(6)
    wait_until(lambda: get_version(first) == 6)
    assert get_version(second) == 6
    first.close()
    publisher.publish_table(7)
    wait_until(lambda: get_version(second) == 7)
    with pytest.raises(FedRouterError, match="closed"):
        first.route(EMBEDDING)


def test_router_follows_new_tables_while_another_of_its_directory_is_paused(publisher, open_router):
    publisher.publish_table(5)
    first, second = open_router(), open_router()
    with first._member.follower._mutex:
        publisher.publish_table(6)
        wait_until(lambda: get_version(second) == 6, timeout_seconds=20)


def test_forked_child_has_its_own_decision_ids(publisher, open_router):
    publisher.publish_table(5)
    router = open_router()
    router.route(EMBEDDING)
    context = multiprocessing.get_context("fork")
    queue = context.Queue()
    child = context.Process(target=lambda: queue.put(router.route(EMBEDDING).decision_id))
    child.start()
    assert queue.get(timeout=60).split("-")[0] != router.route(EMBEDDING).decision_id.split("-")[0]
    child.join()


def test_floor_directory_inside_the_data_directory_is_refused(open_router, tmp_path):
    with pytest.raises(InvalidInputError, match="inside the data directory"):
        open_router(floor_directory=tmp_path / "data/floor")


def test_superseded_signing_key_is_refused_also_after_a_restart(publisher, open_router):
    leaked_key = publisher.private_key

    def publish_table(version, private_key):
        data = create_table_data(version)
        header = msgspec.structs.replace(data.header, key_chain=get_key_chain(private_key))
        publisher.publish_bytes(version, TableData(header, data.arrays).to_bytes(private_key))

    publish_table(5, generate_successor_key(leaked_key))
    open_router().close()
    router = open_router()
    for private_key in (leaked_key, generate_successor_key(generate_successor_key(leaked_key))):
        publish_table(6, private_key)
        assert_version_stays(publisher, router, 5)


@pytest.mark.parametrize(("index", "status"), [(LAST_CONTACT_MS, 401), (REFUSED_MS, 204)])
def test_sync_state_follows_the_latest_poll_after_the_clock_is_set_back(
    publisher, open_router, monkeypatch, index, status
):
    def run_polls(status):
        body = encode_error_reply(AuthenticationError("revoked")).partition(b"\r\n\r\n")[2] if status == 401 else b""
        monkeypatch.setattr(publisher, "_answer_poll", lambda poll: publisher.polls.append(poll) or (status, body))
        publisher.wait_for_polls(3)

    publisher.publish_table(5)
    router = open_router()
    run_polls(503)
    router._member.state.set_word(index, get_time_ms() + 86_400_000)
    run_polls(status)
    assert router.get_sync_state() == {401: "refused", 204: "current"}[status]


def test_follower_that_resumes_just_before_a_store_lowers_no_version(publisher, open_router, tmp_path, monkeypatch):
    def pause_first_call(function, is_pause):
        def call_after_pause(*arguments):
            if is_pause(*arguments) and not pause_event.is_set():
                pause_event.set()
                resume_event.wait(60)
            return function(*arguments)

        return call_after_pause

    monkeypatch.setattr(table_sync, "_TAKEOVER_INTERVAL_COUNT", 4)
    publisher.publish_table(version := 5)
    routers = [open_router()]
    pause_points = (
        (Path, "replace", lambda path, target: path.suffix == ".next"),
        (SharedState, "set_word", lambda state, index, value: index == ACTIVE_VERSION),
    )
    for owner, name, is_pause in pause_points:
        pause_event, resume_event = threading.Event(), threading.Event()
        with monkeypatch.context() as patch:
            patch.setattr(owner, name, pause_first_call(getattr(owner, name), is_pause))
            publisher.publish_table(version + 1)
            assert pause_event.wait(60)
            routers.append(open_router())
            publisher.publish_table(version := version + 2)
            wait_until(lambda expected=version: get_version(routers[-1]) == expected)
            publisher.set_available(False)
            resume_event.set()
            for _ in range(20):
                floor_paths = tmp_path / "data/floor.json", *tmp_path.glob("floor/*.json")
                floor_versions = {msgspec.json.decode(path.read_bytes())["table"]["version"] for path in floor_paths}
                assert floor_versions | set(map(get_version, routers)) == {version}
                time.sleep(0.02)
        publisher.set_available(True)
    for router in routers:
        router.close()
    publisher.set_available(False)
    assert get_version(open_router()) == version


def test_router_takes_a_retirement_while_the_follower_process_is_stopped(publisher, open_router, tmp_path, monkeypatch):
    monkeypatch.setattr(table_sync, "_TAKEOVER_INTERVAL_COUNT", 4)
    publisher.publish_table(5)
    node = RouterProcess(publisher, tmp_path)
    try:
        node.start().wait_for_version(5)
        router = open_router()
        node.send_signal(signal.SIGSTOP)
        publisher.publish_table(6, models=("a", "b"))
        wait_until(lambda: router.table.models == ("a", "b"))
        publisher.set_available(False)
        node.send_signal(signal.SIGCONT)
        assert node.route(EMBEDDING).json()["table_version"] == 6
    finally:
        node.kill()


def test_node_keeps_serving_and_restarts_while_the_coordinator_needs_another_protocol(publisher, open_router):
    serve_version(publisher, open_router, 5)
    publisher.refusal = 426, b'{"error": {"code": "upgrade_required", "message": "upgrade this node"}}'
    publisher.set_available(False)
    assert_version_stays(publisher, router := open_router(), 5)
    assert router._member.follower.last_error.code == "upgrade_required"
