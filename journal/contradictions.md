# Seventeen contradictions between the pages of 0.4.0

An independent reader listed every promise of the docs, and found these. The rule was that the code keeps the stronger promise unless it cannot.

| | One page promised | Another allowed | Settled by |
|---|---|---|---|
| 1 | One policy beats every firm's router | Some firms trail, even with their blend | Still an open bug, with its test in the README |
| 2 | No coordinator fault fails a request | A lone node waits after a reboot | It cannot be kept beside "a version never falls": a rebooted node's own disk may be a backup. A durable floor or a firm store avoids the wait |
| 3 | No combination isolates fewer than 5 queries | A tag's count of 1; copies in a sum | The count is a sum over at least 5 queries, and names none. Held near copies can still count toward a centroid's floor, which is an open bug |
| 4 | An old ledger sends nothing | It can go unnoticed | It cannot be kept where every witness is restored too, or without a coordinator. The guarantee links to those assumptions |
| 5 | An erased query leaves every later upload | An unlabeled repeat can pass | The code recognizes repeats by the text's digest. It cannot once the ledger, the erasure log and the rows are all lost |
| 6 | Coordinators upgrade one at a time | Releases cannot run side by side | The procedure was wrong: all coordinators stop first |
| 7 | The gateway stores no request text | Feedback keeps a question's words | The sentence was false, and is gone. Without the words, feedback could not follow a new embedder or word list |
| 8 | A budget holds within 1% | A record call, `"cheapest"`, a restored store | Calls reserve their cost, and nodes resend usage. A call of a record cost, or one that counts at an estimate, can still exceed the 1%. `"cheapest"` is the firm's own instruction to go on |
| 9 | Only a full disk drops audit records | A lost disk takes all since the store went down | It cannot be kept while nodes route without the store: that disk has the only copy |
| 10 | Fallbacks are eligible models | Models beyond `max_quality_loss` follow them | That limit is relative to the best model that can answer. The absolute limit, `min_quality`, binds every fallback |
| 11 | A tool's result reaches its model on any gateway | Not with IDs like `call_0`, or in a store outage | The code: the call's ID names the model |
| 12 | A hanging provider fails no request | The plug-in's calls wait; shadow mode has no fallback | The plug-in cancels and retries once other calls have shown the hang. A lone call waits, which is an open bug. Shadow mode exists to change no answer |
| 13 | An answer comes from the decision's model | A provider may substitute one | The gateway learns that only from the answer. It then takes no grade for it |
| 14 | A node with a restored floor waits | It takes a snapshot for current | A copy is detected, and a file-system snapshot has the same bytes and inodes |
| 15 | A block holds for all nodes | Silent nodes are exempt | The code: the command exits 75 while a node is silent |
| 16 | An upload is reused for up to 4 days | 4 days or 3 rounds | The changelog was wrong |
| 17 | Nodes of 0.2 download tables | Outdated nodes get none | The measurement was of an older release, and is gone |
