# A node that was away for 10,000 terms halted

**Found by** an independent model tester, who stepped the clocks 13,000 times to open as many epochs.

**How it showed.** The node took the leader's snapshot for another history, and halted saying that the voters' disks were rolled back. `backup --since` refused its base too.

**Cause.** The ledger remembers 10,000 epochs, and an epoch that was not among them counted as foreign.

**Fix.** A node whose state is older than every remembered epoch takes the snapshot. A backup of the same database that is as old may be built on.

**Tests.** `PreambleTest` and `FeedTest.nodeThatWasAwayForMoreTermsThanAreRememberedTakesTheSnapshot`.

**Cost.** A rollback of most voters' disks is not noticed by a node that then stays away for 10,000 terms, nor by a backup that builds on one from before them.
