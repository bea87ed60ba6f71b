# A display went back to an older state

Found by a model review of the code, and reproduced only after the fix. The first run of a display's body saw values from before those that the client had already read. Its second run was right.

**Cause.** While a save was undecided, a display read that save's witness before it was tied to its snapshot. Until then an attempt may go back to a page that it has cached.

**Fix.** It is tied before its first read.

**What failed.** Staging it with a page that had not changed since the cache stopped following it. The attempt went back, but advanced again before it showed anything.

**Cost.** None.

**Test.** `EditorTest.aDisplayBesideAnUndecidedSaveNeverGoesBackToAnOldPage`, which fails with the old order.
