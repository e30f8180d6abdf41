# Connection settings that `psql` accepts failed

**Found by** an independent tester (a model), with three URLs.

**How it showed.** `PGPORT` was ignored, a list in `hostaddr` was refused, and `?pgbouncer=true` gave an error about the URL's form.

**Cause.** To try hosts in its own order, the connector split `host` and `port` itself. It passed an empty port on, which overrides the environment and a service file, and it
did not split `hostaddr`. It hid every message of libpq, because some quote the password.

**Fix.** The three lists are split together, and an empty value is left to libpq. The message for an unknown parameter names it, unless an `@` follows, because it is then a part
of an unescaped password.

**Considered.** psycopg's own `conninfo_attempts`. It resolves names, which the constructor must not wait for, and fixes their addresses for the life of the process.

**Cost.** None.

**Test.** `tests/integration/test_postgres_urls.py`, which compares with a plain libpq connection.
