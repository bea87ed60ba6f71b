# An overtaken promotion resumed the original

**Found by** an independent model tester, before any release had it.

**How it showed.** One `promote` stalled, and a second took over the same rehearsal. The first then went on, refused, and resumed the original just after the second had checked it. A baseline and a revocation that were acknowledged then were lost.

**Cause.** A suspension belonged to the restore, and not to a run. Retiring checked for later commits, but for nothing else.

**Fix.** A node retires only if it has been suspended ever since that run suspended it, which also covers a restart. A run that knows that it was overtaken resumes nothing.

**Cost.** `Suspend` and `Retire` each gain a field. After a node's restart at that moment, `promote` must be run again.

**Tests.** `PromotionTest.aRunThatWasOvertakenLeavesTheOriginalSuspended`, which failed before the fix, and `PromotionGapsTest.nothingIsPromotedOnceASuspensionHasEndedSinceTheChecks`.
