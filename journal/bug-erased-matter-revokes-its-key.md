# Erasing a matter with two commas revoked its key

**Found by** an independent tester.

**How it showed.** A key had the default matter `Smith v. Jones, Inc., et al.`. After `client erase --matter`, it got 401, also for
other matters.

**Cause.** The [label became the digests](bug-key-keeps-an-erased-label.md) of every run of its comma-separated parts. Five
digests exceed a label's 128 characters, which revokes the key.

**Fix.** No restriction depends on a matter, so it keeps one digest, by which the erasure still matches the key's requests.

A client keeps all of its digests, because `[clients]` may name any run of its parts. So erasing a client whose name has two
commas still revokes its keys, and docs/erasure.md says so.

**Cost.** None.

**Test.** `test_erasure_of_a_matter_with_commas_keeps_its_key`.
