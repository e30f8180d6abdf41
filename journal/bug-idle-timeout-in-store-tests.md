# PostgreSQL's idle timeout could fail a test of the store

**Found by** a test run, once.

**Cause.** A short transaction ends after one idle second, so that a paused coordinator loses its locks. The coordinator then answers 503 and the member retries. The store's unit tests call procedures directly, without a retry, so any stall of the test process for a second failed them. Freezing the garbage collector had removed only one source of stalls. A sleep of 1.3 s inside a procedure reproduces the failure.

**Fix.** The driver of those tests gives every transaction 120 s. The tests of the timeouts themselves use the database directly, and are unchanged.

**Cost.** None.

**Test.** `test_procedure_in_a_test_survives_a_stall_of_the_test_process`, in `tests/unit/coordinator/test_store_rounds.py`.
