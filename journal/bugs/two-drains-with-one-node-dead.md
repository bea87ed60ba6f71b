# Two drains never ended if one of the nodes was dead

**Found by** an independent model tester.

**How it showed.** A cluster that had grown from one node to three was drained back to one, with node 3 dead. Both nodes stayed "draining" for good.

**Cause.** Only a shard's first draining replica was tried as its surplus, and all others had to be ready, the dead one too.

**Fix.** Any draining replica may go whose peers are all ready, so the dead one goes first.

**The same mistake.** No move began without a majority of a shard's replicas. So a shard with two copies, as in a growing cluster or with a replication of 2, could neither get its third nor replace a dead one.
Half of an even number is in every majority and lacks no write. If that half is ready, a move may now add a replica or replace a silent one.

**Tests.** In `GrowthTest`: `twoNodesOfThreeAreDrainedThoughOneOfThemIsDead`, `aShardWithTwoCopiesGetsItsThirdThoughOneIsDead` and `aDeadNodeIsDrainedOfShardsWithTwoCopies`.

**Cost.** None.
