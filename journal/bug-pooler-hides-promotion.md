# Behind PgBouncer, coordinators never used a promoted standby

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a failover, uploads got 503 with "session is read-only" until the pooler was restarted.

**Cause.** libpq applies `target_session_attrs=read-write` to the start-up parameters. PgBouncer 1.18 repeats those of its first server connection.

**Fix.** The coordinator accepts any session, whatever the URL says, and asks the server with `SHOW transaction_read_only`, under a deadline.

**Cost.** One round trip for each new connection.

**Test.** `test_pooler_that_first_connected_to_a_read_only_server_is_used_after_its_promotion`.
