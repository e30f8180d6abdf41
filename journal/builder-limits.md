# Wrong answers that no builder can avoid

[The screening model](screening-model.md) has since fixed most of the rows that are not inherent.

Each row has two histories whose uploads are equal, or have one distribution, and that need different tables. The builder
sees only sums, and no party knows the missing fact when it uploads: a faulty firm would state it falsely too. The last
column names a passing test of the side that the builder takes.

| Case | History A | History B | The builder's side |
|---|---|---|---|
| One or two specialists | Two firms tried a model on one topic, where it truly scores 0.9. Its other sources tried other topics, where it scores 0.3. The topic should go to that model. | The model scores 0.3 everywhere, and the two firms' scores are false. It should get nothing, because two firms may upload anything. | B, which loses one model on one topic until a third firm tries it. `test_false_specialists_are_flagged_and_do_not_win_their_topic` |
| Ordinary scores from two of four or five sources | The model is better by 0.22 than its price suggests, and two sources understate it. | The model is ordinary, and the other two or three overstate it, as a choice of easy queries does for many firms alike. | B. `test_other_models_decide_which_of_the_disagreeing_sources_are_right`, `test_five_of_eight_sources_that_overrate_a_model_are_flagged_and_not_used` |
| Tripled costs from two of six sources, without token counts or a list price | Two sources overstate the cost, so the price is the lower one. | Four sources have a discount, so the price is the higher one. | B. `test_discount_of_the_majority_does_not_lower_the_price` |
| A low price and low scores from two of three sources, without token counts or a list price | The two are false, and the third, with 16 samples, is true. | The model is cheap and weak, and the third source is false. | B, and the model is provisional. With only those two sources it gets no traffic: `test_only_two_sources_attract_no_traffic_with_a_low_price_and_scores_that_suit_it` |
| A hard subject within one narrow topic | Half of a topic's queries score 0.55 and half 0.95, and every cluster mixes them. `min_quality=0.7` should refuse the first half. | All score 0.75, and should be served. | B, unless the region is wide: `test_min_quality_holds_for_a_hard_subject_that_every_firm_clusters_with_an_easy_one`. A would refuse every model on every narrow topic. |
| Inverted new rows, while no other firm has any | The firm has inverted its scale, and should be flagged. | Every routed model has changed from q to 1 - q, and this firm is the first to report. It should not be flagged. | B, with no change reported from one firm's period. `test_change_that_all_firms_report_flags_no_firm` is B once the others have reported. |

A sum of squared scores would not separate the hard subject either, because a binary score equals its square.

## What is not inherent, and stays open

| Case | Why the uploads suffice | Why it is not fixed |
|---|---|---|
| A region merges a topic of each of two sets of sources | The centroids show two topics | The estimator has one score per region, so only a better clustering or a further rule would help |
| Two sources with errors by topic displace three true ones | At most two firms are faulty | Screening also accepts any number of sources that are too high, and does not weigh the two explanations by topic |
| One firm's scores of one model become too high | Its own periods differ, and the other firms' do not | It needs a further screening rule, and only the operator's flag is late |
| A small firm passes for inverted after a loss in quality | Its reversed scores are far from the others' level | See [its entry](bug-quality-drop-reverses-small-firm.md) |

## Second opinion

A model that did not write these arguments accepts two of these cases. They stand in `docs/guarantees.md`.

| Case | Inherent | Reason |
|---|---|---|
| One or two specialists that report a success | Yes | Both histories have at most two faulty firms, which could forge any further field. The builder takes the lower quality |
| Two specialists that report a failure | No | The uploads are ambiguous, but the builder takes the unsafe side: 0.91 where the only two firms with evidence report 0.3 |
| Ordinary scores from two of four sources | Yes | The two pairs are symmetric, and the builder takes the lower quality |
| From two of five | No | History B needs three wrong sources. The second table rejects such an explanation, because at most two firms are faulty. If easy queries are the cause, the firms' routers know how they chose them |
| Both rows on prices | No | The operator knows the list price, and the logs' writers knew the tokens |
| A hard subject | No | The client has each row's score and embedding, so it can see the split. The summary loses it, which is a choice of the format |
| Inverted new rows | No | A flag asks the operator to look, and is reversible. That is also right if every model has changed from q to 1 - q |

With the screening model, two tests of prices without a list price were rewritten to expect the higher, provisional price: tripled costs from two of six sources, and a discount
that a model's sources have only on another model. A further model refused that for the same reason as above. The operator knows the price, and a provisional mark is a
warning, not a right answer. Both are expected failures again, beside the tests of the safe side.

## Limits of the estimates in 0.4.0

- A [sequential table](../docs/learning.md) keeps the slopes and the linear term of its last full fit, except for new models.
- An estimate's error covers a region's mean. A hard subject that small logs cluster with easier ones is overrated.
- Without atoms, logits are at most quadratic along 4 directions within a region. Log costs are always linear.
