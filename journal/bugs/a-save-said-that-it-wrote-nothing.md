# A save said that it wrote nothing

An independent model tester lost the answer to a save, and restarted the program offline. The session listed the edits. Once online, `save()` returned 0, so `awaitSecondSite` would have waited for nothing.

**Cause.** `Saver` returned the number of a save in doubt only if that same run had made it.

**Fix.** A session that opens with such a doubt owes its outcome too. If that save has committed and there is no new work, `save()` returns its number, once. With new work it returns the later number, which covers both.

**Cost.** None. A file that opens online is empty at once, and saves nothing.

**Test.** `LastingWorkTest.aSaveReturnsTheCommitOfAnEarlierRunsSaveWhoseEditsItListed`.
