# A large undo shows half a state

**This is open.** It was known, and an independent model tester showed it: after the first part, 6 drawings were back, their sum was 0, and their deleted index was missing.

**Cause.** Sums, entries and deleted indexes return with the last part.

**Why the sum cannot follow the parts.** A commit that deletes two objects and adds -10 is stored alike whether they counted 1 and 9 or 5 and 5. So no part can know its share, and any split is a guess.
Only an atomic undo keeps the sum right at every commit. That needs a write which names an earlier version in place of a value, and so changes staging, recovery and repair. [A larger transaction](undo-of-a-large-deletion.md) killed the nodes at 320 MB.

**What could be done for indexes.** The first part could bring a deleted index back empty, and each part add the entries of its own objects. That was not built.
Bringing it back empty without that was turned down: a search would then miss objects silently, where it now throws.

**Test.** `LargeUndoTest.everyPartLeavesSumsAndIndexesWhole` is expected to fail.
