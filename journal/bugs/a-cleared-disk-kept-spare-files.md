# A cleared disk kept spare files (K88)

**Found by** running K88's program again, which failed in about half of its runs.

**How it showed.** After 68 MB of a full store were deleted, a node stayed at 40.5 MB. The program wants under 40.

**Cause.** The files were listed at the end of such a run. The objects that were left took 15.3 MB. The history held 24.5 MB of the deleted ones, within its share of 25.
The rest was spare files: 0.8 MB there, and 7.4 MB on a node without history. The store keeps tables that it has merged away to overwrite them, up to an eighth of its room, and so held on to part of what it had just cleared.

**Fix.** A store keeps no spare files while it clears a disk that has been full.

**Option not taken.** Dropping the history too. It may not go while there is room, and it is what undoes those deletions. So the program passes by only 0.2 MB when the history is at its largest.

**Test.** `ObjectStoreTest.whatIsClearedFromAFullDiskIsNotKeptInSpareFiles`.

**Cost.** Those merges, and two checkpoints after them, write new files, which takes more CPU.
