# A grown cluster could open a shard with one copy

**Found by** an independent model tester, as a lead from reading the fix for K36.

**How it showed.** In a cluster that was founded on one node, a shard that opened while the other nodes were full or down got one replica, though every other shard had three.

**Cause.** `Layout.newShard` took the number of copies at founding as the least.

**Fix.** A new shard needs as many replicas as any other has. Otherwise it is not opened yet, as in a cluster that was founded with three.

**Test.** `LayoutTest.aGrownClusterOpensNoShardWithFewerCopiesThanTheOthersHave`. **Cost.** None.
