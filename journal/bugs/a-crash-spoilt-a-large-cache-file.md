# A crash left a large cache file unreadable offline

**Found by** an independent model tester of [the fix for short runs](a-short-run-spoilt-a-large-cache-file.md).

**How it showed.** With a file of 39 MiB, a program connected, committed, and died half a second later. Offline, none of 40,000 objects could be read.

**Cause.** The commit's save moved the file's picture past the pages that were still to be loaded and checked. Only `close` caught up with those.

**Fix.** A run's first commit or edit online catches up before its save. Another thread loads, so that a hung disk cannot freeze the caller.

**Cost.** That call returns later: it waits for the load, 10 s at most, and for the check while that progresses. Together they get half its remaining timeout.

**Left.** A crash after those bounds have run out, and before the check has ended.

**Test.** `NextRunOfflineTest.aShortRunThatCrashesLeavesALargeFileReadable`, which the tester wrote as expected to fail.
