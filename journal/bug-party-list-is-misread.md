# A party list with a second column, or without names, protected nothing

**Found by** an independent tester (a model).

**How it showed.** Uploads exited 0 and held the listed names.

**Cause.** A whole line was one name, and only a name of one word is removed from every text. An empty file, as a failed export leaves it, was a valid list.

**Fix.** Each cell between commas, semicolons, bars and tabs is a name. A file with a NUL, as in UTF-16, is refused. An empty list warns, and stops the upload once the ledger has seen names in it.
Another tester (a model) passed that guard with an export that kept only its header. A list that shrinks to one line is now refused too.

**Cost.** The words of other columns are removed too.

**Test.** `test_party_in_any_column_is_removed_although_many_matters_use_its_word`, `test_party_list_in_utf_16_is_refused` and `test_party_list_that_has_lost_its_names_stops_the_upload`.
