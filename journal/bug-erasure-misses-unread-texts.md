# A repeat of an erased row that no upload had read reached the embedder and the judge

**Found by** [the leak test](leak-test.md), with seed 7 on a lone node.

**How it showed.** An upload had only sent its pending bytes again, so the log's latest rows were unread at the erasure. A gateway then got one of those texts without its label. The judge graded it,
and the next upload sent its excerpt to the hosted embedder. No upload held it.

**Cause.** `client erase` reads no log, so its entry lacked that text. The next pass found the labeled row, but compared texts, and a node's row has only an excerpt.

**Fix.** The pass also compares digests, which protects the embedder. For the judge, the pass that reads an erased row adds an entry with its text's keyed digest, which `client run` delivers like any other.

That had been left open because a backup that catches up must repeat each entry. But an entry without identifiers takes no sequence number, and the repeated pass adds the same one. Nodes read no store for it, since a log that keeps getting the client's rows adds one in each round.

Until that pass, no process knew the text, because `client erase` is not given the log. The uploader knows it, so each upload now records the paths of the log and its config in `log-location.json`.
`client erase` reads the labels, IDs and texts from there, without an embedder, and adds the same entry that the pass would. With a shared store, each client does so when it applies an erasure from another machine, and the command waits for that.

| Other option | Why not |
|---|---|
| The judge pauses from an erasure until the next upload | It grades nothing for up to a round, or for good if the client has stopped |
| A `--log` option | The default would stay unsafe |
| Fail if the log is unreadable | A moved log would block an erasure. The command warns, and the next pass records the texts |

A log that a program passes as an object has no location, and neither has one whose latest upload was by an earlier release.

An independent tester found two faults in this fix. A missing location gave no warning. And a backup that caught up repeated the erasure without the log's texts, which were in an entry of their own, so later repeats were uploaded.
The erasure's own entry now has them too.

**Cost.** A digest of each text in the first pass over a log that holds an erased row. Each erasure reads a text log once more.

**Tests.** `test_feedback_that_repeats_an_erased_row_reaches_no_hosted_embedder`, and `test_erasure_log_for_the_judge_has_the_texts_that_were_unread_at_the_erasure`.

`test_judge_knows_the_text_of_an_erased_unread_row_before_the_next_upload` has the time before that pass, and `test_client_on_another_machine_gives_the_store_the_texts_of_its_unread_rows` the shared store.
