# The console failed on a new embedder's first table, and compared the oldest table backwards

**Found by** an independent tester (a model), in a browser.

**How it showed.** After `set-embedder`, the page of the first new table was a 400. On the oldest table, Apply compared it with
the newest as if that were the older, so a retired model was shown as "added".

**Cause.** The page always compared a table with its parent, and tables of two embedding spaces cannot be compared. The list under
"Compare with" held every other table, and a browser submits its first entry when none is selected.

**Fix.** The list holds earlier tables only, and a later `compare_with` in the URL is refused. If the spaces differ, the page says so
in place of the comparison. Ordering the pair by version was rejected: the page's tiles would then describe another table than its title.

**Cost.** To compare with a later table, open that table's page.

**Tests.** `test_first_table_of_a_new_embedder_has_a_page` and `test_table_is_not_compared_with_a_later_one` in `tests/unit/coordinator/test_console.py`.
