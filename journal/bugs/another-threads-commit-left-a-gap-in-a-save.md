# Another thread's commit left a gap in a save

**Found by** the model that made commits wait for the cache file, in 1 of 10 kills of a laptop with four writers.

**How it showed.** The next run, offline, refused an object that a colleague kept changing.

**Cause.** A commit waits for a whole picture, and then for a save. Another thread's commit meanwhile ended that picture, since a view may not hide it. The save then took the present, which lacked the colleague's newest value.

**Fix.** A save needs only the work of the calls that have asked for one. The cache keeps its versions at the last commit for which everything had come, and saves that one if it is late enough.
The next run's views start at the file's commit, also if the file lacks what the unfinished call created.

**Wrong guess.** Keeping the whole picture for longer is not enough. An object that the other thread creates is wanted at once, and has no value in it.

**Cost.** Replaced versions stay cached until the next refill ends. No format changed.

**Test.** `CrashAfterCommitTest.anotherThreadsCommitLeavesNoGapInASave`.
