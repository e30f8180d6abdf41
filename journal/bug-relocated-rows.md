# Redacted rows were released twice

**Found by** an independent tester (a model). The variants with edited values were a limit that the docs admitted.

**Symptom.** After a price change, the texts of a log without timestamps were redacted. 369 of 399 rows were released again, in new
groups and cells. Rounding, regrading or renaming the rows in the same round had that effect too, and so had keeping the originals.

**Cause.** A row with an unrelated embedding was recognized by one exact key of model, score and cost. The cost had been divided by a
price factor, and the returning row got a later factor. The other side of the comparison was the frozen value, which differs from
the log after rounding and is zero for a near copy.

**Fix.** The ledger keeps the logged score and cost, with no factor. Besides the exact key, a new row is now withheld if:

| Evidence | Covers |
|---|---|
| Its timestamp belonged to one query only, and that query is absent | Any edit |
| A run of neighbors repeats the scores, or the costs, or both up to rounding | Regrading, new costs, renaming, rounding |
| Reused IDs or timestamps agree in score or cost far more often than neighboring rows of the same model do | The same, in a shuffled log |

The last two also search the rows that are still in the log. The first attempt left one or two rounded rows at the ends of a log
unmatched, so short gaps beside a run are withheld too. An ID that several queries already share, such as a question's number in a
checklist, is ignored: a tester pointed out that it can have a typical cost. Withholding every reused ID was rejected: row numbers are reused at each
rotation.

**What no rule can fix.** Take a log with binary scores and one cost, and no IDs or timestamps. Redacting and shuffling it gives the
same bytes as rotating it and logging new queries with those values. The first must be withheld and the second released, or such a
firm could never upload again. The same holds for a log that is embedded again with so much noise that no signature matches. The test
is marked as an expected failure.

**Cost.** When 50,000 of 500,000 rows rotate, the search takes 2.2 to 2.7 CPU seconds in place of 0.11 to 0.15 (one run each, on a
busy machine). It now also runs when rows were only added. It wrongly withheld as many rows as before: 0 with continuous values, 10
with binary scores and 5,000 costs, and 24 with one cost.

**Test.** `tests/unit/client/test_relocated_rows.py`.
