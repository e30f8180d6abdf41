# One price on a restored store overrides a lost change of the other

**Found by** an independent tester (a model), on real processes. Release 0.3.0 has it too. **Open.**

**How it showed.** A model cost 2.5/10. A restore lost a change of its input price to 5, and the operator set the output price to 20 before a node returned that
change. The model then cost 2.5/20 instead of 5/20.

**Cause.** The change log holds both prices after a command, and not which of them the operator gave.

**Fixes considered, neither built.** Replaying only a price that differs from the store's would drop one that the operator did give, since both commands write the
same entry. Recording the command's arguments in the entry would fix it, and changes the change log's format.

**Test.** `test_output_price_on_the_restored_store_keeps_a_lost_input_price` in `tests/unit/coordinator/test_lost_history.py`. Its case with one price is
expected to fail.
