# Leaving a loop over a Python watch dropped changes

**Found by** an independent model tester.

**How it showed.** After a `break`, the next loop missed the rest of that batch.

**Cause.** The generator held the batch, which the bridge had already forgotten.

**Fix.** The watch holds the batch, and is its own iterator.

**Cost.** None.

**Test.** `test_watches.py`: `test_a_loop_that_is_left_leaves_the_rest_in_the_watch`.
