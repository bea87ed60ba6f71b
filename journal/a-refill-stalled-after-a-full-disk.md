# A node that had been full did not finish copying

**Found by** the project's own `UnequalDisksTest.deletionsPassWhileOneNodeIsFullAndAnotherIsDown`, once, in a full test run on a heavily loaded machine. It is still open, and its cause is unknown. The test saw no lost data.

**How it showed.** Node 3 was full and node 1 down while most objects were deleted. Two minutes after node 1 had returned, node 3 still said of two shards that they were "being copied from another replica".

**Tried.** The unchanged steps passed 72 times of 72, 12 and 16 at once. So it is rare, and a run of the tests that passes does not show that it is gone.

**To try.** The words mean that node 3 was not both full and starved. `Replica.copyNextRange` does nothing if the disk is not full and `Shards.mayFetch` is false, so a disk that stays overdrawn while it clears would stall in just this way.
The test now prints every node's measures when it gives up.
