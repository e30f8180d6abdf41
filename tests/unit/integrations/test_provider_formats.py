"""Usage and errors as each provider reports them. The expected costs are computed by hand."""

import json

import msgspec
import pytest

from fedrouter.formats.federation import ModelSpec, PriceChange
from fedrouter.formats.pricing import Prices, Surcharges
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.apis import CHAT_API, MESSAGES_API, RESPONSES_API
from fedrouter.integrations.rules.capabilities import ModelSettings
from fedrouter.integrations.rules.provider_errors import ErrorKind, classify_error, find_error_status, find_retry_delay
from fedrouter.integrations.rules.request_profile import create_profile
from fedrouter.integrations.usage.costs import Tariff, compute_usage, create_tariff

CHAT_USAGE = {"prompt_tokens": 100, "completion_tokens": 10}
TYPED_USAGE = {"input_tokens": 100, "output_tokens": 10}
REASONING = {"completion_tokens_details": {"reasoning_tokens": 6}}
LONG_USAGE = {"prompt_tokens": 250_000, "completion_tokens": 10}
AUDIO = {"prompt_tokens_details": {"audio_tokens": 50}, "completion_tokens_details": {"audio_tokens": 4}}


def price_reply(api, usage, surcharges=None, other_tariffs=None, **fields):
    """A token costs 1 USD as input, 0.1 from the cache and 4 as output."""
    answer = Answer(api)
    assert answer.read_reply({api.answer_field: [{"message": {"content": "A"}}], "usage": usage, **fields})
    prices = Prices(1e6, 1e5, 4e6, msgspec.convert(surcharges or {}, Surcharges))
    return compute_usage(answer, Tariff(prices), 0, 0, other_tariffs or {})


@pytest.mark.parametrize(
    ("api", "usage", "expected_cost", "expected_source"),
    [
        pytest.param(CHAT_API, CHAT_USAGE | REASONING | {"total_tokens": 110}, 140, "firm_price", id="openai"),
        pytest.param(CHAT_API, CHAT_USAGE | REASONING | {"total_tokens": 116}, 164, "firm_price", id="xai"),
        pytest.param(CHAT_API, CHAT_USAGE | {"total_tokens": 116}, 164, "estimate", id="total-above-parts"),
        pytest.param(CHAT_API, CHAT_USAGE | REASONING | {"completion_tokens": 2}, 132, "estimate", id="no-total"),
        pytest.param(CHAT_API, CHAT_USAGE | {"prompt_cache_hit_tokens": 50}, 95, "firm_price", id="deepseek"),
        pytest.param(CHAT_API, CHAT_USAGE | {"prompt_cache_hit_tokens": 500}, 190, "estimate", id="cache-above-input"),
        pytest.param(CHAT_API, CHAT_USAGE | {"cost_in_usd_ticks": 5 * 10**9}, 0.5, "provider", id="xai-ticks"),
        pytest.param(CHAT_API, CHAT_USAGE | {"cost": 0.5, "is_byok": True}, 140, "firm_price", id="only-a-fee"),
        pytest.param(
            CHAT_API, CHAT_USAGE | {"cost": 0.5, "is_byok": True, "cost_details": {"upstream_inference_cost": 10}},
            10.5, "provider", id="openrouter-own-key",
        ),
        pytest.param(
            CHAT_API, CHAT_USAGE | {"cost": 10, "is_byok": False, "cost_details": {"upstream_inference_cost": 10}},
            10, "provider", id="openrouter",
        ),
        pytest.param(
            RESPONSES_API,
            TYPED_USAGE | {"input_tokens_details": {
                "cached_tokens": 20, "cache_write_tokens": 80,
                "cache_write_tokens_details": {"ttl_30m_tokens": 40, "ttl_12h_tokens": 40},
            }},
            2 + 50 + 100 + 40, "firm_price", id="openai-lifetimes",
        ),
        pytest.param(
            MESSAGES_API,
            TYPED_USAGE | {"cache_creation_input_tokens": 10, "cache_creation": {"ephemeral_7d_input_tokens": 10}},
            165, "estimate", id="unknown-lifetime",
        ),
        pytest.param(MESSAGES_API, TYPED_USAGE | {"cache_read_input_tokens": 500}, 190, "firm_price", id="anthropic"),
        pytest.param(MESSAGES_API, TYPED_USAGE | {"service_tier": "standard"}, 140, "firm_price", id="standard-tier"),
    ],
)  # fmt: skip
def test_usage_is_priced_as_its_provider_defines_it(api, usage, expected_cost, expected_source):
    result = price_reply(api, usage)
    assert (result.cost, result.cost_source) == (pytest.approx(expected_cost), expected_source)
    assert result.is_estimate == (expected_source == "estimate")


@pytest.mark.parametrize(
    ("usage", "fields", "assumed_cost", "surcharges", "declared_cost"),
    [
        (CHAT_USAGE, {"service_tier": "flex"}, 70, {"service_tiers": {"flex": 0.25}}, 35),
        (CHAT_USAGE, {"service_tier": "priority"}, 280, {"service_tiers": {"priority": 1.75}}, 245),
        (CHAT_USAGE, {"service_tier": "new"}, 840, {"service_tiers": {"new": 3}}, 420),
        (CHAT_USAGE | {"speed": "fast", "inference_geo": "us"}, {}, 308,
         {"service_tiers": {"fast": 3, "inference_geo_us": 1}}, 420),
        (LONG_USAGE, {}, 500_060, {"long_context": {}}, 250_040),
        (LONG_USAGE, {}, 500_060, {"long_context": {"above_tokens": 272_000, "input_factor": 2}}, 250_040),
        (LONG_USAGE, {}, 500_060, {"long_context": {"above_tokens": 100_000, "output_factor": 5}}, 250_200),
        (CHAT_USAGE | AUDIO, {}, 50 + 850 + 24 + 136, {"audio_input_price": 5e5, "audio_output_price": 1e6}, 103),
        (CHAT_USAGE | {"completion_tokens_details": {"image_tokens": 5}}, {}, 360, {"image_output_price": 1e6}, 125),
        (CHAT_USAGE | {"server_tool_use": {"web_search_requests": 100}}, {}, 141.4, {"web_search_price": 0.01}, 141),
        (CHAT_USAGE | {"prompt_tokens_details": {"web_search_requests": 100}}, {}, 141.4, {"web_search_price": 0}, 140),
    ],
)  # fmt: skip
def test_undeclared_surcharge_is_assumed_and_flagged(usage, fields, assumed_cost, surcharges, declared_cost):
    assumed, declared = (price_reply(CHAT_API, usage, entry, **fields) for entry in (None, surcharges))
    assert (assumed.cost, assumed.cost_source) == (pytest.approx(assumed_cost), "estimate")
    assert (declared.cost, declared.cost_source) == (pytest.approx(declared_cost), "firm_price")


@pytest.mark.parametrize(
    ("api", "item", "price_name", "use_count", "assumed_price"),
    [
        (RESPONSES_API, {"type": "web_search_call"}, "web_search_price", 2, 0.014),
        (RESPONSES_API, {"type": "file_search_call"}, "file_search_price", 2, 0.0025),
        (RESPONSES_API, {"type": "image_generation_call"}, "image_generation_price", 2, 0.25),
        (RESPONSES_API, {"type": "code_interpreter_call"}, "code_execution_price", 1, 0.03),
        (MESSAGES_API, {"type": "server_tool_use", "name": "bash_code_execution"}, "code_execution_price", 1, 0.03),
    ],
)
def test_providers_tool_has_its_declared_price_or_an_assumed_one(api, item, price_name, use_count, assumed_price):
    fields = {api.answer_field: [item] * 2}
    assumed, declared = (price_reply(api, TYPED_USAGE, entry, **fields) for entry in (None, {price_name: 1}))
    assert (assumed.cost, assumed.is_estimate) == (pytest.approx(140 + use_count * assumed_price), True)
    assert (declared.cost, declared.is_estimate) == (140 + use_count, False)


@pytest.mark.parametrize(("model", "expected_cost"), [("twice", 100 + 280), ("unknown", 100 + 420)])
def test_answer_of_another_model_has_its_prices_or_the_highest(model, expected_cost):
    iterations = [TYPED_USAGE | {"type": "message", "output_tokens": 0}, {"type": "fallback_message", "model": model}]
    tariffs = {"twice": Tariff(Prices(2e6, 0, 8e6)), "thrice": Tariff(Prices(3e6, 0, 12e6))}
    usage = price_reply(MESSAGES_API, TYPED_USAGE | {"iterations": iterations}, other_tariffs=tariffs)
    assert (usage.cost, usage.is_estimate, usage.is_substituted) == (expected_cost, True, True)


@pytest.mark.parametrize("final_usage", [{}, {"input_tokens": None}, {"input_tokens": 0}, {"input_tokens": 100}])
def test_counts_of_a_stream_are_cumulative(final_usage):
    answer, start_usage = Answer(MESSAGES_API), {"input_tokens": 100, "cache_read_input_tokens": 50, "output_tokens": 1}
    answer.read_event(json.dumps({"type": "message_start", "message": {"usage": start_usage}}).encode())
    assert answer.usage.output_tokens is None
    final_usage |= {"output_tokens": 10, "cache_creation_input_tokens": 8}
    answer.read_event(json.dumps({"type": "message_delta", "delta": {}, "usage": final_usage}).encode())
    assert compute_usage(answer, Tariff(Prices(1e6, 1e5, 4e6)), 0, 0)[:5] == (158, 50, 10, 155, False)


def test_list_price_cost_names_its_table_and_its_ratio_to_the_registered_price():
    spec = ModelSpec("a", None, (PriceChange(1, 0.7, 1e6, 4e6),), input_price=2e6, output_price=4e6)
    (answer := Answer(CHAT_API)).usage.read_usage(CHAT_USAGE)
    usage = compute_usage(answer, create_tariff(ModelSettings(), spec, 7), 0, 0)
    assert (usage.cost, usage.cost_source, usage.price_version, usage.price_factor) == (140, "list_price", 7, 140 / 240)


@pytest.mark.parametrize(
    ("status", "error", "expected_kind"),
    [
        (429, {"code": "rate_limit_exceeded", "message": "Rate limit reached"}, ErrorKind.PROVIDER),
        (429, {"code": "rate_limit_exceeded", "message": "Request too large for this model"}, ErrorKind.REQUEST),
        (429, {"code": "resource_unavailable"}, ErrorKind.REQUEST),
        (402, {"message": "Insufficient Balance"}, ErrorKind.PROVIDER),
        (402, {"message": "This needs more credits, or fewer max_tokens"}, ErrorKind.REQUEST),
        (403, {"metadata": {"flagged_input": "..."}}, ErrorKind.CONTENT_FILTER),
        (400, {"innererror": {"code": "ResponsibleAIPolicyViolation"}}, ErrorKind.CONTENT_FILTER),
        (400, {"code": "previous_response_not_found"}, ErrorKind.REQUEST),
        (400, {"code": "invalid_image_url"}, ErrorKind.REQUEST),
        (400, {"code": "unsupported_parameter"}, ErrorKind.CAPABILITY),
        (503, {"message": "The content filter is down"}, ErrorKind.PROVIDER),
    ],
)
def test_error_is_classified(status, error, expected_kind):
    assert classify_error(status, json.dumps({"error": error}).encode()) is expected_kind


@pytest.mark.parametrize(
    ("event", "expected_status"),
    [
        ({"type": "error", "error": {"type": "overloaded_error"}}, 529),
        ({"type": "error", "error": {"type": "invalid_request_error"}}, 400),
        ({"type": "error", "code": "rate_limit_exceeded"}, 429),
        ({"type": "response.failed", "response": {"error": {"code": "invalid_prompt"}}}, 400),
        ({"type": "response.failed", "response": {"error": {"code": "server_error"}}}, 502),
        ({"error": {"code": 403}, "choices": [{"finish_reason": "error"}]}, 403),
        ({"choices": [{"error": {"code": 400}}]}, 400),
        ([{"error": {"code": 429, "status": "RESOURCE_EXHAUSTED"}}], 429),
        ({"error": "text"}, 502),
    ],
)
def test_error_without_a_status_gets_the_one_that_it_names(event, expected_status):
    assert find_error_status(json.dumps(event).encode()) == expected_status


@pytest.mark.parametrize(
    ("headers", "body", "expected_seconds"),
    [
        ({"retry-after-ms": "1500", "retry-after": "2"}, b"", 1.5),
        ({"retry-after": "0.5"}, b"", 0.5),
        ({}, b'[{"error": {"details": [{"retryDelay": "34s"}]}}]', 34),
        ({"retry-after": "soon", "retry-after-ms": "nan"}, b"", 0),
    ],
)
def test_retry_delay_is_found(headers, body, expected_seconds):
    assert find_retry_delay(headers, body) == expected_seconds


@pytest.mark.parametrize(
    "part",
    [
        {"type": "reasoning", "encrypted_content": "x" * 4000},
        {"role": "assistant", "content": [{"type": "thinking", "thinking": "", "signature": "x" * 4000}]},
        {"role": "assistant", "content": [{"type": "redacted_thinking", "data": "x" * 4000}]},
        {"role": "assistant", "reasoning_details": [{"type": "reasoning.encrypted", "data": "x" * 4000}]},
        {"role": "assistant", "tool_calls": [{"extra_content": {"google": {"thought_signature": "x" * 4000}}}]},
    ],
)
def test_ciphertext_is_no_prompt_text(part):
    assert create_profile(RESPONSES_API, {"input": [part, {"role": "user", "content": "x" * 40}]}).input_tokens == 10


@pytest.mark.parametrize(
    ("question", "answer", "is_same"),
    [
        ({"content": "Draft a lease\n"}, {}, True),
        ({"content": [{"text": "Draft", "type": "text"}, {"type": "text", "text": "a lease"}]}, {}, True),
        ({"id": "msg_1", "name": "user-1", "status": "completed"}, {}, True),
        ({}, {"reasoning_content": None, "content": [{"type": "text", "text": "For whom? "}], "refusal": ""}, True),
        ({"content": "Draft a will"}, {}, False),
    ],
)
def test_conversation_survives_small_changes_of_earlier_messages(question, answer, is_same):
    messages = [
        {"role": "user", "content": "Draft a lease"},
        {"role": "assistant", "content": "For whom?", "reasoning_content": "Ask first."},
        {"role": "user", "content": "A shop"},
    ]
    later_messages = [messages[0] | question, messages[1] | answer, messages[2], *messages[1:]]
    key = create_profile(CHAT_API, {"messages": messages}).key
    assert (key in create_profile(CHAT_API, {"messages": later_messages}).earlier_keys) == is_same


@pytest.mark.parametrize("call_id", ["call_abcdef_ghi", "call_abcdef.ghi__thought__c2ln"])
def test_tool_call_id_survives_the_rewriting_of_clients(call_id):
    def list_keys(question, identifier):
        messages = [{"role": "user", "content": question}, {"role": "assistant"}]
        profile = create_profile(CHAT_API, {"messages": [*messages, {"role": "tool", "tool_call_id": identifier}]})
        return set(profile.earlier_keys)

    assert list_keys("Today is Monday", "call_abcdef.ghi") & list_keys("Today is Tuesday", call_id)


@pytest.mark.parametrize(
    ("api", "entry", "usage", "expected_output_tokens"),
    [
        (CHAT_API, {"message": {"content": "x" * 400}}, {"prompt_tokens": 0, "completion_tokens": 0}, 100),
        (CHAT_API, {"message": {"content": "A"}}, {"prompt_tokens": 100, "total_tokens": 900}, 800),
        (CHAT_API, {"message": {"tool_calls": [{"function": {"arguments": "x" * 400}}]}}, None, 100),
        (RESPONSES_API, {"type": "function_call", "call_id": "a", "arguments": "x" * 400}, None, 100),
        (MESSAGES_API, {"type": "tool_use", "id": "a", "input": {"a": "x" * 391}}, None, 100),
    ],
)
def test_missing_count_is_estimated_from_what_the_reply_shows(api, entry, usage, expected_output_tokens):
    answer = Answer(api)
    assert answer.read_reply({api.answer_field: [entry], "usage": usage})
    result = compute_usage(answer, Tariff(Prices(1e6, 1e5, 4e6, Surcharges())), 100, 0)
    assert (result.cost, result.cost_source) == (pytest.approx(100 + 4 * expected_output_tokens), "estimate")


@pytest.mark.parametrize(("tier", "expected_tiers"), [("priority", ("priority",)), ("auto", ()), ({"a": 1}, ())])
def test_profile_names_the_tier_for_which_the_budget_reserves(tier, expected_tiers):
    assert create_profile(CHAT_API, {"messages": [], "service_tier": tier}).service_tiers == expected_tiers
