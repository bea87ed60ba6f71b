# An interrupted backup could not be run again while a node was down

**Found by** an independent model tester.

**How it showed.** A backup was interrupted, the history moved past its commit, and one node of three died. Every rerun failed as unavailable, so no backup was made under that name.

**Cause.** It started again only if its commit was too old. Since [that means gone for good](too-old-while-a-node-was-dead.md), a commit that a dead node may have is unavailable instead.

**Fix.** It also starts again if resuming is unavailable, and the history of the nodes that answer begins after its commit. Any other outage still fails, and keeps the partial file.

**Test.** `HistorySurvivesTest.aBackupStartsAgainIfOnlyADeadNodeMayHaveItsCommit`. **Cost.** Such a rerun first waits for its timeout.
