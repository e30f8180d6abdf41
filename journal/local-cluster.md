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
