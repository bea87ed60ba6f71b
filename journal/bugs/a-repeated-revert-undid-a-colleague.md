# A repeated revert took back a colleague's work

**Found by** two independent model testers.

**How it showed.** A script was reverted, a colleague set its value on purpose, and the same command took that back with no conflict. With a sum it refused instead. A commit whose undo had been reverted was skipped as undone.

**Cause.** Only the messages of undos cancelled a commit, and not those of reverts.

**Fix.** [What a commit undoes is recorded](../decisions/what-a-commit-undoes.md), and one replay of those records serves both tools. That page has the wrong guesses.

**Cost.** See there.

**Test.** `RevertTest.aRepeatedRevertLeavesWhatAColleagueHasSetSince` and `aCommitWhoseUndoWasRevertedIsInForce`, `RevertModelTest` and `PreviousReleaseUndoTest`.
