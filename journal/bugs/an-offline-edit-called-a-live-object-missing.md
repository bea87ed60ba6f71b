# An offline edit's display called a live object missing

**Found by** an independent model tester. A user read a colleague's new article, lost the link within a second, and pointed a fitting at it. For the rest of the outage `session.offline()` showed the reference, and said that the article did not exist.

**Cause.** [The fix for online edits](a-redraw-called-a-live-object-missing.md) rode on the check for targets that never existed. An offline edit cannot make that check, and skipped all of it.

**Fix.** It looks at its targets in the cache too, and only leaves out the verdict. A target that the cache knows to be absent at the edit's snapshot brings the display forward.

**Cost.** From then on an object whose newer value had not come cannot be read offline, as after one's own commit.

**Test.** `OfflineReferencesTest`.
