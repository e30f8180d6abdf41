# Three privacy caveats that became fixes

The privacy page listed these as assumptions. Each was a leak under default settings, and each test below fails on the
earlier code.

## A raised floor did not cover old groups

With the floor raised from 20 to 50, a group of 20 could still leave an upload alone, and subtraction showed its mean.
The earlier verdict was that only withholding all old evidence cures this. That was wrong: groups cannot be split, but
they can be merged. Code: `client/floor_increase.py`. Tests: `tests/unit/client/test_floor_increase.py`, and the history
test now checks each run of uploads against the floors that it was made under.

| Option | Result |
|---|---|
| Withhold every smaller group | No leak, but every firm's credit falls to zero, so rounds are refused until the logs have grown back. |
| Merge a cluster's old groups into one | Later uploads reveal nothing new about them, but one erased query takes the whole cluster with it. |
| **Merge runs in log order until they meet the floor** | Chosen. An unchanged log keeps all its groups. |

Two details came from the first upload after the increase, which an operator can subtract from the last one before it.
Groups of that last upload merge only with each other, and before the pass merges any cluster. Groups that were erased
since take part, or they would leave alone. Older uploads keep their floor: they have been sent.

## Noisy copies outweighed a cell

Copies counted once toward a floor, but each kept its vote. One query with score 1 was logged 200 times with noise, beside
8 distinct queries with score 0. Votes of that query among all votes of the sum:

| Extra votes per member and cell | Cosine 0.999 | 0.995 | 0.99 | Votes in the anisotropic world, 20,000 and 300,000 rows | Of 600 in compact topics |
|---|---|---|---|---|---|
| Unlimited (before) | 99 of 107 | 200 of 208 | 200 of 208 | 16,352 and 250,457 | 587 |
| None | 1 of 9 | 8 of 16 | 138 of 146 | 15,065 and 223,856 | 530 |
| **One** | 2 of 10 | 12 of 20 | 172 of 180 | 15,464 and 227,851 | 561 |

A copy stays a member of its cell with no vote, so an unchanged log gives an unchanged upload. The default world and
RouterBench (5 tuning seeds) give the same figures as before. In the anisotropic world, where 30% of the queries are
variants of templates, regret rose from 0.00559 to 0.00575 (400 firms at a twentieth of full size, seed 1).

The last two cosines show what no threshold can fix. Two copies at 0.99 to a query are at 0.98 to each other, and so are
distinct queries of a compact topic. The embeddings hold nothing else that separates the two cases; a `query_id` does.

## A coordinator restored together with an old ledger

Both had lost upload n + 1, so their sequence numbers matched, and the client grouped that upload's queries again. Neither
side can know: the coordinator knows that it was restored but not who uploaded meanwhile, and a ledger cannot tell that it
is a copy. Code: `client/checkpoint.py`. Test: `tests/integration/test_restored_ledger.py`.

| Option | Result |
|---|---|
| After each restore, bar every row that is not yet frozen | Needs nobody, but every firm loses a round of rows for good, and a firm that has not uploaded loses all. |
| After each restore, every firm confirms its ledger | Rounds are refused until 60% of the weight has acted. |
| A second record in the home directory | A restore of the machine restores it too, and it then confirms the old ledger. |
| **A second record in `/dev/shm`, and a confirmation only if that is gone too** | Chosen. It is the routing node's second floor again. |

A client that runs as a daemon continues by itself. One that runs in a new container each time needs `confirm-ledger` once
per restore. The second record also catches a coordinator that does not know about its restore.

## A reset skipped excluded rows

A client was released, then excluded, the ledger was lost and reset, and the exclusion ended. The reset had never seen
those rows, so 90 of 400 released queries were released again. It now reads them. With an embedder it cannot, because the
exclusion also promises that their text stays away from the provider.
