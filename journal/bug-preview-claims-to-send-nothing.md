# A preview claimed to send nothing, and called the hosted embedder

**Found by** an independent tester (a model).

**How it showed.** It printed that nothing was sent after it had sent every filtered text.

**Cause.** The message meant the coordinator.

**Fix.** The message names the embedder that got texts. The preview still calls it, because it needs the vectors of the upload.

**Cost.** None.

**Test.** `test_preview_names_the_hosted_embedder_that_got_its_texts`.
