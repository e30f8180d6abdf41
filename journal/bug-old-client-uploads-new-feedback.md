# A client of 0.4.0 uploaded an upgraded gateway's feedback without the word list

**Found by** an independent tester (a model).

**How it showed.** A listed party had a cosine of 0.49 with a centroid, against at most 0.29 for other words.

**Cause.** New rows have no plain `text_digest`. The old client took them for ready vectors, which have passed only the allowlist. No version had changed.

**Fix.** The coordinator's protocol is 3, and it refuses that client's first request, before the client reads its log. A first version refused all of protocol 2, which needlessly cut off the nodes of 0.4.0. A new version of the store's topic would not cover a lone node's files.

**Cost.** The coordinator must be upgraded first, and a client of 0.4.0 misses every round until it is upgraded.

**Test.** `test_previous_protocol_version_serves_nodes_and_stops_a_client_before_it_reads_its_log`.
