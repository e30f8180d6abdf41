import asyncio
import json
from types import SimpleNamespace

import pytest

from fedrouter.formats.federation import get_time_ms
from fedrouter.http.server.application import HttpLimits, ServerState, find_endpoint
from fedrouter.router.serving import probes
from fedrouter.router.state.shared_state import LAST_CONTACT_MS, REFUSED_MS
from fedrouter.router.state.sync_state import get_sync_state
from tests.unit.router.test_http_protocol import Client, EchoApplication


def test_flood_of_probes_gets_one_rendering_and_few_replies_per_turn(monkeypatch):
    monkeypatch.setattr(probes, "_TURN_INTERVAL_SECONDS", 3600)
    table, rendered_tables, application = SimpleNamespace(version=5), [], EchoApplication()
    endpoints = probes.ProbeEndpoints(
        lambda: table, lambda: {"sync_state": "refused"}, lambda table: rendered_tables.append(table) or b"metrics", {}
    ).endpoints
    application.resolve_endpoint = lambda head: find_endpoint(endpoints, head.method, head.path)

    async def send_requests():
        state, paths = ServerState(application, HttpLimits()), [b"/readyz"] + [b"/metrics"] * 49
        clients = [Client(state).send(b"GET %b HTTP/1.1\r\nHost: a\r\n\r\n" % path * 2000) for path in paths]
        for _ in range(100):
            await asyncio.sleep(0)
        assert not any(client.is_reading for client in clients)
        return [body for client in clients for _, body in client.get_replies()]

    readiness, *bodies = asyncio.run(send_requests())
    assert json.loads(readiness) == {"status": "ready", "table_version": 5, "sync_state": "refused"}
    assert (bodies, rendered_tables) == ([b"metrics"] * 15, [table])


@pytest.mark.parametrize(
    ("contact_age_seconds", "refusal_age_seconds", "expected_state"),
    [(10, 20, "current"), (20, 10, "refused"), (4000, 5000, "out_of_date"), (5000, 4000, "refused")],
)
def test_sync_state_follows_the_latest_answer(contact_age_seconds, refusal_age_seconds, expected_state):
    ages = {LAST_CONTACT_MS: contact_age_seconds, REFUSED_MS: refusal_age_seconds}
    assert get_sync_state(SimpleNamespace(get_word=lambda index: get_time_ms() - 1000 * ages[index])) == expected_state
