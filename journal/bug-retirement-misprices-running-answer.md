# An answer lost its prices when its model was retired

**Found by** an independent tester (a model), on real processes.

**How it showed.** The operator retired a model while it was answering. That answer cost $1.215 at the firm's own prices, and was recorded as $0.003, so a budget
of $0.50 admitted the next request.

**Cause.** The prices were looked up when the answer ended, in the pool of the latest table.

**Fix.** An attempt keeps the prices of its decision, in the gateway and in the plug-in. A price change therefore applies to later decisions only.

**Cost.** One small object per attempt.

**Test.** `test_answer_keeps_its_prices_when_its_model_is_retired`.
