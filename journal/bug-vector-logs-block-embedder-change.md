# Firms without texts block a change of the embedder (no fix possible)

**Found by** an independent tester (a model), on real processes.

**How it showed.** A firm with half of the weight had only a gateway's feedback as its log. After `set-embedder`, its upload failed, and every round was refused.

**Cause.** Feedback holds vectors and no text, so it cannot be embedded again, and the firm's nodes change their embedder only with a table in the new space.

**Why no fix exists.** A round must cover 60% of the registered weight, and the firm has nothing to upload in the new space. Publishing anyway would break that guarantee,
and storing texts in feedback would break another. The operator must decide that the other firms suffice. With the firm's weight lowered by `firm set-weight`,
the same script published the round. `docs/operations.md` gives that step.
