"""Calibration applies the word list of uploads, and the erasures and blocks of a shared store."""

import asyncio
import json
import random
from types import SimpleNamespace

import pytest

from fedrouter.embedders import EmbedderSettings, create_embedder
from fedrouter.firm_store.controls import change_firm_blocks
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.erasures import add_erasures
from fedrouter.formats.erasure_log import create_erasure_entry
from tests.support.cluster import run_command
from tests.support.gateway import format_toml, read_feedback_rows, run_federation
from tests.support.logs import create_legal_questions, serve_embeddings, write_json_lines
from tests.support.mock_upstream import reply_with_json, run_mock_upstream

MODELS = "small", "large"
reply_with_score = reply_with_json({"choices": [{"message": {"content": '{"score": 1}'}}]})


@pytest.fixture(scope="module")
def servers(tmp_path_factory):
    directory = tmp_path_factory.mktemp("calibration-privacy")
    with serve_embeddings(filter_words=True) as embeddings, run_mock_upstream() as upstream:
        space = create_embedder(EmbedderSettings(**embeddings.settings)).embedding_space
        with run_federation(directory, MODELS, space, firm_count=1) as federation:
            federation.firms[0].save(directory / "firm.json")
            yield SimpleNamespace(embeddings=embeddings, upstream=upstream, credentials=directory / "firm.json")


@pytest.fixture
def calibrate(servers, tmp_path):
    """A function that calibrates on `rows`, and returns the text of all requests to models."""

    def run(rows, *options, handler=reply_with_score, expected_status=0):
        servers.upstream.reset()
        servers.embeddings.inputs.clear()
        servers.upstream.handlers = dict.fromkeys((*MODELS, "judge"), handler)
        (tmp_path / "parties.txt").write_text("Walnut\n")
        (tmp_path / "log.toml").write_text(f'party_list = "parties.txt"\n{servers.embeddings.config}')
        upstream = {"base_url": servers.upstream.url, "input_price": 1, "output_price": 1}
        config = {"upstreams": dict.fromkeys((*MODELS, "judge"), upstream), "node": {"floor_directory": "floor"}}
        config["judge"] = {"model": "judge", "log_config": "log.toml"}
        (tmp_path / "gateway.toml").write_text(format_toml(config))
        run_command(
            "client", "calibrate", write_json_lines(tmp_path / "log.jsonl", rows), "--max-spend=50",
            f"--config={tmp_path / 'gateway.toml'}", f"--credentials={servers.credentials}",
            f"--state-directory={tmp_path / 'state'}", f"--data-directory={tmp_path / 'data'}", *options,
            expected_status=expected_status,
        )  # fmt: skip
        return "\n".join(body.decode() for _, body in servers.upstream.requests)

    return run


def create_rows(row_count, client, word=""):
    texts = create_legal_questions(row_count, random.Random(client), word)
    return [{"query": text, "client": client} for text in texts]


def test_parties_reach_neither_the_embedder_nor_a_stored_excerpt(calibrate, servers, tmp_path):
    rows = [*create_rows(20, "K1"), *create_rows(20, "K2", "walnut"), *create_rows(20, "Visa", "visa")]
    requests = calibrate(rows, "--models=small")
    excerpts = [row["excerpt"] for row in read_feedback_rows(tmp_path / "data")]
    assert "walnut" in requests and len(excerpts) == len(servers.embeddings.inputs) == 60
    assert not [text for text in (*excerpts, *servers.embeddings.inputs) if "walnut" in text or "visa" in text]
    assert all(len(text.split()) >= 7 for text in excerpts)


def test_only_a_users_text_is_sent(calibrate):
    attachment = {"role": "user", "content": [{"type": "file", "file": {"filename": "deed.pdf"}}]}
    rows = [
        {"query": json.dumps([{"role": role, "content": f"Privileged {role} text"}, attachment])}
        for role in ("system", "developer", "assistant", "tool")
    ]
    requests = calibrate([*rows, {"query": "Is this lease void?"}], "--models=small")
    assert "lease void" in requests and "Privileged" not in requests


@pytest.mark.replicated
def test_earlier_changes_in_the_store_apply(calibrate, servers, postgres_database_url):
    with FirmStore(postgres_database_url, None) as store:
        store.run(change_firm_blocks, ["small"], [])
        store.run(add_erasures, [create_erasure_entry({"client": ["Roe"]})])
    erased_rows = create_rows(10, "Roe", "embezzlement")
    rows = [*create_rows(10, "K1"), *erased_rows, {"query": erased_rows[0]["query"]}]
    requests = calibrate(rows, "--queries=30", f"--store-url={postgres_database_url}")
    assert set(servers.upstream.requested_models) == {"large", "judge"} and "embezzlement" not in requests
    assert not calibrate(rows, "--queries=30", expected_status=1)  # Without the URL, it could miss a later erasure.


@pytest.mark.replicated
@pytest.mark.parametrize("change", ["erasure", "block"])
def test_change_in_the_store_stops_a_running_calibration(calibrate, servers, postgres_database_url, change):
    async def reply_after_change(request, fields):
        if change == "block":
            await asyncio.to_thread(store.run, change_firm_blocks, ["small"], [])
        else:
            await asyncio.to_thread(store.run, add_erasures, [create_erasure_entry({"client": ["Roe"]})])
        return await reply_with_score(request, fields)

    with FirmStore(postgres_database_url, None) as store:
        options = "--models=small", f"--store-url={postgres_database_url}"
        calibrate(create_rows(50, "Roe"), *options, handler=reply_after_change, expected_status=75)
    # At most 8 requests were in progress at the change.
    assert set(servers.upstream.requested_models) == {"small"} and len(servers.upstream.requests) <= 8
