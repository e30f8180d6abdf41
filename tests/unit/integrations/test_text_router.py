"""A decision uses the pool of its own table, also if the table changes while the request is embedded."""

import asyncio
import contextlib
import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from fedrouter import summarize_log
from fedrouter.errors import InvalidInputError, NoEligibleModelError, RetryLaterError
from fedrouter.formats.federation import ModelSpec, PriceChange
from fedrouter.formats.table import NO_EVIDENCE_MARGIN
from fedrouter.formats.usage import Caller
from fedrouter.integrations.gateway.endpoints import create_upstreams
from fedrouter.integrations.gateway.settings import UpstreamSettings
from fedrouter.integrations.messages import RoutingSettings
from fedrouter.integrations.routed_request import Attempt, RoutedRequest
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.apis import CHAT_API, RESPONSES_API
from fedrouter.integrations.rules.capabilities import ModelSettings, list_stated_prices
from fedrouter.integrations.rules.circuits import PROVIDER_SCOPE
from fedrouter.integrations.rules.restrictions import read_options
from fedrouter.integrations.shared_memory import get_map_path
from fedrouter.integrations.text_router import TextRouter
from fedrouter.integrations.usage import call_log
from fedrouter.integrations.usage import recorder as recorder_module
from fedrouter.integrations.usage.recorder import BudgetExhaustedError
from fedrouter.router.erasure.attempts import find_other_attempts
from fedrouter.router.erasure.records import AuditStore
from fedrouter.router.in_process import Router
from fedrouter.router.options import RouteOptions
from fedrouter.router.state.block_list import change_blocked_models
from fedrouter.router.text_records import create_text_records
from tests.support.cluster import wait_until
from tests.support.embedder import get_test_spec
from tests.support.routing import TablePublisher, create_embeddings, read_feedback_rows, stall_function
from tests.support.samples import change_table
from tests.support.usage import create_record, stop_store, sum_costs, write_records
from tests.unit.router.conftest import open_router, publisher  # noqa: F401

# ruff: noqa: F811
MESSAGES = [{"role": "user", "content": "word " * 600}]


def create_slow_embedder(**attributes):
    return SimpleNamespace(provider=None, is_inline=False, word_filter=None, extract_text=str, **attributes)


@pytest.mark.parametrize(
    ("old_models", "new_models", "failed_models", "expected_model"),
    [
        pytest.param(["a"], ["b"], [], "b", id="replaced"),
        pytest.param(["a"], ["a", "b"], ["a"], "b", id="added"),
        pytest.param(["a", "b"], [ModelSpec("a", context_tokens=10), "b"], [], "b", id="first-context-lowered"),
        pytest.param(["a", "b"], ["a", ModelSpec("b", context_tokens=10)], [], "a", id="second-context-lowered"),
    ],
)
def test_decision_uses_the_pool_of_its_table(tmp_path, old_models, new_models, failed_models, expected_model):
    async def publish_new_table(messages):
        publisher.publish_table(2, models=new_models)
        wait_until(lambda: router.table.version == 2)
        return create_embeddings(1)[0]

    with contextlib.closing(TablePublisher(tmp_path)) as publisher:
        table = publisher.publish_table(1, models=old_models)
        with Router(publisher.credentials_path, tmp_path / "data", floor_directory=tmp_path / "floor") as router:
            embedder = create_slow_embedder(embedding_space=table.embedding_space)
            embedder.embed_request = publish_new_table
            text_router = TextRouter(router, embedder, dict.fromkeys("ab", ModelSettings()), RoutingSettings())
            routing = RoutedRequest(text_router, CHAT_API, {"messages": MESSAGES}, RouteOptions())
            routing.refusals_by_model = dict.fromkeys(failed_models, False)
            decision = asyncio.run(routing.start_attempt(MESSAGES)).decision
    assert (decision.table_version, decision.model) == (2, expected_model)


@pytest.mark.parametrize("dimension", [256, 64])
def test_request_is_embedded_again_when_the_embedder_changes(tmp_path, dimension):
    async def publish_new_table(messages):
        publisher.publish_table(2, models=["a"], embedder=get_test_spec(dimension), dimension=dimension)
        wait_until(lambda: router.table.version == 2)
        return create_embeddings(1)[0]

    with contextlib.closing(TablePublisher(tmp_path)) as publisher:
        space = publisher.publish_table(1, models=["a"]).embedding_space
        with Router(publisher.credentials_path, tmp_path / "data", floor_directory=tmp_path / "floor") as router:
            embedder = create_slow_embedder(embedding_space=space, embed_request=publish_new_table)
            text_router = TextRouter(router, embedder, {"a": ModelSettings()}, RoutingSettings())
            routing = RoutedRequest(text_router, CHAT_API, {"messages": MESSAGES}, RouteOptions())
            decision = asyncio.run(routing.start_attempt(MESSAGES)).decision
            expected_quality = router.route_text(MESSAGES[0]["content"]).expected_quality
    assert (decision.table_version, decision.is_embedded, decision.expected_quality) == (2, True, expected_quality)


@pytest.mark.parametrize("model", ["a", "b"])
def test_tool_exchange_keeps_its_model_when_every_model_is_skipped(tmp_path, model):
    def start_attempt(messages, **options):
        routing = RoutedRequest(text_router, CHAT_API, {"messages": messages}, RouteOptions(**options))
        routing.record_turn(attempt := asyncio.run(routing.start_attempt(messages)), [])
        return attempt

    with contextlib.closing(TablePublisher(tmp_path)) as publisher:
        publisher.publish_table(1, models=["a", "b"], embedder=get_test_spec())
        with Router(publisher.credentials_path, tmp_path / "data", floor_directory=tmp_path / "floor") as router:
            text_router = TextRouter(router, None, dict.fromkeys("ab", ModelSettings()), RoutingSettings())
            start_attempt(MESSAGES, allowed_models=(model,))
            for name in "ab":
                text_router.circuits.record_failure(PROVIDER_SCOPE, name, time.monotonic(), 600)
            call = {"role": "assistant", "tool_calls": [{"id": "call-1"}]}
            attempt = start_attempt([*MESSAGES, call, {"role": "tool", "tool_call_id": "call-1"}])
    assert (attempt.decision.model, attempt.decision.reasons) == (model, ("held_for_tool_exchange",))
    assert attempt.call in text_router.stalls.take_stalled_calls(now := time.monotonic() + 299)
    assert [attempt.call.needs_hedge("ab", 600, now + offset) for offset in (0, 1)] == [False, True]
    assert not attempt.call.needs_hedge((), 600, now + 300)


@pytest.fixture
def open_text_router(publisher, open_router):
    """A function that returns a TextRouter for a node with `keywords`. Each model's tokens cost `price`."""

    def open_function(price, **keywords):
        publisher.publish_table(1, models=["a", "b", "c"], embedder=get_test_spec())
        models = dict.fromkeys("abc", ModelSettings(input_price=price, output_price=price))
        text_router = TextRouter(open_router(**keywords), None, models, RoutingSettings())
        return stack.enter_context(contextlib.closing(text_router))

    with contextlib.ExitStack() as stack:
        yield open_function


def start_turn(text_router, messages, identifiers=(), **options):
    routing = RoutedRequest(text_router, CHAT_API, {"messages": messages}, RouteOptions(**options))
    routing.record_turn(attempt := asyncio.run(routing.start_attempt(messages)), identifiers)
    return routing, attempt


def test_budget_reserves_an_endpoints_fixed_limit_and_tier(open_text_router):
    parameters = {"chat_api": {"max_tokens": 250, "service_tier": "priority"}}
    settings = UpstreamSettings(base_url="https://a.test", parameters=parameters, input_price=1000, output_price=1000)
    text_router, budget = open_text_router(None), RoutingSettings(monthly_budget=100)
    text_router.apply_settings({"a": settings}, budget, {"a": create_upstreams("a", settings)})
    routing = RoutedRequest(text_router, CHAT_API, {"messages": MESSAGES, "max_tokens": 1}, RouteOptions())
    with mock.patch.object(text_router.usage, "start_call", wraps=text_router.usage.start_call) as start_call:
        asyncio.run(routing.start_attempt(MESSAGES))
    assert start_call.call_args.args[2] == pytest.approx(2 * (3016 + 250) / 1000)  # A token has at least one byte.


def reserve_call(text_router, **fields):
    """Return the USD that the budget holds for the call."""
    routing = RoutedRequest(text_router, CHAT_API, {"messages": MESSAGES, **fields}, RouteOptions())
    with mock.patch.object(text_router.usage, "start_call", wraps=text_router.usage.start_call) as start_call:
        asyncio.run(routing.start_attempt(MESSAGES))
    return start_call.call_args.args[1].amount


@pytest.mark.parametrize(
    ("fields", "expected_tokens"),
    [
        ({"max_completion_tokens": 5000, "max_tokens": 1}, 3016 + 5000),
        ({}, 3016 + 131_072),
        ({"max_tokens": 100_000, "n": 3}, 3016 + 300_000),
        ({"max_tokens": 1, "messages": [{"role": "user", "content": [{"type": "file"}]}]}, 2 * 1_048_576 + 1.5),
        ({"max_tokens": 1, "messages": [{"role": "user", "content": [{"type": "image_url"}]}]}, 54_032 + 1),
    ],
)
def test_budget_reserves_an_upper_bound(open_text_router, fields, expected_tokens):
    """A long context has a surcharge."""
    (text_router := open_text_router(1)).usage.set_firm_budget(100)
    assert reserve_call(text_router, **fields) == pytest.approx(expected_tokens / 1e6)
    with pytest.raises(InvalidInputError, match="n=1000000000"):
        reserve_call(text_router, n=10**9)


def test_conversation_that_the_rest_of_a_budget_keeps_on_its_model_has_the_reason(open_text_router):
    node = (text_router := open_text_router(1)).node
    routing, attempt = start_turn(text_router, MESSAGES, allowed_models=("a",))
    routing.end_attempt(attempt, may_be_billed=False)
    write_records(node.store, node.data_directory, [create_record("d-0", 7.0)])
    models = {name: ModelSettings(input_price=price, output_price=price) for name, price in (("a", 1), ("b", 1000))}
    endpoints = {name: text_router.endpoints_by_model[name] for name in models}
    text_router.apply_settings(models, RoutingSettings(monthly_budget=8), endpoints)
    messages = [*MESSAGES, {"role": "assistant", "content": "Done"}, {"role": "user", "content": "Go on"}]
    decision = start_turn(text_router, messages)[1].decision
    assert decision.model == "a" and "held_for_cache" in decision.reasons


def test_concurrent_answers_of_a_record_length_stay_within_a_budget(open_text_router):
    (text_router := open_text_router(1)).usage.set_firm_budget(0.1)
    (answer := Answer(CHAT_API)).usage.read_usage({"prompt_tokens": 750, "completion_tokens": 40_000})
    calls = []
    with contextlib.suppress(RetryLaterError), mock.patch.object(recorder_module, "_ADMISSION_TIMEOUT_SECONDS", 1):
        while True:
            calls.append(start_turn(text_router, MESSAGES))
    assert sum(routing.record_usage(attempt, answer).cost for routing, attempt in calls) <= 0.101


@pytest.mark.xfail(strict=True, raises=RetryLaterError, reason="each call without an output limit reserves its bound")
def test_short_answers_without_an_output_limit_run_together_under_a_small_budget(open_text_router):
    (text_router := open_text_router(1)).usage.set_firm_budget(0.5)
    (answer := Answer(CHAT_API)).usage.read_usage({"prompt_tokens": 750, "completion_tokens": 500})
    with mock.patch.object(recorder_module, "_ADMISSION_TIMEOUT_SECONDS", 1):
        calls = [start_turn(text_router, MESSAGES) for _ in range(32)]
    assert sum(routing.record_usage(attempt, answer).cost for routing, attempt in calls) == pytest.approx(0.04)


@pytest.mark.xfail(strict=True, raises=RetryLaterError, reason="each of the two calls reserves half of the budget")
def test_hanging_call_without_an_output_limit_fails_no_request_for_another_model(open_text_router):
    (text_router := open_text_router(10)).usage.set_firm_budget(1)
    start_turn(text_router, MESSAGES, allowed_models=("a",))
    with mock.patch.object(recorder_module, "_ADMISSION_TIMEOUT_SECONDS", 1):
        assert start_turn(text_router, MESSAGES, allowed_models=("b",))[1].decision.model == "b"


def test_fallback_reserves_nothing_for_the_model_that_it_leaves(open_text_router):
    """The first call stays open, as beside a hedge, and holds half of the budget."""
    models = {name: ModelSettings(input_price=price, output_price=price) for name, price in (("a", 0.1), ("b", 10))}
    text_router = open_text_router(1)
    endpoints = {name: text_router.endpoints_by_model[name] for name in models}
    text_router.apply_settings(models, RoutingSettings(monthly_budget=2, cost_weight=1e6), endpoints)
    routing, attempt = start_turn(text_router, MESSAGES, explore=False)
    with mock.patch.object(recorder_module, "_ADMISSION_TIMEOUT_SECONDS", 1):
        assert (attempt.decision.model, asyncio.run(routing.start_attempt(MESSAGES)).decision.model) == ("b", "a")


def test_attempt_whose_records_cannot_be_flushed_uses_up_no_model(open_text_router):
    text_router = open_text_router(1)
    routing = RoutedRequest(text_router, CHAT_API, {"messages": MESSAGES}, RouteOptions(allowed_models=("a",)))
    with (
        mock.patch.object(text_router.node, "flush_decisions_async", side_effect=RetryLaterError("stalled")),
        pytest.raises(RetryLaterError),
    ):
        asyncio.run(routing.start_attempt(MESSAGES))
    assert asyncio.run(routing.start_attempt(MESSAGES)).decision.model == "a"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the provider never states the count")
def test_cancelled_call_with_digits_counts_at_the_providers_tokens(open_text_router):
    """Some providers count a token for each digit."""
    routing, attempt = start_turn(open_text_router(1), [{"role": "user", "content": "0123456789" * 1000}])
    routing.end_attempt(attempt, may_be_billed=True)
    assert routing.records[-1].input_tokens >= 10_000


def test_prompt_that_alone_costs_more_than_the_rest_of_a_budget_is_refused(open_text_router):
    (text_router := open_text_router(1000)).usage.set_firm_budget(0.7)
    with pytest.raises(BudgetExhaustedError):
        reserve_call(text_router, max_tokens=1)  # Its 750 tokens cost 0.75.
    assert reserve_call(text_router, max_tokens=1, messages=[{"role": "user", "content": "word " * 500}]) > 0.6


def test_call_with_a_file_runs_beside_others_under_a_budget_below_its_bound(open_text_router):
    (text_router := open_text_router(1)).usage.set_firm_budget(1)
    messages, limit = [{"role": "user", "content": [{"type": "file"}]}], {"max_tokens": 8192}
    amounts = [reserve_call(text_router, **fields) for fields in (limit, {"messages": messages}, limit)]
    assert amounts == pytest.approx([0.011208, 0.5, 0.011208])


def test_stored_turns_reserve_by_the_providers_count_of_their_attachments(open_text_router):
    def start_response(**fields):
        routing = RoutedRequest(text_router, RESPONSES_API, fields, RouteOptions())
        return routing, asyncio.run(routing.start_attempt(MESSAGES))

    text_router = open_text_router(1)
    routing, attempt = start_response(input=[{"role": "user", "content": [{"type": "input_file"}]}])
    (answer := Answer(RESPONSES_API)).usage.read_usage({"input_tokens": 20_000, "output_tokens": 1})
    routing.record_turn(attempt, ["resp_0123456789"], answer)
    profile = start_response(input="Go on", previous_response_id="resp_0123456789")[0].profile
    assert 20_000 <= profile.estimated_tokens <= profile.max_input_tokens <= 81_000


def test_new_worker_reserves_the_dearest_call_for_a_model_without_prices(open_text_router):
    node = (text_router := open_text_router(None)).node
    write_records(node.store, node.data_directory, [create_record("d-0", 7.0, model="a")])
    text_router.usage.set_firm_budget(100)
    assert reserve_call(text_router) == 7


@pytest.mark.parametrize("stated_sizes", [{"input_tokens": 0}, {"input_tokens": 2**31 - 1}, {"cached_tokens": 750}])
@pytest.mark.parametrize("price", [None, 50])
def test_stated_size_changes_no_estimate_of_a_call(open_text_router, price, stated_sizes):
    text_router = open_text_router(price)
    estimates = [
        start_turn(text_router, MESSAGES, allowed_models=("a",), **sizes)[1].estimate for sizes in ({}, stated_sizes)
    ]
    assert estimates[1].input_tokens == 750 and estimates[1].cost == pytest.approx(estimates[0].cost)


def test_answer_keeps_its_prices_when_its_model_is_retired(publisher, open_text_router):
    routing, attempt = start_turn(text_router := open_text_router(50), MESSAGES, allowed_models=("a",))
    publisher.publish_table(2, models=["b", "c"], embedder=get_test_spec())
    wait_until(lambda: text_router.node.table.version == 2)
    start_turn(text_router, MESSAGES)
    answer = Answer(CHAT_API)
    answer.usage.input_tokens, answer.usage.output_tokens = 1000, 19_000
    record = routing.record_usage(attempt, answer)
    assert (record.cost, record.is_estimate) == (1, False)


def grade_answer(text_router, model, messages=MESSAGES, **fields):
    routing, attempt = start_turn(text_router, messages, allowed_models=(model,))
    (answer := Answer(CHAT_API)).usage.read_usage({"prompt_tokens": 750, "completion_tokens": 0})
    routing.record_usage(attempt, answer)
    asyncio.run(text_router.flush_records())
    asyncio.run(text_router.record_feedback({"decision_id": attempt.decision.decision_id, "quality": 1, **fields}))


@pytest.mark.parametrize("price", [None, 0, 1])
def test_guessed_cost_of_a_new_model_becomes_no_evidence(publisher, open_text_router, price):
    text_router = open_text_router(price)
    data = change_table(publisher.tables[1].data, version=2, quality_margins=[0, 0, NO_EVIDENCE_MARGIN])
    publisher.publish_bytes(2, data.to_bytes(publisher.private_key))
    wait_until(lambda: text_router.node.table.version == 2)
    grade_answer(text_router, "c")
    grade_answer(text_router, "c", cost=0.08)
    rows = read_feedback_rows(text_router.node.data_directory)
    expected_values = [
        (pytest.approx(750e-6 * (price or 0)), "estimate" if price is None else "firm_price"),
        (0.08, None),
    ]
    assert [(row["cost"], row["cost_source"]) for row in rows] == expected_values


def test_feedback_on_a_model_without_prices_does_not_repeat_the_tables_cost(open_text_router):
    grade_answer(text_router := open_text_router(None), "a")
    (row,) = read_feedback_rows(text_router.node.data_directory)
    assert row["cost"] != pytest.approx(row["expected_cost"])


@pytest.mark.parametrize("is_entered_late", [False, True])
def test_feedback_at_list_prices_does_not_undo_a_price_change(publisher, open_router, tmp_path, is_entered_late):
    async def embed_request(messages):
        return next(embeddings)

    old_model = ModelSpec("a", input_price=4, output_price=4)
    new_model = replace(old_model, price_changes=(PriceChange(0, 0.25),))
    space = publisher.publish_table(1, models=[old_model if is_entered_late else new_model]).embedding_space
    embedder = create_slow_embedder(embedding_space=space, embed_request=embed_request)
    text_router = TextRouter(open_router(), embedder, {"a": ModelSettings()}, RoutingSettings())
    embeddings = iter(create_embeddings(40))
    for index in range(40):
        grade_answer(text_router, "a", [{"role": "user", "content": f"Question {index}"}])
    summary = summarize_log(
        tmp_path / "data/feedback", firm_id="firm", models=[new_model], state_directory=tmp_path / "state"
    )
    # A summary states costs at the prices at registration, and each request has 750 tokens.
    assert summary.cost_sums.sum() / summary.counts.sum() == pytest.approx(750 * 4 / 1e6, rel=0.01)


@pytest.mark.parametrize("is_blocked", [False, True])
def test_model_that_the_node_excludes_ends_no_hold_for_the_cache(open_text_router, is_blocked):
    decision = (text_router := open_text_router(1e-3)).node.route_text(MESSAGES[0]["content"])
    if is_blocked:
        change_blocked_models(text_router.node.data_directory, [decision.model])
    else:
        text_router = open_text_router(1e-3, allowed_models=decision.fallback_models)
    start_turn(text_router, MESSAGES, allowed_models=decision.fallback_models[:1])
    messages = [*MESSAGES, {"role": "assistant", "content": "one"}, *MESSAGES]
    attempt = start_turn(text_router, messages, input_tokens=750)[1]
    assert (attempt.decision.model, attempt.decision.reasons) == (decision.fallback_models[0], ("held_for_cache",))


@pytest.mark.parametrize("model", "ab")
def test_tool_exchange_keeps_its_model_if_only_a_blocked_one_has_a_closed_circuit(open_text_router, model):
    text_router, call_id = open_text_router(1e-3, allowed_models=["a", "b"]), "call_abcdefgh"
    start_turn(text_router, MESSAGES, [call_id], allowed_models=(model,))
    for name in "ab":
        text_router.circuits.record_failure(PROVIDER_SCOPE, name, time.monotonic() + 600, retry_after_seconds=8)
    call = {"id": call_id, "type": "function", "function": {"name": "search", "arguments": "{}"}}
    messages = [*MESSAGES, {"role": "assistant", "tool_calls": [call]}, {"role": "tool", "tool_call_id": call_id}]
    decision = start_turn(text_router, messages)[1].decision
    assert (decision.model, decision.reasons) == (model, ("held_for_tool_exchange",))


@pytest.mark.parametrize(("prices", "expected_model"), [((2.6, 11.0), "b"), ((30.0, 5.0), "a")])
def test_cache_holds_a_model_only_if_it_pays_at_the_stated_prices(open_text_router, prices, expected_model):
    """At 30 USD, the cached prompt of model b costs three times the uncached one of model a."""
    models = {
        name: ModelSettings(input_price=input_price, output_price=output_price)
        for name, (input_price, output_price) in {"a": (1.0, 4.0), "b": prices}.items()
    }
    text_router = open_text_router(None, prices=list_stated_prices(models))
    text_router.apply_settings(models, RoutingSettings(), text_router.endpoints_by_model)
    messages = [{"role": "user", "content": "Follow the house style. " * 3000}]
    start_turn(text_router, messages, allowed_models=("b",))
    messages += [{"role": "assistant", "content": "Understood."}, {"role": "user", "content": "Draft a lease"}]
    decision = start_turn(text_router, messages, cost_weight=1e5)[1].decision
    assert (decision.model, decision.reasons) == (expected_model, ("held_for_cache",) * (expected_model == "b"))


def test_cached_tokens_do_not_count_twice_toward_a_hold(open_text_router):
    text_router, outcomes = open_text_router(1), {0: [], 10**6: []}
    for cached_tokens, held_flags in outcomes.items():
        for model, cost_weight in itertools.product("abc", (0.03, 0.1, 0.3, 1, 3, 10)):
            first_messages = [
                {"role": "user", "content": "Draft a lease", "name": f"{cached_tokens}{model}{cost_weight}"}
            ]
            start_turn(text_router, first_messages, allowed_models=(model,), input_tokens=10**5)
            messages = [*first_messages, {"role": "assistant", "content": "one"}, *MESSAGES]
            options = {"cost_weight": cost_weight, "input_tokens": 10**5, "cached_tokens": cached_tokens}
            held_flags.append("held_for_cache" in start_turn(text_router, messages, **options)[1].decision.reasons)
    assert outcomes[0] == outcomes[10**6] and len(set(outcomes[0])) == 2


@pytest.mark.parametrize("model", ["a", "b"])
@pytest.mark.parametrize("call_id", ["call_0", "call_0123456789"])
def test_prefill_hides_no_earlier_turn(open_text_router, model, call_id):
    text_router, prefill = open_text_router(1e6), {"role": "assistant", "content": "{"}
    start_turn(text_router, [*MESSAGES, prefill], [call_id], allowed_models=(model,))
    call = {"role": "assistant", "tool_calls": [{"id": call_id}]}
    for later_messages, expected_reason in (
        ([call, {"role": "tool", "tool_call_id": call_id}, prefill], "held_for_tool_exchange"),
        ([{"role": "assistant", "content": "{}"}, *MESSAGES, prefill], "held_for_cache"),
        ([{"role": "assistant", "content": "An answer that was cut"}], "held_for_cache"),
    ):
        decision = start_turn(text_router, [*MESSAGES, *later_messages], cost_weight=10)[1].decision
        assert (decision.model, decision.reasons) == (model, (expected_reason,))


@pytest.mark.parametrize(("options", "is_held"), [({}, False), ({"max_quality_loss": 1}, True)])
def test_cache_holds_no_model_beyond_the_limit_on_quality_loss(open_text_router, options, is_held):
    text_router = open_text_router(1e6)
    # The table is random, so this selects the text for which "a" is furthest below the best model.
    texts, route_text = [f"{number} " * 1000 for number in range(100, 130)], text_router.node.route_text
    qualities = [[route_text(text, allowed_models=[name]).expected_quality for name in "abc"] for text in texts]
    message = {"role": "user", "content": texts[np.argmax([max(row) - row[0] for row in qualities])]}
    start_turn(text_router, [message], allowed_models=("a",))
    messages = [message, {"role": "assistant", "content": "{}"}, message]
    assert (start_turn(text_router, messages, **options)[1].decision.model == "a") == is_held


def test_request_is_routed_by_its_task_tag(publisher, open_router):
    async def start_attempt(task):
        fields = {"messages": MESSAGES, "fedrouter": {"task": task, "input_tokens": 900}}
        return (
            await RoutedRequest(text_router, CHAT_API, fields, read_options(fields)).start_attempt(MESSAGES)
        ).decision

    publisher.publish_table(1, embedder=get_test_spec(), tasks=("draft", "review"))
    router, tasks = open_router(exploration_rate=0), ("draft", "review", None)
    text_router = TextRouter(router, None, dict.fromkeys("abc", ModelSettings()), RoutingSettings())
    qualities = [
        router.route_text(MESSAGES[0]["content"], task=task, input_tokens=900).expected_quality for task in tasks
    ]
    decisions = [asyncio.run(start_attempt(task)) for task in tasks]
    assert [(entry.task, entry.expected_quality) for entry in decisions] == list(zip(tasks, qualities, strict=True))
    assert len(set(qualities)) == 3


@pytest.mark.parametrize("options", [{}, {"cost_weight": 30, "max_quality_loss": 0.17}, {"max_quality_loss": 0.05}])
def test_fallbacks_are_in_the_order_of_the_first_decision(publisher, open_router, options):
    """So `max_quality_loss` counts from the best eligible model, also after that has failed."""

    async def list_attempted_models(text):
        messages = [{"role": "user", "content": text}]
        routing = RoutedRequest(text_router, CHAT_API, {"messages": messages}, RouteOptions(**keywords))
        return [(await routing.start_attempt(messages)).decision.model for _ in range(4)]

    publisher.publish_table(1, models=list("abcdef"), embedder=get_test_spec())
    router, keywords = open_router(exploration_rate=0), options | {"input_tokens": 20_000}
    text_router = TextRouter(router, None, dict.fromkeys("abcdef", ModelSettings()), RoutingSettings())
    for text in (f"{number} {number * 7}" for number in range(100, 160)):
        decision = router.route_text(text, **keywords)
        assert asyncio.run(list_attempted_models(text)) == [decision.model, *decision.fallback_models[:3]]


def test_answer_ends_only_after_its_record_is_flushed(tmp_path, monkeypatch):
    async def answer_request():
        routing = RoutedRequest(text_router, CHAT_API, {"messages": MESSAGES}, RouteOptions())
        routing.record_turn(attempt := await routing.start_attempt(MESSAGES), ["call_0123456789"])
        assert sum(path.endswith(".audit") for path in flushed_paths) == 2  # The header, and then the record.
        routing.record_usage(attempt, Answer(CHAT_API))
        await text_router.flush_records()

    flushed_paths = []
    monkeypatch.setattr("fedrouter.integrations.usage.recorder.SYNC_INTERVAL_SECONDS", 600)
    with contextlib.closing(TablePublisher(tmp_path)) as publisher:
        publisher.publish_table(1, models=["a"], embedder=get_test_spec())
        with Router(publisher.credentials_path, tmp_path / "data", floor_directory=tmp_path / "floor") as router:
            text_router = TextRouter(router, None, {"a": ModelSettings()}, RoutingSettings())
            text_router.usage.start_syncing()
            asyncio.run(text_router.flush_records())
            monkeypatch.setattr(
                os, "fsync", lambda number: flushed_paths.append(os.readlink(f"/proc/self/fd/{number}"))
            )
            asyncio.run(answer_request())
            assert any(path.endswith(call_log.LOG_SUFFIX) for path in flushed_paths)
            with call_log.open_logs(tmp_path / "data") as (files,):
                entries = [entry for entry in files.read_entries() if entry.sequence]
    assert [(len(entry.turns), entry.record and entry.record.outcome) for entry in entries] == [
        (1, None),
        (0, "answer"),
    ]


def test_stalled_flush_blocks_no_answer_and_loses_no_usage(tmp_path):
    async def start_request():
        routing = RoutedRequest(text_router, CHAT_API, {"messages": MESSAGES}, RouteOptions())
        return routing, await routing.start_attempt(MESSAGES)

    async def answer_requests():
        requests = [await start_request() for _ in range(20)]
        with mock.patch("fedrouter.router.storage.record_log.FLUSH_TIMEOUT_SECONDS", 0.1), stall_function(os, "fsync"):
            for routing, attempt in requests:
                costs.append(routing.record_usage(attempt, Answer(CHAT_API)).cost)
                await text_router.flush_records()
                with pytest.raises(RetryLaterError, match="audit log"):
                    await start_request()

    costs = []
    with contextlib.closing(TablePublisher(tmp_path)) as publisher:
        publisher.publish_table(1, models=["a"], embedder=get_test_spec())
        with Router(publisher.credentials_path, tmp_path / "data", floor_directory=tmp_path / "floor") as router:
            text_router = TextRouter(router, None, {"a": ModelSettings()}, RoutingSettings())
            asyncio.run(answer_requests())
            text_router.usage.close()
    assert sum_costs(tmp_path / "data") == pytest.approx(sum(costs))


def test_stalled_write_blocks_no_answer_and_loses_no_usage(tmp_path, monkeypatch):
    async def answer_requests():
        for index in range(20):
            routing = RoutedRequest(text_router, CHAT_API, {"messages": MESSAGES}, RouteOptions())
            routing.record_turn(attempt := await routing.start_attempt(MESSAGES), [f"call_{index:010}"])
            costs.append(routing.record_usage(attempt, Answer(CHAT_API)).cost)
            await text_router.flush_records()

    def write_after_disk(file, *arguments, write_content=call_log.write_content):
        if Path(os.readlink(f"/proc/self/fd/{file.fileno()}")).is_relative_to(tmp_path / "data"):
            disk.wait_for_write()
        return write_content(file, *arguments)

    costs, disk = [], SimpleNamespace(wait_for_write=lambda: None)
    monkeypatch.setattr(call_log, "write_content", write_after_disk)
    with contextlib.closing(TablePublisher(tmp_path)) as publisher:
        publisher.publish_table(1, models=["a"], embedder=get_test_spec())
        with Router(publisher.credentials_path, tmp_path / "data", floor_directory=tmp_path / "floor") as router:
            text_router = TextRouter(router, None, {"a": ModelSettings()}, RoutingSettings())
            with stall_function(disk, "wait_for_write"), stop_store(router.store):
                asyncio.run(answer_requests())
                assert sum_costs(tmp_path / "data") == pytest.approx(sum(costs))
            text_router.usage.close()
    assert sum_costs(tmp_path / "data") == pytest.approx(sum(costs))


def start_attempts(text_router, texts, **options):
    """Return a task for each text, all of which join one group."""
    message_lists = [[{"role": "user", "content": text}] for text in texts]
    requests = [RoutedRequest(text_router, CHAT_API, {"messages": m}, RouteOptions(**options)) for m in message_lists]
    return requests, list(map(asyncio.create_task, map(RoutedRequest.start_attempt, requests, message_lists)))


@pytest.mark.parametrize("iteration_count", range(1, 8))
def test_concurrent_requests_get_their_own_embeddings_when_the_first_is_cancelled(open_text_router, iteration_count):
    """The cancellation falls before the group's decision, or into the wait for its records."""

    async def start_concurrently():
        async def flush_after_cancellation(decisions):
            await cancellation.wait()

        cancellation, text_router.node.flush_decisions_async = asyncio.Event(), flush_after_cancellation
        requests, tasks = start_attempts(text_router, texts)
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        assert tasks[0].cancel()
        cancellation.set()
        for request, attempt in zip(requests[1:], await asyncio.gather(*tasks[1:]), strict=True):
            request.end_attempt(attempt, may_be_billed=False)
        return [(request.query.embedding.tolist(), request.query.text_record) for request in requests[1:]]

    texts = ["Draft a lease", "What is a tort?", "Summarize this contract", "Translate the notice"]
    embedder = (text_router := open_text_router(1)).node.embedder
    text_router.usage.set_firm_budget(1000)
    assert embedder.is_inline
    text_router.usage.release_budget(asyncio.run(text_router.usage.reserve_budget(Caller(), 0)))
    for _ in range(2):
        embeddings, records = embedder.embed_texts(texts), create_text_records(texts, embedder)
        assert asyncio.run(start_concurrently()) == list(zip(embeddings.tolist(), records, strict=True))[1:]
        texts.reverse()
    writer = text_router.usage.start_syncing()
    assert not writer.open_entries
    assert [account.open_count for account in writer.leases._accounts.values()] == [0]


def test_concurrent_requests_share_their_flushes_and_only_one_is_a_probe(open_text_router):
    async def list_models():
        tasks = start_attempts(text_router, ["Draft a lease"] * 20)[1]
        return [attempt.decision.model for attempt in await asyncio.gather(*tasks)]

    text_router = open_text_router(None, exploration_rate=0)
    (model,) = set(asyncio.run(list_models()))
    with mock.patch.object(text_router.node, "decide_queries", wraps=text_router.node.decide_queries) as decide_queries:
        asyncio.run(list_models())
    assert [len(call.args[0]) for call in decide_queries.call_args_list] == [20]
    text_router.circuits.record_failure(PROVIDER_SCOPE, model, time.monotonic() - 60, 1)
    assert asyncio.run(list_models()).count(model) == 1


def test_erasure_of_equal_concurrent_requests_finds_each_decision_without_an_eligible_model(open_text_router):
    """The preferred model is blocked. The group records all three refusals before the first answer."""

    async def list_answer_ids():
        tasks = start_attempts(text_router, ["Draft a lease"] * 3, client="Acme")[1]
        return [attempt.estimate.decision_id for attempt in await asyncio.gather(*tasks)]

    text_router = open_text_router(None, allowed_models=["a", "b"])
    for name in "ab":
        text_router.circuits.record_failure(PROVIDER_SCOPE, name, time.monotonic() + 600, retry_after_seconds=8)
    answer_ids, store = asyncio.run(list_answer_ids()), AuditStore(text_router.node.data_directory)
    all_ids = {decision_id for chunk in store.read_chunks(None) for decision_id in chunk.decision_ids}
    assert len(all_ids) == 6
    assert {*answer_ids, *find_other_attempts(store, answer_ids, answer_ids.__contains__)} == all_ids


def test_request_without_an_eligible_model_fails_alone_in_its_group(open_text_router):
    async def start_concurrently():
        tasks = [start_attempts(text_router, ["Draft a lease"], max_cost=cost)[1][0] for cost in (None, 0, None)]
        return await asyncio.gather(*tasks, return_exceptions=True)

    text_router = open_text_router(None)
    assert list(map(type, asyncio.run(start_concurrently()))) == [Attempt, NoEligibleModelError, Attempt]


def test_close_releases_all_descriptors_and_threads(publisher, open_router):
    def list_files():
        paths = [os.path.realpath(path) for path in Path("/proc/self/fd").iterdir()]
        return [path for path in paths if identity in path or path.startswith(f"{router.data_directory}/usage/")]

    publisher.publish_table(1, models=["a"], embedder=get_test_spec())
    router, closed_routers = open_router(), []
    identity, old_threads = get_map_path(router.data_directory, "circuits").stem, set(threading.enumerate())
    for _ in range(3):
        grade_answer(text_router := TextRouter(router, None, {"a": ModelSettings()}, RoutingSettings()), "a")
        assert list_files()
        text_router.close()
        closed_routers.append(text_router)
        assert not list_files()
    assert not [thread for thread in set(threading.enumerate()) - old_threads if "usage" in thread.name]


def test_attempt_does_not_wait_for_the_default_executor(tmp_path):
    async def start_attempt():
        loop, release_event = asyncio.get_running_loop(), threading.Event()
        loop.set_default_executor(ThreadPoolExecutor(1))
        slow_call = loop.run_in_executor(None, release_event.wait, 30)
        await RoutedRequest(text_router, CHAT_API, {"messages": MESSAGES}, RouteOptions()).start_attempt(MESSAGES)
        release_event.set()
        assert await slow_call

    with contextlib.closing(TablePublisher(tmp_path)) as publisher:
        publisher.publish_table(1, models=["a"], embedder=get_test_spec())
        with Router(publisher.credentials_path, tmp_path / "data", floor_directory=tmp_path / "floor") as router:
            text_router = TextRouter(router, None, {"a": ModelSettings()}, RoutingSettings())
            asyncio.run(start_attempt())


def test_idle_process_restores_its_deleted_conversations(tmp_path):
    with contextlib.closing(TablePublisher(tmp_path)) as publisher:
        publisher.publish_table(1, models=["a"])
        with Router(publisher.credentials_path, tmp_path / "data", floor_directory=tmp_path / "floor") as router:
            idle_router = TextRouter(router, None, {"a": ModelSettings()}, RoutingSettings())
            idle_router.usage.start_syncing()
            idle_router.conversations.record_turn({7: 10}, (), "a")
            get_map_path(router.data_directory, "conversations").unlink()
            new_router = TextRouter(router, None, {"a": ModelSettings()}, RoutingSettings())
            turn = wait_until(lambda: asyncio.run(new_router.conversations.find_turn([7], False)), timeout_seconds=20)
            assert turn.model == "a"
            idle_router.usage.close()
