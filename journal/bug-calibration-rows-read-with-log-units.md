# A feedback file that began with a calibration row was rescaled

**Found by** an independent tester (a model), on real processes.

**How it showed.** With `score_range = [0, 10]` and `cost_factor = 0.01`, a linked file of grades of 0.9 was uploaded with a mean quality of 0.09 and a hundredth of its cost.

**Cause.** A [feedback file is recognized](bug-feedback-read-with-log-units.md) by the keys of its first row, of which `embedding` had to be the last. A calibration row ends in `possible_labels`.

**Fix.** That key is ignored, like `grader`. The test reads the real command's output, so a further key fails it.

**Cost.** None.

**Test.** `test_linked_file_of_calibration_rows_is_read_in_the_standard_units` in `tests/integration/gateway/test_calibration.py`.
