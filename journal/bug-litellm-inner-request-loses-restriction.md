# LiteLLM's proxy dropped a restriction of a realtime session or an inner request

**Found by** an independent tester.

**How it showed.** `POST /v1/realtime/client_secrets` accepted a request with `allowed_models`, and ignored it. A bare `allowed_models` also passed in
a request of a Messages batch, and in the `response` of a WebSocket event.

**Cause.** The proxy keeps only the known fields of a session's request, before any hook runs. The check of a forwarded body looked for bare names
only at its top.

**Fix.** The plug-in checks the body where the proxy reads it, also for transcription and live sessions, which had the same fault. A forwarded body's
check descends into the fields that hold another request. Refusing the names at any depth was rejected, because a tool's schema may have a property
`max_cost`.

**Cost.** Two more wrapped functions of LiteLLM.

**Test.** `test_realtime_session_refuses_restrictions_and_labels`, and a case each in `test_pass_through_path_refuses_restrictions_and_labels` and
`test_web_socket_refuses_routed_groups_restrictions_and_labels`.
