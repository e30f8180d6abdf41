# Three false firms, or a sole source, decide a model's quality

**Found by** the benchmarks of false uploads. **Open.**

**How it shows.** Three of 100 firms add 0.3 to their scores of a model, beside no other source or two true ones. So does the only source among 20 firms. The model then gets traffic that it should not.

**Attempt.** Give no traffic to a model with fewer than two sources, or four (`benchmarks/alternatives/more_required_sources.py`). By construction, that stops a sole source, or three firms without another source.
Cells are the mean regret x 1,000 with true uploads, over seeds 301 to 304 of `default`.

| Firms | Now | Two sources | Four |
|---|---|---|---|
| 6 | 52.0 | 59.7 | 117.0 |
| 12 | 36.6 | 37.1 | 57.3 |
| 24 | 26.3 | 26.3 | 33.1 |

Two sources from 12 firms on looked cheap. On the ten families with 12 firms and seed 311, it cost 9% on average, 21% in `rare-topics` and 54% in `nonlinear`. It is not used.

**Two histories.** In one, the model really is 0.3 better on those firms' queries, and they report that. In the other it is not, and they add 0.3. The sums have one distribution, so they can be the same bytes.
With two further sources, those two understate the model in the first history, as two firms may. The first needs the model to get the traffic, and the second needs it to get none.
Any number of required sources only moves the limit, and hides true models as the table shows.

**Tests.** `test_three_false_firms_or_a_sole_source_cannot_promote_a_model` is an expected failure. `test_model_with_enough_sources_for_the_federation_size_gets_its_traffic` and `test_two_of_five_sources_that_report_ordinary_scores_do_not_hide_an_outstanding_model` check the first history.

**Verdict.** A review (by a model) agrees that the uploads can be equal. The builder believes the higher score, which is not the safe side, and the table above shows a trade-off against regret. So the known issue stays.
