# A group could not duplicate an object that refers outside

**Found by** an independent model tester.

**Cause.** The check that a new reference has a target fetched that target, which was denied, before it looked whether the transaction had read the reference.

**Fix.** If a target is hidden, that look comes first. An id that the group has not read anywhere is still denied.

**Cost.** None.

**Test.** `AreaPlacementTest.groupDuplicatesAnObjectThatRefersOutside`.
