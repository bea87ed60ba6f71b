# One slow replica made a large commit expire (K74)

**Found by** an independent model tester.

**How it showed.** One node of three was on a line of 1.5 MB/s. A commit of 48 MB took 27 s and was sent twice. With that node dead it took a moment.

**Cause.** Pieces went to all replicas in step, at the pace of the slowest that answered. And the 20 s for which staged writes live began before the first piece, so an upload that took longer could
never commit, even where the slow replica was needed.

**Fix.** Each replica is sent pieces at its own pace. Once the commit is decided, one that is nearly done gets the rest, and one that is far behind repairs itself. A node whose link is backed up, or whose
credit is held by a commit on such a link, is not waited for if the others make a majority. Pieces carry no expiry. An empty last piece, the seal, brings it once a majority has been sent the rest.

**Tests.** `SlowLinksTest.largeCommitsDoNotWaitForASlowReplica` and `aCommitThatNeedsASlowReplicaOutlastsTheLifeOfStagedWrites`. `BulkTest.aBulkCommitIsAppliedInStepsThatNoReadOrCheckpointShows`
slows the leader's disk, and looked at whichever node led at each moment. It failed if it looked during the handover, and now keeps looking at the slowed node.

**Cost.** A commit whose last piece has over 2 MB takes one more durable round. A replica that is less than half as quick as a majority is sent part of a large commit in vain.
