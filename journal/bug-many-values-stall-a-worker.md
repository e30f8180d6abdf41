# One permitted body stopped a worker for 50 s

**Found by** an independent tester.

**How it showed.** A body of 64 MiB had 22 million empty messages.

**Cause.** Only bytes were limited, and each value costs about 2 microseconds of Python.

**Fix.** A body with over 500,000 values gets 413. They are counted outside strings, with byte operations, before anything is decoded. A thread would have held the interpreter's lock as long.

**Cost.** Bodies over 500 kB are scanned once more. One at the limit still takes about a second.

**Test.** `test_body_with_too_many_values_is_refused`.
