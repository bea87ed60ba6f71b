# The undo of an addition read the whole later log

**Found by** an independent model tester, before any release had it.

**Cause.** An undo skipped the log only if the root of its sum was unwritten since the commit. Every undo writes that root, and so does every addition to a sum that is not spread.

**Fix.** Every undo and revert, also by 0.7.0, notes its commit in the root. So a commit that is not noted is in force, unless the list is full and the commit older than all of it.
The notes only ever spare the log: a commit that they list is still judged by that. So is any undo or revert, since what it put back may have been taken back again.

**Cost.** A list that has lost notes without being full is believed, as 0.7.0 believes it. By reading, 0.7.0 can leave one: by undoing a revert of many additions after the list has overflowed. This release keeps a full list full.

**Test.** `SumUndoTest.anUndoOfAnotherAdditionCostsNoReadOfTheLog` counts the bytes.
