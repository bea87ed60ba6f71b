# A starved replica withheld a deletion

**Found by** an independent model tester, as a lead from reading the code. A scripted test then showed it.

**How it showed.** A full replica that lacks a write counts for the deletions after it. If the only other replica with such a deletion died, the third could not get it, and the shard stopped although a majority was up.

**Cause.** A replica served only versions that it had applied, and a starved one applies nothing until the floor has passed it. That needed the third replica to catch up.

**Fix.** A starved replica answers a read of exact versions from the staged writes of the decisions in its queue.

**Test.** `FullDiskGuardsTest.aStarvedReplicaHandsOnADeletionThatItHasYetToApply`. **Cost.** None.
