# A revert left references dangling

**Found by** two independent model testers.

**How it showed.** It deleted a material that a colleague's pipe used, and a part that a kept list still held. Neither was named.

**Cause.** Nothing looked at references.

**Fix.** Only an object that was written since a creation can refer to it, so those are searched, with the roots and entries. Values that return are checked for targets that were deleted since. Either is a conflict, and its commit stays whole.

**Cost.** A revert that deletes anything reads each object that has been written since its span began. A reference that is added while it commits is not seen, as with any deletion.

**Test.** `RevertTest.anObjectThatAColleagueHasUsedStays` and `noReferenceReturnsToAnObjectThatAColleagueHasDeleted`.
