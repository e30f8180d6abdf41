"""Error messages in the providers' wording. journal/provider-errors.md lists the sources."""

import pytest

from fedrouter.embedders.length_errors import is_length_error

LENGTH_ERRORS = {
    "openai-code": (400, '"code": "context_length_exceeded"'),
    "openai-chat": (400, "This model's maximum context length is 8192 tokens, however you requested 9000 tokens"),
    "openai-window": (400, "Your input exceeds the context window of this model"),
    "openai-input": (400, "Input tokens exceed the configured limit of 272000 tokens"),
    "openai-embeddings": (400, "Invalid 'input[0]': maximum input length is 8192 tokens."),
    "anthropic-prompt": (400, "prompt is too long: 213462 tokens > 200000 maximum"),
    "anthropic-sum": (400, "input length and `max_tokens` exceed context limit"),
    "gemini": (400, "The input token count (1196265) exceeds the maximum number of tokens allowed (1048575)"),
    "xai": (400, "This model's maximum prompt length is 131072 but the request contains 537812 tokens"),
    "bedrock": (400, "Input is too long for requested model"),
    "groq": (400, "Please reduce the length of the messages or completion"),
    "cerebras": (400, "Current length is 9000 while limit is 8192"),
    "mistral": (400, "Prompt contains 140000 tokens, too large for model with 131072 maximum context length"),
    "together": (400, "Input (40000 tokens) is longer than the model's context length (32768 tokens)"),
    "moonshot": (400, "Your request exceeded model token limit: 262144 (requested: 270000)"),
    "dashscope": (400, "Range of input length should be [1, 30720]"),
    "vllm-frontend": (400, "You passed 8193 input tokens. However, the model's context length is only 8192 tokens."),
    "vllm-engine": (400, "The decoder prompt (length 9000) is longer than the maximum model length of 8192."),
    "llama-cpp-chat": (400, '"type":"exceed_context_size_error"'),
    "llama-cpp-context": (500, "input (900 tokens) is larger than the max context size (512 tokens). skipping"),
    "llama-cpp-batch": (500, "input (852 tokens) is too large to process. increase the physical batch size"),
    "tgi": (422, "`inputs` tokens + `max_new_tokens` must be <= 4096"),
    "tei": (422, "`inputs` must have less than 512 tokens. Given: 600"),
    "proxy": (413, ""),
}


@pytest.mark.parametrize(("status", "message"), LENGTH_ERRORS.values(), ids=LENGTH_ERRORS)
def test_length_error_is_recognized(status, message):
    assert is_length_error(status, message.encode())
