# The proxy's WebSocket mode ignored restrictions

**Found by** an independent tester.

**How it showed.** Through `responses.connect()`, an event with `allowed_models` went to another model, and the provider got the object with the client's name and matter.

**Cause.** The proxy selects a deployment once, from the first event's model and input, and relays all events unchanged. No hook sees them.

**Fix.** The plug-in checks each event that any of the proxy's WebSockets receives, by the rule for pass-through paths, and ends the socket with an error event. A routed group refuses a WebSocket, also as the source of a fallback,
because its one decision would outlast a block or the budget. LiteLLM's own guard of frames covers only one event type of one path.

**Cost.** Each event is decoded once more. A caller of a routed group must use HTTP.

**Test.** `test_web_socket_refuses_routed_groups_restrictions_and_labels`.
