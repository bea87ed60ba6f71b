# A read of the past kept a large neighbour from every file (K66)

Found by an independent model tester.

**How it showed.** One `asOf` read of one byte ran every node out of heap. So did giving history to a new disk.

**Cause.** A read has a cursor in each history file, and each cursor held the block that it had stopped in. Beside a mesh that was saved a hundred times, that was a hundred meshes.

**Fix.** A block over 16 KiB has only one version, and the index names it. So a cursor reads such a block only while it visits it.

**Test.** `HistoryTest.aReadLoadsNoLargeValueThatItPassesBy`. **Cost.** None.
