# An erasure deleted a blend of a later format

**Found by** an independent tester (a model), from reading the code, and then reproduced with the real command. No release had the fault.

**How it showed.** `client erase` exited 0 and deleted a `firm.blend` or a node's stored copy whose format version was above its own. An upgraded node would have lost its
blend, and the replay of the decisions made with it.

**Cause.** The [deletion of damaged blends](bug-damaged-blend-blocks-erasure.md) took every error of the decoder for damage.

**Fix.** A later version is refused with the file's path. The ledger records the erasure first, so uploads are covered meanwhile.

**Cost.** Damage to exactly the two bytes of the version needs the operator, whom the message tells to delete the file.

**Test.** `test_erasure_refuses_a_blend_of_a_later_format` in `tests/unit/router/test_erasure.py`.
