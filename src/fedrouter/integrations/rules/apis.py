"""The three request formats. Requests are routed among the models that accept their format, and never translated."""

from typing import NamedTuple


class Api(NamedTuple):
    """`path` follows the base URL. `answer_field` is the array that every successful reply has."""

    name: str
    path: str
    messages_field: str
    answer_field: str


CHAT_API = Api("chat_api", "/chat/completions", "messages", "choices")
RESPONSES_API = Api("responses_api", "/responses", "input", "output")
MESSAGES_API = Api("messages_api", "/messages", "messages", "content")
APIS = (CHAT_API, RESPONSES_API, MESSAGES_API)
TOKEN_COUNT_PATH = "/messages/count_tokens"
# Only LiteLLM has this one.
COMPLETIONS_API = Api("completions_api", "/completions", "prompt", "choices")
