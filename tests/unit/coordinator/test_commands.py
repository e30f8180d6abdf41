"""The change log's commands give one federation, in whichever order and batches a restored store receives them."""

import itertools
import random
import shutil
from contextlib import closing, suppress

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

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
from fedrouter.formats.commands import SetUrl, apply_url_commands, read_url_commands, sign_commands
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.signatures import generate_private_key
from tests.support.coordinator import MODELS, START_TIME_MS, StoreDriver

FIRMS = st.sampled_from("xyz")
MEMBERS = st.sampled_from([*itertools.product(["firm"], "xyz"), ("node", "edge"), ("admin", "ada")])
MODEL_NAMES = st.sampled_from("abcd")
DIGESTS = st.sampled_from([str(digit) * 64 for digit in range(8)])
PRICES = st.sampled_from([None, 0, 1, 4])
TIMES = st.sampled_from([None, START_TIME_MS - 1000, START_TIME_MS + 1500])


def create_enrolment(member, digest, weight, firm):
    role, name = member
    return api.NewMembers(
        (api.NewMember(role, name, digest, weight * (role == "firm") or None, firm if role == "node" else None),)
    )


REQUESTS = st.one_of(
    st.tuples(st.just(target), requests)
    for target, requests in [
        (members.add_members, st.builds(create_enrolment, MEMBERS, DIGESTS, st.integers(1, 3), FIRMS)),
        (members.set_weight, st.builds(api.WeightChange, FIRMS, st.integers(1, 3))),
        (
            members.replace_token,
            st.builds(lambda member, *rest: api.NewToken(*member, *rest), MEMBERS, DIGESTS, st.sampled_from([0, 600])),
        ),
        (members.revoke_member, MEMBERS.map(lambda member: api.MemberName(*member))),
        (members.remove_member, MEMBERS.map(lambda member: api.MemberName(*member))),
        (tables.add_model, st.builds(api.NewModel, MODEL_NAMES, st.sampled_from([None, 1000]), PRICES, PRICES)),
        (tables.retire_model, st.builds(api.ModelSelector, MODEL_NAMES)),
        (tables.set_price, st.builds(api.NewPrice, MODEL_NAMES, st.sampled_from([0.5, 2]), TIMES)),
        (tables.set_price, st.builds(api.NewPrice, MODEL_NAMES, st.none(), TIMES, PRICES, PRICES)),
        (federation.change_settings, st.builds(api.SettingsChange, st.integers(20, 24))),
        (federation.set_schedule, st.builds(api.ScheduleChange, st.sampled_from([None, api.Schedule(60, 6)]))),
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
    """Return the stored federation, which must equal a replay of the stored log."""
    stored = read_federation(transaction)
    replayed = replay_commands(transaction.state, list_effective_commands(read_changes(transaction)))
    assert describe_federation(stored) == describe_federation(replayed)
    return stored


@settings(max_examples=60, deadline=None, derandomize=True, database=None, suppress_health_check=list(HealthCheck))
@given(st.lists(st.tuples(st.booleans(), REQUESTS), min_size=5, max_size=25), st.integers(0, 2**32).map(random.Random))
def test_stores_converge_whatever_the_order_and_the_subsets_of_deliveries(
    backup_directory, tmp_path_factory, history, rng
):
    """Two copies of one store take the requests, as before and after a restore. A third one only receives."""
    directory = tmp_path_factory.mktemp("stores")
    drivers = [
        StoreDriver(shutil.copytree(backup_directory, directory / name)) for name in ("lost", "restored", "empty")
    ]
    with closing(drivers[0].store), closing(drivers[1].store), closing(drivers[2].store):
        expiries_ms = {}
        for index, (is_restored, (target, request)) in enumerate(history):
            driver = drivers[is_restored]
            driver.now_ms = START_TIME_MS + 1000 * (index // 2)
            with suppress(ConflictError, InvalidInputError, NotFoundError):
                driver.run(target, request)
            for digest, token in driver.run(read_checked_federation).former_tokens.items():
                expiries_ms[digest] = min(token.expires_ms, expiries_ms.get(digest, token.expires_ms))
        changes = sorted({change for driver in drivers for change in driver.run(procedure("read")(read_changes))})
        for driver in drivers:
            for _ in range(rng.randrange(4)):
                driver.run(adopt_changes, rng.sample(changes, rng.randrange(len(changes))), is_admin=True)
                assert driver.run(read_checked_federation).state.models
            driver.run(adopt_changes, rng.sample(changes, len(changes)), is_admin=True)
        first, *others = (driver.run(read_checked_federation) for driver in drivers)
        assert [describe_federation(other) for other in others] == [describe_federation(first)] * 2
        for digest, expires_ms in expiries_ms.items():
            assert first.former_tokens[digest].expires_ms <= expires_ms
        active_digests = {member.token_digest for member in first.members.values() if member.state == "active"}
        assert not active_digests & expiries_ms.keys()
    shutil.rmtree(directory)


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
