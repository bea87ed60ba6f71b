# `status` said "serves" while disks hung

**Found by** an independent model tester, as a lead.

**How it showed.** With most logs stuck in an fsync nothing commits, but the state was only degraded.

**Cause.** A node said in words that its disk hung, and `Majorities` still counted it.

**Fix.** The gauge `disk_hung` says the same, and such a node counts towards no majority.

**Test.** `HealthTest.nodesWhoseDisksHangMakeNoMajority` and `StandingTest.aNodeSaysThatItsDiskHangsEvenIfAllDo`. **Cost.** None.
