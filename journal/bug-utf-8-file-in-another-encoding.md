# A UTF-8 file was read as cp1252, and an excluded client's rows were uploaded

**Found by** an independent tester (a model).

**How it showed.** A log had one file in cp1252 and one in UTF-8. The firm set `encoding = "cp1252"`, as the error for the first advised. All 200 rows of an excluded client in the second file were
then uploaded, because its name had a typographic apostrophe. An erasure missed them too.

**Cause.** One encoding applies to all files, and cp1252 accepts nearly any bytes.

**Fix.** Under another encoding, a file is refused if its first block with characters outside ASCII is valid UTF-8. Choosing an encoding for each file was rejected, because a wrong guess is silent.

Two other misreads were fixed with it. `encoding = "UTF-8"` in capitals kept a byte order mark. And metadata that was encoded as JSON twice showed no labels, so `unlabeled_rows = "keep"` uploaded it.

**Cost.** Under another encoding, a file in plain ASCII is read once more. Clients read their logs again after the upgrade, which withdraws sums whose labels now match.

**Tests.** `test_utf_8_file_is_not_read_in_another_encoding` and `test_json_lines_with_a_byte_order_mark_and_metadata_that_is_encoded_twice`.
