# Restarting a node ended a suspended workstation's snapshot (K53)

Found by an independent model tester.

**Cause.** The pins of a silent client were renewed by its last gateway, from memory.

**Fix.** That mechanism is deleted. Every node [knows and stores every hold](an-outage-ended-snapshots.md), and a new disk hears of them from its peers.

**Test.** `SnapshotsTest.aSleepersSnapshotOutlastsRestartsNewDisksAndTheSilenceOfADeadNode`. **Cost.** None beyond that change's.
