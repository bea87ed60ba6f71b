# addIndex and copy went on in a restored database

**Found by:** An independent model tester. They returned normally with 80,000 and 60,000 of 100,000 entries.

**Cause:** Their progress was in memory, while each transaction ran again by itself in the new history.

**Fix:** All transactions of one call run through a `Job`, which throws `DatabaseReplacedException` once the history of its first has ended.

**Cost:** The call must be repeated after a restore.

**Test:** `RestoreTest.aCallOfManyCommitsDoesNotGoOnInARestore`, which failed without the fix.
