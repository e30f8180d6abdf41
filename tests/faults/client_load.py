"""Routing load through `RouterClient` and `AsyncRouterClient`, which fail over between the nodes of kind "server"."""

import asyncio
import random
import time

from fedrouter.errors import FedRouterError
from fedrouter.router.client import AsyncRouterClient, RouterClient
from tests.faults.decision_file import DecisionFile
from tests.faults.history import FAILOVER_CLIENT_PREFIX, ORDERED_CLIENT_PREFIX, ROUTE_OPTIONS, has_texts
from tests.faults.node_requests import BATCH_ROW_COUNT, get_node_kind

_SYNC_INTERVAL_SECONDS = 0.01
_ASYNC_TASK_COUNT = 8
# The rate of `AsyncRouterClient`, as a fraction of that of the direct requests to one node.
_ASYNC_RATE_FRACTION = 0.03
_MAX_ASYNC_RATE = 2000


def _create_client(client_class, settings):
    nodes, options = [node for node in settings.nodes if get_node_kind(node) == "server"], {}
    if settings.ca_certificate:
        options["ca_certificate_path"] = settings.history_directory / f"ca-{client_class.__name__}.pem"
        options["ca_certificate_path"].write_text(settings.ca_certificate)
    return client_class([node["url"] for node in nodes], token=nodes[0]["token"], **options)


def _open_file(settings, prefix):
    return DecisionFile(settings.history_directory, f"{prefix}-{settings.client_index}", 0, settings.models)


def _choose_call(client, queries):
    """Return the query index, the option index, the method and its first argument."""
    query_index, option_index = random.randrange(len(queries) - BATCH_ROW_COUNT), random.randrange(len(ROUTE_OPTIONS))
    rows, methods = queries[query_index : query_index + BATCH_ROW_COUNT], (client.route, client.route_batch)
    if has_texts(queries):
        rows, methods = rows.tolist(), (client.route_text, client.route_text_batch)
    if random.random() < 0.05:
        return query_index, option_index, methods[1], rows
    return query_index, option_index, methods[0], rows[0]


def run_sync_client(settings, queries, stop_event):
    """Every fourth call sends the highest version of such calls as `min_table_version`."""
    files = [_open_file(settings, prefix) for prefix in (FAILOVER_CLIENT_PREFIX, ORDERED_CLIENT_PREFIX)]
    highest_version = 0
    with _create_client(RouterClient, settings) as client:
        while not stop_event.wait(_SYNC_INTERVAL_SECONDS):
            query_index, option_index, method, argument = _choose_call(client, queries)
            is_ordered, start_time = random.random() < 0.25, time.monotonic()
            options = ROUTE_OPTIONS[option_index] | ({"min_table_version": highest_version} if is_ordered else {})
            try:
                status, reply = 200, method(argument, **options)
                highest_version = max(highest_version, reply.table_version * is_ordered)
            except FedRouterError as error:
                status, reply = error.http_status, None
            files[is_ordered].record_reply(start_time, time.monotonic(), query_index, option_index, status, reply)
    for file in files:
        file.flush()


async def run_async_client(settings, queries, stop_event):
    file = _open_file(settings, f"{FAILOVER_CLIENT_PREFIX}-async")
    interval_seconds = _ASYNC_TASK_COUNT / min(_ASYNC_RATE_FRACTION * settings.requests_per_second, _MAX_ASYNC_RATE)

    async def send_requests(client):
        while not stop_event.is_set():
            query_index, option_index, method, argument = _choose_call(client, queries)
            start_time = time.monotonic()
            try:
                status, reply = 200, await method(argument, **ROUTE_OPTIONS[option_index])
            except FedRouterError as error:
                status, reply = error.http_status, None
            file.record_reply(start_time, time.monotonic(), query_index, option_index, status, reply)
            await asyncio.sleep(start_time + random.expovariate(1 / interval_seconds) - time.monotonic())

    async with _create_client(AsyncRouterClient, settings) as client:
        await asyncio.gather(*(send_requests(client) for _ in range(_ASYNC_TASK_COUNT)))
    file.flush()
