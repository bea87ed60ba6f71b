# An empty database stayed full after a peer had died

**Found by** an independent model tester.

**How it showed.** One node of three filled up and missed some commits. Another died before its next checkpoint. All data was deleted, but the full node never applied that, and every write was refused.

**Cause.** A starved replica skips what it lacks only once a majority has saved it. `Placer.keepMajorityFed` let one of three starve, without counting the dead one.

**Fix.** Silent replicas count against that minority, so the starved one fetches what it lacks into its reserve. Since that can now be more than a few writes, it first checks that the disk holds them twice.

**Option not taken.** Letting it skip without the floor would drop staged writes whose only other live copy is on one node.

**Test.** `StarvedReplicasTest.aFullReplicaReachesTheDeletionsThoughAPeerDiesBeforeItHasSavedWhatThatLacks`.

**Cost.** Such a node can pass `disk_limit_bytes` by what the dead one had not checkpointed. If the disk itself cannot hold that, the shard waits for the dead node or its replacement, as before.

**Still open.** That breaks the promise of the limit, as `StarvedNodePassesItsLimit` shows. Capping the fetch would bring back the database that stays full.
The replica could skip what it lacks and keep what it has staged, but it would then be no source for a peer that returns below the floor, and one more lost disk would stop the shard. Neither was built.
