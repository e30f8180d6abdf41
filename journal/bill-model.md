# One model of a bill

**Problem.** Thirteen reproductions mispriced a firm, by factors of up to 21. Most came from a rule that dropped or rescaled evidence: dollars before a price change, dollars beside tokens, rows with an empty cell.
[token-sums.md](token-sums.md) describes those rules. The blend's are kept, for audit replay, in `router/migration/audit_5_blend_rules`.

## The oracle

`tests/support/billed_federation.py` bills twelve firms by its own arithmetic. They differ in their columns, in their lengths by up to 30 times, and in discounts, caches, tags and false rows. One model's price is entered on time, early,
late, backdated, wrongly or never. Every firm's expected cost of every model must be within 15% of its bill. The preceding code failed 52 of the first 71 cases of `test_true_bills.py`.

The generator leaves out what no log shows: a discount on an untried model, an unstated cache without output tokens, and a dollar log whose prompts and answers differ from the others' by unlike factors.

## The blend

    bill = paid * (input_price * prompt + answer)

| Step | Module | What it does |
|---|---|---|
| Prices | `contracts.py` | Cuts a model's bills into runs, at list prices and steps. A run continues the contract at its own or another entered price, or starts a new one |
| Sums | `bills.py` | Sums rows by contract, kind and the binary exponent of their lengths. The table's lengths stand in for missing counts |
| Fit | `bill_model.py` | Gauss-Newton steps on logarithms, from three starts. The firm has two lengths. A contract has a paid share, an input price and a verbosity, each near 1 unless that costs 2 nats for a discount, or 7 for anything else |

Logarithms come from ten square roots, because libm does not round alike on every CPU. Sums rather than rows are fitted, so the estimate is of the mean bill, and the table's errors within a sum cannot move a price.

| Option | Verdict |
|---|---|
| A normal prior on each model's factor | It centers the lengths on the mean of discounted and full prices. Not built |
| A shared factor on the input price, for unlogged caches | Cheap long prompts of one model would lower all others. The median model's step is tried as a cache instead, and kept if it saves 2 nats |
| Keep only the best fit before that test | An unstated cache passed for a discount on four models, and the fifth was 85% too dear |
| One answer length for all models while runs are compared | A table whose split was wrong for one model hid a tripled price |

## The builder

It is not one regression. Dollar sums are brought to the scale of token sums, and then share their regression and screening.

| Step | Module |
|---|---|
| A firm's dollars of a model and period lose what they deviate from the token sums by, and imply bills | `dollar_sums.py` |
| Dollars without counts are split by the log-odds of the prompt's share: the model's, the firm's and the region's | `screening/prices.py` |
| What a firm's token costs share is its length, and no discount | `screening/lengths.py` |

One switch remains: whether token sums set a model's level. It no longer drops evidence. It selects how a change of price is found, from bills or by comparing periods. Many thresholds remain too, and testers found four
regressions within half an hour. The files of the bugs describe them.

## Results

Rules were chosen on seeds 1 to 5, and failures on 101 and 104 prompted fixes. On seeds 301 to 303, with 14 kinds of federation each, the worst firm and model had a median error of 4%, and 38 of 42 federations were within 15%.

| Miss | Worst error |
|---|---|
| An unentered cut to 30%, twice. The latest cells still hold rows from before it | 20% too high |
| One token log among dollar logs | 24% |
| [No output tokens, and most firms with unusual lengths](bug-long-requests-set-some-dollar-levels.md), since fixed | 4.5 times |

On seeds 201 to 204, before the testers' fixes, 46 of 56 were within 15%, and the worst was at 22%. Nine of the ten misses were one world's model without enough token sums, which was 20% too dear. We suspect a doubtful step from a false bill, and did not confirm it.

Regret times 1,000 with blends and hidden prices, from `python -m benchmarks.decisions.prices --firms 40 --seeds 1 301`:

| The firms have discounts and caches, and | Before | After | Error of the expected cost, before | After |
|---|---|---|---|---|
| All log tokens | 23.2, 16.9 | 23.3, 16.9 | 2.0%, 1.9% | 2.2%, 2.1% |
| Half do | 24.5, 19.4 | 24.1, 18.2 | 6%, 11% | 7%, 12% |
| A tenth do | 29.1, 21.3 | 26.5, 21.0 | 30%, 37% | 20%, 18% |
| None does | 27.6, 22.0 | 26.7, 21.1 | 12%, 15% | 13%, 19% |

Those requests state their length, which dollars alone cannot price. With a tenth, the unblended table went from 38.8 and 22.4 to 36.4 and 29.0. We did not find why the second rose.

On the ten families (100 firms, seed 301, before the testers' fixes), the shared table's regret is equal to four digits, and with blends it moves by at most 0.0001. Legal text with 40 firms stays at 44.2, and RouterBench at 0.7321. With blends and lengths, RouterBench's
relative error of cost fell from 8.4% to 6.0%. Applying a full blend takes 0.34 CPU seconds instead of 0.28 with 14 models, and 0.88 instead of 0.83 with 512.

Not examined: a report that expected costs are 12% off with 100 models, against 5% to 7% with 14.
