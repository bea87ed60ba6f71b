# A full node's replicas crowded a zone

**Found by** an independent model tester.

**How it showed.** Four nodes were in zones a, b, c and c. The first lacked room, and its replicas moved into zone c. When that zone was lost, those shards had one copy of three.

**Cause.** Relief used the rule for a lost node, which takes any node over none.

**Fix.** `Layout.relieve` makes no move that spreads a shard worse over the zones.

**Test.** `ReliefTest.aFullNodesReplicaDoesNotCrowdAZone`.

**Cost.** A zone's only node stays full until that zone gets more room. If two zones are full, writes are refused although the third has room.
