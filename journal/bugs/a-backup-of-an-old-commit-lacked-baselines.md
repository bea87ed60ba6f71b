# A backup of an old commit lacked baselines

**Fixed.** Found by an independent model tester, on real processes. The journal had recorded it.

**How it showed.** `backup --at 4` left out a baseline of commit 2 that was named later, and `--at baseline:NAME` that very baseline. Nothing said so.

**Cause.** A backup took the baselines that were confirmed by its commit. That rule was meant to make the parts of one backup agree.

**The fix.** It takes every confirmed baseline of its commit or an earlier one. Parts could already differ, and `verify` and `restore` name a baseline that only some have. The cost is that they name one more often.

**Test.** `BackupBaselinesTest.aBackupOfAnOldCommitHasThoseThatWereNamedLater`.
