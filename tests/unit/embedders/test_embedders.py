import asyncio
import functools
import json
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from aiohttp import web

from fedrouter.embedders import EmbedderSettings, create_embedder, endpoint, extract_query_text, service
from fedrouter.embedders.base import EmbedderError
from fedrouter.embedders.cache import FILE_NAME, EmbeddingCache, erase_cached_embeddings
from fedrouter.errors import InvalidInputError, RetryLaterError
from tests.support.logs import MARKER, assert_no_marker, compute_mock_vector, serve_embeddings
from tests.support.mock_upstream import reply_with_events, run_mock_upstream
from tests.support.prompts import PREAMBLES

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"


def create_endpoint_embedder(server, **changes):
    settings = {"model": "mock", "dimension": 8, "base_url": server.url, "filter_words": False}
    return create_embedder(EmbedderSettings(**settings | changes))


def embed_texts_async(embedder, texts):
    async def embed_and_close():
        try:
            return await embedder.embed_texts_async(texts)
        finally:
            await embedder.close_async()

    return asyncio.run(embed_and_close())


def compute_expected_vectors(texts):
    vectors = np.stack([compute_mock_vector(text)[:8] for text in texts])
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def test_query_text_of_parts_null_content_and_tool_messages():
    parts = [{"type": "text", "text": "one"}, {"type": "image_url", "image_url": {}}, {"type": "text", "text": "two"}]
    messages = [
        {"role": "system", "content": "rules"},
        {"role": "user", "content": "earlier"},
        {"role": "user", "content": parts},
        {"role": "assistant", "content": None, "tool_calls": []},
        {"role": "tool", "content": "result"},
    ]
    assert extract_query_text(messages) == "one\ntwo"
    assert extract_query_text([*messages[:2], {"role": "user", "content": parts[1:2]}]) == "earlier"
    assert extract_query_text(messages[3:]) == "result"
    assert extract_query_text([None, {"role": "user", "content": 3}]) == extract_query_text(None) == ""


@pytest.mark.parametrize("use_base64", [True, False])
def test_endpoint_vectors_are_matched_by_index(use_base64, monkeypatch):
    monkeypatch.setenv("TEST_EMBEDDER_KEY", "key")
    texts = [f"query {index}" for index in range(70)]
    with serve_embeddings(use_base64=use_base64) as server:
        embedder = create_endpoint_embedder(server, api_key_variable="TEST_EMBEDDER_KEY")
        np.testing.assert_allclose(embedder.embed_texts(texts), compute_expected_vectors(texts), atol=1e-6)
        np.testing.assert_array_equal(embedder.embed_texts(texts), embed_texts_async(embedder, texts))
    assert server.authorization == "Bearer key"


def test_long_and_empty_texts_fit_the_endpoint():
    contract = "条款" * 50_000
    with serve_embeddings(max_bytes=8192) as server:
        assert create_endpoint_embedder(server).embed_texts([contract, "", "\ud800"]).shape == (3, 8)
    assert server.inputs[0] == contract[:2666]


@pytest.mark.parametrize(("statuses", "error_class"), [([400], EmbedderError), ([503] * 3, RetryLaterError)])
def test_endpoint_error_does_not_quote_the_query(statuses, error_class, monkeypatch):
    monkeypatch.setattr(endpoint, "RETRY_DELAYS_SECONDS", (0, 0))
    with serve_embeddings([429, 200, *statuses]) as server:
        embedder = create_endpoint_embedder(server)
        assert embedder.embed_texts(["retried"]).shape == (1, 8)
        with pytest.raises(error_class, match=f"http_status={statuses[0]}") as raised:
            embedder.embed_texts([MARKER])
    assert_no_marker(raised.value)


async def reply_like_llama_cpp(request, fields, max_length=100):
    """Index 0 is omitted, as servers with protocol buffers do."""
    if max(map(len, fields["input"])) > max_length:
        return web.json_response({"error": {"message": "input (602 tokens) is too large to process"}}, status=500)
    entries = [{"embedding": compute_mock_vector(text).tolist()} for text in fields["input"]]
    return web.json_response({"data": [e | {"index": index} if index else e for index, e in enumerate(entries)]})


def test_endpoints_with_different_limits_give_one_vector_or_a_refusal():
    texts = ["a" * 100, "0123456789" * 60, "short"]
    with run_mock_upstream() as unlimited_server, run_mock_upstream() as limited_server:
        unlimited_server.handlers["mock"] = functools.partial(reply_like_llama_cpp, max_length=1000)
        limited_server.handlers["mock"] = reply_like_llama_cpp
        vectors = create_endpoint_embedder(unlimited_server).embed_texts(texts)
        np.testing.assert_allclose(vectors, compute_expected_vectors(texts), atol=1e-6)
        embedder = create_endpoint_embedder(limited_server)
        for embed_texts in embedder.embed_texts, functools.partial(embed_texts_async, embedder):
            with pytest.raises(EmbedderError, match=r"size=600 bytes as too long.* max_bytes=8000"):
                embed_texts(texts)
        for server in unlimited_server, limited_server:
            vectors = create_endpoint_embedder(server, max_bytes=100).embed_texts(texts)
            np.testing.assert_allclose(vectors, compute_expected_vectors([text[:100] for text in texts]), atol=1e-6)


@pytest.mark.parametrize(("status", "message"), [(413, ""), (422, "batch size 3 > maximum allowed batch size 2")])
def test_refused_batch_is_split_without_shortening_its_texts(status, message):
    async def reply_to_small_batches(request, fields):
        is_refused = len(fields["input"]) > 2
        return web.Response(status=status, text=message) if is_refused else await reply_like_llama_cpp(request, fields)

    texts = ["one", "two", "three"]
    with run_mock_upstream() as server:
        server.handlers["mock"] = reply_to_small_batches
        vectors = create_endpoint_embedder(server).embed_texts(texts)
    np.testing.assert_allclose(vectors, compute_expected_vectors(texts), atol=1e-6)


def test_rate_limit_that_quotes_the_text_does_not_shorten_it():
    async def reply_with_one_rate_limit(request, fields):
        server.handlers["mock"] = reply_like_llama_cpp
        return web.Response(status=429, text=f"Too many tokens, please wait: {fields['input']}")

    texts = ["Explain what the context length of a language model is"]
    with run_mock_upstream() as server:
        server.handlers["mock"] = reply_with_one_rate_limit
        vectors = embed_texts_async(create_endpoint_embedder(server), texts)
    np.testing.assert_allclose(vectors, compute_expected_vectors(texts), atol=1e-6)


def test_retry_waits_as_long_as_the_endpoint_asks(monkeypatch):
    async def reply_with_rate_limit(request, fields):
        return web.Response(status=429, headers={"retry-after": next(retry_after_values)})

    retry_after_values, delays = iter(["7", "3600", "soon", "Thu, 01 Jan 1970 00:00:50 GMT", "0"]), []
    monkeypatch.setattr(endpoint, "time", SimpleNamespace(monotonic=endpoint.time.monotonic, sleep=delays.append))
    monkeypatch.setattr(service, "time", SimpleNamespace(time=lambda: 20))
    with run_mock_upstream() as server, pytest.raises(RetryLaterError, match="http_status=429"):
        server.handlers["mock"] = reply_with_rate_limit
        create_endpoint_embedder(server).embed_texts(["x"])
    assert delays == [0, 7, 60, 4, 30]


def test_live_queries_reuse_one_connection():
    async def reply_with_vector(request, fields):
        ports.add(request.transport.get_extra_info("peername")[1])
        return web.json_response({"data": [{"embedding": [1.0] * 8}]})

    async def embed_requests(embedder):
        for index in range(20):
            await embedder.embed_request([{"role": "user", "content": f"query {index}"}])
        await embedder.close_async()

    ports = set()
    with run_mock_upstream() as server:
        server.handlers["mock"] = reply_with_vector
        asyncio.run(embed_requests(create_endpoint_embedder(server)))
    assert len(ports) == 1


def test_plain_http_off_loopback_needs_permission():
    settings = {"model": "mock", "dimension": 8, "base_url": "http://embedder.test/v1"}
    with pytest.raises(InvalidInputError, match="allow_plain_http"):
        create_embedder(EmbedderSettings(**settings))
    assert create_embedder(EmbedderSettings(**settings, allow_plain_http=True)).embedding_space.dimension == 8


def test_erasure_leaves_no_hash_of_the_text(tmp_path):
    with serve_embeddings() as server, EmbeddingCache(create_endpoint_embedder(server), tmp_path) as cache:
        cache.record_identifiers([(1, "erased"), (2, "erased"), (2, "kept")])
        cache.embed_texts(["erased", "kept"])
        with closing(sqlite3.connect(tmp_path / FILE_NAME)) as connection:
            [(erased_key,)] = connection.execute("SELECT key FROM identifiers WHERE hash = ?", [(1).to_bytes(8)])
        erase_cached_embeddings(tmp_path, [1])
        assert (cache.has_text("erased"), cache.has_text("kept")) == (False, True)
    assert erased_key not in (tmp_path / FILE_NAME).read_bytes()


def test_identity_covers_model_dimension_and_truncation_but_not_the_address():
    with serve_embeddings() as server:
        changes = [{}, {"model": "other"}, {"dimension": 6}, {"max_bytes": 100}, {"base_url": f"{server.url}/x"}]
        names = [create_endpoint_embedder(server, **entry).embedding_space.name for entry in changes]
        with pytest.raises(EmbedderError, match="dimension=12"):
            create_endpoint_embedder(server, dimension=16).embed_texts(["x"])
    assert len(set(names[:4])) == 4
    assert names[4] == names[0]


def test_cache_of_format_version_1_is_reused_within_its_space_only(tmp_path):
    shutil.copy(FIXTURE_DIRECTORY / "embeddings-v1.sqlite3", tmp_path / FILE_NAME)
    with serve_embeddings() as server:
        with EmbeddingCache(create_endpoint_embedder(server), tmp_path) as cache:
            texts = ["stored", MARKER, MARKER]
            np.testing.assert_allclose(cache.embed_texts(texts), compute_expected_vectors(texts), atol=1e-6)
        with EmbeddingCache(create_endpoint_embedder(server, model="other"), tmp_path) as cache:
            cache.embed_texts(["stored"])
    assert server.inputs == [MARKER, "stored"]
    assert MARKER.encode() not in (tmp_path / FILE_NAME).read_bytes()


def test_local_model_embeds_by_meaning_without_a_provider():
    embedder = create_embedder(EmbedderSettings(model="Xenova/all-MiniLM-L6-v2", dimension=256, thread_count=2))
    texts = ["Terminate the lease early", "End the rental agreement ahead of time", "File a patent", "clause " * 60_000]
    vectors = embedder.embed_texts(texts)
    assert vectors[0] @ vectors[1] > vectors[0] @ vectors[2] + 0.3
    np.testing.assert_allclose(asyncio.run(embedder.embed_texts_async(texts[:1])), vectors[:1], atol=1e-5)


def test_missing_local_model_names_the_cause(tmp_path):
    with pytest.raises(EmbedderError, match="cannot load the embedder model='mine'"):
        create_embedder(EmbedderSettings(model="mine", directory=tmp_path))


@pytest.mark.parametrize("is_async", [False, True])
def test_keep_alive_bytes_do_not_extend_the_timeout(monkeypatch, is_async):
    monkeypatch.setattr(endpoint, "RETRY_DELAYS_SECONDS", ())
    with run_mock_upstream() as server:
        body = json.dumps({"data": [{"embedding": [1.0] * 8}]}).encode()
        server.handlers["mock"] = reply_with_events(*[b"\n", 0.02] * 200, body)
        embedder = create_endpoint_embedder(server, timeout_seconds=0.5)
        with pytest.raises(RetryLaterError, match="unavailable"):
            embed_texts_async(embedder, ["one"]) if is_async else embedder.embed_texts(["one"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the name of its embedding space fixes the text rule")
def test_configured_embedder_gets_the_question_behind_a_long_preamble():
    question = "Can a tenant deduct fuel costs?"
    with serve_embeddings() as server:
        create_endpoint_embedder(server, max_bytes=1200).embed_texts([f"{PREAMBLES['house-style']}\n\n{question}"])
    assert question in server.inputs[0]
