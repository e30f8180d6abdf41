# An open round's page erased the filter while it was typed

**Found by** an independent tester (a model), in a browser.

**How it showed.** The page reloads every 5 seconds, which empties its form.

**Cause.** The console runs no script, so it cannot hold back a reload while a field has the focus.

**Fix.** A page that reloads has a link in place of the form. The link opens the same page without the reload, and submitting the form
resumes it. Dropping the reload was rejected, because operators watch a filtered list shrink.

**Cost.** One more click on an unfinished round.

**Test.** `test_open_round_does_not_reload_while_a_filter_is_typed` in `tests/unit/coordinator/test_console.py`.
