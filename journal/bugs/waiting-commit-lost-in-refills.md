# A commit outlived the disks that it was staged on (K35)

**Found by** an independent model tester. A staged commit waited at the sequencer while two disks were replaced, one after the other and each
with the cluster healthy. It was then acknowledged with no copy left.

**Cause.** A refilled replica counted once it had every *decided* commit. The staged writes that it had acknowledged were gone, and nothing checked the staging again.
Reading the code while fixing it showed the same for a deferred commit, for a request on its way to the sequencer, and for a decision that was logged and not yet committed.

**Fix.** A node that starts tells the sequencer (`Readmission`). That numbers the deferred commits, and raises the placement version of the node's shards, so
the existing check refuses whatever was staged before. Its replicas count once they have applied the log up to the answer. This replaces their quorum read.
The placer also forgets the last incarnation's report, and does not move a shard to a node that still reports an old copy of it. That last guard has no test.

**Wrong guess.** Naming each acknowledging incarnation in the request fails when a new leader cannot reach one of them: it would refuse every commit that counted that node.

**Test.** `RefillGuardsTest`.

**Cost.** When a node starts, staged commits that are under way on its shards are refused once, and the client sends them again. One new message, `Started`.
