# A sheet stored the values of an abandoned database

**Found by** an independent model tester, before its release. A sheet was queried from one restore. That was lost, and an older standby was promoted. `update --apply` of the unedited sheet then stored every value in which the two differed.

**Cause.** Without the history of the sheet's commit, `update` took an object for unchanged if its version was no later than that commit. That held as long as a restore rewrote each object above all earlier numbers.
[A promotion's leap](a-promotion-numbered-backwards.md) raises only the commit number, and leaves the versions below those of the abandoned database. So it was a guess that one of our own fixes made false.

**Fix.** The present stands in for a commit only if that is of this history: not before the restore or leap, and not lost by a take-over. The refusal is now of the file, and names the restore.

**Cost.** One request, when the history is gone. A sheet from the standby itself is refused after its leap too.

**Test.** `PromotionGapsTest.aSheetOfAnAbandonedRestoreChangesNothingInTheStandby`.
