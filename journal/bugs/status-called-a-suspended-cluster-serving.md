# `status` said that a suspended cluster serves

**Found by** an independent model tester, in the fix that [suspends the original](promotion-retired-part-of-a-live-cluster.md).

**How it showed.** After a killed `promote` the original took no commit, and `status` exited with 3: "the cluster serves".

**Cause.** Suspension was only a line of text in the node's status, and any such line means degraded.

**Fix.** Nodes have the gauge `suspended`, and a suspended leader makes the cluster unavailable. It costs one metric.

**Test.** `PromotionTest.aSuspendedOriginalServesReadsAndCommitsOnlyOnceResumedOrRestarted` demands exit code 4, and got 3 before the fix.
