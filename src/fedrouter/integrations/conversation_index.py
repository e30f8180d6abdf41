"""Remembers which model answered a request, under keys that the conversation's next request repeats.

One machine's processes share a hash table in memory. The firm store has the keys of providers' IDs, and if it is
shared, for a day also the keys that depend on a prompt. See journal/conversations.md.
"""

import asyncio
import contextlib
import functools
import math
import time
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import Path

from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.firm_store import conversations
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.usage import RETENTION_SECONDS
from fedrouter.formats.usage import LabeledTurn, Turn
from fedrouter.integrations.rules.call_tags import compute_model_hash
from fedrouter.integrations.rules.conversations import PreviousTurn
from fedrouter.integrations.rules.shared_map import compute_key
from fedrouter.integrations.shared_lookup import SharedLookup
from fedrouter.integrations.shared_memory import open_shared_map
from fedrouter.integrations.usage.migration import migrate_conversations
from fedrouter.integrations.usage.recorder import UsageRecorder
from fedrouter.router.storage.record_log import TIMEOUT_TICK_COUNT

_HALF_WORD_MASK = 2**32 - 1
_PROMPT_KEY_SECONDS = 86_400
# How long a turn waits for a slow or failed store. Another model may refuse a tool result, so that outlasts a failover.
# Any other turn loses only its prompt cache. See journal/conversations.md.
EXCHANGE_TIMEOUT_SECONDS, _CACHE_TIMEOUT_SECONDS, _RETRY_SECONDS = 30.0, 5.0, 0.25
# After an outage, the other gateways have this long to reconnect and send their turns.
_RECOVERY_SECONDS = 10.0
# A nonzero tag has a second entry in the hash table, with the same time.
_TAG_KEY_MASK = compute_key("tag")
_OWNER_KEY_MASK = compute_key("owner")


@functools.lru_cache(8192)
def compute_owner(key_id: str) -> int:
    """`key_id` is "" for the gateway's token and the plug-in."""
    return compute_key(key_id, _OWNER_KEY_MASK) >> 1 or 1


class ConversationIndex:
    """Keys are unsigned 64-bit hashes."""

    def __init__(self, store: FirmStore, data_directory: Path, usage: UsageRecorder) -> None:
        self._store, self._data_directory, self._usage = store, data_directory, usage
        self._entries = open_shared_map(data_directory, "conversations")
        self._hashes_by_model: dict[str, int] = {}
        self._models_by_hash: dict[int, str] = {}
        self._online_time, self._recovery_time = time.monotonic(), -math.inf
        self._lookup = SharedLookup[int, Turn](
            "conversations", lambda keys: store.run(conversations.find_turns, keys), TIMEOUT_TICK_COUNT
        )

    def add_models(self, models: Iterable[str]) -> None:
        self._hashes_by_model |= {model: compute_model_hash(model) for model in models}
        self._models_by_hash = {value: model for model, value in self._hashes_by_model.items()}

    def get_model(self, model_hash: int | None) -> str | None:
        return None if model_hash is None else self._models_by_hash.get(model_hash)

    def record_turn(
        self, token_counts: Mapping[int, int], id_keys: Collection[int], model: str, tag: int = 0, owner: int = 0,
        decision_id: str = "", labels: tuple[str, str] = ("", ""),
    ) -> None:  # fmt: skip
        """`id_keys` are those of `token_counts` that depend on no prompt. `UsageRecorder.flush_records` covers this."""
        uptime, model_bits = time.monotonic(), self._hashes_by_model[model] << 32
        logged_turns, other_turns = [], []
        for key, token_count in token_counts.items():
            token_count = min(token_count, _HALF_WORD_MASK)
            if tag:
                self._entries.set_value(key ^ _TAG_KEY_MASK, tag, uptime)
            self._entries.set_value(key, model_bits | token_count, uptime)
            if key in id_keys:
                self._entries.set_value(key ^ _OWNER_KEY_MASK, owner, uptime)
                logged_turns.append(self._create_turn(key, model, token_count, tag, owner))
            elif self._store.is_shared:
                now = self._usage.get_time()
                times = now, int(now) + _PROMPT_KEY_SECONDS
                other_turns.append(
                    LabeledTurn(_to_signed(key), model, token_count, tag, *times, 0, decision_id, *labels)
                )
        if logged_turns or other_turns:
            self._usage.append_turns(logged_turns, other_turns)

    def publish_turns(self) -> None:
        """Start a commit, because a caller can act on a tool call before its stream has ended."""
        if self._store.is_shared and not (writer := self._usage.start_syncing()).is_offline:
            writer.start_commit()

    def _is_cut_off(self) -> bool:
        return self._store.is_shared and self._usage.start_syncing().is_offline

    async def find_owners(
        self, keys: Collection[int], required_keys: Collection[int], may_wait: bool
    ) -> dict[int, int]:
        """Return the owner of each known key of an ID. With `may_wait`, raise RetryLaterError if the store stays down.

        Another gateway may still be sending one of `required_keys` to the store.
        """
        owners = {key: entry[0] for key in keys if (entry := self._entries.get_entry(key ^ _OWNER_KEY_MASK))}
        missing_keys = {_to_signed(key): key for key in keys if key not in owners}
        if not missing_keys or (self._is_cut_off() and not may_wait):
            return owners
        writer, start_time = self._usage.start_syncing(), time.monotonic()
        deadline = (self._online_time if writer.is_offline else start_time) + EXCHANGE_TIMEOUT_SECONDS
        if not (self._store.is_shared or writer.is_offline):
            await writer.wait_for_commit(writer.start_commit())
        while True:
            now = self._record_store_state(writer.is_offline)
            with contextlib.suppress(FedRouterError):
                turns = await self._lookup.find_values(list(missing_keys))
                owners |= {key: turns[signed].owner for signed, key in missing_keys.items() if signed in turns}
                is_final = not self._store.is_shared or now >= max(start_time + _RECOVERY_SECONDS, self._recovery_time)
                if is_final or all(map(owners.__contains__, required_keys)):
                    return owners
            if not may_wait:
                return owners
            if time.monotonic() >= deadline:
                raise RetryLaterError("the firm store, which knows whose stored conversation this is, cannot be read")
            await asyncio.sleep(_RETRY_SECONDS)

    async def find_turn(self, keys: Sequence[int], has_identifiers: bool, may_wait: bool = True) -> PreviousTurn | None:
        """Return the latest turn under the first of `keys` that has any. Concurrent calls share a query."""
        signed_keys = [_to_signed(key) for key in keys]
        stored_turns: Mapping[int, Turn] = {}
        if self._store.is_shared:
            timeout_seconds = EXCHANGE_TIMEOUT_SECONDS if has_identifiers else _CACHE_TIMEOUT_SECONDS
            is_known = not may_wait or self._find_local_turn(keys[0]) is not None
            stored_turns = await self._find_shared_turns(signed_keys, 0 if is_known else timeout_seconds)
        elif has_identifiers and self._find_local_turn(keys[0]) is None:
            stored_turns = await self._find_lone_turns(signed_keys)
        for key in keys:
            turn = self._find_local_turn(key)
            if (stored := stored_turns.get(_to_signed(key))) and stored.model in self._hashes_by_model:
                age_seconds = self._usage.get_time() - stored.time
                if turn is None or age_seconds < turn.age_seconds:
                    return PreviousTurn(stored.model, stored.token_count, age_seconds, stored.tag)
            if turn is not None:
                return turn
        return None

    def maintain_index(self, is_offline: bool) -> None:
        """Call this about once a second, in a thread that may block."""
        # A read restores a deleted table, which a new process needs even while this one gets no request.
        self._entries.get_entry(1)
        self._record_store_state(is_offline)
        migrate_conversations(self._store, self._data_directory, self._hashes_by_model)

    def close(self) -> None:
        self._lookup.close()
        self._entries.close()

    def _create_turn(self, key: int, model: str, token_count: int, tag: int, owner: int) -> Turn:
        now = self._usage.get_time()
        return Turn(_to_signed(key), model, token_count, tag, now, int(now) + RETENTION_SECONDS, owner)

    def _find_local_turn(self, key: int) -> PreviousTurn | None:
        if (entry := self._entries.get_entry(key)) and (model := self._models_by_hash.get(entry[0] >> 32)):
            tag, tag_time = self._entries.get_entry(key ^ _TAG_KEY_MASK) or (0, 0.0)
            return PreviousTurn(
                model, entry[0] & _HALF_WORD_MASK, time.monotonic() - entry[1], tag * (tag_time == entry[1])
            )
        return None

    async def _find_lone_turns(self, keys: Sequence[int]) -> Mapping[int, Turn]:
        if not (writer := self._usage.start_syncing()).is_offline and writer.may_hold_turn(keys):
            await writer.wait_for_commit(writer.start_commit())  # The hash table may have dropped a recent turn.
        with contextlib.suppress(FedRouterError):
            return await self._lookup.find_values(keys)
        return {}

    async def _find_shared_turns(self, keys: Sequence[int], timeout_seconds: float) -> Mapping[int, Turn]:
        """Wait while the first key may be out of reach. In an outage, the timeout counts from its start."""
        writer = self._usage.start_syncing()
        deadline = (self._online_time if writer.is_offline else time.monotonic()) + timeout_seconds
        while True:
            now = self._record_store_state(writer.is_offline)
            if not writer.is_offline:
                with contextlib.suppress(FedRouterError):
                    turns = await self._lookup.find_values(keys)
                    if now >= self._recovery_time or keys[0] in turns:
                        return turns
            if time.monotonic() >= deadline:
                return {}
            await asyncio.sleep(_RETRY_SECONDS)

    def _record_store_state(self, is_offline: bool) -> float:
        """Return the present time."""
        now = time.monotonic()
        if is_offline:
            self._recovery_time = now + _RECOVERY_SECONDS
        else:
            self._online_time = now
        return now


def _to_signed(key: int) -> int:
    return key - (key >> 63 << 64)
