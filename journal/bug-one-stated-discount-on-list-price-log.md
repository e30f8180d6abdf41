# One stated discount on all models was lost on a log at list prices

**Found by** a review.

**How it showed.** A firm stated half prices for all models, and logged dollars at the list prices without tokens. Its expected costs were twice its bills.

**Cause.** The same log arises from bills at the stated prices for requests of twice the length.

**Fix.** `create_blend` restates the costs of a model with both `prices` and `paid_shares`, which says what the logged dollars are. Without that statement the limit is [inherent](cost-limits.md): the blend takes the dollars for bills, which is the higher cost. Choosing by the prior on lengths would halve the costs of a firm with long requests. See [bill-model.md](bill-model.md).

**Cost.** None of its own.

**Test.** `test_dollars_at_list_prices_count_as_bills_unless_paid_shares_are_stated`.
