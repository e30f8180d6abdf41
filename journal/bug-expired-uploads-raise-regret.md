# Absent firms lose their topics once their uploads expire

**Found by** `benchmarks.year.absence`. **Open.**

**How it shows.** Three absent firms are the only ones with a topic. Once their uploads have expired, the table lacks it, and they get a worse model. For the largest fifth of 400 firms, regret [rises by 75%](latest-uploads.md).

**Attempt.** Replace what has expired by substitute uploads at the previous table's estimates, which every member already has (`benchmarks/alternatives/expired_upload_estimates.py`).
Cells are the regret x 1,000 of the largest 20 of 100 firms, with unchanged logs and no blend.

| Seed | Uploads reused | Expired | Replaced |
|---|---|---|---|
| 301 | 4.9 | 10.6 | 5.2 |
| 302 | 4.7 | 11.2 | 5.3 |

It recovers most of the loss, and is not used. Each table would pass the absent firms' topics and scores to the next, without an end. The retention, which bounds how long an absent firm's erased rows stay in tables, would bound nothing.

**Two histories.** A firm uploads, and is then offline for a week. In one history its log is unchanged, and the table should keep its topic. In the other it has erased that matter, and the topic must go.
The coordinator gets no byte from the firm in either. It takes the second side, which the firm's next upload reverses. The operator chooses the time with `--retained-rounds`.

**Tests.** `test_absent_firms_keep_their_best_model_after_their_uploads_have_expired` is an expected failure. `test_topic_leaves_with_its_summaries_and_returns_with_them` checks the side taken, on the same input.

**Verdict.** A review (by a model) agrees that this is inherent: an offline firm sends nothing in either history, dropping its topic is the safe side, and its next upload reverses that. The known issue stays listed, because the operator's retention decides how soon it occurs.
