# A refused promotion blocked the next

**Found by** an independent model tester.

**How it showed.** A promotion was refused at its last step. That of a newer restore then needed `--unreached-are-gone` and `--abandon-later-commits`, since the first "was not reached", though it ran and had answered.

**Cause.** The folder notes a promotion before it happens. `Rivals.accountsFor` looked for such a database only among the nodes to retire, and a rehearsal is not one of those.

**Fix.** A promotion that is noted as unfinished is also accounted for if all of that database's nodes answer as a rehearsal. Fewer will not do, since they may have missed the promotion.

**Test.** `ReturningOriginalTest.aRestoreWhosePromotionFailedNeedsNoWordOnceAllItsNodesSaySo`. `aRestoreDoesNotTakeOverTheWordThatItIsItselfGone` now stops its rehearsal, which would otherwise no longer be declared gone.
