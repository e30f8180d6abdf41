"""Finds the usage record of a graded answer."""

import asyncio
import functools
from pathlib import Path

from fedrouter.errors import RetryLaterError
from fedrouter.firm_store import usage
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.usage import UsageRecord
from fedrouter.integrations.shared_lookup import SharedLookup
from fedrouter.integrations.usage.reading import find_records
from fedrouter.router.storage.record_log import TIMEOUT_TICK_COUNT

# Longer than the interval between an idle writer's heartbeats.
_POLL_COUNT, _POLL_INTERVAL_SECONDS = 20, 0.25


class AnswerFinder:
    def __init__(self, store: FirmStore, data_directory: Path) -> None:
        self._store = store
        self._lookup = SharedLookup(
            "usage_lookup", functools.partial(find_records, store, data_directory), 2 * TIMEOUT_TICK_COUNT
        )
        self.close = self._lookup.close

    async def find_record(self, decision_id: str, is_required: bool) -> UsageRecord | None:
        """After an outage, the record can still be in another machine's log.

        So with `is_required`, None means that every recent writer has since sent all of its records.
        """
        record, start_time, is_behind = await self._find_once(decision_id), None, True
        for poll_index in range(_POLL_COUNT * (is_required and self._store.is_shared)):
            if record is not None or not is_behind:
                break
            await asyncio.sleep(_POLL_INTERVAL_SECONDS * bool(poll_index))
            start_time, is_behind = await self._store.run_async(usage.is_any_writer_behind, start_time)
            record = await self._find_once(decision_id)
        if record is None and start_time is not None and is_behind:
            raise RetryLaterError(
                "that answer's usage may be on a gateway that has not reached the firm store; retry, or state its cost",
                "usage_failed",
            )
        return record

    async def _find_once(self, decision_id: str) -> UsageRecord | None:
        return (await self._lookup.find_values([decision_id])).get(decision_id)
