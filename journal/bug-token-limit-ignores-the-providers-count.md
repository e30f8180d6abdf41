# The token limit ignored the provider's count, and kept what a refused request took

**Found by** independent testers.

**How it showed.** Under 60,000 tokens a minute, 20 requests with files used a million input tokens, and 20 concurrent ones 600,000 output tokens. One document that the gateway refused with 400 blocked its team for 24 minutes.

**Cause.** A request put its estimated input into the bucket at its arrival, and its output at the end. Nothing was corrected or returned.

**Fix.** Only the tokens of recorded calls enter a bucket. Until then a request holds a reservation, which workers share in their reports. A request that lacks room only because of reservations waits for them. One that reaches no provider also returns its count toward `requests_per_minute`.

**Cost.** Two limits take 7 µs of CPU a request, up from 3. Concurrent requests under a small limit can wait, for up to 60 s. A worker with open limited requests writes its report twice a second.

**Test.** `tests/unit/integrations/test_token_limits.py`.
