# A cell was uploaded under two models after a rename was undone

**Found by** a developer (a model), from a report that a rename, a rotation and an undo had counted 329 of 321 rows.

**Symptom.** In 28 of 600 seeded histories with renames, rotations and raised floors, one upload held some rows under both models.

**Cause.** A cell stays while half of its rows are in the log or rotated out. If exactly half were rotated out under the second name, and the others returned
to the first, both cells met that rule.

**Fix.** A cell is left out if half of its rows have moved to another live cell. A cell with rows in the log goes before an expired one, and otherwise the later one stays.
None of the 600 histories now counts a row twice.

**Cost.** Their uploads hold 30 fewer distinct rows, of 1,228,507.

**Test.** `test_cell_of_which_half_the_rows_return_to_their_first_model_is_sent_once` in `tests/unit/client/test_renamed_models.py`.
