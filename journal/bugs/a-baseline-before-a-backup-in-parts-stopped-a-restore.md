# A baseline just before a backup in parts stopped a restore

**Found by** an independent model tester, on 0.5.0.

**How it showed.** `baseline keep`, then a backup in parts before anyone commits, then any increment. The chain verified, and no restore of it ended.

**Cause.** An increment carries such a baseline again on purpose, since it may have come too late for some parts of the base. The restore then stopped twice for it,
and threw at the second stop, as for [a second name](a-second-name-stopped-a-restore.md). The existing test had this history, but its baseline really was missing from
one part, so the first stop kept nothing.

**Fix and cost.** The same: a stop skips the names that are kept already.

**Tests.** `BackupChainModelTest`, and the chain from 0.5.0 in `OutfitSamplesTest`, which begins this way. The tester's program passed three times of three.
