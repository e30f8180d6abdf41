# Screening by likelihoods

Code: `policy/builder/screening/`. Earlier attempts: [bug-false-uploads.md](bug-false-uploads.md), [builder-limits.md](builder-limits.md).

## The problem

Screening had grown one rule per reported case, and 13 tests were expected to fail. Each patch had moved an error. We looked for
the statement that each group of rules approximated.

| Part | Was | Is |
|---|---|---|
| A model's quality | A loss per contradicting source, against the other models' line | The same, but a level with at most two contradicting sources comes first, because that is the stated fault model |
| A model's price | Alternating medians, with rules for the variance, units and firms with discounts | One mixture of noise, discounts and faults, fitted by expectation maximization |
| An inverted scale | Two regressions, limits on their slopes, and a case for three firms | The likelihood ratio of reversed to uploaded scores, against the firm count over the false-positive rate |
| A fault that starts later | One test for units and one for inversions, on first and latest periods | One scan over every source and period, for both metrics |
| Costs of a sequential table | A comparison with the table, doubtful steps and a common step | The level of the round's own fit, where it differs beyond noise |

The first row trades one error for another. Three false firms of five now outvote two true ones, which an earlier trial put at up to
265% of regret. That needs three firms, while the old rule lost an outstanding model to two.

## Three causes were elsewhere

- **A merged region.** We had blamed the estimator's single score per region. The cause was the metric: its first, rough clustering
  put two topics into one cluster, and their difference then counted as variation within a region and was shortened. 13 of 20
  constructed worlds had 28 or 29 regions for 30 topics. Rows far from their rough cluster now have no weight in the metric.
- **A low price with scores that suit it.** The prior of a price took the quality of a source with 16 samples as exact. It now has
  that error too. With the whole error, one benchmark case of two sources at ten times the cost chose their price, so only the part above 0.1 counts.
- **Failing specialists** were excluded by a rule against false successes, which now applies only to successes.

## The cost model

40 firms tried 4 of 10 models each. Three in five pay half for five models, except in the last three columns. Cells are the mean absolute
error of the ten prices over seeds 0 to 11, on which the designs were chosen. The first number of a heading is the deviation of a source's log cost, and the second that of a firm's.

| Design | 0.1, 0 | 0.15, 0 | 0.1, 0.3 | 0.1, 0.5; no discounts | 0.3, 0; none | 0.45, 0; none |
|---|---|---|---|---|---|---|
| The earlier rules | 2.9% | 10.7% | 17.6% | 6.7% | 6.1% | 10.4% |
| Hard verdicts, on firms and models in turn | 2.9% | 4.8% | | | 7.4% | 30.6% |
| The same, with the variance of the tightest models | 3.1% | 5.1% | 12.9% | 9.6% | 6.7% | 10.9% |
| A mixture with flat discounts and one start | 19.4% | 19.4% | 20.3% | 6.7% | 5.9% | 9.6% |
| Discounts near their median, and two starts (chosen) | 2.8% | 5.4% | 14.1% | 6.8% | 6.0% | 10.4% |

Hard verdicts overpriced federations without discounts. The first mixture found the other maximum, much noise and no discount, every time.
A fixed typical discount then failed in the benchmark: if most firms paid a tenth for ten models, their price fitted better as the true one, with
surcharges for all others, and regret rose by 286%. The size is now fitted, and a price can move only a factor of 2 from its high start.
A fit takes 0.11 CPU seconds with 400 firms and 14 models each, once or twice per iteration of the regression.

The mixture cannot choose between two sources that overstate and four with a discount. The losses per source and the list price still do that.

## Results

On seed 302 and three families, none of 162 cases with one or two false firms raised the others' regret by over 25% against their absence. The earlier rules had
8 of 540 on seed 305, which is another sample; on seed 1, before the last two corrections of costs, both had 1 of the same 81. Truthful firms were flagged 4 times, against once in that larger sample, and we did
not find out in which scenarios. In 56 rounds of the year's benchmark (seed 306), no firm was flagged, no change was reported falsely and no round was held.

## What we meant to delete, and kept

| Rule | Why it stays |
|---|---|
| Removing the discount that a model's sources have elsewhere | Without a list price it is the safe side. The alternatives are half the price, or the pool's highest. With one, it only bounds the correction |
| Restating dollars for a backdated price | Only the next round's clients know the rows' times. Refusing would also refuse the 92% of generated histories that it gets right |
| Restarting the dispersions | Without it, invented cells displace the true sources again |
| The sequential table | It is a third of the incremental code, and holds erased scores, but a fit to routed rows alone has up to three times its regret |

So these changes left the package as long as it was.

## The rules and tolerances in 0.4.0

No firm gains influence by claiming large counts. Its weight in one region is capped, and it counts with at most four
times the evaluations that its registered weight implies. A source outweighs the median source only
while it agrees with the others, and one with noisy scores gets less weight.

Where a model's sources disagree on its overall quality or price, the builder chooses the most probable level, and does
not use the sources that contradict it:

- **Few firms are faulty.** A quality that all but two sources agree on takes precedence. At most two sources, or a
  tenth of them, are taken to underrate or overprice a model.
- **Many firms may have discounts.** Costs are a mixture of noise, discounts and faults, fitted per firm and model. Three
  firms that pay in full outweigh twenty that do not. Token sums hold no discounts.
- **The other models decide the rest.** The line through their qualities and log costs predicts this model's quality from
  its cost and the reverse. A list price predicts the cost too.

Sources contradict each other's quality only if they share regions. Otherwise the side with fewer regions decides only
those, unless it is one or two sources that report a success.

With at least 3 firms in a round, `fedrouter admin round show` lists each flagged firm with the reason:

| Fault | Treatment | The firm is flagged |
|---|---|---|
| A source contradicts its model's quality | Its scores of that model are not used, unless over an eighth of all firms contradict it | From about 0.15, if three sources disagree with it beyond doubt |
| A source contradicts its model's price, or pays nothing | Its costs of that model are not used | From a factor of 5, on the same condition |
| A firm's costs are under a quarter of the others', or over 10 times those | They are used only for a model that no other firm has costs of | From a factor of 10 |
| A firm's scores fit the others' far better when reversed | They are reversed | Always |
| A source's scores or costs step between two periods, unlike the other firms' | None | From 0.1 in quality or a factor of 5 in cost, beyond noise |

## Prices that no upload shows

Without token counts, dollars cannot tell a discount from a low price. In these cases the builder takes the higher price
and marks the model provisional. **Enter list prices** with `model set-price`, and have the firms log tokens.

| The uploads | Without list prices | With them |
|---|---|---|
| A few sources pay two or three times what the others do | The higher cost | The cost that suits the list price |
| Most sources have a discount on another model, and none is known to pay in full | The cost without that discount | The same, up to what the list price implies |
| All sources pay nothing, and are under half of all firms | The cost of the most expensive model | What the list price implies, also if they pay under a quarter of that |

Give a model that is really free list prices of 0. A firm with a discount can state [its own prices](../docs/decisions.md).

## False uploads, case by case

One model is limited to a few of the 100 firms, and the largest of them falsify their uploads. Each row covers three families,
each with its median and its second most used model. Cells give the median and the worst change in the other firms' regret.

```sh
python -m benchmarks.policy.run --cache-directory cache --sizes 100-firms --seeds 302 \
  --families default,confounded,heterogeneous --experiments few-sources,few-sources-popular,discounts,bad-firms
```

| False sources | What they upload | Against true uploads | Against no uploads |
|---|---|---|---|
| 1 of 1 | Scores higher by 0.3 | 0%, 0% | 0%, 0% |
| 2 of 3 | Scores higher by 0.1 | +9%, +67% | 0%, 0% |
| 2 of 4 | Scores lower by 0.3 | +13%, +64% | 0%, 0% |
| 2 of 5 | Perfect scores, a fifth of the cost, and 1,000 times the counts | +17%, +58% | +3%, +8% |
| 2 of 5 | Ordinary scores for an outstanding model | +2%, +56% | -9%, -5% |
| 2 of 6 | Three times the cost | 0%, +9% | -9%, -1% |
| 2 of 6 | Invented cells in all busy regions | -5%, -2% | -5%, -2% |
| 5 of 8 | Scores higher by 0.3 | +28%, +62% | +1%, +14% |
| 7 of 8 | A tenth of the cost | +1%, +4% | -22%, -4% |

Of 162 cases with one or two false firms, regret rises by over 25% in 18 against true uploads, and in none against no uploads. So
the harm is the loss of those firms' true evidence. A truthful firm is flagged 4 times.

If 60 firms pay nothing, a tenth or half for most models, the others' regret rises by under 1%. If the largest firm, or 5% of
the firms, inverts its scores or reports 100 times its costs, it rises by at most 1.4%, and exactly those firms are flagged.
[The policy](../docs/policy.md) lists the cases that cannot be decided.
