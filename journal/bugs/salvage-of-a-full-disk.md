# Salvage gave nothing from a full disk

**Found by** an independent model review of the round's fixes. Real nodes then showed it.

**How it showed.** The only survivor had been full, and had then taken a few deletions. Its store held 549 objects, and salvage said that there was no commit at which it held every shard.

**Cause.** That was true. A full node loses track of the shards whose writes do not fit, goes on with the others, and drops the old versions to make room. The early commits are then gone from some shards, and the late ones never reached the rest.
Keeping the last whole commit on the node was rejected: it holds the very bytes that a deletion must free.

**Fix.** No consistent backup can be made from such a disk, so salvage still writes none unasked, and its refusal names `--mixed`. That takes each object's newest version from all stores and logs, names the shards that lack commits, and exits with 3.
It does the same if a shard is on no disk at all, where all the other shards used to be lost with it.

Going back to the last commit that every shard had reached, and naming what was replaced since as lost, was rejected. It would leave out objects that the disk holds, the roots among them.

**Tests.** `SalvageTest.aFullDiskWithoutHistoryGivesEveryObjectThatItHolds` in the simulation, whose three disks were all refused before. The `mixed` tests of the server's `SalvageTest`, and `RecoveryTest.withoutAShardTheOthersAreSalvagedOnlyWhenAskedFor`.

**Cost.** None.
