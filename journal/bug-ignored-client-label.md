# A client's providers did not apply to a misplaced label, a lone matter or a waiting request

**Found by** an independent tester and a review.

**How it showed.** `{"providerOptions": {"fedrouter": {"client": "Acme"}}}` was forwarded, with the name, to any provider. So was a request that named only the matter. One that waited for the budget during a reload kept the old providers.

**Cause.** Only restrictions were refused in other places, and the providers were looked up once.

**Fix.** A label anywhere else is refused, also in arrays and messages. With `[clients]`, a matter needs a client; a table of matters would always lag behind new ones. Each decision reads the current providers, and they are checked again before the call.

**Cost.** One search of the prompt's bytes. A request without any label stays unrestricted unless `requires_client` is set.

**Test.** `test_label_that_could_not_be_applied_is_refused` and `test_request_that_waits_during_a_reload_gets_the_new_providers`.
