# Calibration sent and stored parties' names, and sent system prompts

**Found by** an independent tester (a model).

**How it showed.** A listed party reached the hosted embedder, and the words of a label stayed in the stored excerpts and were uploaded. A row whose user had only attached a file sent its system prompt to every model.

**Cause.** Calibration embedded with the allowlist alone, and took any message as the question.

**Fix.** It applies the log's word list before it embeds or stores a text, and sends only a user's text.

**Cost.** One pass over the log's words before the first call.

**Test.** `test_parties_reach_neither_the_embedder_nor_a_stored_excerpt` and `test_only_a_users_text_is_sent`.
