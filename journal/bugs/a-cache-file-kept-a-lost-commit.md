# A cache file kept a lost commit after the workstation had used the new site

**Found by** an independent model tester, on real processes.

**How it showed.** A workstation read at the new site after a take-over, and crashed at once. Its next run showed a lost value offline, and committed at the old site, which was running cut off.

**Cause.** A welcome into another history replaced only the cache in memory. The file followed at its next periodic save, up to 30 s later.

**Fix.** The first calls and watches in the new history wait for the file as a commit does: for a save, or else for the note that voids the file, or else for its erasure (`OfflinePicture.awaitFileSwitch`). That also covers a restored or replaced database.

**Cost.** Those calls take as long as one save, and 6 s at most on a disk that hangs.

**Left.** If that save is late and the program crashes, the next run starts with an empty file. It shows nothing lost, but like a new workstation it does not know of the take-over.

**Test.** `CrashAfterCommitTest.aReadInAnotherHistoryLeavesNothingOfTheOldToBeShown`.
