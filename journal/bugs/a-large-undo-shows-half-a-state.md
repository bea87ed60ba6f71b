# A large undo shows half a state

**This is open.** It was known, and an independent model tester showed it: after the first part, 6 drawings were back, their sum was 0, and their deleted index was missing.

**Cause.** Sums, entries and deleted indexes return with the last part.

**Why the sum cannot follow the parts.** A commit that deletes two objects and adds -10 is stored alike whether they counted 1 and 9 or 5 and 5. So no part can know its share, and any split is a guess.
Only an atomic undo keeps the sum right at every commit. That needs a write which names an earlier version in place of a value, and so changes staging, recovery and repair. [A larger transaction](undo-of-a-large-deletion.md) killed the nodes at 320 MB.

**What could be done for indexes.** The first part could bring a deleted index back empty, and each part add the entries of its own objects. That was not built.
Bringing it back empty without that was turned down: a search would then miss objects silently, where it now throws.

**A second look** found no fix either. It was by reasoning and reading, and nothing was built.

| idea | why it fails |
|---|---|
| Send each earlier value as an empty difference from its old version, which the protocol can say | The gateway expands differences before it stages them, so the transaction is as large as before |
| Record each object's share when the sum is added to | The program need not say. The test deletes 60 drawings and adds -60 once |
| Mark the sum in the first part, so that reading it throws until the last | That swaps a wrong total for an outage of everybody who reads it, for as long as a stopped undo lies. Clients of 0.7.0 would not know the mark |
| Lock the sum and the index meanwhile | Locks stop no reader |
| Return the deleted index whole in the first part | Its entries would lead to objects that are not back |
| Return each entry with its object, as above | It would work, and is the fix left to try for indexes. An undo would then have to resume from parts of either order, since 0.7.0 may have begun it, and a colleague could put a key in the way midway. It leaves the sum as it is |

A sum is only the case that the library can see. A total that a program keeps in an ordinary object disagrees between the parts just the same. So the whole kind needs the atomic undo: replicas that copy an old version themselves, in staging, recovery, repair and on the mirrors.

**Test.** `LargeUndoTest.everyPartLeavesSumsAndIndexesWhole` is expected to fail.
