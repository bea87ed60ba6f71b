# A commit that was deferred while its shard moved could be lost (K34)

**Found by** an independent model tester. The commit was acknowledged, the node with its last copy was dropped, and after the loss of
one disk the shard was unreadable for good.

**Cause.** The replica that leaves stays until most of the new ones have checkpointed `changedAt`. `Placer.advanceMove` took that number
before it numbered the deferred commits, whose writes were staged on the old replicas. So the wait did not cover them.

**Fix.** They are numbered first.

**Test.** `MoveGuardsTest.oldReplicaStaysUntilMostOfTheNewOnesHaveCheckpointedADeferredCommit`.

**Cost.** None.
