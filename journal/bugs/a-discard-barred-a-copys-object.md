# A discard barred the object of a file's copy

**Found by** an independent model tester. After the discard of an edit with a taken id, the file refused for good any edit that referred to the copy's committed object.

**Cause.** The ids of discarded objects count as ones that will never exist, but a copy of the file can use them.

**Fix.** Such an id is refused only if the database has never had it. Leaving taken ids out at the discard would not do, since the copy may be saved later.

**Cost.** One read for a reference to such an id. Offline, the reference is refused unless the object is cached.

**Test.** `SessionCopiesTest.discardingATakenIdLeavesTheCopysObjectUsable`.
