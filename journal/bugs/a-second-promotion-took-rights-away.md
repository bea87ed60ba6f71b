# A second promotion took away rights that nobody had withdrawn

**Fixed. Found by** an independent model tester, by reading and then on real nodes.

**How it showed.** Monday's backup was promoted by mistake. Friday's was then promoted in its place, and lost every right that had been granted between the two: "The right of yard to hull had been reduced".

**Cause.** `promote` took any right that a replaced database lacks for a withdrawn one. A sibling from an earlier backup never had it.

**Fix.** The ledger records the most that each group has had since the database's restore or upgrade, and the area's last serial at that point. A right counts as withdrawn if the group once had more there, or if our grant is no later than that serial, so that the sibling's backup had seen it (`Areas.withdrawalsMadeIn`).

| option | why not |
|---|---|
| Compare only with the area's present last serial | One grant in the sibling, as when the operator lets a group in again, brings the bug back for all others |
| Compare the sibling with its backup | It misses a right that was given and taken away there, which would then return |
| Keep each withdrawal in the area | Backups would have to carry them, and every client would be sent them |

**The price.** A field in the ledger, which grows by a name for each group that ever had a right to an area. A database at version 0.7 has none, and all that it lacks still counts as withdrawn. So does a missing grant [from before the upgrade](a-grant-from-before-the-upgrade-went-missing.md), which has no serial.

**Tests.** `LastingWithdrawalsTest.promotionTakesFromASiblingWhatItHasLostButNotWhatItNeverHad`. `siblingOfALaterBackupShowsWhatWasWithdrawnBetweenTheTwo` guards against a leak, and passed before too.
