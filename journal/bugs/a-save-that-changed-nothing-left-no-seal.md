# A save that changed nothing left no seal

**Found by** an independent model tester's random sessions. A file added a member that a colleague had added too, and was saved. The colleague removed it, and a copy of the file added it again.

**Cause.** A save without writes was not sealed.

**Fix.** Every save of a file that has edits is sealed.

**Cost.** Such a save is now a commit, also if its edits only read.

**Test.** `SessionCopiesTest.aSaveThatChangesNothingCountsForItsCopies`.
