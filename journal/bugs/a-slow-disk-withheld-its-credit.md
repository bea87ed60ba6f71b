# One slow disk held up large commits for 5 s at a time

**Found by** the simulation, in looking for another bug. No data was lost.

**Wrong guess.** A node is not judged on its disk or links while its peers hold writes back, and bulk commits wait for every replica's credit. So a slow node might have hidden itself.
It was named within about 3 s under each of six loads. It stays unnamed only while a majority is overloaded too, as [intended](a-full-link-let-nothing-through.md).

**How it showed.** One follower's disk took 4 MB/s of the 10 that were written. Although it had been named, commits of 1 MB took up to 5 s, against 10 ms.

**Cause.** Its checkpoints fell behind, so it granted no credit. Gateways passed only a node that was silent, had a backed-up link, or called itself stuck, which takes 5 s.

**Fix.** They also pass a node that is named as slow, once it has answered, if the others make a majority. Passing it sooner sent pieces to a node that was cut off, which `BulkTest` caught.

**Test.** `BulkBesideFaultsTest.aReplicaWithASlowDiskIsNamedAndItsCreditIsNotWaitedFor`.

**Cost.** That node declines what it has no room for, and has more to fetch later.
