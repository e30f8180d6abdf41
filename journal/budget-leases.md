# One budget over many gateways

**Problem.** Each data directory had its own spend. Two gateways behind a load balancer spent 4.02 of a budget of 2, and a gateway on an empty disk spent its budget again.
Admission also parsed all spool files for each group of requests, which halved a prototype's rate. The aim: one budget within 1%, any number of scopes, no store call for a request, and completions during an outage.

## Options

| Option | Verdict |
|---|---|
| Reserve each call in the store | Exact, but a locked transaction before every call, and nothing during an outage. It remains as the path near the end of a budget |
| Leases that expire | Returning an expired lease needs a bound on what its holder spent meanwhile, and it may have spent all of it. Expiry adds clocks to the safety argument and gains nothing |
| **Leases that only their holder, or its log, returns** | Chosen. Time decides only whether a request waits or is refused, and what the report calls a gap |

A lease is a *cap* on its writer's cumulative spend, not a balance. Committing records then never touches it, so commits of different workers take no common lock. Only a renewal does.
A lower cap applies in the process before the transaction, and a higher one after its commit. So after an unknown outcome, the store's cap is at least the local one.
`test_claims_never_exceed_the_budget_in_a_generated_history` checks this with renewals that fail before and after their commit.

## How large

A large lease outlasts an outage, and a small one loses little with its machine. All workers together hold 1% of what remains, which at the start of a month is 7 hours of average spend.
That share is less than one reservation of a $50 key, and less than a second of a test that spends a month in a minute. So a worker also holds what it spent in the last minute, up to its share of 10%.

Every worker leases every scope in advance, because a key's first call can come during an outage. An idle lease is never renewed. A waiting request marks its scope, and the other holders then return their headroom within a second.

During an outage, the first version admitted a call on any rest of a lease. With calls of 1.49 and four workers, a fault campaign ended 3 of about 10 key budgets of 18 at 19.02 to 20.30.
The lease must now cover the scope's dearest call, and is sized for two. An idle worker did not know that cost, so a new dearest call is a second signal that renews idle leases.
A key without any call still ended at 20.08, so there the lease must cover the whole reservation.

## The last call

Release 0.3.4 admitted a call while anything was left: with answers of 0.8, a budget of 3 ended at 3.2, and each further worker could add an answer.

| Rule for a call whose reservation exceeds what remains | Budget 3, answers of 0.8 | Budget 0.30, answers of 0.0075, no output limit |
|---|---|---|
| Admit it, alone in the firm | 3.2 | 0.30 |
| Refuse it | 2.4 | Stops a whole reservation of 8,192 tokens early, which can be before the first call |
| **Admit it alone, unless the month's dearest call would end over 1% above** | 2.4 | 0.30 |

The dearest call is in the store, so a restart gives the same answer. The price: where one call exceeds 1% of a budget, that budget can refuse before it is fully spent.
In the closed-loop campaign, whose dearest call is 2% to 4% of a budget, refusals began at 97.3% to 99.9%. Its check had demanded 100% and set no upper limit, so it now checks both sides of the new rule.
A review by a second model accepted that, and tightened the upper limit. It had allowed all growth of the dearest call since the budget was set, which in a first period is nearly a whole call. It now allows only that call's excess over the second dearest.

That rule still refused a request whose *dearest* model did not fit, although a cheaper one did: with answers of 0.01 and 0.30, a budget of 0.80 stopped at 0.60. A refusal now states the
largest amount that would fit, and the request is admitted again for the models below it, which reaches 0.80. A conversation and a stated `max_quality_loss` keep their models, and are refused instead.
At first only a tool exchange did, and 1 of 91 long follow-ups in the closed-loop campaign left its prompt cache at the end of a budget.

That did not help the closed-loop campaign, whose requests have no output limit: 8,192 tokens of its cheapest model are 10% to 30% of a budget, although an answer costs under 0.5%. So the store also records each scope's longest
answer, and the cheapest model is admitted if that length fits. Only the cheapest, because a longer answer then exceeds the budget least.

What remains is a call that is itself too large. With 3% left, an answer that may cost 1% or 5% breaks one bound, and only the provider knows which it is. Lowering the request's output limit to what
remains would meet both bounds, but it would cut an answer that the caller then pays for.

## Admission comes before the decision

A reservation depends on the model. Deciding first would leave an audit record for each refusal, and a decision that waits 60 s can name a model that has been blocked since.
So a request reserves for the dearest capable model, and shrinks that after the decision. Fallbacks and hedges are admitted too; before, they were not.

## What stays

A lost machine's lease counts as spent. Take a worker whose last heartbeat is at time t. In one history it died at t. In another it was cut off at t, spent its lease on completions, and then lost its disk.
The store holds the same bytes in both, and returning the lease breaks the budget in the second. A second model agrees, as long as completions continue during an outage.

Release 0.3.4 kept a snapshot of the spend in a file, so that a lone gateway could start with a budget on a full disk, and run to its end. Now it runs to the end of its lease, and then answers 503.

## A snapshot that a stalled disk refused

After a disk stall of 7 s, an idle writer's log kept entries that the store already had. The refused snapshot had counted as written, so
erased labels could also have stayed until the next call. Any write to the volatile file now makes another snapshot due.

## The rules in 0.4.0, and how well they steer

- **Reservations.** An open call reserves the price of its prompt and its output limit, or without a limit of 8,192 tokens or the model's dearest answer so far. While reservations cover the rest of the budget,
  a request waits, and after 60 s gets 503 `budget_reserved`.
- **The last call.** A call whose reservation exceeds what remains runs alone. If, at the cost of the month's dearest call, it would end over 1% above the budget, it goes to a model whose reservation fits, or else to the cheapest if the month's longest answer fits there.
  A conversation keeps its model. So only a record cost or length can exceed that 1%, and a refusal comes over 1% early only for a call that may cost over 2% of the budget.
- **Leases.** Each worker spends from a lease: its reservations, and its share of 1% of what remains, or of up to 10% if a minute's spend or two of the dearest calls need that. Leases never add up to more than remains.
  While the store is down or its disk is full, a worker admits calls while its lease covers the month's dearest one, or without any their reservation, and then answers 503 `usage_failed`. A worker that starts then has no lease.
- **A lost worker's lease** returns once its log is read. If its disk is lost too, the lease counts as spent, and the gap shows its amount.

### How well it steers

`python -m benchmarks.gateway.budget` simulates months with office hours and bursts, under `"cheapest"`. Strong drift changes the request rate by up to three times, and also prompt lengths and topics.
Cells show the median and the range of 80 months, or of 800 at 3,000 requests (`--seeds 1000 1200 --requests 3000`). Quality is relative to the best fixed `cost_weight` in hindsight.

| Requests per month | Drift | Share of the budget spent | Quality |
|---|---|---|---|
| 3,000 | None | 90.2% (79.0% to 97.6%) | 98.0% (88.7% to 99.6%) |
| 3,000 | Strong | 90.0% (62.0% to 100.9%) | 97.9% (84.5% to 99.6%) |
| 100,000 | None | 90.7% (84.2% to 96.1%) | 98.4% (92.6% to 99.5%) |
| 100,000 | Strong | 91.7% (77.2% to 96.2%) | 98.2% (87.3% to 99.5%) |

The tightest simulated budget reaches about 95% of that quality. At it, 11 of 7,800 months on the seeds that chose the settings ended over 0.2% above the budget, at worst by 5.9%. The default would refuse
their last requests.
