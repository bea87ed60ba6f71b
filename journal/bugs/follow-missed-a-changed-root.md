# A followed query missed a changed root

**Found by:** An independent model tester. The listener kept its old answer after a colleague set the root that the query began at.

**Cause:** `Watcher` asked `version`, which is 0 for a bucket of roots.

**Fix:** It reads the committed version of whatever it watches. The first attempt did so without the view's lock, and an assertion stopped every watch.

**Cost:** A query also runs again when another root of the same bucket changes.

**Test:** `TableMembersTest.aFollowedQueryGoesWhereItsRootLeads`, which failed without the fix.
