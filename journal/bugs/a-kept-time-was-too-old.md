# A time that was kept was called too old

**Found by** an independent model tester.

**How it showed.** While the history's oldest part was being dropped, `commitAt` threw `SnapshotTooOldException` even for the newest commit's time: 3 of 1,236 calls. Asking again worked.

**Cause.** The search begins at the oldest commit. If that went meanwhile, the error about it escaped.

**Fix.** The search starts again as long as the beginning has moved.

**Test.** `HistoryTest.theNewestCommitsTimeIsNotTooOldWhileTheOldestPartIsDropped`, in the simulation.

**Cost.** A time that really is too old takes a few more round trips to be refused.
