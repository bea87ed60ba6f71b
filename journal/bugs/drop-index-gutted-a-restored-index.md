# dropIndex deleted the leaves of a restored index

**Found by:** An independent model tester. After a restore during the call, the index was listed as ready, and new members were refused.

**Cause:** The call deleted ids that it had read in the lost history.

**Fix:** It runs as [one job](bulk-work-went-on-in-a-restore.md), as does `discardCopy`.

**Cost:** The call must be repeated after a restore.

**Test:** `RestoreTest.aCallOfManyCommitsDoesNotGoOnInARestore`, which failed without the fix.
