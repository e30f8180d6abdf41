# Running the deployment files

**Problem.** The systemd units and the Dockerfile had only been parsed. The routing node's p99 across table swaps depends
on `LimitNICE`, and every benchmark ran as root, which does not need it.

**Method.** A Debian 12 image from `debootstrap`, in QEMU without hardware acceleration on 2 cores, at about a fifteenth of
native speed. The kernel cache was filled beforehand with `NUMBA_CPU_NAME=generic`, except in the containers. So this
checks permissions and behavior, not timing.

| Check | Result |
|---|---|
| `LimitNICE=+10`, user `fedrouter`, no capabilities | The follower enters `SCHED_IDLE`. With four busy loops it returns to `SCHED_OTHER` and installs each of three tables |
| `LimitNICE=0` | It stays in `SCHED_OTHER`, and the node serves |
| Restart without a coordinator | The node resumes from the floor in `/run` |
| Compose with `ulimits: {nice: 10}`, which the file had lacked | The follower enters `SCHED_IDLE` |
| Store files copied as the manual said | Unreadable for the service. The manual now has the `chown` |

**Wrong guesses.**

- Busy loops in another cgroup never made the supervisor switch the policy, and the table still arrived. They compete with
  the follower only inside the service's own cgroup.
- Three store nodes on 127.0.0.11 to 127.0.0.13 never formed a quorum, which looked like the emulator's slowness. It
  failed at native speed too: etcd compares a peer's source address with its certificate, so any machine behind NAT was
  refused, and the log level hid the warning. The supervisor now turns that comparison off.
- With that cause removed, three nodes in one emulator still did not become healthy in 5 minutes. One emulated node beside
  two native ones became the primary, and rejoined as a standby after `systemctl restart`.

## What is tested

A test parses each command line in `deploy/`, and finds each series of `alerts.yml` in a running cluster's `/metrics`.
`tests/integration/test_service_units.py` runs four units' commands under their restrictions, without systemd.
The checks below are not part of `make test`. The units and containers ran in an emulated Debian 12 machine, with logs of
vectors.

| Files | Runs with | Not tested |
|---|---|---|
| systemd units | systemd 252, as the user `fedrouter`: an upload, routing, a gateway call, and a store node's promotion and restart | Timing |
| Dockerfile, Compose file | Docker 20.10 and Compose 2.29, with Debian's Python 3.11 as the base image | The image `python:3.11-slim`; the service `prometheus`; `EMBEDDER` and the coordinator's `floor` volume |
| Prometheus files | `promtool check config` (2.42) | Alert delivery |
