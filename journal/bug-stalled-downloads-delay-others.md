# Stalled downloads of the embedder delayed all other firms

**Found by** an independent tester, before the release.

**How it showed.** Forty firms fetched a file of 30 MB from one worker, one after another, and every fifth stopped reading. The 37th firm waited 59 s, and all took 60 s. Without the
[bound on downloads](round-latency.md#the-embedders-download) they took 1.9 s. Each further eight stalls add a minute, which gives 20 minutes for 800 nodes and clients of which a fifth stall. `client upload` retries for only 60 s.

**Cause.** A download kept its slot for 60 s, whether or not it used the uplink.

**Fix.** It also loses the slot when its socket has taken no chunk of 256 KiB for 5 s, and then goes on without one. That is below the 10 s for which a request waits. A shorter time could
take the delay of a congested link for a stall, and start more downloads on it. The same forty firms now take 5.3 s.

**Cost.** One timer per chunk. Eight members on slow links still fill a worker's slots for up to 60 s. This was tested on loopback only.

**Tests.** `test_download_waits_for_stalled_ones_and_starts_before_their_slots_expire` and `test_download_keeps_its_slot_while_it_progresses_and_releases_it_at_its_end`.
