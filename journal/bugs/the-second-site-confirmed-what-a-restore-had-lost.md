# The second site confirmed a commit that a restore had lost

**Found by** an independent model tester. A commit was made after the last backup. The database was restored, and got its mirrors again. A program that then repeated `awaitSecondSite` for that commit was told that it was safe.

**Cause.** The call compared numbers, and a restore's are far higher. It knew of take-overs only. It is the guess of [the sheet's bug](a-sheet-stored-an-abandoned-databases-values.md): a lower number was taken for an earlier commit of this history.

**Fix.** A number from before the restore is refused as too old, as everywhere else. That also refuses one which the backup had, since a number does not say which database gave it.

**Cost.** One more request for each call.

**Test.** `NumbersAfterRecoveryTest.theSecondSiteOfARestoreConfirmsNoCommitOfTheOriginal`.
