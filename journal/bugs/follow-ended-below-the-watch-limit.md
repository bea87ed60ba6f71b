# A followed query ended below the watch limit

**Found by:** An independent model tester. An answer that changed from 55,000 objects to 55,000 others ended the watch.

**Cause:** The new watch was opened before the old one was closed.

**Fix:** The old one ends first. The new one starts from the query's snapshot, so nothing is missed.

**Cost:** None.

**Test:** `TableMembersTest.onlyTheCurrentAnswerCountsTowardsTheWatchLimit`, which failed without the fix.
