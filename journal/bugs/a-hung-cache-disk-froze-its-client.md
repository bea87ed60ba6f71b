# A hung disk under the cache file froze its client

**Found by** an independent model tester. It was a regression from [the note of the last commit](a-crash-hid-an-own-commit-offline.md), and in no release.

**How it showed.** The disk stalled for 15 s. With a timeout of 3 s a write took 15 s, another thread's read failed, and the client lost its lock.

**Cause.** The note was written under the client's lock.

**Fix.** `DiskTask` does the writing on another thread, without that lock. A commit waits 1 s for [its save](a-crash-left-nothing-readable-offline.md), then 5 s for the note, both within its timeout.
Each gets 100 ms even if the timeout is over. Nobody waits behind a write that has already taken that long.

**Cost.** Commits in the first 6 s of a stall wait. In 0.5.0 none did.

**The other calls.** A model review found that `connect`, `close` and a read of a page that is still to be loaded waited without a bound, as in 0.5.0.
`DiskWatchdog` now runs their disk work on another thread, which costs a thread for each read that loads pages ahead of the background. They [give up at their timeout](close-outlasted-its-timeout.md).

**Test.** The tester's program, which stalls real system calls, failed before and passes now.
`CrashAfterCommitTest.commitsStopWaitingForADiskThatHangs` holds back the disk's threads. It guards the new bound, and cannot show the old fault, which used no thread.
