# A salvage of a restored baseline never restored

**Found by** an independent model tester.

**How it showed.** The newest commit that the folders shared was one at which a restore had kept a baseline. `salvage` and `verify` succeeded, and the restore said "This cluster holds part of another backup".

**Cause.** Such a commit has that restore's mark, folded into a hidden root. The salvage copied it, and the next restore set it and took it for its own.

**Fix.** A salvage leaves hidden roots out. So does a restore, so that the files which exist already load into a new cluster.

**Cost.** None.

**Test.** `RecoveryTest.aBackupWithTheFoldedMarkOfAnEarlierRestoreIsRestored`.
