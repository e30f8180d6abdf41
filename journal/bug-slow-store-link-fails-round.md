# Over a slow link to PostgreSQL, concurrent uploads never committed

**Found by** an independent tester (a model), on real processes.

**How it showed.** 100 firms uploaded 29 MB at once, to a coordinator with 10 Mbit/s to its store. One upload was acknowledged in 90 s, and the round was refused. One after another, they
took 34 s. Release 0.4.0 has it too.

**Cause.** Each transaction was filled to 6 MiB and had 3 s. All its clients got 503 and came back together, so the next one was full again.

**Fix.** A failed batch lowers the limit to a quarter of its size, and each commit raises it by a quarter. All 100 uploads then took 36 s. An upload above 2 MiB gets a longer timeout in
proportion. Rejected: a timeout in proportion to the whole batch, which would delay every failover under load, and a limit from the measured rate, which takes a slow commit for a slow link
and ends with one upload in each.

**Cost.** After a store outage, about 14 batches pass before they are full again.

**Test.** `tests/unit/coordinator/test_slow_store_link.py`. The run over a real slow link needs root and `tc`, and is not part of CI.
