# The local cluster launcher

Code: `cluster/launcher.py`, `processes.py`, `ports.py` and `store/service.py`. These choices were reasoned and tested,
not timed against each other.

## Identifying a process

`cluster.json` outlives its processes and a reboot, so its pids get recycled.

| Option | Verdict |
|---|---|
| The pid alone | Would signal a stranger. |
| Pid and creation time | Misses a process that someone restarted from the published `argv`, and workers whose leader has died. Those keep serving on the shared port. |
| A supervising daemon | One more process that can die, and `pid` must be the service's own group. |
| **Command line, or a marker in the environment within the recorded group** | Chosen. Each command line contains the cluster's directory and a port or data directory. |

## Ports

A restart must find its port free. `bind(0)` returns an ephemeral port, which any outgoing connection can take while
the process is down. So ports are drawn from 10000 to 16383. The first range ended at 32767, until a machine whose
ephemeral ports start at 16384 failed a restart: a connection to the closed port had reached itself. A bind test alone leaves a window of seconds in which a
parallel test run can draw the same port, so each port is also reserved by an atomically created symbolic link to the
cluster's directory. Deleting the directory frees its ports.

## Root

PostgreSQL refuses to run as root, and CI is root. A plain change of user fails twice: the interpreter may be under
`/root`, and pytest's temporary directories have mode 0700.

| Option | Verdict |
|---|---|
| Open those directories to others | Changes permissions that are not the project's. |
| Import everything, then change user | Patroni starts a new interpreter for each server start. |
| Patroni as root, with wrappers around the PostgreSQL programs | Patroni's files in the data directory would belong to root. |
| A user namespace that maps root to another ID | The server would still own root's files. |
| **`setpriv` to `nobody`, keeping `CAP_DAC_READ_SEARCH`** | Chosen. It can write only its data directory. `no_setuid_fixup` makes `access(2)` honour the capability. |

## The server outside the process group

Patroni starts PostgreSQL in a session of its own, so killing the `postgres` role's group would leave a primary running
without a supervisor. A helper in a third session holds a pipe from the supervisor and stops the server when the pipe
closes. `PR_SET_PDEATHSIG` cannot do this, because the server's parent exits at once.

## The replicated tests on 2 cores

With 8 test workers on 2 loaded cores, 9 of 91 replicated tests failed. A store costs 23 CPU-seconds to start and 0.22
cores when idle, 0.14 of them in etcd, so eight idle stores alone fill both cores. A repeat of 28 of the tests with 8
workers failed 22 times, always by a timeout: 19 times a store was not healthy after 120 s, and its logs showed the normal
steps at about a tenth of their speed. No test found a lost commit or a wrong answer.

| First failures | Cause |
|---|---|
| 4 errors: two stores not healthy after 120 s | One was still starting. The other was idle and logged an abandoned TLS handshake: each status opened six new connections with timeouts of 1 and 2 s. That cost 0.14 CPU-seconds, every 0.3 s. Waiting now keeps its connections. |
| `cluster up` exceeded 300 s | In the repeat, scanning 700 processes before each of the six starts took 2 minutes of the starved launcher. |
| A transaction exceeded 3 s | It reported an unknown outcome, as it should. |
| Ten crashes and builds exceeded 600 s | The test takes 130 s with 2 workers. |
| The campaign's load processes missed their start barrier | No fault had been injected yet. |
| Another node than expected won an election | The lagging standby had caught up. The check for lost commits had passed. |

With 2 workers all tests but the campaign passed in 13.7 minutes before the change, and in 11.8 after it (one run each).
They also pass with 4 workers. Not changed: the scans, which cost 0.1 s each on a machine with 700 processes, and one new store for each
forced interleaving.

## Two cores for each replicated test

With 2 workers on 2 cores, the replicated tests passed once in 25 minutes. After the campaign had gained blends, erasure
and streams, it failed beside the other worker's store: a client's attempt took 15 to 40 s, longer than a round stayed
open, so one client had no acknowledged upload for 150 s. No other check made a report. The same campaign alone on
2 cores passes in 387 s. We changed no limit of the test. `make test-replicated` now starts one worker per two cores.
