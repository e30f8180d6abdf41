"""Text queries, blends and feedback on real nodes, through the clients."""

import asyncio
import concurrent.futures
import json
import threading
import time

import msgspec
import numpy as np
import pytest

import fedrouter
from fedrouter.cli.client_delivery import ErasureSender
from fedrouter.embedders import estimate_token_count, fetch_embedder_files
from fedrouter.embedders.excerpts import create_excerpts
from fedrouter.embedders.text_digest import compute_text_digest
from fedrouter.errors import ConflictError, InvalidInputError, RetryLaterError
from fedrouter.formats.erasure_log import ErasureLog, create_erasure_entry
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.formats.messages import FederationStatus
from fedrouter.router.audit.reader import find_record
from tests.support.cluster import run_command, wait_until
from tests.support.embedder import get_test_spec, load_test_embedder
from tests.support.routing import TOKEN, create_blend, create_embeddings, decrypt_text_records, read_feedback_rows

TEXTS = [f'Is clause {index} of "lease {index**2}" valid?\n' * (1 + index % 7) for index in range(200)]
TEXTS += ["Что такое аренда? 租约 \U0001f600 \\", "Summarize this deed. " + "whereas the tenant pays " * 6500]


def route_locally(table, embedder, text, **keywords):
    return table.route(embedder.embed_texts([text])[0], **{"input_tokens": estimate_token_count(text), **keywords})


def remove_id(decision):
    return msgspec.structs.replace(decision, decision_id=None)


def replay_log(publisher, node):
    options = "--credentials", publisher.credentials_path, "--data-directory", node.data_directory, "--json"
    return json.loads(run_command("audit", "replay", *options).stdout)


@pytest.mark.parametrize("announced_seed", [0, 1])
def test_new_node_loads_the_announced_embedder_and_uses_that_of_its_table(publisher, start_node, announced_seed):
    spec = get_test_spec(seed=announced_seed)
    publisher.file_paths |= fetch_embedder_files(spec)
    publisher.status = FederationStatus(embedding_space=spec.embedding_space, models=(), embedder=spec)
    node = start_node()
    wait_until(lambda: "embedder loaded before the first table" in node.log_path.read_text())
    assert node.get_version() is None
    table, embedder = publisher.publish_table(5, embedder=get_test_spec()), load_test_embedder()
    with fedrouter.RouterClient(node.wait_for_version(5).url, TOKEN) as client:
        for text in TEXTS[:20]:
            assert remove_id(client.route_text(text)) == route_locally(table, embedder, text)


def test_every_caller_routes_text_like_the_table(publisher, start_node, tmp_path):
    table, embedder = publisher.publish_table(5, embedder=get_test_spec()), load_test_embedder()
    expected = [route_locally(table, embedder, text) for text in TEXTS]
    lengths, embeddings = np.geomspace(1, 1e6, len(TEXTS)).astype(int), embedder.embed_texts(TEXTS)
    models_by_length = table.route_batch(embeddings, input_tokens=lengths).models
    assert models_by_length != [decision.model for decision in expected]
    node = start_node().wait_for_version(5)
    router = fedrouter.Router(publisher.credentials, tmp_path / "data", floor_directory=tmp_path / "floor")
    with router, fedrouter.RouterClient(node.url, TOKEN) as client:
        for caller in (router, client):
            assert [remove_id(caller.route_text(text)) for text in TEXTS] == expected
            for text in TEXTS[-2:]:
                decision = caller.route_text(text, input_tokens=7)
                assert remove_id(decision) == route_locally(table, embedder, text, input_tokens=7)
            assert caller.route_text_batch(np.array(TEXTS)).models == [decision.model for decision in expected]
            assert caller.route_text_batch(TEXTS, input_tokens=lengths).models == models_by_length
            assert caller.route_batch(embeddings, input_tokens=lengths, explore=False).models == models_by_length
            assert caller.route_text_batch([]).models == []
            for method, argument in ((caller.route_text, ""), (caller.route_text, 5), (caller.route_text_batch, "a")):
                with pytest.raises(InvalidInputError, match="quer"):
                    method(argument)
            with pytest.raises(InvalidInputError, match="input_tokens"):
                caller.route_batch(embeddings, input_tokens=lengths[1:])

    async def route_mixed_requests():
        async with fedrouter.AsyncRouterClient(node.url, TOKEN) as client:
            calls = []
            for text, embedding in zip(TEXTS, embeddings, strict=True):
                calls += client.route_text(text), client.route(embedding, input_tokens=estimate_token_count(text))
            return list(map(remove_id, await asyncio.gather(*calls)))

    decisions = asyncio.run(route_mixed_requests())
    assert decisions[::2] == decisions[1::2] == expected
    assert replay_log(publisher, node)["is_verified"]


def test_every_caller_records_the_digest_and_the_excerpt_of_a_text(publisher, start_node, tmp_path):
    publisher.publish_table(5, embedder=get_test_spec())
    node, labels = start_node().wait_for_version(5), {"client": "\U0001f600" * 128, "matter": "\U0001f601" * 128}
    texts = ["Did Okafor breach\nthe lease?", "Что такое аренда?", "Summarize this deed: " + "the tenant pays, " * 9000]
    excerpts = [excerpt.decode() for excerpt in create_excerpts(texts, load_test_embedder().word_filter)]
    digests = list(map(compute_text_digest, texts))
    router = fedrouter.Router(publisher.credentials, tmp_path / "data", floor_directory=tmp_path / "floor")
    with router, fedrouter.RouterClient(node.url, TOKEN) as client:
        callers = (router, router.record_feedback, router), (client, client.send_feedback, node)
        for caller, send_feedback, owner in callers:
            ids = [caller.route_text(text, **labels).decision_id for text in texts]
            ids += caller.route_text_batch(texts, **labels).decision_ids
            ids += [get_short_decision_id(caller.route_text(texts[0]).decision_id)]
            ids += [caller.route(load_test_embedder().embed_texts(texts)[0]).decision_id]
            for decision_id in ids:
                send_feedback(decision_id, quality=1, cost=0.01)
            rows, expected_digests = read_feedback_rows(owner.data_directory), [*digests, *digests, digests[0], 0]
            assert decrypt_text_records(owner.data_directory, rows) == list(
                zip(expected_digests, [*excerpts, *excerpts, "", ""], strict=True)
            )
            assert [find_record(owner.data_directory, value).text_digest for value in ids] == expected_digests
            assert rows[2]["matter"] == labels["matter"] and "Okafor" not in json.dumps(rows)


def test_embedder_and_blend_change_under_traffic(publisher, start_node):
    embedders = {5: load_test_embedder(), 6: load_test_embedder(64, seed=1)}
    blend = create_blend(publisher.publish_table(5, embedder=get_test_spec()))
    node, stop_event, seen_keys = start_node("--workers=2").wait_for_version(5), threading.Event(), [set(), set()]
    tables = {(5, None): publisher.tables[5], (5, blend.digest): publisher.tables[5].apply_blend(blend)}

    def check_traffic(is_batch):
        while not stop_event.is_set():
            path, fields = ("/v1/route/batch", {"queries": TEXTS}) if is_batch else ("/v1/route", {"query": TEXTS[0]})
            reply = node.send_request("POST", path, json=fields).raise_for_status().json()
            key, models = (reply["table_version"], reply["blend_digest"]), reply.get("models") or [reply["model"]]
            table = tables.get(key) or publisher.tables[6]
            assert models == [route_locally(table, embedders[key[0]], text).model for text in TEXTS[: len(models)]]
            seen_keys[is_batch].add(key)

    def wait_for_table(key):
        wait_until(lambda: key in set.intersection(*seen_keys) or any(future.done() for future in futures))

    with concurrent.futures.ThreadPoolExecutor(2) as executor, fedrouter.RouterClient(node.url, TOKEN) as client:
        futures = [executor.submit(check_traffic, is_batch) for is_batch in (False, True)]
        try:
            wait_for_table((5, None))
            with pytest.raises(InvalidInputError):
                client.send_blend(blend.to_bytes()[:-1])
            client.send_blend(blend.to_bytes())
            wait_for_table((5, blend.digest))
            publisher.publish_table(6, embedder=get_test_spec(64, seed=1), dimension=64)
            wait_for_table((6, None))
        finally:
            stop_event.set()
    assert [future.result() for future in futures] == [None, None]
    report = replay_log(publisher, node)
    assert (report["is_verified"], report["table_versions"], report["gaps"]) == (True, [5, 6], [])


def test_feedback_is_stored_once_and_outlives_the_deciding_node(publisher, start_node):
    blend, nodes = create_blend(publisher.publish_table(5)), [start_node(), start_node()]
    urls = [node.wait_for_version(5).url for node in nodes]
    with fedrouter.RouterClient(urls[0], TOKEN) as client:
        decision_ids = client.route_batch(create_embeddings(600), matter="№ 7").decision_ids

    async def send_feedback(node_urls, selected_ids, quality=1):
        async with fedrouter.AsyncRouterClient(node_urls, TOKEN, hedge_seconds=10, timeout_seconds=60) as client:
            await asyncio.gather(*(client.send_feedback(decision_id, quality, 0) for decision_id in selected_ids))

    asyncio.run(send_feedback(urls, decision_ids[:300]))
    asyncio.run(send_feedback(urls[::-1], decision_ids[:300]))
    with pytest.raises(ConflictError):
        asyncio.run(send_feedback(urls, decision_ids[:1], quality=0))
    nodes[0].kill()
    asyncio.run(send_feedback(urls, decision_ids[300:]))
    rows = [row for node in nodes for row in read_feedback_rows(node.data_directory)]
    assert sorted(row["query_id"] for row in rows) == sorted(map(get_short_decision_id, decision_ids))
    assert {row["matter"] for row in rows} == {"№ 7"}
    with fedrouter.RouterClient(urls, TOKEN) as client:
        with pytest.raises(RetryLaterError, match="1 of 2 nodes"):
            client.send_blend(blend.to_bytes())
        wait_until(lambda: client.get_table_info().blend_digest == blend.digest)


def test_node_on_another_machine_takes_the_clients_erasures_but_not_a_callers(publisher, start_node, tmp_path):
    publisher.publish_table(5)
    node, entry = start_node().wait_for_version(5), create_erasure_entry({"client": ["Acme"]})
    ErasureLog(tmp_path).append_entries([entry])

    def send_erasures(public_key):
        ErasureSender(tmp_path, list, lambda: fedrouter.RouterClient(node.url, TOKEN), public_key).send_erasures()

    with fedrouter.RouterClient(node.url, TOKEN) as client:
        decision_ids = [client.route([1.0] * 256, client=name).decision_id for name in ("Acme", "Beta")]
        with pytest.raises(fedrouter.FedRouterError, match="not signed"):
            send_erasures("another key")
        for decision_id in decision_ids:
            client.send_feedback(decision_id, 1, 0)
        for _ in range(2):
            send_erasures(publisher.credentials.public_key)
        with pytest.raises(fedrouter.FedRouterError, match="was erased"):
            client.send_feedback(decision_ids[0], 1, 0, grader="late")
    wait_until(lambda: not ErasureLog(node.data_directory).list_incomplete_entries("feedback"))
    assert [row["client"] for row in read_feedback_rows(node.data_directory)] == ["Beta"]


def test_metric_shows_how_far_the_audit_log_reaches(publisher, start_node):
    publisher.publish_table(5)
    node = start_node("--audit-size-mib", 1).wait_for_version(5)
    with fedrouter.RouterClient(node.url, TOKEN) as client:
        start_time = time.time() - 0.001
        client.route([1.0] * 256)
        assert start_time <= wait_until(lambda: node.get_metric("audit_start_timestamp_seconds")) <= time.time()
        start_time = time.time()
        for _ in range(8):
            client.route_batch([[1.0] * 256] * 1000)
    wait_until(lambda: node.get_metric("audit_start_timestamp_seconds") > start_time)
