# A forgotten sight counted as one from after a restore

**Found by** an independent model tester. A pipe was displayed, the database was restored, and a colleague changed the pipe. The session then displayed 490,000 other objects on a small heap, and saved the displayed length plus five with no clash.

**Cause.** After a restore an old sight has version 0, which is older than any change. A sight that is forgotten counts as the session's earliest, and that had been set to the time of the restore.

**Fix.** The earliest is 0 if any sight is (`SessionRebase.rebaseDisplay`). The tester had named the line, so there was no wrong guess.

**Cost.** Once such a session has forgotten sights, an edit of any object that it does not remember showing may clash.

**Test.** `MemorySessionRestoreTest.aSightThatIsForgottenAfterTheRestoreStillProtectsColleagues`, which the tester saw fail.
