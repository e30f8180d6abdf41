"""Where a conversation's model is remembered."""

import asyncio
import contextlib
import os
import time
from unittest import mock

import pytest

from fedrouter.firm_store import conversations, usage
from fedrouter.firm_store.core import FirmStore, StoreUnavailableError
from fedrouter.integrations import conversation_index
from fedrouter.integrations.conversation_index import ConversationIndex
from fedrouter.integrations.usage.recorder import UsageRecorder
from tests.support.cluster import wait_until
from tests.support.gateway import clear_volatile_state
from tests.support.routing import fail_writing
from tests.support.usage import commit_records, stop_store

PROMPT_KEY, ID_KEY = 2**64 - 1, 7


@pytest.fixture
def open_index(store_url, tmp_path):
    def open_index(machine="a"):
        (directory := tmp_path / machine).mkdir(exist_ok=True)
        store = stack.enter_context(FirmStore(store_url, directory))
        recorder = stack.enter_context(contextlib.closing(UsageRecorder(store, directory)))
        (index := ConversationIndex(store, directory, recorder)).add_models("ab")
        recorder.start_syncing()
        return index, recorder, store

    with contextlib.ExitStack() as stack:
        yield open_index


def find_turn(index, *keys):
    turn = asyncio.run(index.find_turn(keys, has_identifiers=True))
    return turn and (turn.model, turn.token_count, turn.tag)


def test_reboot_keeps_ids_and_only_a_shared_store_gets_a_prompts_hash(open_index, tmp_path):
    index, recorder, store = open_index()
    index.record_turn({PROMPT_KEY: 10, ID_KEY: 20}, [ID_KEY], "b", tag=3)
    assert [find_turn(index, key) for key in (PROMPT_KEY, ID_KEY)] == [("b", 10, 3), ("b", 20, 3)]
    recorder.close()
    clear_volatile_state(tmp_path / "a")
    index = open_index()[0]
    assert find_turn(index, ID_KEY) == ("b", 20, 3)
    assert find_turn(index, PROMPT_KEY) == (("b", 10, 3) if store.is_shared else None)
    index.record_turn({ID_KEY: 30}, [ID_KEY], "a")
    assert find_turn(index, 8, ID_KEY) == ("a", 30, 0)


@pytest.mark.parametrize("store_url", [None])
def test_lookup_in_a_lone_store_commits_only_for_a_pending_turn(open_index, tmp_path):
    with mock.patch("fedrouter.integrations.usage.recorder.SYNC_INTERVAL_SECONDS", 600):
        index, recorder, _ = open_index()
        index.record_turn({ID_KEY: 20}, [ID_KEY], "b")
        clear_volatile_state(tmp_path / "a")
        writer = recorder.start_syncing()
        with mock.patch.object(writer, "wait_for_commit", wraps=writer.wait_for_commit) as wait_for_commit:
            assert (find_turn(index, 8), wait_for_commit.call_count) == (None, 0)
            assert find_turn(index, ID_KEY) == ("b", 20, 0)


def test_turn_that_a_full_disk_has_refused_is_stored_later(open_index):
    index, recorder, store = open_index()
    with stop_store(store), mock.patch.object(os, "pwrite", fail_writing):
        index.record_turn({ID_KEY: 20}, [ID_KEY], "b")
        asyncio.run(recorder.flush_records())
    assert wait_until(lambda: store.run(conversations.find_turns, [ID_KEY]))[ID_KEY].model == "b"


@pytest.mark.replicated
@pytest.mark.parametrize("store_url", ["postgres"], indirect=True)
def test_latest_turn_of_any_machine_wins_and_an_outage_leaves_the_own(open_index):
    (first, first_recorder, first_store), (second, second_recorder, store) = open_index("a"), open_index("b")
    with stop_store(first_store):
        first.record_turn({ID_KEY: 10}, [ID_KEY], "a")
        assert find_turn(first, ID_KEY) == ("a", 10, 0)
        second.record_turn({ID_KEY: 20, PROMPT_KEY: 5}, [ID_KEY], "b")
        asyncio.run(second_recorder.flush_records())
    commit_records(first_recorder)
    assert [find_turn(index, ID_KEY) for index in (first, second)] == [("b", 20, 0)] * 2
    turns = store.run(conversations.find_turns, [ID_KEY])
    store.run(usage.delete_expired_rows, turns[ID_KEY].time + 2 * 86_400)
    assert store.run(conversations.find_turns, [ID_KEY, -1]) == turns


@pytest.mark.replicated
@pytest.mark.parametrize("store_url", ["postgres"], indirect=True)
def test_failed_lookup_is_repeated_and_a_long_outage_delays_no_later_turn(open_index, monkeypatch):
    def fail_first_lookup(target, *arguments):
        if target is conversations.find_turns and errors:
            raise errors.pop()
        return run(target, *arguments)

    (first, first_recorder, _), (second, second_recorder, store) = open_index("a"), open_index("b")
    first.record_turn({ID_KEY: 10}, [ID_KEY], "b")
    commit_records(first_recorder)
    errors, run = [StoreUnavailableError("the session's idle timeout has passed")], store.run
    with mock.patch.object(store, "run", fail_first_lookup):
        assert (find_turn(second, ID_KEY), errors) == (("b", 10, 0), [])
    monkeypatch.setattr(conversation_index, "EXCHANGE_TIMEOUT_SECONDS", 0.5)
    with stop_store(store):
        wait_until(lambda: second_recorder.start_syncing().is_offline)
        assert find_turn(second, ID_KEY) is None
        with mock.patch.object(asyncio, "sleep", side_effect=AssertionError):
            assert find_turn(second, ID_KEY) is None


@pytest.mark.replicated
@pytest.mark.parametrize("store_url", ["postgres"], indirect=True)
def test_reply_waits_for_a_slow_store_to_have_its_turn(open_index):
    def run_slowly(target, *arguments):
        time.sleep(2.5 * bool(target is usage.add_live_batch and arguments[0].turns))
        return run(target, *arguments)

    (first, recorder, store), (second, *_) = open_index("a"), open_index("b")
    run = store.run
    with mock.patch.object(store, "run", run_slowly):
        first.record_turn({ID_KEY: 10}, [ID_KEY], "b")
        asyncio.run(recorder.flush_records())
        assert find_turn(second, ID_KEY) == ("b", 10, 0)
