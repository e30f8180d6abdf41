# A large log with hundreds of models and task tags could not be uploaded

**Found by** an independent tester.

**How it showed.** With 2 million tagged rows over 400 or 512 models, `client upload` exited 1: `period_sums has shape=(189479,), expected at most 150000`.

**Cause.** The last resort kept the tags of 75,000 sums, and assumed that the others would merge into 75,000. But 256 centroids and 512 models give 131,072 sums, and more with flags or periods.

**Fix.** A bisection finds the largest number of tags that fits. If the sums do not fit without any tag, the smallest are left out of that upload, with a warning that counts their evaluations. Each is a sum of whole cells, so the floors hold.
Rejected: keeping as many tags as the untagged sums leave room for, which drops most tags although a tagged sum often replaces an untagged one; and a clearer refusal, since the firm has no remedy.

**Cost.** Up to 18 further merges of the sums, only above the limit.

**Test.** `test_upload_with_too_many_sums_loses_tags_first_and_then_its_smallest_sums`.
