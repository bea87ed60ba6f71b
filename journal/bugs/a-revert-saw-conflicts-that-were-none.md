# A revert stopped at a tidied object, and at an imported list

**Found by** two independent model testers.

**How it showed.** A colleague had deleted the script's duplicate, and nothing could be reverted. A script's write of an imported object was said to have changed ["a"] to ["a"].

**Cause.** A creation was only compared with the present value. The mark "list" was allowed for in one direction only.

**Fix.** An object that is gone already needs no deleting, and its entries may be back too. Fields are compared without the mark, in both directions.

**Cost.** None.

**Test.** `RevertTest.aCreatedObjectThatAColleagueHasTidiedAwayIsNoConflict` and `markingAnImportedArrayAsAListIsNoChange`.
