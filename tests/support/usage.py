"""Writes and reads usage records."""

import asyncio
import time
from datetime import UTC, datetime
from unittest import mock

from sqlalchemy import delete, update

from fedrouter.firm_store import conversations, usage
from fedrouter.firm_store.core import FirmStore, StoreUnavailableError
from fedrouter.formats.pricing import Prices
from fedrouter.formats.usage import UsageRecord
from fedrouter.integrations.usage.call_log import open_logs
from fedrouter.integrations.usage.reading import find_records, list_totals, ship_logs
from fedrouter.integrations.usage.recorder import UsageRecorder
from tests.support.cluster import wait_until

FEBRUARY = int(datetime(2027, 2, 1, tzinfo=UTC).timestamp())


def create_record(decision_id, cost, **fields):
    fields = {"time": int(time.time()), "model": "small", "client": "", "matter": "", **fields}
    return UsageRecord(
        decision_id, input_tokens=1, cached_tokens=0, output_tokens=1, cost=cost, is_estimate=False, **fields
    )


def write_records(store, directory, records):
    recorder = UsageRecorder(store, directory)
    recorder.prices = {"large": Prices(1000, 100, 5000)}
    for record in records:
        recorder.append_record(record)
    recorder.close()


def stop_store(store):
    return mock.patch.object(store, "run", side_effect=StoreUnavailableError("the store is down"))


def commit_records(recorder):
    """Return once the store has the entries and the leases are renewed, however long the disk stalls."""
    writer = recorder.start_syncing()
    wait_until(lambda: asyncio.run(writer.wait_for_commit(writer.start_commit(should_renew=True))))


def age_heartbeats(store):
    """Let the time pass after which a silent writer counts as lost."""
    statement = update(usage.writers).values(heartbeat_time=usage.writers.c.heartbeat_time - usage.SILENCE_SECONDS - 1)
    store.run(usage.TOPIC.procedure("exclusive")(lambda connection: connection.execute(statement).rowcount))


def delete_stored_turns(data_directory):
    def has_logged_turns():
        with open_logs(data_directory) as logs:
            return any(entry.turns for files in logs for entry in files.read_entries())

    if (data_directory / "usage").exists():
        wait_until(lambda: not has_logged_turns())
        statement = delete(conversations.turns)
        with FirmStore(None, data_directory) as store:
            store.run(
                conversations.TOPIC.procedure("exclusive")(lambda connection: connection.execute(statement).rowcount)
            )


def find_record(store, data_directory, decision_id):
    return find_records(store, data_directory, [decision_id]).get(decision_id)


def find_usage_record(data_directory, decision_id, store_url=None):
    with FirmStore(store_url, data_directory) as store:
        return find_record(store, data_directory, decision_id)


def list_monthly_totals(data_directory, store_url=None):
    with FirmStore(store_url, data_directory) as store:
        return [total for total in list_totals(store, data_directory, None) if len(total.period) == len("YYYY-MM")]


def read_billed_usage(data_directory, store_url=None):
    """Return a stopped node's records of calls that may be billed, and the number of those in its totals."""
    outcomes = "answer", "unanswered", "judge"
    with FirmStore(store_url, data_directory) as store:
        ship_logs(store, data_directory)
        records = tuple(record for record in store.run(usage.list_records, "", 2**31) if record.outcome in outcomes)
    totals = list_monthly_totals(data_directory, store_url)
    assert not [total for total in totals if total.cost and total.outcome not in outcomes]
    return records, sum(total.call_count for total in totals if total.outcome in outcomes)


def sum_costs(data_directory, store_url=None):
    return sum(total.cost for total in list_monthly_totals(data_directory, store_url))
