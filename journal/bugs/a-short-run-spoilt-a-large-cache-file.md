# A short run left a large cache file unreadable offline

**Found by** an independent model tester, in plain use.

**How it showed.** With a file of 40 MB, a program connected, committed or read one new object, and closed. Offline, none of 10,000 parts could be read in a view with that object.

**Cause.** A file over 32 MiB is loaded and checked in the background, and `close` waited for neither. Its pages stayed verified only up to the run before.

**Fix.** If the cache is not whole at the present, an online `close` loads the rest and waits for its check. It gives up after 3 s without progress, or when only the time for its last save is left.

**Cost.** A short run now pays at its end for loading the whole file, unless nobody has committed since the last.

**Left.** A cut link before the check has ended: see [the objects that stay unreadable](what-stays-unreadable-offline.md).

**Test.** `NextRunOfflineTest.aShortRunLeavesALargeFileReadable`, which was expected to fail.
