"""The rules without any process or clock."""

import json
from unittest import mock

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedrouter.formats.federation import ModelSpec
from fedrouter.integrations.gateway.event_stream import EventBuffer, get_event_data
from fedrouter.integrations.rules.answers import Answer, EventKind
from fedrouter.integrations.rules.apis import APIS, CHAT_API, MESSAGES_API, RESPONSES_API
from fedrouter.integrations.rules.capabilities import ModelSettings
from fedrouter.integrations.rules.circuits import PROVIDER_SCOPE, Circuits
from fedrouter.integrations.rules.conversations import PreviousTurn, compute_cache_saving, should_hold_model
from fedrouter.integrations.rules.grades import parse_grade, rescale_grade
from fedrouter.integrations.rules.request_profile import create_profile
from fedrouter.integrations.rules.shared_map import BUCKET_SIZE, SharedMap
from fedrouter.integrations.rules.stalls import StallDetector
from fedrouter.policy.decision import ModelEstimate

NAMES = st.sampled_from(
    [
        "messages",
        "input",
        "system",
        "tools",
        "conversation",
        "response_format",
        "max_tokens",
        "role",
        "assistant",
        "tool",
        "type",
        "content",
        "text",
        "id",
        "call_id",
        "tool_use_id",
        "tool_calls",
        "choices",
        "delta",
        "message",
        "output",
        "response",
        "usage",
        "input_tokens",
        "prompt_tokens",
        "cost",
        "response.completed",
        "document",
        "source",
        "format",
    ]
)
JSON_VALUES = st.recursive(
    st.none() | st.booleans() | st.integers(-5, 2**62) | NAMES,
    lambda values: st.lists(values, max_size=3) | st.dictionaries(NAMES, values, max_size=5),
    max_leaves=20,
)


@pytest.fixture
def circuits():
    return Circuits(SharedMap(bytearray(16 * BUCKET_SIZE)), "ab")


def get_probe_time(circuits):
    return circuits.get_open_circuits(PROVIDER_SCOPE).get("a")


def test_full_bucket_drops_its_oldest_entry_and_a_torn_entry_is_missing():
    buffer = bytearray(BUCKET_SIZE)
    entries = SharedMap(buffer)
    for now, key in enumerate((10, 20, 30, 40, 10, 50), 1):
        entries.set_value(key, key + now, now)
    assert [entries.get_entry(key) for key in (10, 20, 50)] == [(15, 5), None, (56, 6)]
    buffer[8] ^= 1
    assert entries.get_entry(10) is None


def test_only_consecutive_failures_open_a_circuit_and_only_a_probe_closes_it(circuits):
    for has_failed in (True, True, False, True, True):
        if has_failed:
            circuits.record_failure(PROVIDER_SCOPE, "a", 100)
        else:
            circuits.record_success(PROVIDER_SCOPE, "a", 100, is_probe=False)
    assert get_probe_time(circuits) is None
    circuits.record_failure(PROVIDER_SCOPE, "a", 100)
    circuits.record_success(PROVIDER_SCOPE, "a", 100, is_probe=False)
    assert circuits.get_open_circuits(PROVIDER_SCOPE) == {"a": 101}
    probe_times = [101]
    for _ in range(4):
        circuits.start_probe(PROVIDER_SCOPE, "a", probe_times[-1])
        circuits.record_failure(PROVIDER_SCOPE, "a", probe_times[-1])
        probe_times.append(get_probe_time(circuits))
    assert probe_times == [101, 103, 107, 115, 123]
    circuits.record_success(PROVIDER_SCOPE, "a", 123, is_probe=True)
    assert get_probe_time(circuits) is None


@pytest.mark.parametrize(("retry_after_seconds", "expected_time"), [(5, 105), (60, 108), (float("inf"), 108)])
def test_retry_after_opens_a_circuit_at_once(circuits, retry_after_seconds, expected_time):
    circuits.record_failure(PROVIDER_SCOPE, "a", 100, retry_after_seconds)
    circuits.record_failure(PROVIDER_SCOPE, "a", 101)
    assert get_probe_time(circuits) == expected_time


def test_call_stalls_only_while_its_model_answers_nothing():
    detector = StallDetector()
    slow_call = detector.start_call("a", False, 0)
    for start_time in range(0, 100, 5):
        detector.record_answer(detector.start_call("a", False, start_time), start_time + 5)
        assert detector.take_stalled_calls(start_time + 5) == []
    later_call = detector.start_call("a", False, 105)
    assert [detector.take_stalled_calls(now) for now in (109, 111, 114, 116)] == [[], [slow_call], [], [later_call]]
    probe = detector.start_call("a", False, 120)
    assert [detector.take_stalled_calls(now) for now in (141, 143)] == [[], [probe]]


@pytest.mark.parametrize(("call_count", "expected_count"), [(3, 0), (200, 200)])
def test_many_unanswered_calls_stall_sooner(call_count, expected_count):
    detector = StallDetector()
    detector.record_answer(detector.start_call("a", False, 0), 0.1)
    for _ in range(call_count):
        detector.start_call("a", False, 1)
    assert len(detector.take_stalled_calls(1.5)) == expected_count


@pytest.mark.parametrize(("timeout_seconds", "expected_seconds"), [(400, 300), (600, 300), (3600, 1800)])
def test_lone_stalled_call_is_hedged_without_an_open_circuit(timeout_seconds, expected_seconds):
    call = (detector := StallDetector()).start_call("a", True, 0)
    assert detector.take_stalled_calls(31) == [call] and call.needs_hedge({"a"}, timeout_seconds, 31)
    assert [call.needs_hedge((), timeout_seconds, expected_seconds + offset) for offset in (-1, 0)] == [False, True]


def test_lone_tool_result_stays_with_a_silent_model_until_its_timeout():
    """Until then, a hang equals a slow answer."""
    call = (detector := StallDetector()).start_call("a", True, 0)
    call.is_held = True
    assert detector.take_stalled_calls(599) == [call] and not call.needs_hedge((), 600, 599)


@pytest.mark.parametrize(
    ("own_limit", "pool_limit", "expected_limit"), [(9, 5, 5), (5, 9, 5), (None, 5, 5), (5, None, 5), (None,) * 3]
)
def test_smaller_context_size_applies(own_limit, pool_limit, expected_limit):
    settings = ModelSettings(context_tokens=own_limit).complete_from_pool(ModelSpec("a", context_tokens=pool_limit))
    assert settings.context_tokens == expected_limit


def test_arguments_of_a_tool_call_are_no_attachment():
    call = {"type": "tool_use", "input": {"filter": {"type": "document", "text": "x" * 400}, "role": "system"}}
    profile = create_profile(MESSAGES_API, {"messages": [{"role": "assistant", "content": [call]}]})
    assert (profile.features, profile.input_tokens) == ({"messages_api", "messages", "assistant", "tool_use"}, 100)


def test_generated_image_counts_as_an_attachment():
    profile = create_profile(RESPONSES_API, {"input": [{"type": "image_generation_call", "result": "A" * 100_000}]})
    assert profile.input_tokens == 1000


def test_profile_counts_every_part_of_the_prompt():
    text, source = "x" * 400, {"type": "base64", "data": "A" * 100_000}
    messages = [{"role": "user", "content": [{"type": "text", "text": text}, {"type": "image", "source": source}]}]
    profile = create_profile(MESSAGES_API, {"system": text, "messages": messages, "tools": ["x" * 396], "seed": None})
    assert profile.input_tokens == 1300
    assert profile.features == {"messages_api", "system", "messages", "tools", "user", "text", "image"}
    assert create_profile(RESPONSES_API, {"instructions": text, "input": "é" * 200}).input_tokens == 200


def test_conversation_key_ignores_a_moved_cache_marker_but_not_another_system_prompt():
    marked_question = {"role": "user", "content": [{"type": "text", "text": "Q", "cache_control": {"ttl": "5m"}}]}
    key = create_profile(MESSAGES_API, {"system": "S", "messages": [marked_question]}).key
    messages = [{"role": "user", "content": "Q"}, {"role": "assistant", "content": "A"}, marked_question]
    assert create_profile(MESSAGES_API, {"messages": messages, "system": "S"}).earlier_keys == (key,)
    assert key not in create_profile(MESSAGES_API, {"messages": messages, "system": "T"}).earlier_keys


@pytest.mark.parametrize(
    ("age_seconds", "other_quality", "is_held"),
    [(60, 0.8, True), (60, 0.92, True), (60, 0.94, False), (601, 0.8, False)],
)
def test_switch_must_be_worth_more_than_the_cache(age_seconds, other_quality, is_held):
    # With its cache, "a" costs 0.03 - 10,000 * 1.8e-6 = 0.012, for a lower bound of 0.66. "b" has quality - 0.27.
    settings = ModelSettings(input_price=2, cached_input_price=0.2, output_price=8)
    saving = compute_cache_saving(PreviousTurn("a", 10_000, age_seconds), settings, 0.03, 11_000)
    estimates = {"a": ModelEstimate(0.8, 0.03, 0.02), "b": ModelEstimate(other_quality, 0.025, 0.02)}
    assert should_hold_model("a", estimates, saving, cost_weight=10) == is_held


@given(st.sampled_from(APIS), st.dictionaries(NAMES, JSON_VALUES, max_size=5))
def test_any_json_is_read_without_an_exception(api, document):
    answer = Answer(api)
    answer.read_reply(document)
    assert answer.read_event(json.dumps(document).encode()) in EventKind and all(
        isinstance(part, str) for part in answer.text_parts
    )
    assert create_profile(api, document).input_tokens >= 1


@pytest.mark.parametrize("line_end", [b"\n", b"\r\n"])
@pytest.mark.parametrize("chunk_size", [1, 2, 3, 7, 100])
def test_events_do_not_depend_on_chunk_boundaries(line_end, chunk_size):
    content, buffer = b": c\n\nevent: e\ndata: 1\ndata:2\n\ndata: 3\n\n".replace(b"\n", line_end), EventBuffer()
    chunks = [content[start : start + chunk_size] for start in range(0, len(content), chunk_size)]
    assert [get_event_data(event) for chunk in chunks for event in buffer.take_events(chunk)] == [b"", b"1\n2", b"3"]


@pytest.mark.parametrize(
    ("text", "expected_grade"),
    [
        ('{"score": 1}', 1),
        ('It says {"score": 1}.\n```json\n{ "score": 0.25 }\n```', 0.25),
        ('It says {"score": 1}, which is wrong.', None),
        ('{"score": 8}', None),
        ('{"score": -0.5}', None),
    ],
)
def test_only_a_final_score_in_range_is_a_grade(text, expected_grade):
    assert parse_grade(text) == expected_grade


@pytest.mark.parametrize(("firm_mean", "expected_grades"), [(0.25, [0, 0.25, 0.5]), (0.75, [0.5, 0.75, 1])])
def test_rescaled_grades_have_the_firms_mean(firm_mean, expected_grades):
    assert [rescale_grade(grade, 0.5, firm_mean) for grade in (0, 0.5, 1)] == expected_grades


@pytest.mark.parametrize(
    ("api", "event"),
    [
        (CHAT_API, {"choices": [{"delta": {"content": "one", "reasoning": None}, "finish_reason": None}]}),
        (CHAT_API, {"choices": [{"delta": {"content": "", "reasoning_content": "why"}}], "usage": None}),
        (CHAT_API, {"choices": [{"delta": {"tool_calls": [{"index": 0, "function": {"arguments": '{"a'}}]}}]}),
        (MESSAGES_API, {"type": "content_block_delta", "index": 0, "delta": {"type": "text_delta", "text": "one"}}),
        (MESSAGES_API, {"type": "content_block_delta", "delta": {"type": "input_json_delta", "partial_json": "{"}}),
        (MESSAGES_API, {"type": "content_block_delta", "delta": {"type": "thinking_delta", "thinking": "why"}}),
        (RESPONSES_API, {"type": "response.output_text.delta", "delta": "one", "sequence_number": 4}),
        (RESPONSES_API, {"type": "response.function_call_arguments.delta", "delta": "{", "sequence_number": 4}),
    ],
)
def test_increment_reads_as_any_other_event_would(api, event):
    data, answer, other_answer = json.dumps(event).encode(), Answer(api), Answer(api)
    assert answer.read_increment(data)
    with mock.patch.object(Answer, "read_increment", return_value=False):
        assert other_answer.read_event(data) is EventKind.CONTENT
    first, second = (
        ("".join(entry.text_parts), entry.get_output_size(), entry.has_tool_call, entry.sequence_number)
        for entry in (answer, other_answer)
    )
    assert first == second and first[1] and not other_answer.identifiers
