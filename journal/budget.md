# The monthly budget and the usage record

**Problem.** Firms think in dollars per month, and `cost_weight` is in quality per dollar. The aim was a month that ends at
most 0.2% over its budget, with 98% of the quality of the best fixed weight in hindsight, across workers and restarts.

`benchmarks/gateway/budget.py` simulates months with office hours, busy days, ten bursts and three levels of drift. Each
starts without history. The four budgets are what the fixed weights 3, 10, 30 and 100 spend. In one world, that is 46%, 25%,
13% and 6% of the spend at weight 0, and the cheapest model needs 2.6%. Settings were chosen on seeds 0 to 19.

## Controllers

The table shows 80 months of 10,000 requests at drift 1. "Over" counts the months above 100.2% of their budget.

| Controller | Over | Worst spend | Mean quality |
|---|---|---|---|
| Integrate the spend above a plan into the weight's logarithm, with a reserve of 1.5 days | 3 | 102.6% | 96.9% |
| The same with a third of the gain, and a reserve of 2.5 days | 2 | 102.3% | 96.5% |
| The same with an eighth of the gain | 5 | 106.4% | 95.9% |
| Know each recent request's cost at 83 weights, and solve for the weight (`benchmarks/alternatives/budget_curves.py`) | 4 | 102.7% | 96.5% |
| The first, and count the request rate twice at the start, fading over two days | 2 | 101.2% | 97.3% |
| **The same, four times** (chosen) | 0 | 100.0% | 97.4% |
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

## Storing the usage

Feedback needs a request's cost 30 days later from any worker, and the budget needs the month's sum. Only the last of these options was built.

- **A SQLite commit per request** would make the event loop wait for other workers' locks and for checkpoints.
- **A queue in memory and a writer thread** loses the last records of a killed worker, and feedback at another worker can
  arrive before the record.
- **Only append-only files** make each feedback and each report a scan.
- **A spool file per process, moved into SQLite each second.** The request path has one `write` call. Inserting is idempotent, so any
  reader first moves all spool files, also those of dead workers, and then sees everything. The rows go in as one JSON
  parameter, because `executemany` gives up the interpreter's lock for each row and must win it back from the event loop.
