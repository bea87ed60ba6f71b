# A large undo stopped half done at a claimed set

**Found by** an independent model tester.

**How it showed.** Four parts were committed, and the last met a claim that had been there from the start.

**Cause.** The check of claims covered only ordinary objects.

**Fix.** It covers the indexes, sets and sums too.

**Cost.** None.

**Test.** `LargeUndoTest.laterWorkIsFoundBeforeAnythingChanges`.
