# Chat messages in a CSV file from Python were embedded whole

**Found by** an independent tester (a model).

**How it showed.** `csv.DictWriter` and pandas write a list of messages as its `repr`. `client check` accepted such a log, and counted 600 distinct queries for 300 questions.
All 160 requests of a calibration held the system prompt, and 80 an earlier answer.

**Cause.** A cell that was no JSON counted as plain text. So did JSON that a spreadsheet had cut short.

**Fix.** A cell that starts like an object or a list of objects, and has a `role` of a chat message, is never plain text. It is read as a Python literal, or else skipped and counted.
The first version missed tuples, and objects such as `Message(role='user')`.

**Cost.** A question that starts with pasted chat messages is skipped too.

**A regression.** A second tester (a model) showed that rows which an earlier release uploaded get another vector. The ledger treats that as an edit of their text. If the log also lacked IDs and was reordered,
they were released twice: 0.3.3 released 400 such rows with binary scores again, after they were shuffled among 400 new ones. And an unlabeled repeat of a cell that 0.3.2 had erased reached a hosted embedder.

**Second fix.** The reader also gives the ledger the vector of the whole cell. An inline embedder computes it, and for any other it comes from the cache, so nothing is sent. A new query is barred as `relocated` if that vector has
exactly the signature of a query of the pass before. The same history now releases only the 400 new rows, also from a ledger of 0.3.0. The hash of an erased text is compared with the whole cell too.
A wider distance was rejected, because under a long system prompt the whole cells of all questions are near each other. Barring after the pass would also end the groups of the new rows: without the shuffle,
0.3.3 kept 91 of their 400 embeddings, against 290 now.

**Its cost.** Each such cell that is read is embedded, or looked up, once more. A row that was absent in the pass before, or whose cached vector is gone, is recognized only as any redacted row is.

**Open.** Those rows stay withheld for good. Undoing the first fix was rejected: they count turns of one question toward the floor, and calibration sends their system prompts. Refusing such a log was rejected too,
because converting it has the same effect. Keeping their old sums would leave the evidence at the wrong vectors: with a system prompt of 25 words, the two vectors of a row had a median cosine of 0.57.

**Failed attempt.** A prototype converted the ledger as a change of the embedder does, with the whole cell's vector as the previous one. That kept all 1,000 evaluations of a log with only such rows. But a conversion
retires every sum with an absent row. In a rotated log with 100 such rows, the upload fell from 2,100 evaluations to 488, against no loss without it. It must also run before the pass that finds such rows, and a ledger
does not record which release wrote it, so every text log would be read twice in every round. It was not kept.

**Tests.** `tests/unit/logs/test_texts.py`. `test_messages_that_an_earlier_release_embedded_whole_stay_in_uploads` is a strict `xfail`.
