# Where the whole job's time goes

The job: 400 firms with 20,000 to 2 million graded legal texts each upload, the coordinator builds, every node serves the new
table, and every client sends its node a blend, while the nodes answer 30,000 decisions a second. `benchmarks.federation` runs
it through the real commands, three times: first logs, 1% new rows, unchanged logs.

## Why 400 machines

Four firms on four cores of one machine showed clients asleep for half of each later round, between polls. That leaves a question
which 32 cores cannot answer: **with 400 independent firms, is a round bound by the largest log, by the polls, or by the one
coordinator when 400 uploads, 400 table downloads and 400 blends' downloads arrive together?** On one machine the firms would
queue for cores, so finishing times would show the order of that queue, and the coordinator would never see a burst. The
smallest cluster that answers it has one core for each firm and 8 for the coordinator. The 66 largest firms get a second core for its
memory, which the generator of their logs needs, and are pinned to one.
