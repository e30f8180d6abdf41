# An embedder change with corrected costs released a log again

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** A log without IDs, with 92% passes and one cost, was embedded again in its order, and the cost was
corrected by 5%. 13 of 14 centroids got other members, and the two uploads differed by one added query. With rounded
costs, or costs that 0.3.0 had divided by a price factor, the upload was refused.

**Cause.** The fix for logs that are sorted by score required an unchanged cost wherever no run of scores identifies a
position. That also holds for a log with few failures. Rows that failed the check counted as new.

**Fix.** An equal sequence of scores links rows despite other costs if it changes about as often as in a random order,
at least 16 times, and most changed costs are not those of other rows. Otherwise a row at the position of a query that
was not found is withheld, and the upload is refused if most rows are.

**Cost.** A log whose scores are all equal and whose rows are all replaced at the change is refused too.

**Test.** The two tests with `corrected_costs` in their names in `tests/unit/client/test_space_change.py`.
