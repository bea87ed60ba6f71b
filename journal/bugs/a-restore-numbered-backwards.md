# A restore numbered backwards

**Fixed,** but for a standby that is promoted late. Found by an independent model tester, on real processes.

**How it showed.** A follower stored its position after a take-over, and a backup from before the take-over was restored. The position was then ahead of the database, and was not refused as too old.

**Cause.** A restore leapt by billions, and a take-over by a trillion.

**The fix,** its cost and what is left: [a restore leaps past take-overs](../decisions/a-restore-leaps-past-take-overs.md).

**Tests.** `RestoreResumingTest.theNumbersOfTakeOversAfterTheBackupAreTooOld`, and `PromotionGapsTest.eachPromotedRestoreOfABackupTakesItsIdsAndNumbersPastTheEarlierOnes`.
