# A restore let old clients back in

**Found by** an independent model tester.

**How it showed.** After `upgrade oldest-client 0.6`, a backup and a promotion, a client of 0.5.0 committed again.

**Cause.** The limit was in the ledger only.

**Fix.** Backups and salvages carry it, and a restore sets it. `promote` also takes it from the live nodes that it reaches, since it may have been set after the backup. Neither ever lowers it.

**Cost.** Backup format 5, which is written only if the limit is 0.6 or later. So the tool of 0.5.0 reads every backup until its release is shut out. One field in client protocol 8.

**Test.** `PromotionGapsTest.oldClientsStayShutOutOfARestore`.
