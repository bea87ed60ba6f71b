# `clashes()` missed the deletion of a blindly overwritten object

**Found by** an independent model tester, who read the fix in [nested-read-was-stale-in-an-edit.md](nested-read-was-stale-in-an-edit.md). One of the two ways came from that fix.

**How it showed.** An edit overwrote an object in bytes, and a colleague deleted it. `clashes()` was empty, so `redo` did nothing, and the save then failed. Nothing wrong was saved.

**Cause.** The look at whether the object still exists does not count as a read, since a blind write must not conflict with changes. So a stale cache was never found out.
And it was skipped for objects that the edit had read, which since that fix includes those that a nested read saw as already deleted.

**Fix.** Outside a save, the look is a read. It is skipped only for an object that has been reported already.

**Tests.** `EditingSessionTest.aBlindWriteClashesWithADeletionAsSoonAsThatIsAcknowledged` and `aBlindWriteClashesWithADeletionThatANestedReadSaw`.

**Cost.** `clashes()` runs a second time if such an object has changed.
