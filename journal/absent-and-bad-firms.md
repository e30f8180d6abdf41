# Absent firms and bad firms

Figures are changes in regret on tuning seeds, mostly at 36 firms, where one firm matters most.

## Absent firms

The starting design carried a region over only if a round had no evidence for it. But a region that keeps 3 of its
30 firms is also much worse. In the prototype, keeping only the largest 75 of 400 firms raised regret by 69%.

Summaries are cumulative, so the previous table already holds the absent firms' evidence and nearly all of the
others'. Using it as a prior would count that evidence twice. We choose per region instead.

| Step | Worst rise for the absent firms |
|---|---|
| Carry a region with under 90% of its samples or firms, unless contradicted | +11%; the smallest firms up to 7 points worse than the largest |
| Carry every region if over 10% of the firms are absent and little is new | +25% to +32% on rare topics |
| Compare estimates at the same center, and double the tolerance per cell | +3.3% |

The second step looked like a failure of carrying. Switching off the test for contradictions showed the cause: it
compared two regions at their own centers, and the slopes between those centers looked like a change. The rejected
regions were rebuilt without the firms that used them.

Carried regions keep their slopes, projected onto the new features. The price of carrying is that slow drift and
erased rows can stay in a table for up to 3 rounds.

### False contradictions

In one world the smallest firms still lost 3.6 points more than the largest, or 0.2 with another clustering seed. The firms
that stay upload the same summaries in this test, so every contradiction is false, yet a build found up to 5. We printed
them all. Most compared a previous region with a new one that had other borders and up to 100 times more or fewer samples.
In the others, one firm was left of two. A dropped region's queries then went to a neighbor.

| Test for a contradiction, six worlds of 36 firms | False contradictions per build | Worst rise for the absent firms |
|---|---|---|
| Previous estimate against the nearest new region's (three clustering seeds) | 0 to 5 | +10.6% |
| Against this round's cells at their own centroids, from 3 firms or as many as before (three seeds) | 0 to 6 | +1.6% |
| ... if this round's fit at those centroids differs too (two seeds) | 0 to 2 | +0.6% |

Cells alone raise false alarms, most often with heavy-tailed costs, because the previous table had shrunk the same outliers.

The reported run then had a new gap of 2.5 points, in `rare-topics` with 36 firms, where the large firms gained 2.1%. We
guessed that the 25 regions which a second build adds there were the cause. But the gain stayed without them, without any
contradiction, and with the previous region vectors. What remains is the projection of the carried slopes from 13 features
onto this round's 19, which moves regret by -2.3% to +0.8% in three such worlds. Carrying the previous features too would
make it exact, at the price of more features per decision. That was not tried.

## Bad firms

| Version | Inverted scores | 100x costs |
|---|---|---|
| Regress each firm on the fitted qualities; leave it out if the slope is negative | missed in 3 of 16 cases: +40% to +135% | 0% |
| Also regress on difficulty; clip the graders' stretch | up to +40%, all flagged | 0% |
| Reverse the scores instead of leaving the firm out | at most +4% | +69% in one case |
| Screen whole firms' costs before single models | at most +4% | under +1% |

- A firm that dominates a rarely tried model agrees with the fit, because it made the fit. Difficulty, the mean over
  all models, is harder to dominate.
- A missed firm did far more harm than its share. Its fitted stretch went below -1, which explained its data well,
  kept its weight high, and turned its updates of the regions in the wrong direction.
- The +40% after correct flagging was the loss of that firm's true data. Reversing recovers it and gives a dishonest
  firm no power that it lacks otherwise.
- In the +69% case, two of the three firms that tried one model were bad, so the median blamed the third.
