# A carried region took an estimate from another topic

**Found by** a review of the history (by a model), which noticed that commit `b0eeb44` had no test.

**How it showed.** When a topic's firms were absent, its carried region claimed 3,700 samples of a model that nobody had tried there.

**Cause.** An estimate without samples was renewed from the nearest region of the new round, whatever its topic.

**Fix.** That commit requires the two regions to be nearest to each other.

**Test.** `test_carried_region_does_not_take_an_estimate_from_the_samples_of_another_topic` in `tests/unit/policy/test_carry_over.py` fails if the commit is reverted.
