# Two discards tripped over one table

**Found by:** An independent model tester. The slower of two discards threw `NoSuchObjectException`.

**Cause:** `Dropper.detachAmong` assumed that the table stayed as it had first read it.

**Fix:** Each step reads the definition, and a table that is detached or deleted counts as done.

**Cost:** None.

**Test:** `CopyTest.twoDiscardsOfOneCopyBothEndAndLeaveNothing`, which failed without the fix.
