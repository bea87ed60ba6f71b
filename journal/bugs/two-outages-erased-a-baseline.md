# Two outages erased a baseline and the history

**Found by** an independent model tester, on 0.5.0.

**How it showed.** A shard was on A, B and C, and C was down when a baseline was kept. A died, C returned, and B died while C and A's successor were still fetching history.
A and B came back with their disks and erased the only copies. `status` was healthy.

**Cause.** A move let its leaver go after five minutes of silence, whether or not another replica had its history. The same silence had started the move.
The other replicas then found that no peer had the baseline, which counted as complete, and the horizon passed the hole.

**Fix.**

- `HistoryHandover` lets a former replica go only once the replicas have what it may have. Its silence is no reason. Draining it when dead gives up history, but no baseline.
- A placement has room for one move, so that wait would have kept the next dead replica from being rebuilt. Beside a dead node the leaver therefore becomes a *donor*, which keeps its copy while other moves go on.
- The horizon passes a hole only when every node that may have it has answered, or is gone for good. A replica's report names the nodes that it did not ask, so that a stale report cannot release one which has just returned.
- Baselines are fetched before other history. One that no answering node can supply makes `status` unhealthy.

**What failed.** At first a hole counted as gone once all but a silent donor had said so. The shard's floor then rose, and the donor came back below it and gave up its staged writes.
`HistoryInAMoveTest` caught that on every seed. My first guess was a shifted seed, but 40 seeds passed without the change.
An independent model tester then found that a new leader let a drained, dead donor go, since no replica had yet reported a missing baseline. It now waits for a report that none is missing.

**The option not taken.** A returning node could keep its files on its own account. But a fetch needs a store snapshot as new as the fetcher's, so the node must follow the shard, and the ledger must say so.

**Cost.** Donors are new in the ledger, and are used from cluster version 0.6.0. Until the upgrade is finished the leaver is held in its move, and that shard makes no other move meanwhile.
A donor that returns catches up before it is let go. A node that missed a baseline makes an archive beside the history that it fetches.

**Tests.** `LastCopyOfHistoryTest`, each of which failed before its fix, and [the model test](../measurements/pins-against-a-model.md).
The tester's program passed twice, in 14 and 15 minutes. Two other runs reached its limit of 15 minutes while the nodes were coming back, on four cores that other work overloaded.
