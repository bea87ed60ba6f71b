# A start trusted the log's last bytes too far

**Fixed.** Two leads of an independent model tester, by reading. Neither was seen on real processes.

**Causes.**

- The next batch writes the log's last block again. A start read that block a second time, unchecked, so one wrong read would have overwritten confirmed batches.
- After a failed sync, Linux may keep the pages and call them clean. Without direct I/O, the restarted node read such a batch from the cache, synced nothing, and built on it. A power cut would then have left a hole in the log.

**The fix.** `RecoveredLog` keeps the bytes that it checked. If the mark is not past the last batch, which alone can be unsynced, it writes that batch again before the sync. That costs one batch's write at such a start.

**Tests.** `WriteAheadLogTest.onlyCheckedBytesAreWrittenAgain` and `aBatchWhoseSyncMayHaveFailedIsWrittenAgainAtAStart`. Both stand in for the kernel by changing the file after the first read.
