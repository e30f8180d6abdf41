# A grade under an erased label got `not_found`

**Found by** an independent tester.

**How it showed.** A matter was erased, a gateway restarted, and it answered another request of that matter. On a second gateway,
its grade got `not_found`, with the advice to pass the whole ID, in place of `erased`.

**Cause.** A process kept each key as it had first read it. The restarted gateway's key lacked the label's secret, so the older
copy did not fit its IDs.

**Fix.** If no key fits, the process reads all keys again, and not only the unknown ones.

**Cost.** An ID that no known key fits reads every key file, and every key of a shared store in place of the new ones.

**Test.** `test_process_with_a_key_from_before_an_erasure_knows_a_later_id_as_erased`.
