# The closed loop and TLS ran only on separate machines

**Found by** a review of the tests (by a model).

**How it showed.** No test in CI had a judge, a spent budget and `client run` together, and no campaign on one machine used TLS. A stray TLS
alert that had destroyed a usage record ([fault-harness.md](fault-harness.md)) could therefore not be found there.

**Cause.** The closed loop takes minutes, and the local cluster has no certificates.

**Fix.** `campaign --tls` gives the coordinators, the recording proxies, both servers and the gateway a certificate of a private CA. Three more things that only
separate machines had now run on one: a power loss of the closed loop's firm, a restore of all three disks of the replicated store
(`--replicated --text --only coordinator:old_disk_with_nodes`), and any number of firms (`--raw-firms`).

**Four errors of the harness that this showed.**

- The simulated power loss cut a blend that had been synced, renamed and then touched, because it no longer recognized the file.
- With five times as many runnable threads as cores, the gateway skipped models that had not failed. The providers shared one interpreter with all proxies,
  and a reply that takes over 2 s counts as a stall. They now have their own process.
- A budget was in force for a fixed 20 s, in which slow callers did not use it up, so the run lacked a refusal. It now stays until a reply shows that it is spent.
- Under some tables, the hanging model got too few calls to show a stall. During the hang, half of the requests now prefer it.

**Still not covered.** Packet loss, and the list in [fault-harness.md](fault-harness.md#not-covered).

**Test.** `tests/faults/test_tls_closed_loop.py`.
