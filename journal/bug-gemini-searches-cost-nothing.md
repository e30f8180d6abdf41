# Gemini's searches cost nothing

**Found by** an independent tester, with a LiteLLM proxy in front of a mock of Vertex AI.

**How it showed.** An answer with three Google searches was recorded at the price of its tokens.

**Cause.** LiteLLM states the count in `prompt_tokens_details.web_search_requests`, and only Anthropic's `server_tool_use` was read.

**Fix.** Both fields are read.

**Cost.** None.

**Test.** `test_undeclared_surcharge_is_assumed_and_flagged`.
