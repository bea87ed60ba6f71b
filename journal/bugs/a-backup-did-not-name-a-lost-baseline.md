# A backup did not name a lost baseline

**Found by** an independent model tester.

**How it showed.** With a baseline that no node could supply, every `backup` failed with words about a shard or a snapshot. Nothing said that dropping the baseline would help.

**Cause.** The failed read was passed on as it came.

**Fix.** The failure names the baseline and the way on. Leaving it out unasked was not built: a node that is down may still have it.

**Test.** `RecoveryTest.aBackupNamesALostBaselineAndSucceedsOnceThatIsDropped`.
