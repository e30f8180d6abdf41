# A page past the end of a list said that nothing exists

**Found by** an independent tester (a model), in a browser.

**How it showed.** A bookmarked page 9 of the firms told the operator to enrol firms.

**Cause and fix.** An empty page took the text for an empty list. A page number past the end now gives the last page, at no cost.

**Test.** `test_page_past_the_end_shows_the_last_page` in `tests/unit/coordinator/test_console.py`.
