# After a restore, a kept edit returned in another area

**Found by** an independent model tester.

**How it showed.** A restore lost the area `navy`, and `barge` got its shard's number. The user kept an unsaved change of a frigate's pipe, and the barge's group could read it.

**Cause.** The rebase moved only created objects off such a shard, and moved them to whichever area the client had named.

**Fix.** [An edit records its objects' areas](../decisions/an-edit-names-its-areas.md). The rebase moves each object to the area of that name, or keeps the edits until it exists. The save checks the names again.

**Cost.** Session files that touch areas have format 3.

**Test.** `AreaPlacementTest.editOfALostAreaWaitsForThatAreaAndReturnsInIt`, its neighbour for a session in memory, and `GroupSessionsTest` for a group. `BookkeepingTest` read a step of format 2 with the newest codec, and names that format's codec instead.
