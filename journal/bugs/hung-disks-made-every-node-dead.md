# When all disks hung, every node counted as dead

**Found by** a model, as a lead from reading the code. A simulated test then showed it.

**How it showed.** All disks hung for over five minutes, and one came back 5 s after the others. Its replicas were rebuilt at once. If it was leaving a shard whose history only it had, it was let go, and that history was lost.

**Cause.** A node whose disk hangs [sends no reports](a-hung-disk-held-a-move.md). The leader still heard a majority, so the log's clock ran, and with it the wait for each silent node.

**Fix.** The log's clock stands once nothing has been committed for 30 s, as it does without a leader. Only that clock says that a node is dead: the leader's own used to count too.

**Test.** `DeadNodeTest.theWaitStandsStillWhileAllDisksHang` and `HistoryInAMoveTest.theLastHolderIsWaitedForAfterAllDisksHaveHungForLong`.

**Cost.** Such a hang lengthens claims and leases, as any outage does.
