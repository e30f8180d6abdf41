"""The change log's commands give one federation, in whichever order and batches a restored store receives them."""

import random
import shutil
from contextlib import suppress

import pytest

from fedrouter.coordinator.backup import back_up_coordinator
from fedrouter.coordinator.commands import list_effective_commands, replay_commands
from fedrouter.coordinator.settings import initialize_coordinator
from fedrouter.coordinator.store import federation, members, tables
from fedrouter.coordinator.store.change_log import list_history, read_admin_change_log, read_changes, read_federation
from fedrouter.coordinator.store.recovery import adopt_changes
from fedrouter.coordinator.store.transactions import procedure
from fedrouter.errors import ConflictError, InvalidInputError, NotFoundError
from fedrouter.formats import admin_messages as api
from fedrouter.formats.changes import ChangeLog
from fedrouter.formats.commands import RevokeToken, SetUrl, apply_url_commands, read_url_commands, sign_commands
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.signatures import generate_private_key
from tests.support.coordinator import MODELS, START_TIME_MS, StoreDriver

MEMBERS = ("firm", "x"), ("firm", "y"), ("firm", "z"), ("node", "edge"), ("admin", "ada")
STEP_COUNT = 80


def draw_request(rng, step_index):
    """Return a procedure and its request. Nearby steps share tokens, so that both stores can use one."""
    (role, name), firm, model = rng.choice(MEMBERS), rng.choice("xyz"), rng.choice("abcd")
    digest, weight = f"{step_index // 4 + rng.randrange(3):064x}", rng.randint(1, 3)
    prices = [rng.choice([None, 0, 1, 4]) for _ in range(2)]
    since_ms = rng.choice([None, START_TIME_MS + 1000 * rng.randint(-1, step_index // 2)])
    member = api.NewMember(role, name, digest, weight if role == "firm" else None, firm if role == "node" else None)
    return rng.choice(
        [
            *[(members.add_members, api.NewMembers((member,)))] * 3,
            *[(members.replace_token, api.NewToken(role, name, digest, rng.choice([0, 600])))] * 2,
            (members.set_weight, api.WeightChange(firm, weight)),
            (members.revoke_member, api.MemberName(role, name)),
            (members.remove_member, api.MemberName(role, name)),
            (tables.add_model, api.NewModel(model, rng.choice([None, 1000]), *prices)),
            *[(tables.retire_model, api.ModelSelector(model))] * 2,
            (tables.set_price, api.NewPrice(model, rng.choice([0.5, 2]), since_ms)),
            (tables.set_price, api.NewPrice(model, None, since_ms, *prices)),
            (federation.change_settings, api.SettingsChange(rng.randint(20, 24))),
            (federation.set_schedule, api.ScheduleChange(rng.choice([None, api.Schedule(60, 6)]))),
        ]
    )


@pytest.fixture(scope="module")
def backup_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("commands")
    initialize_coordinator(directory / "source", MODELS, ["http://127.0.0.1:1"])
    driver = StoreDriver(directory / "source")
    driver.add_firms(x=100, y=100)
    driver.store.close()
    back_up_coordinator(directory / "source", directory / "backup")
    return directory / "backup"


def describe_federation(value):
    return value.state.get_baseline_fields(), value.members, value.former_tokens


@procedure("read")
def read_checked_federation(transaction):
    """Return the stored federation, after checking it against the stored log."""
    stored, log = read_federation(transaction), list_effective_commands(read_changes(transaction))
    assert describe_federation(stored) == describe_federation(replay_commands(transaction.state, log))
    assert stored.state.models
    active_digests = {member.token_digest for member in stored.members.values() if member.state == "active"}
    for command in (entry.command for _, entry in log if isinstance(entry.command, RevokeToken)):
        assert stored.former_tokens[command.token_digest].expires_ms <= command.expires_ms
        assert command.token_digest not in active_digests
    return stored


@pytest.mark.parametrize("seed", range(20))
def test_stores_converge_whatever_the_order_and_the_subsets_of_deliveries(
    backup_directory, open_driver, tmp_path, seed
):
    """Two copies of a store take requests and parts of each other's logs, as around restores. A third only receives."""
    rng, changes = random.Random(seed), set()
    drivers = [
        open_driver(shutil.copytree(backup_directory, tmp_path / name)) for name in ("lost", "restored", "empty")
    ]

    def deliver_changes(driver, count):
        driver.run(adopt_changes, rng.sample(sorted(changes), count), is_admin=True)
        return driver.run(read_checked_federation)

    for step_index in range(STEP_COUNT):
        driver = rng.choice(drivers[:2])
        driver.now_ms = START_TIME_MS + 1000 * (step_index // 2)
        with suppress(ConflictError, InvalidInputError, NotFoundError):
            driver.run(*draw_request(rng, step_index))
        driver.run(read_checked_federation)
        changes.update(driver.run(procedure("read")(read_changes)))
        if rng.random() < 0.15:
            deliver_changes(rng.choice(drivers), rng.randrange(len(changes)))
    assert len(changes) > STEP_COUNT / 3
    first, *others = (describe_federation(deliver_changes(driver, len(changes))) for driver in drivers)
    assert others == [first, first]


@pytest.mark.parametrize(("later_floors", "expected_floor"), [([30], 50), ([60], 60), ([60, 25], 25)])
def test_floor_falls_only_by_a_command_that_has_seen_it(driver, open_driver, tmp_path, later_floors, expected_floor):
    back_up_coordinator(driver.directory, tmp_path / "backup")
    driver.run(federation.change_settings, api.SettingsChange(min_centroid_size=50))
    restored = open_driver(tmp_path / "backup", driver.now_ms + 1000)
    for floor in later_floors:
        restored.run(federation.change_settings, api.SettingsChange(min_centroid_size=floor))
    restored.run(adopt_changes, driver.run(read_admin_change_log).changes)
    assert restored.run(federation.get_status, api.Request()).min_centroid_size == expected_floor


def test_operators_copy_keeps_one_weight_per_firm_and_the_history_keeps_all(driver):
    driver.add_firms(x=100)
    sizes = []
    for weight in (1, 2, 3):
        driver.add_firms(x=weight)
        sizes.append(len(driver.run(read_admin_change_log).changes))
    assert len(set(sizes)) == 1
    history = [entry.command for entry in driver.run(list_history, api.Page(3))]
    assert history == [f'set-weight role="firm" name="x" sample_weight={weight}' for weight in (3, 2, 1)]


@pytest.mark.parametrize("is_admin", [False, True])
def test_only_an_operator_returns_a_url(driver, is_admin):
    changes = sign_commands([SetUrl("https://new.example")], 1, "admin", 1, driver.store.private_key)
    assert driver.run(adopt_changes, changes, is_admin) == is_admin


def test_member_applies_only_signed_urls_and_keeps_the_last_one(driver):
    credentials, key = load_credentials(driver.directory / "admin.json"), driver.store.private_key
    (first,), second = credentials.coordinator_urls, "https://second.example"
    log = ChangeLog().extend(sign_commands([SetUrl("https://forged.example")], 1, "", 1, generate_private_key()))
    for command, expected_urls in [
        (SetUrl(second), [first, second]),
        (SetUrl(first, is_removed=True), [second]),
        (SetUrl(second, is_removed=True), [second]),
    ]:
        log = log.extend(sign_commands([command], len(log.changes) + 1, "", 1, key))
        assert (
            apply_url_commands([first], read_url_commands(log.changes[::-1], credentials.public_key)) == expected_urls
        )
