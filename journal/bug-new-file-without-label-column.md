# A new file without the label column stopped uploads

**Found by** an independent tester (a model), with the real client.

**How it showed.** With exclusions and `unlabeled_rows = "keep"`, a log passed if it was read whole, and was refused if its one file without `client` arrived later.

**Cause.** The check for a missing label column looked only at the files that the upload had to read again.

**Fix.** It looks at the whole log. Rows of the new file are unlabeled rows, which the firm has chosen to keep. It costs one more batch of an unchanged file.

**Test.** `test_new_file_may_lack_the_label_column_of_the_other_files` in `tests/unit/logs/test_withheld_text.py`.
