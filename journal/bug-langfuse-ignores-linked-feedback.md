# The Langfuse preset ignored feedback in the export's directory

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node's feedback directory was linked into a Langfuse export. The upload had 400 of 600 rows, and `client check` gave no warning.

**Cause.** The reader replaced the log's path by its `observations` directories before it looked for feedback files.

**Fix.** It looks for them below the given path, which costs one more listing of the directory.

**Test.** `test_feedback_that_is_linked_into_a_langfuse_export_is_read`.
