# `cluster up` named PostgreSQL for a paused etcd

**Found by** an independent tester (a model), on real processes.

**How it showed.** With `etcd-0` paused, the error named `postgres-0` and quoted its log.

**Cause and fix.** The launcher named the process with the latest log line, and a paused one writes none. It now names a paused process first. Otherwise it chooses only among the services that the status shows as failing.

**Test.** `test_start_names_a_paused_process`.
