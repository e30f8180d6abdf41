# Near copies filled the floor of a correction

**Found by** an independent tester.

**How it showed.** Three queries were each logged twice, at cosine 0.997. After their six scores were corrected, the difference of two uploads covered 3 queries.

**Cause.** A correction needed 5 edited members, and counted copies among them.

**Fix.** Unless the whole cell is edited, 5 edited members must be mutually distant, by the function that cuts cells.

**Cost.** Such a cell is left out once most of its values differ.

**Test.** `test_near_copies_do_not_count_toward_the_floor_of_a_correction`.
