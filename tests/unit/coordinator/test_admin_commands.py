"""Every `fedrouter admin` command, against a coordinator process."""

import contextlib
import functools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from unittest.mock import Mock

import msgspec
import pytest

from fedrouter.cli.main import main
from fedrouter.coordinator import backup, settings
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.coordinator.catch_up import CATCH_UP_SECONDS
from fedrouter.coordinator.enrolment import enrol_members
from fedrouter.coordinator.store.recovery import recover_store
from fedrouter.errors import ConflictError, RetryLaterError
from fedrouter.formats.admin_messages import Request
from fedrouter.formats.changes import load_change_log
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.signatures import compute_digest, generate_successor_key, get_key_chain
from fedrouter.formats.table import decode_table
from fedrouter.http.transport import CoordinatorConnection
from tests.support.cluster import run_command
from tests.support.coordinator import run_coordinator
from tests.support.embedder import get_test_model_directory


@pytest.fixture
def coordinator(tmp_path):
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        yield coordinator


@pytest.fixture
def run_admin(coordinator, monkeypatch, capsys, tmp_path):
    """Runs a command line in this process, and returns its JSON value, or its text without `--json`."""
    monkeypatch.chdir(tmp_path)

    def run(line, expected_status=0):
        arguments = ["fedrouter", "admin", "--credentials", str(coordinator.credentials_path), *line.split()]
        monkeypatch.setattr("sys.argv", arguments)
        with pytest.raises(SystemExit) as exit_info:
            main()
        output = capsys.readouterr()
        assert exit_info.value.code == expected_status, output
        return json.loads(output.out) if "--json" in line else output.out + output.err

    return run


def test_enrolment_can_be_repeated_and_never_loses_a_credential(run_admin, coordinator, tmp_path):
    run_admin("firm add x --sample-weight 5 --output keys/x.json")
    token = load_credentials(tmp_path / "keys/x.json").token
    assert (tmp_path / "keys/x.json").stat().st_mode & 0o777 == 0o600
    assert "another credential" in run_admin("firm add y --sample-weight 5 --output keys/x.json", 1)
    assert "another credential" in run_admin("node add y --output coordinator/admin.json", 1)
    (tmp_path / "firms.csv").write_text("name,weight\nRoe,7\nroe,9\n")
    assert "letter case" in run_admin("firm import firms.csv", 1)
    (tmp_path / "firms.csv").write_text("Name;Sample weight\nnew;7\nx;9\n")
    assert len(run_admin("firm import firms.csv --dry-run --json")["firms"]) == 2
    assert run_admin("firm import firms.csv --output-directory other --json", 1)["error"]["code"] == "conflict"
    assert list((tmp_path / "other").iterdir()) == []
    result = run_admin("firm import firms.csv --output-directory keys --json")
    assert (result["added_count"], result["existing_count"]) == (1, 1)
    assert load_credentials(tmp_path / "keys/x.json").token == token
    run_admin("firm set-weight new --sample-weight 8")
    run_admin("firm revoke x")
    assert [list(firm.values())[:3] for firm in run_admin("firm list --json")] == [
        ["new", "active", 8],
        ["x", "revoked", 9],
    ]
    assert run_admin("firm remove x --json")["state"] == "removed"
    run_admin("node add edge --output edge.json")
    assert load_credentials(tmp_path / "edge.json").role == "node"
    assert run_admin("node revoke edge --json")["state"] == "revoked"
    assert run_admin("node list --json") == []


def test_first_day_and_first_incident(run_admin, coordinator, tmp_path):
    assert "no round" in run_admin("round show", 1)
    assert "no firm" in run_admin("round open", 1)
    firms = list(coordinator.admin.add_firms({f"firm-{index}": 100 for index in range(25)}).values())
    round_id = run_admin("round open --deadline-seconds 600 --json")["round_id"]
    coordinator.upload(firms[0], round_id)
    assert "The largest 20 of 24 missing_firms" in run_admin("round close", 1)
    report = run_admin("round close --json", 1)
    assert [report[key] for key in ("state", "coverage", "upload_count", "table_version")] == ["refused", 0.04, 1, None]
    assert run_admin(f"round manifest {round_id} --json")["uploads"][0]["firm_id"] == "firm-0"

    version = coordinator.run_round(firms).table_version
    assert run_admin("round close --json") == run_admin("round show --json")
    run_admin(f"table download {version} --output table.bin")
    assert decode_table((tmp_path / "table.bin").read_bytes(), firms[0].public_key)[1].version == version
    assert sum(model["traffic_share"] for model in run_admin("table show --json")["models"]) == pytest.approx(1)
    assert "may already hold this price" in run_admin("model set-price a --factor 1000 --since 2020-01-01", 1)
    run_admin("model set-price a --factor 1000 --confirm")
    assert run_admin("table diff --json")["changed_traffic_share"] > 0
    run_admin("model add d --context-tokens 8192 --family c --effort high")
    run_admin("model set-family a --family x --effort low")
    run_admin("model set-family a --family y")
    assert "without space or comma" in run_admin("model add e,f", 1)
    run_admin("model retire b")
    run_admin("model set-context c --context-tokens 4096")
    models = [tuple(model.values()) for model in run_admin("model list --json")]
    assert [model[:6] for model in models] == [
        (*model, None, None, None) for model in (("a", None, 1000), ("c", 4096, 1), ("d", 8192, 1))
    ]
    assert [model[6:] for model in models] == [("y", None), (None, None), ("c", "high")]
    run_admin("round open")
    assert run_admin("table refit --json")["last_unused_version"] >= version
    new_version = run_admin(f"table republish {version} --json")["table_version"]
    assert run_admin(f"table diff {version} {new_version} --json")["removed_models"] == ["b"]
    assert run_admin("table list --json")[0]["cause"] == f"republish {version}"
    run_admin("round open")
    assert run_admin("round cancel --json")["state"] == "refused"
    assert [entry["state"] for entry in run_admin("round list --json")] == [
        "refused",
        "refused",
        "published",
        "refused",
    ]
    assert run_admin("recover --json")["table_version"] > new_version

    assert ">= 20" in run_admin("configure --min-centroid-size 19", 1)
    run_admin("configure --min-cell-size 10 --retained-rounds 1")
    run_admin("round schedule", 2)
    assert run_admin("round schedule --interval-seconds 20 --json")["schedule"]["deadline_seconds"] == 20
    assert run_admin("round schedule --interval-seconds 86400 --json")["schedule"]["deadline_seconds"] == 3600
    status = run_admin("status --json")
    assert (status["min_cell_size"], status["schedule"]["interval_seconds"]) == (10, 86400)
    assert run_admin("round schedule --off --json") == {"schedule": None}


def test_backup_and_restore_commands(run_admin, coordinator, tmp_path):
    coordinator.admin.add_firm("x", 100)
    run_command("coordinator", "backup", "--directory", coordinator.directory, "--output", tmp_path / "backup")
    coordinator.process.kill()
    assert "failed" in run_admin("--retry-seconds 0 status", 75)
    run_command("coordinator", "restore", "--backup", tmp_path / "backup", "--directory", tmp_path / "restored")
    with run_coordinator(tmp_path / "restored"):
        assert run_admin("--retry-seconds 0 round open --json", 75)["error"]["code"] == "restore_detected"
        assert "backup" in run_admin("recover --json")["cleared_alarm"]
        assert run_admin("round open --json")["firm_count"] == 1


@pytest.mark.parametrize("role", ["firm", "node"])
def test_token_replacement_can_be_repeated_only_until_it_is_confirmed(run_admin, coordinator, tmp_path, role):
    old = coordinator.admin.add_firm("x", 100) if role == "firm" else coordinator.admin.add_node("x")
    old.save(tmp_path / "old.json")
    assert "name a new file" in run_admin(f"{role} replace-token x --output old.json", 1)
    assert "not enrolled" in run_admin(f"{role} replace-token unknown --output keys/new.json", 1)
    assert list((tmp_path / "keys").iterdir()) == []
    coordinator.process.kill()
    command = f"--retry-seconds 0 {role} replace-token x --output keys/new.json --grace-hours 0"
    assert "repeat the command" in run_admin(command, 75)
    with run_coordinator(coordinator.directory) as restarted:
        run_admin(command)
        for credentials, expected_status in ((old, 401), (load_credentials(tmp_path / "keys/new.json"), 200)):
            response = restarted.http.get("/v1/federation", headers={"authorization": f"Bearer {credentials.token}"})
            assert response.status_code == expected_status
        assert "name a new file" in run_admin(command, 1)
    assert [path.name for path in (tmp_path / "keys").iterdir()] == ["new.json"]


def test_credentials_name_the_current_key_although_the_admin_credential_predates_it(run_admin, coordinator, tmp_path):
    run_command("coordinator", "rotate-key", "--directory", coordinator.directory)
    expected = load_credentials(coordinator.credentials_path).key_chain
    coordinator.admin.credentials.save(coordinator.credentials_path)
    for command in ("add", "replace-token"):
        run_admin(f"node {command} edge --output {tmp_path / command}")
        assert load_credentials(tmp_path / command).key_chain == expected != b""


@pytest.mark.timeout(120)
def test_credential_can_be_written_beside_the_copy_of_the_change_log(coordinator, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    enrol_members(coordinator.admin, "firm", {"x": (tmp_path / "fedrouter" / "x.json", 100)})
    assert [firm.name for firm in coordinator.admin.list_firms()] == ["x"]


def test_change_before_recover_builds_on_the_lost_changes(run_admin, coordinator, tmp_path):
    run_command("coordinator", "backup", "--directory", coordinator.directory, "--output", tmp_path / "backup")
    run_admin("model set-price a --factor 2 --since 2020-01-01")
    coordinator.process.kill()
    with run_coordinator(tmp_path / "backup") as restored:
        run_admin("model set-price a --factor 3")
        run_admin("recover")
        assert [change.factor for change in restored.admin.list_models()[0].price_changes] == [2, 3]


def test_recover_returns_the_files_of_a_later_embedder(run_admin, coordinator, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    run_command("coordinator", "backup", "--directory", coordinator.directory, "--output", tmp_path / "backup")
    files = run_admin(f"set-embedder {get_test_model_directory()} --json")["embedder"]["files"]
    coordinator.process.kill()
    with run_coordinator(tmp_path / "backup") as restored:
        with monkeypatch.context() as patch:
            patch.setenv("XDG_CACHE_HOME", str(tmp_path / "empty-cache"))
            assert "files of embedder='test-model' are lost" in run_admin("recover")
        assert run_admin("recover --json")["adopted"] == ["files of embedder test-model"]
        with CoordinatorConnection(restored.admin.credentials) as connection:
            assert all(compute_digest(connection.fetch_file(file["digest"])) == file["digest"] for file in files)


def test_lost_token_replacement_is_repeated_with_the_same_file(run_admin, coordinator, tmp_path, monkeypatch):
    coordinator.admin.add_firm("x", 100)
    run_command("coordinator", "backup", "--directory", coordinator.directory, "--output", tmp_path / "backup")
    run_admin("firm replace-token x --output new.json")
    token = load_credentials(tmp_path / "new.json").token
    coordinator.process.kill()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other-account"))
    with run_coordinator(tmp_path / "backup") as restored:
        run_admin("recover")
        assert not restored.admin.is_token_valid(token)
        run_admin("firm replace-token x --output new.json")
        assert restored.admin.is_token_valid(token)


def run_twice_at_once(function, monkeypatch, owner, step_name):
    """Run `function` in two threads, which wait for each other before the step unless a lock keeps one out."""
    barrier, run_step = threading.Barrier(2), getattr(owner, step_name)

    def wait_and_run_step(*arguments):
        with contextlib.suppress(threading.BrokenBarrierError):
            barrier.wait(1)
        return run_step(*arguments)

    monkeypatch.setattr(owner, step_name, wait_and_run_step)
    with ThreadPoolExecutor(2) as executor:
        return list(executor.map(lambda _: function(), range(2)))


def test_concurrent_enrolments_keep_their_credentials(coordinator, tmp_path, monkeypatch):
    members = {name: (tmp_path / f"keys/{name}.json", 100) for name in "xyz"}
    enrol_firms = functools.partial(enrol_members, coordinator.admin, "firm", members)
    results = run_twice_at_once(enrol_firms, monkeypatch, coordinator.admin, "create_credentials")
    assert sorted(result.added_count for result in results) == [0, 3]
    assert all(coordinator.admin.is_token_valid(load_credentials(path).token) for path, _ in members.values())


def test_concurrent_key_rotations_keep_the_active_key(coordinator, monkeypatch):
    rotate_key = functools.partial(settings.rotate_signing_key, coordinator.directory)
    run_twice_at_once(rotate_key, monkeypatch, settings, "generate_successor_key")
    assert coordinator.admin.get_status().key_rotation_count == 2


def test_recover_keeps_the_alarm_if_the_admins_copy_did_not_arrive(run_admin, coordinator, tmp_path, monkeypatch):
    run_command("coordinator", "backup", "--directory", coordinator.directory, "--output", tmp_path / "backup")
    coordinator.process.kill()
    with run_coordinator(tmp_path / "backup") as restored:
        monkeypatch.setattr(CoordinatorConnection, "exchange_changes", Mock(side_effect=RetryLaterError("timeout")))
        run_admin("recover", 75)
        assert restored.admin.get_status().restore_alarm is not None


def test_recover_waits_for_the_nodes_whose_tokens_it_returns(run_admin, coordinator, tmp_path):
    run_command("coordinator", "backup", "--directory", coordinator.directory, "--output", tmp_path / "backup")
    coordinator.admin.add_node("edge")
    coordinator.process.kill()
    with run_coordinator(tmp_path / "backup"):
        time.sleep(CATCH_UP_SECONDS)
        start_time = time.monotonic()
        run_admin("recover")
        assert time.monotonic() - start_time >= CATCH_UP_SECONDS


def test_backup_during_a_key_rotation_holds_the_key_of_its_store(coordinator, tmp_path, monkeypatch, open_driver):
    copy_store, rotations = backup._copy_store, []

    def rotate_and_copy_store(*stores):
        rotations.append(executor.submit(settings.rotate_signing_key, coordinator.directory))
        wait(rotations, timeout=1)
        return copy_store(*stores)

    monkeypatch.setattr(backup, "_copy_store", rotate_and_copy_store)
    with ThreadPoolExecutor(1) as executor:
        backup.back_up_coordinator(coordinator.directory, tmp_path / "backup")
    rotations[0].result()
    assert open_driver(tmp_path / "backup").run(recover_store, Request()).cleared_alarm


def test_earlier_coordinator_issues_no_credential_for_a_superseded_key(coordinator, monkeypatch):
    """The status of a coordinator of release 0.3.1 or earlier has no `key_chain`."""
    run_command("coordinator", "rotate-key", "--directory", coordinator.directory)
    expected, get_status = load_credentials(coordinator.credentials_path).key_chain, AdminClient.get_status
    monkeypatch.setattr(
        AdminClient, "get_status", lambda self: msgspec.structs.replace(get_status(self), key_chain=b"")
    )
    with contextlib.suppress(ConflictError):
        assert coordinator.admin.add_node("edge").key_chain == expected


@pytest.mark.parametrize("is_restarted", [True, False])
def test_change_succeeds_only_once_the_copy_of_the_change_log_has_it(
    run_admin, coordinator, monkeypatch, tmp_path, is_restarted
):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    fetch_json = CoordinatorConnection.fetch_json
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as executor:

        def kill_coordinator_after_enrolment(connection, method, path, *arguments):
            reply = fetch_json(connection, method, path, *arguments)
            if "members/add" in path:
                coordinator.process.kill()
                coordinator.process.wait()
                if is_restarted:
                    executor.submit(stack.enter_context, run_coordinator(coordinator.directory))
            return reply

        monkeypatch.setattr(CoordinatorConnection, "fetch_json", kill_coordinator_after_enrolment)
        command = "firm add x --sample-weight 5 --output x.json"
        if is_restarted:
            run_admin(command)
            [path] = (tmp_path / "fedrouter").glob("changes-*.json")
            assert '"name":"x"' in str(load_change_log(path))
        else:
            assert "took effect" in run_admin(f"--retry-seconds 1 {command}", 75)
        assert load_credentials(tmp_path / "x.json").name == "x"


def test_interrupted_rotation_leaves_the_admin_credential_unchanged(coordinator, monkeypatch):
    monkeypatch.setattr(settings, "retry_while_unavailable", Mock(side_effect=RetryLaterError("interrupted")))
    with pytest.raises(RetryLaterError):
        settings.rotate_signing_key(coordinator.directory)
    assert load_credentials(coordinator.credentials_path).key_chain == b""


def test_admin_credential_with_a_forked_key_chain_issues_no_credential(run_admin, coordinator, tmp_path):
    unused_key = generate_successor_key((coordinator.directory / "signing.key").read_text().strip())
    settings.rotate_signing_key(coordinator.directory)
    credentials = load_credentials(coordinator.credentials_path)
    msgspec.structs.replace(credentials, key_chain=get_key_chain(unused_key)).save(coordinator.credentials_path)
    assert "rotate-admin" in run_admin("node add edge --output edge.json", 1)
    settings.rotate_admin_token(coordinator.directory)
    run_admin("node add edge --output edge.json")
    assert load_credentials(tmp_path / "edge.json").key_chain == credentials.key_chain


def test_credentials_stay_if_the_admin_token_is_rotated_before_a_retry(run_admin, coordinator, monkeypatch, tmp_path):
    fetch_json = CoordinatorConnection.fetch_json

    def repeat_enrolment_after_rotation(connection, method, path, *arguments):
        if "members/add" in path:
            fetch_json(connection, method, path, *arguments)
            settings.rotate_admin_token(coordinator.directory)
        return fetch_json(connection, method, path, *arguments)

    with monkeypatch.context() as patch:
        patch.setattr(CoordinatorConnection, "fetch_json", repeat_enrolment_after_rotation)
        run_admin("firm add x --sample-weight 5 --output x.json", 75)
    token = load_credentials(tmp_path / "x.json").token
    run_admin("firm add x --sample-weight 5 --output x.json")
    assert load_credentials(tmp_path / "x.json").token == token
