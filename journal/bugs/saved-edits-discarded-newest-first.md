# Discarding saved edits newest first hid a stale read

**Found by** an independent model tester. A copy saved "remove k" and "put k", a third edit read k, and a colleague removed it. With the saved edits discarded newest first, the third did not clash.

**Cause.** Each discard replaced the entry that the third edit had read, so the older edit had the last word.

**Fix.** `SavedWork` fills in only entries that an unsaved change still hides. A known one stays.

**Cost.** None.

**Test.** `SessionCopiesTest.savedEditsCanBeDiscardedNewestFirst`.
