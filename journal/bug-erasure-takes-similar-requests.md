# An erasure took another client's similar requests (a regression of 0.3.3)

**Found by** a review of the code (by a model), and reproduced on real processes.

**How it showed.** Acme's 300 routed rows and Birch's 300 unrouted rows filled in the same templates, with binary scores and one cost. `erase --client Acme` barred 141 of Birch's
queries, beside 28 that were equal to Acme's. The repeated command then recorded their query IDs as erased, and deleted those 141 rows from a blend.

**Cause.** An erasure or exclusion covers [both records of a request](bug-feedback-and-log-count-twice.md). That search accepts signatures within 12 bits, and ignored labels. And each `erase` adopts the
IDs of queries that are barred without an erased identifier, because 0.3.1 did not store those of erased decisions.

**Fix.** If both records name a client, they share no label, and the other has every kind of label that the erased one has, the search accepts only the 6 bits within which any two rows are one query. No ID is adopted from a query that this search finds, also if 0.3.3 barred it.
The same history now bars 3 queries beside the equal ones, and deletes no row of the blend.

**Rejected.** Ignoring every pair with different labels would miss true copies if the log and the requests name one client in two ways. Of 200,000 int8 copies of synthetic embeddings, the query index missed 712, and only 39
of those were beyond 6 bits. With embeddings that share a large component, a tester (a model) found 43 of 3,000. That tester also showed that the first version, which ignored the kinds, missed feedback with only a client when the log had only
a matter. The second version compared matters too, and missed a log with a matter's number and name. The test is `test_erasure_of_a_matter_covers_feedback_with_other_labels`.

**Cost.** An erasure still takes a similar request of the same client's other matter, or of any matter if the rows name no client. A copy under another name of the client, beyond 6 bits, needs an erasure of its own label, as the node's record of it does. What 0.3.3 has barred stays barred.
When rows are read, the later of two such records is still withheld as `relocated`, whatever its labels, because it may have been released already.

**Tests.** `test_erasure_keeps_the_similar_requests_of_another_client` and `test_repeated_erasure_does_not_adopt_the_query_ids_of_similar_requests`.
