# The firm's page gave false all-clears, and named other clients

**Found by** an independent tester.

| How it showed | Cause | Fix |
|---|---|---|
| Find said "No call is recorded" for `Acme` although `Acme Ltd` had calls, and for an erased client | Only the exact label was looked up | The page and the command list similar labels, and say if the client was erased |
| A second Find showed the old result | The URL was the same, so the browser only scrolled | The form carries the page's time |
| `--client X --html` named the other clients | The option filtered one section | That page has only the client's recipients and the gaps |
| The holdout's cards showed three months under one month's heading | They had no dates | All trial cards state their days, and appear only if the trial reaches that month |
| `--baseline-model` failed in a month without calls | Prices are stored with the first request | Such a month needs none |
| Errors were JSON | They used the API's format | They are plain text |
| Amounts were off a phone's screen, and a long label widened the page | All columns stayed, and a summary did not wrap | A narrow screen keeps the labels and the amounts |
| A label of 129 characters got a regular expression as its error | The validator's message passed through | The message and the docs state the limit |

**Cost.** A search reads the erasures and the list of clients once more.

**Test.** `tests/unit/integrations/test_report_page.py` and `test_partner_opens_the_page_with_a_key`.
