# A restored alternative could not list its clashes

Found by an independent model tester. An edit read a sum that a colleague deleted. After a restore, `clashes()` threw "There is no commit -1". A model review found that such a sum gave 65 clashes once the history had expired.

**Cause.** Only the history told which parts a deleted sum had.

**Fix.** An edit records the parts of each sum that it reads, and `DeletedSums` is gone. A merge asks the history for no commit beyond the newest.

**Cost.** Up to 64 ids for each sum that an edit reads. An edit that 0.5.0 stored lacks them, so it lists a deleted sum's parts one by one.

**Test.** `RestoredAlternativesTest.aDeletedSumClashesOnceAndCanBeIgnored`.
