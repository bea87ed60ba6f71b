# A session was stuck in a doubt that the cluster had forgotten

**Found by** a model, by reading the code.

**How it showed.** A save stayed in doubt until 50,000 other clients had committed. Every later call of the session threw `InDoubtException`, also `discard`.

**Cause.** The session resolved before it did anything, and took "unknown" for an answer that might yet change.

**Fix.** A forgotten client's commit is refused from then on, so one object that the edits write and that is still unchanged proves that the save never committed. The session then goes on as after an abort.
If all have changed, the save may be among those changes. The edits can then only be discarded, and the doubt ends with the last of them. A doubt about a body alone ends with the next edit.

**Not taken.** Taking equal values for proof of a commit: a colleague's increment gives the same bytes. Taking unknown for aborted: the edits would clash with their own save, and `redo` would apply them twice.

**A false lead.** A deferred commit stands even if its client is forgotten before it has a number. It was feared that a session which asks just then takes it for aborted, so that `redo` applies it twice.
It cannot: the sequencer numbers a lane's deferred commit before it answers `Resolve`, whether or not it knows the client, and answers only once that entry is committed. The session's read comes later, and so has the save.
`DeferralGuardsTest.deferredCommitOfAForgottenClientCanBeReadOnceItsOutcomeIsUnknown` stages this with 50,000 clients. It passed with no change, and fails if `Resolve` does not number the commit.

**Tests.** `EditorTest.editsThatLeftNoTraceAreSavedOnceTheClusterHasForgottenTheDoubt` and the two after it. They script the answer "unknown".

**Cost.** None.
