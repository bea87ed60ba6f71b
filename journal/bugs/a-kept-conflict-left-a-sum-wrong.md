# A kept conflict left a sum wrong

**Found by** an independent model tester.

**How it showed.** After `revert --keep-conflicts`, a part weighed 12 and the total was -78.

**Cause.** The field stayed, and the sum lost all that its commit had added.

**Fix.** Such a commit stays whole, and is named. So does one that changed the same object and the same sum as a later commit, whose addition may rest on its value. Taking out a share of the addition would be a guess.

**Cost.** `--keep-conflicts` reverts less: the other fields of that commit stay too.

**Test.** `RevertTest.aFieldThatWasChangedAgainIsAConflictAndCanBeKept` and `aSumThatAColleagueWorkedOutFromTheAuthorsValueIsAConflict`, and `RevertModelTest`.
