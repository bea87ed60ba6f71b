# Large commits to a dead shard filled a replica's credit

**Found by** reading, as what [an earlier fix](dead-shard-held-credit.md) had left. No data was lost.

**How it showed.** That fix's program, with saves of 8 MB to the shard without a majority: a save of 200 KB to a sound shard was refused after 10 s.

**Cause.** A commit passed its silent replicas, took the survivor's credit and uploaded, although it could not reach a majority. Two of them held all 16 MiB for three seconds, and the next two were waiting.

**Fix.** While too many replicas are silent, a commit gives up its credit and asks only the silent ones. If enough answer it begins anew, in the order of the nodes. After 2 s it is refused as unavailable.
Refusing at once was considered, but a node counts as silent until it is asked again, and clients would upload without a pause.

**Test.** `BulkBesideFaultsTest.commitsToAShardWithoutAMajorityTakeNoCreditAndGoOnOnceItHasOne`.

**Cost.** A large commit whose majority stalls for over 3 s before its upload is sent again, where the largest had 8 s. For its 2 s, a doomed commit still takes its turn in its own gateway's memory.
