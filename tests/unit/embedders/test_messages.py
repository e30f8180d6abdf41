import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedrouter.embedders.messages import extract_query_text, extract_question_text
from tests.support.prompts import FOLLOW_UPS, PREAMBLES

QUESTION = "Can a landlord forfeit a lease after accepting late rent?"
USER_MESSAGE = {"role": "user", "content": QUESTION}
REQUESTS = {
    "string": QUESTION,
    "message": USER_MESSAGE,
    "chat": {"model": "auto", "messages": [{"role": "system", "content": "Be brief."}, USER_MESSAGE]},
    "responses string": {"instructions": "Be brief.", "input": QUESTION},
    "responses items": [
        {"type": "message", "role": "user", "content": [{"type": "input_text", "text": QUESTION}]},
        {"type": "reasoning", "content": [{"type": "reasoning_text", "text": "Waiver."}]},
        {"type": "function_call_output", "call_id": "1", "output": "Three cases."},
    ],
    "anthropic": {
        "system": "Be brief.",
        "messages": [
            {"role": "user", "content": [{"type": "text", "text": QUESTION}]},
            {"role": "assistant", "content": [{"type": "tool_use", "id": "1", "name": "search", "input": {}}]},
            {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "1", "content": "Three cases."}]},
        ],
    },
    "gemini": {
        "systemInstruction": {"parts": [{"text": "Be brief."}]},
        "contents": [
            {"parts": [{"text": QUESTION}, {"inlineData": {}}]},
            {"role": "model", "parts": [{"text": "No."}]},
        ],
    },
    "keyword arguments": {"args": ["gpt"], "kwargs": {"messages": [USER_MESSAGE]}},
    "named argument": {"args": [], "kwargs": {"question": QUESTION, "user_id": "u1"}},
    "positional arguments": {"args": ["gpt", QUESTION, 3], "kwargs": {"temperature": 0}},
    "opentelemetry": [
        {"role": "user", "parts": [{"type": "text", "content": QUESTION}]},
        {"role": "tool", "parts": [{"type": "tool_call_response", "result": "Three cases."}]},
    ],
}


def create_conversation(*user_texts):
    answer = {"role": "assistant", "content": "In part."}
    return [message for text in user_texts for message in ({"role": "user", "content": text}, answer)][:-1]


@pytest.mark.parametrize("name", REQUESTS)
def test_every_request_shape_gives_the_question(name):
    assert extract_question_text(REQUESTS[name]) == extract_query_text(REQUESTS[name]) == QUESTION


@pytest.mark.parametrize("follow_up", FOLLOW_UPS)
def test_follow_up_keeps_the_question_except_in_an_existing_space(follow_up):
    messages = create_conversation("Draft a will for a farmer.", QUESTION, "ok", follow_up)
    assert extract_question_text(messages) == QUESTION
    assert extract_query_text(messages) == follow_up


@pytest.mark.parametrize(
    "text",
    [
        "What is 2+2?",
        "Define estoppel.",
        "Thanks. What is the capital of France?",
        "Write a Python function that reverses a string.",
        "Wie lang ist die Kündigungsfrist bei Wohnraum?",
        "租赁合同的解除条件是什么",
    ],
)
def test_short_new_question_replaces_the_earlier_one(text):
    assert extract_question_text(create_conversation(QUESTION, text)) == text


def test_follow_up_inside_a_template_keeps_the_question():
    first, second = (f"{PREAMBLES['hospital']}\n\n{text}" for text in (QUESTION, "yes, go on"))
    assert extract_question_text(create_conversation(first, second)) == first


def test_adjacent_user_messages_are_one_text():
    document = {"role": "user", "content": PREAMBLES["firm-profile"]}
    assert extract_question_text([USER_MESSAGE, document]) == f"{QUESTION}\n\n{document['content']}"


FIELDS = st.sampled_from(["role", "user", "content", "parts", "text", "type", "messages", "args", "kwargs", "contents"])


@given(st.recursive(st.none() | st.integers() | FIELDS, lambda inner: st.lists(inner) | st.dictionaries(FIELDS, inner)))
def test_any_json_gives_only_its_own_strings(request_body):
    for extract_text in extract_question_text, extract_query_text:
        assert all(word.isalpha() for word in extract_text(request_body).split())
