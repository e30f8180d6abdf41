"""The lists of fields and tools against the types of the installed `openai` and `anthropic` clients."""

import re
import typing

import pytest
from anthropic.types import MessageCountTokensParams
from anthropic.types import message_create_params as messages
from anthropic.types.beta import BetaAdvisorTool20260301Param
from anthropic.types.beta import message_create_params as beta_messages
from openai.types import completion_create_params as completions
from openai.types.beta import response_create_params as beta_responses
from openai.types.chat import completion_create_params as chat
from openai.types.responses import response_create_params as responses
from typing_extensions import is_typeddict

from fedrouter.integrations.rules.apis import CHAT_API, COMPLETIONS_API, MESSAGES_API, RESPONSES_API
from fedrouter.integrations.rules.request_fields import ADVISOR_FIELDS, FIELDS_BY_API, TOOL_TYPES

# The clients send these as headers.
HEADER_PARAMETERS = {"betas", "user_profile_id", "workspace_id"}


def list_tool_types(annotation):
    if is_typeddict(annotation):
        return list_tool_types(typing.get_type_hints(annotation).get("type"))
    if isinstance(annotation, str):
        return [re.sub(r"_20[\d_]+$", "", annotation)]
    return [name for argument in typing.get_args(annotation) for name in list_tool_types(argument)]


@pytest.mark.parametrize(
    ("api", "parameter_type"),
    [
        (CHAT_API, chat.CompletionCreateParamsStreaming),
        (COMPLETIONS_API, completions.CompletionCreateParamsStreaming),
        (RESPONSES_API, responses.ResponseCreateParamsStreaming),
        (RESPONSES_API, beta_responses.ResponseCreateParamsStreaming),
        (MESSAGES_API, messages.MessageCreateParamsStreaming),
        (MESSAGES_API, beta_messages.MessageCreateParamsStreaming),
        (MESSAGES_API, MessageCountTokensParams),
    ],
)
def test_every_field_and_tool_of_the_clients_is_known(api, parameter_type):
    hints = typing.get_type_hints(parameter_type)
    assert hints.keys() - HEADER_PARAMETERS - FIELDS_BY_API[api] <= {"fallbacks"}
    tool_types = set(list_tool_types(hints.get("tools")))
    assert tool_types <= TOOL_TYPES and bool(tool_types) == ("tools" in hints)


def test_advisor_has_the_fields_of_the_client():
    assert BetaAdvisorTool20260301Param.__annotations__.keys() == ADVISOR_FIELDS
