# Chat messages in a CSV file from Python were embedded whole

**Found by** an independent tester (a model).

**How it showed.** `csv.DictWriter` and pandas write a list of messages as its `repr`. `client check` accepted such a log, and counted 600 distinct queries for 300 questions.
All 160 requests of a calibration held the system prompt, and 80 an earlier answer.

**Cause.** A cell that was no JSON counted as plain text. So did JSON that a spreadsheet had cut short.

**Fix.** A cell that starts like an object or a list of objects, and has a `role` of a chat message, is never plain text. It is read as a Python literal, or else skipped and counted.
The first version missed tuples, and objects such as `Message(role='user')`.

**Cost.** A question that starts with pasted chat messages is skipped too.

**Open.** A second tester (a model) showed that rows which an earlier release uploaded get another vector. The ledger treats that as an edit of their text, and withholds them for good. If the log also lacks IDs,
is reordered, and has zone names that are now read differently, they were released twice. Undoing the fix was rejected: those rows count turns of one question toward the floor, and calibration sends their system prompts.
Refusing such a log was rejected too, because converting it has the same effect. Embedding the whole cell again to link the rows, as a change of the embedder does, was not built.
`test_messages_that_an_earlier_release_embedded_whole_stay_in_uploads` is a strict `xfail`.

**Tests.** `tests/unit/logs/test_texts.py`.
