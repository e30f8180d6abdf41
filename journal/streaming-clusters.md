# Clustering a growing log in one pass

## Problem

The firm's clusters decide the cooperative's regret, and the ledger makes them permanent: a released query cannot move.
The prototype ran k-means on the first 100 rows per cluster of a log in memory. That fails for a log sorted by topic, and
says nothing about the second round. Ten incremental rounds had to end within 10% of the regret of one round.

## Design

A log is read in windows of 32,768 rows, and a later round is just more windows. A fit seeds extra centers, runs Lloyd
iterations in which earlier rows are fixed mass, and merges by Ward's criterion down to the budget. It runs when the mass
has doubled, the budget has grown, or a probe of the 384 farthest rows finds a cluster worth more than the cheapest merge.

All figures are from `python -m benchmarks.client.cluster_quality` on tuning seeds. The table builder changed while they were
taken, so compare only within a table. Differences of a few percent in regret are noise.

## One round

100 firms at a twentieth of the data, and RouterBench (10 firms of about 2,600 rows, 5 seeds):

| Queries per centroid | Regret | Inertia | Withheld | RouterBench score | Withheld |
|---|---|---|---|---|---|
| 30 | 0.00796 | 0.4834 | 2.2% | 0.7267 | 20% |
| 40 | 0.00775 | 0.4858 | 2.0% | 0.7281 | 16% |
| 60 | 0.00819 | 0.4916 | 1.7% | 0.7289 | 12% |
| 100 | 0.00846 | 0.5048 | 1.1% | 0.7281 | 6.5% |
| 160 | | | | 0.7280 | 3.8% |
| 40, plain k-means in memory, 20 iterations | 0.00800 | 0.4905 | 1.9% | | |

Extra seeds followed by merging give a lower inertia than plain k-means, although each row is seen in one window only. The
guess that RouterBench would suffer from withheld evidence was wrong: the score is flat from 4% to 16% withheld, because
finer clusters make up for it. With a later builder it was 0.7283, 0.7283, 0.7282, 0.7256 and 0.7273 at 40, 50, 60, 80 and
120. So no rule for tiny logs was added.

## Ten rounds

The first version merged any new cluster below 20 queries at once, as the first round does. It ended at +30%, with 97
centroids per firm in place of 175: a small firm's round rarely brings 20 queries of one topic, so they went to the coarse
clusters of round one for good. Letting a cluster start small, with its rows waiting, fixed most of it. One round has regret
0.00846 here:

| Smallest new cluster after the first round | Regret | Inertia | Centroids | Withheld |
|---|---|---|---|---|
| 20 | 0.01067 | 0.5434 | 104 | 3.2% |
| 80 times the round's share of the log, at least 10 | 0.01020 | 0.5355 | 140 | 6.5% |
| 40 times the share, at least 6 | 0.00949 | 0.5210 | 154 | 7.0% |
| 20 times the share, at least 4 | 0.00927 | 0.5132 | 150 | 7.0% |
| 10 times the share, at least 2 | 0.00903 | 0.5107 | 150 | 6.9% |
| 2 (chosen, as the simplest) | 0.00920 | 0.5114 | 150 | 6.9% |
| 2, and the cells of a cluster without a group sent under its nearest neighbor | 0.00922 | 0.5114 | 150 | 6.1% |

The last row gained nothing and was dropped. With 400 firms, on two seeds:

| Queries per centroid | One round | Ten rounds | Change |
|---|---|---|---|
| 40 (chosen) | 0.00359, 0.00361 | 0.00364, 0.00380 | +1%, +5% |
| 60 | 0.00343, 0.00357 | 0.00365, 0.00407 | +6%, +14% |

With 36 firms at half size and 50 queries per centroid, ten rounds gave 0.01135 against 0.01025 (+11%), but plain k-means in
memory also gave 0.01139: with so few firms the noise is as large as the limit.

## Sorted logs

Spare seeds were first a quarter of the budget, all among the farthest rows. On a log sorted by topic, the worst topic's
nearest centroid was at cosine 0.71. Seeding in proportion to the window's share of the mass, sampled by squared distance,
brought every topic above 0.99.

## Not tried

Clustering the waiting rows again in each round, and pooling the last 1 to 4 evaluations of a model across neighboring
clusters.
