# An interrupted wait swallowed a change

**Found by** an independent model tester.

**How it showed.** After a signal's handler had raised in `changes()`, the next change was never told.

**Cause.** The abandoned call still waited in the bridge, and nobody read its answer.

**Fix.** The watch keeps its call, and the next wait takes that answer. An exception on the way out puts the changes back. So Ctrl-C no longer has to close the watch.

**Cost.** None.

**Test.** `test_watches.py`: `test_an_interrupted_wait_takes_no_change_with_it`.
