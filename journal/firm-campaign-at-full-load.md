# The firm's campaign at full load

**Problem.** The campaign was to send 300 requests a second with 1,500 open streams, and sent 248 to 284. Its provider had one API,
one price and the gateway's own token count, so it was no independent bill.

## The harness fell short

| Cause | Change |
|---|---|
| It assumed 1.8 calls for a session, and the weights give 1.66 | The mean is computed from them |
| A fifth of the requests are probes that get a refusal | It offers 450 a second, and counts those that reach the provider |
| Callers, provider and harness shared one scheduler group | Each has a session of its own |
| The rate included the ramps at both ends | It is measured from the first fault to the last, after a warm-up, and a shortfall fails the run |

A limited key with streams of 7.5 s needed over 120 s to reach 402, because the calls at a budget's end run one at a time. At full
load, only a quarter of the limited keys now have such streams.

## What it checks now

The provider counts three bytes for a token and 3,000 tokens for a file, at six pairs of prices. Callers use three APIs, attach files,
cancel streams and state wrong sizes. New faults are errors of a running store, pairs of faults, and the turn of a month.
Every check also runs after a restore. `budget_reserved` was always accepted, and now needs a wait of 60 s beside an open call.
That found [a wait for a past month](bug-request-waits-for-past-month.md) and [a lease of spent money](bug-restored-store-leases-spent-money.md).

Two excuses are new, both for a follow-up that loses its prompt cache: its matter is erased, or the month's turn has skipped weeks.
No limited key cancels a call without a file, because [that is undercounted](bug-spend-without-a-bound-or-a-count.md).

## Runs

The command is in `tests/faults/README.md`. Both runs had `--busy-machine`, on 32 shared cores with a load average of 45 to 95.

| Offered a second | Replies | Reached the provider | Open streams, mean and highest | Result |
|---|---|---|---|---|
| 420 | 385 | 301 | 2,024 and 2,742 | No violation, once the checker had the two excuses above |
| 450 | 396 | 289 | 1,957 and 2,763 | Short of the load, with 4,947 refusals for overload. 16 requests of limited keys got `usage_failed` without a fault |

The first five of those 16 had waited 60 s for their budget, and a renewal had just [timed out on the leases' lock](bug-lease-lock-times-out.md).
Bills, budgets, grades and erasures held in both runs.

After that fix, the same command ran twice with `--seed 1` and an unchanged checker, without `--busy-machine`. Both runs were pinned to 10 cores
that other jobs also used, at a load average of 18 to 106. Neither had a violation, or a renewal that timed out on the lock.

| Replies a second | Reached the provider | Open streams, mean and highest | `usage_failed` | `overloaded` | `budget_reserved` for a gap | `budget_reserved` after 60 s |
|---|---|---|---|---|---|---|
| 405 | 306 | 1,905 and 3,012 | 54, during errors of the store | 4,297 | 982 | 1,830 |
| 417 | 333 | 2,010 and 2,793 | 0 | 1,467 | 1,128 | 2,298 |

The refusals for overload came around the losses of a gateway, but for 23 in each run around the month's turn. The last column
needs no fault: calls at the end of a small budget run one at a time, and hundreds of requests wait behind them. The checker
accepts that while another call is open under the same budget.

A run at 30 requests a second with `--file-systems` had no violation, through a full disk of a gateway and of the store, and a power loss.
