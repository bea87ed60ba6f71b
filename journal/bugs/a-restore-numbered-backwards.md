# A restore numbered backwards

**Fixed,** and so is [a standby that is promoted late](a-promotion-numbered-backwards.md). Found by an independent model tester, on real processes.

**How it showed.** A follower stored its position after a take-over, and a backup from before the take-over was restored. The position was then ahead of the database, and was not refused as too old.

**Cause.** A restore leapt by billions, and a take-over by a trillion.

**The fix,** its cost and what is left: [a restore leaps past take-overs](../decisions/a-restore-leaps-past-take-overs.md).

**Tests.** `RestoreResumingTest.theNumbersOfTakeOversAfterTheBackupAreTooOld`, and `PromotionGapsTest.eachPromotedRestoreOfABackupTakesItsIdsAndNumbersPastTheEarlierOnes`.
