# A request without any label has no client's restrictions

**Found by** a review. **Open.**

**How it showed.** With `[clients.Acme] allowed_providers = ["local"]`, a text about Acme that is sent without a label, on a key without one, can go to any provider.

**Two histories.** The config, the key and the request's bytes are the same in both.

1. A lawyer asks "Draft a lease" of a model at the provider `cloud`, for Acme, and the application omits the label. The text must not reach `cloud`.
2. The same lawyer asks it for the firm's own office. No restriction applies, and the named model must answer.

Only the caller knows which it is. A label on the request or on the key records that, and `requires_client` refuses a request that has neither.

| Option | Result |
|---|---|
| Refuse it whenever `[clients]` has an entry | Built. History 2 then gets 400: 10 of the 45 tests of keys and restricted fields failed, all of which configure a restricted client beside unlabeled traffic. After an upgrade, one restricted client would stop every application that sends no labels |
| Give it only the providers that all clients allow | Not built. Two clients with disjoint lists leave none, and a named model of history 2 gets 422 |
| Search the text for the clients' names | Not built. The text of history 1 has no name |

**Decision.** The default stays. The safe side is therefore a setting, and not the default. A request that names only a matter is refused by default, because it does belong to a client.

**Test.** `test_request_without_a_label_is_refused_or_takes_the_client_of_its_key`.

## Verdict

A review (by a model) agrees that the two histories have equal bytes, but not that the limit is inherent as it stands. An inherent limit takes the safe side, and here the default takes the one that cannot be reversed: the text has reached the provider.
The safe side is available. A gateway with a restricted client could refuse such a request, and the firm could state the fact with a label, or with `requires_client = false`. The reason against it is the upgrade of applications without labels, which is a trade-off.
So the case is a known issue again, with the expected failure `test_request_without_a_label_reaches_no_provider_that_a_client_excludes`.
