# A promotion lost baselines

**Found by** an independent model tester.

**How it showed.** A baseline that was dropped in the rehearsal, or named in the original after the backup, was gone after a plain `promote`.

**Cause.** Changes were seen only by commit number, and these take none.

**Fix.** The original's nodes list their baselines, which must all be in the rehearsal with the same name, author and time. A rehearsal's ledger notes that it has named or dropped one, since the original may be gone. Gaps in the serial numbers would not do: an unconfirmed baseline that times out leaves one too.

**Cost and limits.** One field of the ledger, from cluster version 0.6. An original of 0.5.0 is asked through a session, so only if it has a quorum. Otherwise the command says what it did not compare. A lagging node that still lists a dropped baseline causes a needless refusal.

**Test.** `PromotionTest.aBaselineNamedAfterTheBackup...` and `aRehearsalThatHasDroppedABaselineHasChanged`.
