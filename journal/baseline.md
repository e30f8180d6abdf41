# The baseline

Later versions are measured against the tag `baseline`, commit `ee8c254`. It is the first commit in which logs go in, a
round publishes a table, and a routing node answers from it over HTTP.

## Its four figures

The demo was written after that commit, so its two figures come from the baseline with `simulation/demo/`,
`cli/demo.py`, `cores.py` and `benchmarks/demo_resources.py` copied in. Those files only drive the system.

| Figure | Baseline | Command and machine |
|---|---|---|
| Demo on 2 cores, first run after installation | 112 s | `taskset -c 6,7 python -m benchmarks.demo_resources`; a busy Zen 5 machine |
| Full demo, 400 firms and 183 million evaluations | 389 s, 10.8 GiB, 400 firms won, regret 0.0022 (own routers 0.0596) | `python -m benchmarks.demo_resources --full`; 16 workers on the same machine |
| RouterBench over HTTP, seeds 301 to 305 | 0.7300 | `python -m benchmarks.policy.routerbench_cluster routerbench.npz --seeds 301,302,303,304,305` |
| Checked single decisions per second, one core | 44,460, 48,341 and 26,825 (the last on a contended host) | `python -m benchmarks.routing.throughput`; Zen 3 without VNNI |

`python -m benchmarks.routing.throughput` is the command that runs unchanged on the baseline and on later commits.

At `bc58b28`, the same commands gave 133 s for the demo, and 487 s, 10.3 GiB, 400 firms won and regret 0.0022 for the
full demo; the machine's other load differed, so the times do not compare. RouterBench rose to 0.7313. The 60-firm demo's
regret rose from 0.0083 to 0.0096. That was a regression, caused by the rule against thin evidence; `thin-evidence.md`
isolates and removes it.

The prototypes before it had regret 0.007 on their own full-size world (0.021 for the published method and 0.085 for
local routers), 0.726 on RouterBench, and about 42,000 requests per second without a durable audit log. The worlds
differ, so only the ratios compare.

## The demo's size

The demo has to finish in 3 minutes on 2 cores, including Numba's first compilation. 100 firms at a twentieth of full
size took 139 s on two busy cores, which left too little room for a slower processor. The default is 60 firms.

The demo scores the first table, not the last, so that its figures compare with the policy benchmark's: 14 models, every
firm present. It closes the round with stalled firms on command instead of waiting for a deadline, because no one
deadline suits both 2 cores and 183 million rows. `tests/faults/` covers the deadline.

We expected memory to limit the full demo. Disk did: the 400 ledgers take about 24 GB, which no one firm ever sees. The
demo now checks the free space first. It uses at most 16 workers, so that memory stays under 24 GiB on any machine.
