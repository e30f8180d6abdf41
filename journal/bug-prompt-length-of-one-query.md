# One upload gave the exact length of single prompts

**Found by** an independent tester (a model).

**Symptom.** 1,200 queries were evaluated on two models, and 3% of one model's answers had no score. The difference of the two
models' input costs gave the exact `input_tokens` of 9 queries.

**Cause.** Cells are disjoint within a model, which is enough for scores. But a prompt's length belongs to the query, which is in one
cell of each model. The search for leaks treated each model's token count as a variable of its own.

**Fix.** A cell has a token sum only if it is the first cell of all its queries, or holds exactly the queries of that cell. So the
token sums cover disjoint sets. The mark is permanent and survives a merge, and the migration sets it on stored cells.

Two options were rejected without building. Rounding the sums still shows a long prompt. Giving a later cell its members' means from
their first cells is safe, but makes net costs negative, which the builder takes for a discount.

**Cost.** Logs with one model per query, or with every answer scored, lose nothing. With 6,000 queries on three models and 3% of the
second and third unscored, those two keep token sums for 41% and 43% of their evaluations. The builder splits the other cells' costs
like the model's median cell.

**Test.** `tests/unit/client/test_token_sums.py`.
