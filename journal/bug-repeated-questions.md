# A log of repeated questions under other names released nothing

**Found by** an independent tester.

**How it showed.** 20,000 rows asked 500 questions, each time for another party. The upload failed with `too_few_queries`. With 2,000 questions, it held 1,953 of the 20,000 evaluations.

**Cause.** Each text is a query, so the client made 256 clusters. A group counts a shared vector once, so almost no cluster had 20 members for one. The rule for stranded queries counts queries too.

**Fix.** After a pass, a cluster without a group whose waiting queries have fewer distinct vectors than the floor is merged until it has twice the floor. The log is then read again, because the vectors that
fitted no group were dropped. Both logs now release all 20,000 evaluations. Sizing the clusters by distinct vectors from the start was not built: it changes the fit of every text log, and repairs no existing ledger.

**Cost.** The merge loads the whole ledger and reads the whole log, so it waits until a tenth of the clusters need it. In two generated logs that doubled in six rounds, it ran in two and in four of those, and in none
that added 1%. Up to 9% of the evaluations waited meanwhile.

**Test.** `test_questions_that_repeat_under_other_names_are_released`.
