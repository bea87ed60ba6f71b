# The rerun of a read lost its snapshot, and failed

**Found by** the random simulation, on seed 1752. A `read` threw `SnapshotTooOldException`, where it promises to run again.

**How it showed.** Its first run was stale. In the second its gateway crashed, and the client waited 5 s at a node without a leader, which could pass no pin on. The history of that seed lasts a fraction of a second.

**Cause.** Any second run counted as the last. But only the run after a lost snapshot is pinned from its start.

**Fix.** Only that run is the last. So a stale run and a lost snapshot each get their one repeat.

**Test.** `LostVersionsTest.soDoesOneThatLosesItInTheRerunOfAStaleRun`.
