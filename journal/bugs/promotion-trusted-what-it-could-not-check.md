# A promotion trusted what it could not check

**Found by** the model that wrote the checks. All three were known issues.

**Cause.** Each check rested on something that only 0.6.0 records, and passed where that was absent.

**Fix.** Absent evidence refuses, and the refusal says how to go on.

| how it showed | now |
|---|---|
| Two standbys from 0.5.0 were promoted at once, since neither could bear a [mark](two-promotions-both-succeeded.md) | A sibling that cannot bear one counts as marked. Stop it, or finish its upgrade. A lone standby is not affected |
| A rehearsal from 0.5.0 had dropped a baseline, and was promoted as unchanged | It needs `upgrade finish` or `--keep-changes`. The upgrade works out what happened before it: baselines are numbered from 1, so all are as restored just if as many restored ones remain as were ever numbered |
| The original's [numbers had repeated](promotion-missed-commits-after-a-vouch.md), and the backup named no epochs | It needs `--abandon-later-commits`. So does a survivor of 0.5.0 without a quorum, which shows no epochs either |

**Not built.** Demanding `upgrade finish` of every rehearsal: it needs all nodes up and upgraded, which a disaster may not allow. It would also have missed a baseline that was dropped before it.

**Cost.** No format changes. A script that promotes a standby of 0.5.0 needs one more step. A restore by 0.5.0 that had to keep a baseline twice counts as changed.

**Tests.** `PromotionGapsTest.aStandbyThatCannotShowAPromotion...`, `LedgerTest.anUpgradedRehearsalKnows...`, `ReleaseSamplesTest.rehearsalStaysOneUntilItIsPromoted` and `PromotionTest.commitsThatRepeatAnOldBackupsNumbers...`.
The second replaces a test that dropped a baseline which did not exist, as no leader does, and wanted a field set that format 0.5 cannot store.
