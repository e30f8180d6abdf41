"""With a shared store, no gateway sends an erased client's text to its judge, whatever its disk or its link."""

import json
import shutil
import signal
import uuid

import psutil
import pytest

from fedrouter.firm_store import usage
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.formats.usage import Turn
from tests.integration.gateway.test_judge import count_outcomes, encode_reply
from tests.support.cluster import run_command, wait_until
from tests.support.firm_store import run_statement, stop_database
from tests.support.gateway import create_completion
from tests.support.mock_upstream import reply_with_error, reply_with_events

pytestmark = pytest.mark.replicated


def test_judge_follows_the_stores_erasures(start_gateway, services, upstream, tmp_path, postgres_server):
    def is_judged(gateway, client):
        def count_judged_answers():
            return count_outcomes(gateway, "graded") + count_outcomes(gateway, "skipped")

        count, marker = count_judged_answers(), uuid.uuid4().hex
        create_completion(gateway, content=marker, routing={"client": client})
        wait_until(lambda: count_judged_answers() > count)
        return sum(marker.encode() in body for _, body, *_ in upstream.requests) > 1

    def open_gateway():
        upstreams = {model: {"base_url": services.upstream.url} for model in (*services.models, "judge")}
        upstreams["judge"] |= {"input_price": 1, "output_price": 1}
        judge = {"model": "judge", "sample_rate": 1, "has_exclusions": False}
        return start_gateway(upstreams, judge=judge, store_url=store_url)

    def run_firm_command(*arguments, **options):
        return json.loads(run_command(*arguments, f"--store-url={store_url}", "--json", **options).stdout)

    store_url = postgres_server.create_database()
    upstream.handlers["judge"] = reply_with_events(encode_reply('{"score": 0.75}'))
    with open_gateway() as gateway:
        wait_until(lambda: is_judged(gateway, "Roe"))
        wait_until(lambda: run_firm_command("audit", "replay", f"--credentials={services.federation.credentials_path}"))
        workers = psutil.Process(gateway.process.pid).children()
        for worker in workers:
            worker.send_signal(signal.SIGSTOP)
        try:
            report = run_firm_command("client", "erase", "--client=Roe", "--unattributed=keep", expected_status=75)
            assert len(report["silent_nodes"]) == 1
        finally:
            with stop_database(postgres_server, store_url):
                for worker in workers:
                    worker.send_signal(signal.SIGCONT)
                assert not is_judged(gateway, "Roe")
    for name in ("data", "floor"):
        shutil.rmtree(tmp_path / name)
    with open_gateway() as gateway:
        assert not is_judged(gateway, "Roe")
        wait_until(lambda: is_judged(gateway, "Acme"))
        assert not is_judged(gateway, "Roe")
        assert run_firm_command("router", "block", "judge")["blocked_models"] == ["judge"]
        assert not is_judged(gateway, "Acme")


def test_erasure_of_a_decision_takes_its_requests_failed_attempt(
    start_gateway, services, upstream, postgres_database_url
):
    upstream.handlers[services.models[0]] = reply_with_error(500)
    upstreams = {model: {"base_url": services.upstream.url} for model in services.models}
    with start_gateway(upstreams, store_url=postgres_database_url) as gateway:
        decision_id = create_completion(gateway, routing={"client": "Roe"}).fedrouter["decision_id"]
        assert upstream.requested_models == list(services.models[:2])
        options = f"--store-url={postgres_database_url}", "--unattributed=keep", "--json"
        report = json.loads(run_command("client", "erase", f"--query-id={decision_id}", *options).stdout)
    assert report["audit_record_count"] == 2


def test_erasure_removes_the_hash_of_a_prompt(start_gateway, services, upstream, postgres_server):
    def list_decisions():
        return [row[0] for row in run_statement(store_url, "SELECT decision_id FROM conversation_turns")]

    def create_decision(client):
        completion = create_completion(gateway, content=f"Draft a lease for {client}", routing={"client": client})
        return get_short_decision_id(completion.fedrouter["decision_id"])

    store_url = postgres_server.create_database()
    with start_gateway({services.models[0]: {"base_url": upstream.url}}, store_url=store_url) as gateway:
        erased_id, other_id = map(create_decision, ("Roe", "Acme"))
        wait_until(lambda: sorted(list_decisions()) == sorted([erased_id, other_id]))
        run_command("client", "erase", "--client=Roe", "--unattributed=keep", f"--store-url={store_url}", "--json")
        assert list_decisions() == [other_id]
    # Its answer might have ended only now, or its gateway been cut off from the store.
    batch = usage.Batch("late", (), [Turn(1, "model", 1, 0, 1.0, 2**40, 0, erased_id)])
    with FirmStore(store_url) as store:
        for _ in range(2):  # The first call reads the erasures, and the second assumes them.
            store.run(usage.add_live_batch, batch, "node", 0, True)
    assert list_decisions() == [other_id]


def test_request_of_an_erased_client_leaves_no_hash_of_its_prompt(start_gateway, services, postgres_server):
    def list_decisions():
        return [row[0] for row in run_statement(store_url, "SELECT decision_id FROM conversation_turns")]

    def create_decision(client):
        completion = create_completion(gateway, content=f"Draft a lease for {client}", routing={"client": client})
        return get_short_decision_id(completion.fedrouter["decision_id"])

    store_url = postgres_server.create_database()
    with start_gateway({services.models[0]: {"base_url": services.upstream.url}}, store_url=store_url) as gateway:
        create_decision("Roe")
        wait_until(list_decisions)
        run_command("client", "erase", "--client=Roe", "--unattributed=keep", f"--store-url={store_url}", "--json")
        erased_id, other_id = map(create_decision, ("Roe", "Acme"))
        wait_until(lambda: other_id in list_decisions())
    assert erased_id not in list_decisions()
