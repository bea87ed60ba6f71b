# The last deletions on a full disk were not cleared

**Found by** running the known bugs' programs again. K88's, which had passed once, failed three times of three, and once of two at `ff928818`.

**How it showed.** After 68 MB of a full store of 83 MB were deleted in 17 commits, a node stayed at up to 68 MB for a minute. Writes went in, and would have set the clearing off again.

**Cause.** Clearing ended once the disk had room and no waste was left. The first deletions gave it room, and the rest came in a later checkpoint.

**Fix.** A store goes on clearing for the two checkpoints after it was last short of room.

**Wrong guess.** The new test first failed with the fix too. It gave the disk a terabyte, of which the store keeps a share in spare files.

**Test.** `ObjectStoreTest.deletionsThatComeJustAfterAFullDiskHasRoomAgainAreClearedToo`.

**What stays.** The program wants under 40 MB. In four runs with the fix, nodes ended at 28 to 41 MB, so it failed twice. The rest is probably the history, which may take 25 MB, and spare files. That was [confirmed later](a-cleared-disk-kept-spare-files.md).

**Cost.** Files with 2% of waste are rewritten for two more checkpoints.
