# An offline edit's display called a live object missing

**Found by** an independent model tester. A user read a colleague's new article, lost the link within a second, and pointed a fitting at it. For the rest of the outage `session.offline()` showed the reference, and said that the article did not exist.

**Cause.** [The fix for online edits](a-redraw-called-a-live-object-missing.md) rode on the check for targets that never existed. An offline edit cannot make that check, and skipped all of it.

**Fix.** It looks at its targets in the cache too. One that the cache knows to be absent from the offline view is refused, as reading it there would be.

**Wrong guesses.** We first brought the display forward, as online. Another independent model tester showed that this made every large object that a colleague had just changed unreadable for the whole outage, which is worse than one refused edit.
And for a while a merge with another fix skipped the look again, with no conflict. The tester's program showed that.

**Still [open](../../docs/known-issues.md).** An object that was first read in the last second before an outage may not be referred to during it, though 0.7.0 took that edit.
And a `writeRecent` that needs no node does not know of the outage. It still brings the display forward, with the harm above, which 0.7.0 did not have.

Both have one cause: the offline picture knows the new object as absent, so it lacks nothing, and the read does not wait for a later one.
That wait would cure both, but each read of a colleague's new object would pay for a refill. It was not tried.

**Test.** `OfflineReferencesTest`, in which two tests are expected to fail.
