# A client of 0.4.0 uploaded an upgraded gateway's feedback without the word list

**Found by** an independent tester (a model).

**How it showed.** A listed party had a cosine of 0.49 with a centroid, against at most 0.29 for other words.

**Cause.** New rows have no plain `text_digest`. The old client took them for ready vectors, which have passed only the allowlist. No version had changed.

**Fix.** The coordinator's protocol is 3, so it refuses that client. A new version of the store's topic would not cover a lone node's files.

**Cost.** The coordinator must be upgraded first. Nodes of 0.4.0 keep their last table until they are upgraded.

**Test.** `test_member_with_another_protocol_version_is_refused_and_listed`.
