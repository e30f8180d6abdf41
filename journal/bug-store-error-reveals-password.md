# A request without a token got the store's error, with a part of its password

**Found by** an independent tester (a model).

**How it showed.** With an unescaped `@` in the password of `database_url`, a request with any token got a 503 that
quoted the rest of the password. So did the console and the log.

**Cause.** libpq ends the credentials at the first `@`, and its error names the rest as a host. The coordinator sent
every store error to every caller.

**Fix.** A URL with a further `@` before its query is refused at the start, without quoting it. A store error reaches
only a token that the last snapshot lists as an operator's. The first attempt required an authenticated caller, but
authentication needs the store, so an operator lost the cause of an outage in the console.

**Cost.** A firm sees only that the store is unavailable. So does an operator if the coordinator has never read its
store. An `@` in a database name must be `%40` if the URL has a port or a password.

**Test.** `test_outage_reveals_the_stores_address_to_no_stranger`, `test_refusal_names_the_cause_but_not_the_password`.
