# A node that was away for 10,000 terms halted

**Found by** an independent model tester, as a lead from reading the code.

**How it showed.** The node took the leader's snapshot for another history, and halted saying that the voters' disks were rolled back.

**Cause.** The ledger remembers 10,000 epochs, and an epoch that was not among them counted as foreign.

**Fix.** A node whose state is older than every remembered epoch takes the snapshot. `backup --since` is still refused across so many terms, and a full backup mends that.

**Test.** `FeedTest.nodeThatWasAwayForMoreTermsThanAreRememberedTakesTheSnapshot`.

**Cost.** A rollback of most voters' disks is not noticed by a node that then stays away for 10,000 terms.
