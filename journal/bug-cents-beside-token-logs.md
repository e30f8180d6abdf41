# A firm that logged cents was not flagged beside token logs

**Found by** an independent tester. Release 0.4.0 has it too.

**How it showed.** One of 12 firms logged 100 times its costs, without tokens. The table was right, but the operator was not told.

**Cause.** On models with token sums, a factor on all of a firm's dollars counts as its length of requests, without any limit.

**Fix.** A firm without any token count is flagged if that factor exceeds 40. Its treatment is unchanged. Cents of a firm whose requests are under 0.4 of the usual length still equal long requests.

**Cost.** None.

**Test.** `test_firm_that_logs_cents_beside_token_logs_is_flagged`.
