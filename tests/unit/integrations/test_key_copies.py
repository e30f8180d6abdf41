"""Keys and rate limits across workers, on each kind of store."""

import asyncio
import contextlib
import random
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from fedrouter.firm_store import keys as keys_module
from fedrouter.firm_store.core import FirmStore, StoreUnavailableError
from fedrouter.firm_store.keys import GatewayKey, change_keys, compute_key_digest, generate_key, load_keys, save_keys
from fedrouter.http.server.messages import HttpError
from fedrouter.integrations.gateway.key_copy import KeyCopy
from fedrouter.integrations.gateway.rate_limits import RateLimit, RateLimiter
from fedrouter.integrations.rules.shared_map import BUCKET_SIZE, SharedMap
from fedrouter.router.state.key_copies import COPY_SUFFIX, save_key_copy
from tests.support.firm_store import save_store_backup

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"


def synchronize_copy(store, directory):
    async def run_steps():
        await copy.fetch_keys()
        await copy.save_copies()

    directory.mkdir(exist_ok=True)
    copy = KeyCopy(store, directory)
    asyncio.run(run_steps())
    return copy.keys


def test_restored_store_gets_its_lost_keys_and_revocations_back(firm_store, tmp_path):
    old_keys = [generate_key({"user": user})[0] for user in ("ann", "bo")]
    (tmp_path / "lost").mkdir()
    with FirmStore(None, tmp_path / "lost") as lost_store:
        lost_store.run(save_keys, [*old_keys, generate_key({"user": "cy"})[0]])
        lost_store.run(change_keys, [], ["ann"], {"is_revoked": True})
        lost_store.run(change_keys, [], ["bo"], {"monthly_budget": 5})
        synchronize_copy(lost_store, tmp_path / "gateway")
    firm_store.run(save_keys, old_keys)
    firm_store.run(change_keys, [], ["ann", "bo"], {"monthly_budget": 7})
    expected_values = {"ann": (True, None), "bo": (False, 7), "cy": (False, None)}
    for keys in (synchronize_copy(firm_store, tmp_path / "gateway").values(), firm_store.run(load_keys)[1]):
        assert {key.user: (key.is_revoked, key.monthly_budget) for key in keys} == expected_values


def test_commands_on_a_restored_store_keep_other_lost_changes_and_reach_lost_keys(firm_store, tmp_path):
    old_keys = [generate_key({"user": user})[0] for user in ("ann", "bo")]
    lost_key = replace(generate_key({"user": "Bo"})[0], creation_time=old_keys[1].creation_time - 1)
    (tmp_path / "lost").mkdir()
    with FirmStore(None, tmp_path / "lost") as lost_store:
        lost_store.run(save_keys, [*old_keys, lost_key])
        lost_store.run(change_keys, [], ["ann"], {"allowed_models": ["a"]})
        synchronize_copy(lost_store, tmp_path / "gateway")
    firm_store.run(save_keys, old_keys)
    firm_store.run(change_keys, [], ["ann"], {"requests_per_minute": 600})
    firm_store.run(change_keys, [], ["bo"], {"is_revoked": True})
    firm_store.run(save_keys, [generate_key({"user": "BO"})[0]])
    expected_values = {"ann": (False, ("a",), 600), "BO": (False, None, None)}
    expected_values |= dict.fromkeys(("bo", "Bo"), (True, None, None))
    for keys in (synchronize_copy(firm_store, tmp_path / "gateway").values(), firm_store.run(load_keys)[1]):
        assert {
            key.user: (key.is_revoked, key.allowed_models, key.requests_per_minute) for key in keys
        } == expected_values


def test_old_or_damaged_copy_undoes_no_revocation(firm_store, tmp_path):
    firm_store.run(save_keys, [generate_key({"team": "tax"})[0]])
    (key_id,) = synchronize_copy(firm_store, tmp_path / "gateway")
    firm_store.run(change_keys, [key_id], [], {"is_revoked": True})
    assert synchronize_copy(firm_store, tmp_path / "gateway")[key_id].is_revoked
    (tmp_path / "gateway/keys.json").write_text('{"format_version": 1, "keys')
    assert KeyCopy(firm_store, tmp_path / "gateway").keys is None
    assert synchronize_copy(firm_store, tmp_path / "gateway")[key_id].is_revoked


@pytest.mark.replicated
def test_worker_reads_only_changed_keys_in_bounded_pages_and_resumes_after_a_timeout(postgres_database_url, tmp_path):
    """A slow link carries 300 keys in a transaction, and each third transaction fails."""

    def run_transaction(procedure, *arguments):
        if len(key_counts) % 3 == 2:
            key_counts.append(0)
            raise StoreUnavailableError("the link is down")
        with mock.patch.object(keys_module, "_decode_key", wraps=keys_module._decode_key) as decode_key:
            result = store.run(procedure, *arguments)
        key_counts.append(decode_key.call_count)
        assert decode_key.call_count <= 300
        return result

    def count_fetched_keys():
        key_counts.clear()
        for _ in range(100):
            with contextlib.suppress(StoreUnavailableError):
                assert asyncio.run(copy.fetch_keys())
                return sum(key_counts)

    key_ids, key_counts = [f"fr-{index * 2**48 // 1024:012x}" for index in range(1024)], []
    with FirmStore(postgres_database_url) as store, mock.patch.object(store, "run_async", side_effect=run_transaction):
        store.run(save_keys, [replace(generate_key({"user": "a\u2028b"})[0], key_id=key_id) for key_id in key_ids])
        copy, restore_store = KeyCopy(store, tmp_path), save_store_backup(postgres_database_url)
        assert count_fetched_keys() == len(copy.keys) == 1024
        store.run(change_keys, [key_ids[7]], [], {"is_revoked": True})
        assert count_fetched_keys() == 4 and [key for key in key_ids if copy.keys[key].is_revoked] == [key_ids[7]]
        restore_store()
        assert count_fetched_keys() == 4
        store.run_async.side_effect = store.run
        asyncio.run(copy.save_copies())
        assert {key.key_id: key for key in store.run(load_keys)[1]} == copy.keys and copy.keys[key_ids[7]].is_revoked


@pytest.mark.replicated
def test_restored_store_gets_back_a_revocation_that_only_the_follower_has_read(postgres_database_url, tmp_path):
    async def run_steps():
        await copy.read_floor_copy()
        await copy.fetch_keys()
        await copy.save_copies()

    with FirmStore(postgres_database_url) as store:
        store.run(save_keys, [generate_key({"user": "ann"})[0]])
        copy, restore_store = KeyCopy(store, tmp_path, tmp_path / "floor"), save_store_backup(postgres_database_url)
        asyncio.run(run_steps())
        save_key_copy(tmp_path / f"floor{COPY_SUFFIX}", store.run(change_keys, [], ["ann"], {"is_revoked": True}))
        restore_store()
        asyncio.run(run_steps())
        assert [key.is_revoked for key in store.run(load_keys)[1]] == [True]


def test_copy_of_version_1_opens(tmp_path):
    (key,) = KeyCopy(FirmStore(None, tmp_path), FIXTURE_DIRECTORY / "gateway-keys-v1").keys.values()
    assert key == GatewayKey(
        key_id="fr-0123456789ab", digest=compute_key_digest(b"fr-0123456789ab-example"), creation_time=1799539200,
        user="ann", team="tax", monthly_budget=50, requests_per_minute=60, allowed_models=("a",), client="Acme",
    )  # fmt: skip


@pytest.mark.parametrize("worker_weights", [(1, 1, 1, 1), (1, 0, 0, 0), (20, 5, 1, 0)])
def test_workers_together_admit_the_limit_however_the_load_is_spread(firm_store, worker_weights):
    """The load is five times the limit. In a minute, a limit admits its burst and as much again."""

    async def exchange_reports(limiter):
        """A stalled disk takes no simulated time."""
        while True:
            with contextlib.suppress(StoreUnavailableError):
                return await limiter.exchange_reports()

    async def count_admissions():
        nonlocal now
        admitted_count = 0
        for step in range(3000):
            if step % 50 == 0:
                for limiter in limiters:
                    await exchange_reports(limiter)
            now += 0.02
            try:
                rng.choices(limiters, worker_weights)[0].admit_request([limit])
                admitted_count += 1
            except HttpError as error:
                assert error.http_status == 429
        return admitted_count

    now, rng, limit = 0.0, random.Random(0), RateLimit("requests_per_minute of key:a", "requests", 600)
    limiters = [RateLimiter(firm_store, lambda: now) for _ in worker_weights]
    for limiter in limiters:
        limiter.set_limits([limit])
    assert asyncio.run(count_admissions()) == pytest.approx(1200, rel=0.03)


SEPARATE_MACHINES = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the store connects two machines")


def count_admissions_without_an_exchange(tmp_path, machine_count):
    """Four workers get 100 requests each, under a limit of 60."""
    limits, admitted_count = [RateLimit("requests_per_minute of key:a", "requests", 60)], 0
    machines = [SharedMap(bytearray(BUCKET_SIZE)) for _ in range(machine_count)]
    limiters = [
        RateLimiter(FirmStore(None, tmp_path), lambda: 5.0, machines[index % machine_count]) for index in range(4)
    ]
    for limiter in limiters * 100:
        with contextlib.suppress(HttpError):
            limiter.admit_request(limits)
            admitted_count += 1
    return admitted_count


@pytest.mark.parametrize("machine_count", [1, pytest.param(2, marks=SEPARATE_MACHINES)])
def test_workers_without_an_exchange_admit_one_rate_limit_together(tmp_path, machine_count):
    """That is a burst between two exchanges."""
    assert count_admissions_without_an_exchange(tmp_path, machine_count) == 60


def test_each_gateway_admits_one_rate_limit_without_the_store(tmp_path):
    assert count_admissions_without_an_exchange(tmp_path, 2) == 2 * 60
