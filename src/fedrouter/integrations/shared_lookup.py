"""Lets the requests of any event loop share one blocking query."""

import os
from collections.abc import Callable, Collection, Hashable, Mapping
from typing import Generic, TypeVar

import msgspec

from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.router.storage.record_log import RecordLog

KeyT = TypeVar("KeyT", bound=Hashable)
ValueT = TypeVar("ValueT")

# A query has a fixed cost of about a millisecond of CPU time, so it waits to fill while requests overlap.
_FULL_GROUP_SIZE = 256
_FAILURE = RetryLaterError("the firm store has not answered a lookup", "store_unavailable")


class _Lookup(msgspec.Struct, Generic[KeyT, ValueT], gc=False):
    keys: Collection[KeyT]
    result: Mapping[KeyT, ValueT] | FedRouterError = _FAILURE


class SharedLookup(Generic[KeyT, ValueT]):
    """It survives a fork. A caller waits for at most `tick_count` tenths of a second."""

    def __init__(self, name: str, find_values: Callable[[set[KeyT]], Mapping[KeyT, ValueT]], tick_count: int) -> None:
        self._name, self._find_values, self._tick_count, self._process_id = name, find_values, tick_count, 0

    async def find_values(self, keys: Collection[KeyT]) -> Mapping[KeyT, ValueT]:
        """Return the result of a query that starts after this call. It can hold other callers' keys too."""
        if self._process_id != os.getpid():
            self._queue = RecordLog(
                self._name, self._run_query, refusal_tick_count=self._tick_count, full_group_size=_FULL_GROUP_SIZE
            )
            self._process_id = os.getpid()
        lookup: _Lookup[KeyT, ValueT] = _Lookup(keys)
        await self._queue.wait_until_finished(self._queue.append_record(lookup))
        if isinstance(lookup.result, FedRouterError):
            raise lookup.result.with_traceback(None)
        return lookup.result

    def close(self) -> None:
        if self._process_id == os.getpid():
            self._queue.close()
            self._process_id = 0

    def _run_query(self, lookups: list[_Lookup[KeyT, ValueT]]) -> None:
        result: Mapping[KeyT, ValueT] | FedRouterError
        try:
            result = self._find_values({key for lookup in lookups for key in lookup.keys})
        except FedRouterError as error:
            result = error
        for lookup in lookups:
            lookup.result = result
