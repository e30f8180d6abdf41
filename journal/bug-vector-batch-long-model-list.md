# A batch of vectors refused a long list of allowed models

**Found by** an independent tester (a model), on real processes.

**How it showed.** `route_batch` with 300 allowed models failed, while `route` and `route_text_batch` took the list.

**Cause.** A binary batch has its parameters in the URL, and a node refuses a head of over 16 KiB.

**Fix.** Above 4 KiB of URL, the client sends the batch as JSON.

**Cost.** Such a batch is a third larger, and slower to decode.

**Test.** `test_vector_batch_takes_a_list_of_any_length`.
