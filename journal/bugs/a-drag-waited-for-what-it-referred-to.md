# A drag waited for the object that it referred to

**Found by** an independent model tester, before its release. A drag by `writeRecent` pointed an object at a deck plan that kept changing. Nearly every frame waited a round trip, and after a cut the cache was unreadable offline in nine cases of ten.

**Cause.** [An earlier fix](a-redraw-called-a-live-object-missing.md) counted the target's newest cached version among what the edit had read. So each frame forced the next view past its snapshot. Only the target's creation matters.

**Fix.** If the cache has the target at the edit's snapshot, that version counts.

**What remains.** A target that has changed since, and that the snapshot never showed, still brings the view forward once.

**Test.** `RecentAfterNewsTest.aLaterChangeOfWhatAnEditRefersToIsNoNews`.
