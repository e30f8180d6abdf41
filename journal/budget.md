# The monthly budget and the usage record

**Problem.** Firms think in dollars per month, and `cost_weight` is in quality per dollar. The aim was a month that ends at
most 0.2% over its budget, with 98% of the quality of the best fixed weight in hindsight, across workers and restarts.

`benchmarks/gateway/budget.py` simulates months with office hours, busy days, ten bursts and three levels of drift. Each
starts without history. The four budgets are what the fixed weights 3, 10, 30 and 100 spend. In one world, that is 46%, 25%,
13% and 6% of the spend at weight 0, and the cheapest model needs 2.6%.

## The first controller

Its settings were chosen on seeds 0 to 19. It is now `benchmarks/alternatives/budget_high_gain.py`.
The table shows 80 months of 10,000 requests at drift 1. "Over" counts the months above 100.2% of their budget.

| Controller | Over | Worst spend | Mean quality |
|---|---|---|---|
| Integrate the spend above a plan into the weight's logarithm, with a reserve of 1.5 days | 3 | 102.6% | 96.9% |
| The same with a third of the gain, and a reserve of 2.5 days | 2 | 102.3% | 96.5% |
| The same with an eighth of the gain | 5 | 106.4% | 95.9% |
| Know each recent request's cost at 83 weights, and solve for the weight (`benchmarks/alternatives/budget_curves.py`) | 4 | 102.7% | 96.5% |
| The first, and count the request rate twice at the start, fading over two days | 2 | 101.2% | 97.3% |
| **The same, four times** (chosen at first) | 0 | 100.0% | 97.4% |
| The same, ten times | 0 | 99.4% | 97.3% |
| The chosen one with twice the gain | 1 | 100.7% | 97.2% |

- Without a reserve, 13 of 80 months of 30,000 requests ended over, by up to 6.3%. Once the budget is spent, the cheapest
  model still costs money.
- Wrong guess: that knowing the cost curve would matter. It gains nothing, and needs all models' estimates for every
  request. The chosen controller reads two numbers from the usage record.
- A gateway that starts at night or on a weekend sees a quarter of the true rate, and spends whole days' shares on a few
  requests. That is why the early rate is inflated.

On the reported seeds, none of 480 months ended more than 0.2% over. The median quality was 97.9% to 98.9%, but **the two
tightest budgets miss 98%**, with means of 96% to 98% and 94% to 96%. The cause is the forecast of the number of requests. In a
prototype on 160 months, the controller reached a mean of 97.7%. Given the true number of remaining requests it reached
99.0%, and 99.5% when the reserve was also cut to a tenth of a day. A forecast from the same hours of the last three weeks reached 97.8%, and
starting from a weight of 30 gained 0.05 points. Neither was worth its code.

## The second controller

**The first one did not hold the cap.** Its 480 months came from only 20 seeds. On 675 new traces, it exceeded the tightest budget
in 4% of the months, by up to 9.7%. The cheapest model alone needs about half of that budget, so early overspending cannot be made up.
The cap comes before quality, so the search, which had begun as one for quality, penalized every excess.

The controller now integrates a *relative* weight: `cost_weight` times the planned cost of a request. That number hardly depends
on prices or volume (0.03 to 0.17 for the four budgets in two worlds), so it has a useful initial value. The weight also follows the plan without waiting
for the integrator, whose gain can then be 25 times lower.

Settings were chosen with a Numba copy of the simulation and CMA-ES, and then rounded, on seeds 200 to 799: 600 traces of 3,000 requests and 75
of 20,000, or 2,700 months. Quality is the mean at 3,000 requests, from the most generous budget to the tightest. "Slack" is the quality
with 1.5 times the spend of weight 0, where the budget should do nothing. Each row below the chosen one differs from it as stated.

| Controller | Over | Worst spend | Quality by budget, % | Slack, % |
|---|---|---|---|---|
| The first | 32 | 109.7% | 98.9, 98.2, 96.7, 94.1 | 99.9 |
| The first, retuned around a reserve of 3 days and a window of 5 | 2 | 101.0% | 98.9, 98.2, 96.7, 93.1 | 99.9 |
| **Chosen** | 0 | 99.9% | 98.8, 98.3, 97.3, 95.0 | 99.7 |
| Integrate the absolute weight | 10 | 108.9% | 99.0, 98.4, 96.9, 93.1 | 100.0 |
| The first one's gain | 16 | 104.5% | 98.6, 97.7, 95.9, 92.3 | 99.9 |
| Start from weight 0 | 9 | 108.0% | 99.0, 98.3, 96.7, 92.6 | 100.0 |
| Average the rate over 14 days instead of 4 | 5 | 102.8% | 98.9, 98.5, 97.5, 95.3 | 99.7 |
| A reserve of one day | 3 | 101.0% | 98.8, 98.4, 97.5, 95.4 | 99.7 |
| A growth factor of 1.25 instead of 1.4 | 6 | 103.1% | 99.0, 98.6, 97.8, 95.8 | 99.8 |
| No growth factor | 25 | 109.7% | 99.3, 98.9, 98.1, 96.3 | 99.9 |
| No growth factor, and a reserve of a tenth of a day | 385 | 112.7% | 99.3, 98.9, 98.2, 96.8 | 99.9 |
| No growth factor, and the true number of remaining requests | 0 | 99.2% | 99.4, 99.3, 99.1, 98.4 | 99.7 |

- Wrong guess: that the unspent budget explains the miss. Without margins the median spend is 98.7%, and the tightest budget still gets only 96.8%.
- Three additions moved along the same trade-off between quality and excess, and were dropped: a reserve that grows with the relative
  weight or with the cheapest model's true cost, a rate that discounts bursts, and a forecast by hour of the week.
- The low gain does not make cost shocks worse. When all costs triple for the last 15% of the requests, the first controller exceeded 483 of the 2,700
  budgets. The second exceeded 170, measured with a growth factor of 1.25 and a reserve of two days.
- The low gain needs protection from windup. The relative weight stops at 1, and returns to at most its initial value with a new month or a
  higher budget. The weight is 0 while requests cost a tenth of the plan or less. That rule and the limit each change quality by at most 0.02 points.

On unseen seeds (100 to 119, and 1,000 to 1,199 at 3,000 requests; 2,880 months), with ranges over the sizes and drifts:

| Controller | Over | Worst spend | Median spend | Median quality | Mean at the two tightest budgets |
|---|---|---|---|---|---|
| The first | 24 | 108.7% | 95.0% to 97.4% | 97.7% to 98.9% | 96.5% to 97.9%, 93.8% to 95.9% |
| **The second** | 2 | 100.9% | 90.0% to 91.7% | 97.8% to 98.4% | 97.1% to 97.8%, 94.6% to 95.9% |

**The two tightest budgets still miss 98%, and two months miss the cap.** Of the variants tried, only the one that knows the future traffic meets both.

The margin has a price after the first month. In a second month with the same queries and new arrival times (240 seeds, 3,000 requests), the first controller reached
99.2%, 98.8%, 98.1% and 96.6%, and exceeded 13 budgets by up to 4.7%. The second reached 99.1%, 98.7%, 97.7% and 95.5%, and exceeded none.

## A third search, which changed nothing

To see more of the rare excesses, the Numba copy paired the queries of seeds 200 to 799 with 13 patterns of arrival each at the tightest budget: 7,800 months
of 3,000 requests, half of them with strong drift. The second controller exceeded 11. In those, the cheapest model alone needed 59% to 70% of the budget,
most of it in the second half of the month, because prompts had become longer or requests more frequent. The other budgets ran once per seed.

| Change to the second controller | Over, tightest budget | Worst spend | Quality by budget, % |
|---|---|---|---|
| **None** | 11 | 105.9% | 98.7, 98.3, 97.2, 94.7 |
| `--set growth_factor=1.6` | 1 | 101.7% | 98.4, 97.8, 96.4, 93.4 |
| `--set growth_factor=1.8 reserve_seconds=86400` | 0 | 99.7% | 98.1, 97.4, 95.8, 92.4 |
| Margins that rise with the relative weight, up to a factor of 1.6 and 2 days | 2 | 102.8% | 98.8, 98.1, 96.5, 93.0 |
| Margins that rise with the cheapest model's expected cost | 9 | 106.8% | 99.1, 98.6, 97.3, 94.1 |
| A reserve of 2.5 days, and a relative weight of at most 0.2 | 44 | 108.5% | 98.6, 98.0, 96.9, 95.8 |
| A reserve of 2.5 days, and a gain that falls during the month | 15 | 106.3% | 98.0, 97.5, 96.4, 94.4 |

Four runs of CMA-ES over ten such settings ended near the same line: a tenth of the excesses costs about one point at the tightest budget.
With almost no margin and a window of 14 days, the tightest budget reached 96.8%, and a forecast from the same days of earlier weeks added 0.04 points.
With the true number of remaining requests it reached 99.2%. Bursts are nearly a third of the simulated traffic, and they hide the trend for most of a month.

The fourth row was also built into the product and run on fresh seeds: 2,000 to 2,399 at 3,000 requests and 2,000 to 2,019 at 100,000, or 5,040 months.
Neither it nor the second controller exceeded a budget there, and it lost 1.5 to 1.7 points at the tightest. That price would be paid every month to avoid
an excess of under 1% in one month of 4,000, so the second controller stays.

## Storing the usage

Feedback needs a request's cost 30 days later from any worker, and the budget needs the month's sum. Only the last of these options was built.

- **A SQLite commit per request** would make the event loop wait for other workers' locks and for checkpoints.
- **A queue in memory and a writer thread** loses the last records of a killed worker, and feedback at another worker can
  arrive before the record.
- **Only append-only files** make each feedback and each report a scan.
- **A spool file per process, moved into SQLite each second.** The request path has one `write` call. Inserting is idempotent, so any
  reader first moves all spool files, also those of dead workers, and then sees everything. The rows go in as one JSON
  parameter, because `executemany` gives up the interpreter's lock for each row and must win it back from the event loop.

The firm store has since replaced that database and its spool files: see `usage-in-the-store.md` and `budget-leases.md`.
