# Undoing a drop twice revived a merged alternative

**Found by** an independent model tester, as a lead. An alternative was dropped, the drop undone, and the alternative merged. A second undo of the drop brought it back, ready to be merged again.

**Cause.** An undo goes by values, and the head was absent after either commit.

**Fix.** An alternative returns only if the commit is the last that changed its head. The refusal names the later one.

**Cost.** After the undo of an undo, it is that last commit which must be undone.

**Test.** `BookkeepingTest.aDropIsNotUndoneAgainOnceTheAlternativeHasBeenMerged`.
