# Undoing a drop twice revived a merged alternative

**Found by** an independent model tester, as a lead. An alternative was dropped, the drop undone, and the alternative merged. A second undo of the drop brought it back, ready to be merged again.

**Cause.** An undo goes by values, and the head was absent after either commit.

**Fix.** An alternative returns only if the commit is the last that ended it, or the last has only made it again by undoing its undo. The refusal names the later one.

**Wrong guess.** The first rule lacked that exception. A random model of undos and `TablePropertyTest` showed the needless refusal.

**Cost.** Such an undo reads the messages of those later commits.

**Test.** `BookkeepingTest.aDropIsNotUndoneAgainOnceTheAlternativeHasBeenMerged`.
