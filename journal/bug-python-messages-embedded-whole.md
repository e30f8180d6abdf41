# Chat messages in a CSV file from Python were embedded whole

**Found by** an independent tester (a model).

**How it showed.** `csv.DictWriter` and pandas write a list of messages as its `repr`. `client check` accepted such a log, and counted 600 distinct queries for 300 questions.
All 160 requests of a calibration held the system prompt, and 80 an earlier answer.

**Cause.** A cell that was no JSON counted as plain text. So did JSON that a spreadsheet had cut short.

**Fix.** A cell that starts like an object or a list of objects, and has a `role` of a chat message, is never plain text. It is read as a Python literal, or else skipped and counted.

**Cost.** A question that starts with pasted chat messages is skipped too. Rows that were embedded whole get another vector, which the ledger treats like an edit of their text.

**Tests.** `tests/unit/logs/test_texts.py`.
