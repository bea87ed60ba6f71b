# A promotion let a revoked name back in

**Found by** an independent model tester.

**How it showed.** A name that was revoked after the backup, away from the cluster's folder, committed again after the promotion.

**Cause.** Revocations came only from the backup and the folder.

**Fix.** The rehearsal revokes all that the suspended nodes of live databases have revoked, before any retires. If nodes were declared gone, the command says that it may lack what only they knew.

**Cost and limits.** An original of 0.5.0 tells its revocations only if it has a quorum.

**Test.** `PromotionTest.aNameThatOnlyTheOriginalKnowsToBeRevokedStaysOut`.
