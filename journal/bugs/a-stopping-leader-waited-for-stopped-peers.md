# A stopping leader waited for peers that had stopped

**Found by** `SlowMachinesTest.nodesThatAllStopAtOnceDoNotWaitForEachOther`, on 6 of 51 seeds.

**Cause.** The leader handed over just before its followers said that they were stopping too. Only a leader took such reports, so it waited for a successor until its time to stop ran out.

**Fix.** A stopping node also tells those that it knows to be stopping, and they take its report.

**Cost.** None. No message changes, and a node of 0.5.0 that does not lead ignores the report.

**Test.** `SlowMachinesTest.aLeaderThatStopsDoesNotWaitForSuccessorsThatStopJustAfterItsHandover` fails without the fix.
