# `--keep-changes` did not cover a dropped baseline

**Found by** an independent model tester. It came from [the comparison of baselines](promotion-lost-baselines.md).

**How it showed.** After a baseline was dropped in a rehearsal, `promote --keep-changes` asked for `--abandon-later-commits`, which also turns off the check of commits.

**Cause.** The original's baselines were compared with the rehearsal's, and not with the backup's.

**Fix.** A rehearsal's ledger keeps the entries that it drops, until its promotion.

**Cost and limits.** One field of the ledger and of `Described`, from cluster version 0.6. For a rehearsal of 0.5.0, see [the later fix](promotion-trusted-what-it-could-not-check.md).

**Test.** `PromotionGapsTest.keepChangesCoversABaselineThatTheRehearsalHasDropped`.
