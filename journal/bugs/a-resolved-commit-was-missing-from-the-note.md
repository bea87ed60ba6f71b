# An offline view hid a commit that had been in doubt

**Found by** a model review of the code, while lengthening [the note of unsaved commits](a-crash-left-nothing-readable-offline.md). No release had that note.

**How it showed.** A commit ends in doubt, `resolve` finds it committed, the cache file's save is late, and the program crashes. Offline, the next run showed an object that the commit had deleted.
If the doubt came from an earlier run, it showed the old values of all that the commit wrote.

**Cause.** The note took its list from the objects that `Doubts` keeps for fetching. That leaves out deletions, and is empty for a doubt that this run has not seen. Empty was taken for "wrote nothing".

**Fix.** `Doubts` also keeps every object that the commit changed, and reports an unknown commit as unknown. The other callers of `onOwnCommit` already did.

**Cost.** After such a crash with an earlier run's doubt, nothing was readable until the client had been online. That is fixed below.

**Tests.** `CrashAfterCommitTest.aLateSaveHidesNoDeletionThatWasInDoubt` and `aLateSaveHidesNoCommitThatAnEarlierRunLeftInDoubt`.

## An older doubt took a later commit out of the note

**Found by** an independent model tester, in the code. A scripted test then showed it. It was not tried on real processes.

**How it showed.** A crash leaves a commit in the note alone. The next run resolves an older doubt before it has that commit's values, its save is late, and it crashes too. Offline, the third run showed the value from before the commit.

**Cause.** The note was rewritten with the last commit that this run knew for its own, which leaves out one that it has only read from the note. So the note's number fell to one that the file had.

**Fix.** The note takes the later of the two. This is the only place that writes it.

**Test.** `CrashAfterCommitTest.resolvingAnOlderDoubtBetweenTwoCrashesHidesNoCommit`.

## Nothing was readable after an earlier run's doubt

**Cause.** The run that resolves the doubt has never seen the commit, so the note could not say what it wrote.

**Fix.** `resolve` reads the commit's record from the history, and so does a reopened session that finds its interrupted save committed. If the record does not come within a second, the note still refuses everything, which hides nothing.

**Cost.** With a cache file, one more round trip to resolve such a commit.

**Tests.** `CrashAfterCommitTest.aLateSaveOfACommitThatAnEarlierRunLeftInDoubtLeavesTheRestReadable` and `aLateSaveHidesNoSuchCommitIfTheHistoryLacksIt`.

**Still open: the same crash after an edit.** The session's file has an edit that read commit 11, and the cache file stands at 10. Nothing on the disk says which cached objects commit 11 changed, so any of them might be shown beside an edit that saw a later state.
Storing the changes since the cache file's last save with each edit would close it, and would make the session's file a second cache file. It was not built. A test in `NextRunOfflineTest` is expected to fail.
