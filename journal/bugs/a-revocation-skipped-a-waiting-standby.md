# A revocation skipped a standby that awaited its restore

**Found by** an independent model tester, in [the fix for rehearsals](a-revoked-name-read-a-rehearsal.md).

**How it showed.** A name was revoked while a standby ran empty. An older backup was then restored there, and the name could read it.

**Cause.** The command knew a rehearsal by its source, and such a cluster has none yet.

**Fix.** A cluster that the folder knows of and that awaits a restore gets the revocation too.

**Cost.** It keeps that even if another database with the same authority is then restored there.

**Test.** `PromotionTest.aNameThatIsRevokedWhileAClusterAwaitsItsRestoreLosesThatToo`, which failed before the fix.
