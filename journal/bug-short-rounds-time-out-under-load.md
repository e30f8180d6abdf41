# The campaign with short rounds timed out on a very busy machine

**Found by** a run of the tests at a load average near 150 on 32 cores.

**How it showed.** `short_rounds` ended with "did not end" for a client's fault. It passed at a load average of 85, so the cause stayed unknown, and a hang of the client was suspected.

**Cause.** It is in the harness. The failure repeats if the campaign is confined to four cores beside twelve busy loops. One `client upload` then takes about 30 s, which is longer than a round, so
the client rightly exits 75 with `no_open_round`. The harness holds a round open only for a client that has missed four, and then for 20 s at most. So a client's recovery needs five attempts or more, which exceeds the 150 s
that the harness allows. No process hung: rounds went on publishing, and the client's upload was acknowledged later in the same run.

**Fix.** None. The limits of the test stay, so it needs a machine on which an upload takes well under 30 s. A node's start timed out at that load too. That did not repeat here, although the set-up took four minutes.

**A review** (by a model) read the harness, and did not repeat the run. The limits are as stated, and five attempts of 30 s reach them, so the cause suffices. It is inferred for the first
failure, and the test stays unsteady on a machine that slow.

**Test.** `taskset -c 0-3 python -m tests.faults.campaign --directory /tmp/campaign --requests-per-second 200 --seed 2 --faults 6 --short-rounds`, beside twelve busy loops on those cores, each in its own session.
