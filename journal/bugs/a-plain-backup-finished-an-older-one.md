# A plain backup finished an older one

**Fixed.** Found by an independent model tester, on real processes.

**How it showed.** `backup FILE --at OLD` was interrupted. A plain `backup FILE` went on with it and succeeded, without the commits since OLD.

**Cause.** The partial file did not say how its commit had been chosen.

**The fix.** An unfinished file that began at the newest commit has a flag in its format number, which is cleared before it gets its name. A plain run continues only such a file. Finished files are as before.
It costs one more sync, and a plain run starts afresh on a partial file of 0.7.0.

**Rejected.** Flagging the `--at` file instead is wrong after a crash between clearing the flag and renaming, and for 0.7.0's files. A second file beside it can be lost. Comparing times rests on a clock.

**Test.** `BackupBaselinesTest.onlyABackupThatBeganAtTheNewestCommitIsFinishedAsThePresent`.
