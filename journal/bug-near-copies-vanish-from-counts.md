# Texts that differ only in names were in no sum and no count

**Found by** an independent tester.

**How it showed.** Half of a log used 10 instructions with other names. 779 of 1,999 evaluations were neither released, waiting nor withheld.

**Cause.** From the third on, near copies joined a cell with zero values, and the counts took every member of a sent cell for sent.

**Fix.** A copy with its own text now adds its values, and the cell records it in `copy_count`, so that it counts toward no floor, even a raised one. A copy without a text may be a noisy repeat, whose values would outweigh the cell. It is counted as `near_copy`. Letting copies wait was rejected: each pass would cut more cells from an unchanged log, and load them all.

**Cost.** Cells that 0.4.0 froze keep their members, whose copies are now counted as `near_copy`.

**Test.** `test_texts_that_share_a_vector_are_all_in_the_sums_but_count_twice_toward_a_raised_floor`, `test_near_copies_without_a_text_are_counted`.
