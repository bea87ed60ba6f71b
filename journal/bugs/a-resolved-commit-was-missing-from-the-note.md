# An offline view hid a commit that had been in doubt

**Found by** a model review of the code, while lengthening [the note of unsaved commits](a-crash-left-nothing-readable-offline.md). No release had that note.

**How it showed.** A commit ends in doubt, `resolve` finds it committed, the cache file's save is late, and the program crashes. Offline, the next run showed an object that the commit had deleted.
If the doubt came from an earlier run, it showed the old values of all that the commit wrote.

**Cause.** The note took its list from the objects that `Doubts` keeps for fetching. That leaves out deletions, and is empty for a doubt that this run has not seen. Empty was taken for "wrote nothing".

**Fix.** `Doubts` also keeps every object that the commit changed, and reports an unknown commit as unknown. The other callers of `onOwnCommit` already did.

**Cost.** After such a crash with an earlier run's doubt, nothing is readable until the client has been online.

**Tests.** `CrashAfterCommitTest.aLateSaveHidesNoDeletionThatWasInDoubt` and `aLateSaveHidesNoCommitThatAnEarlierRunLeftInDoubt`.

## An older doubt took a later commit out of the note

**Found by** an independent model tester, in the code. A scripted test then showed it. It was not tried on real processes.

**How it showed.** A crash leaves a commit in the note alone. The next run resolves an older doubt before it has that commit's values, its save is late, and it crashes too. Offline, the third run showed the value from before the commit.

**Cause.** The note was rewritten with the last commit that this run knew for its own, which leaves out one that it has only read from the note. So the note's number fell to one that the file had.

**Fix.** The note takes the later of the two. This is the only place that writes it.

**Test.** `CrashAfterCommitTest.resolvingAnOlderDoubtBetweenTwoCrashesHidesNoCommit`.
