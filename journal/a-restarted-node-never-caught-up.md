# A restarted node never caught up

**Found by** a benchmark on six servers near their capacity. A restarted node did not count until the load had ended, 103 s later.

**How it showed.** I could not repeat that on real nodes: four of them on four saturated cores counted after 20 s. In the simulation, a node whose links carry less than the load never counts.

**Cause.** Commits wait only for a majority, so nothing gave the third replica room.

**An attempt, undone.** Nodes reported how far they had applied the log. If a restarted one that did not count yet fell further behind for ten seconds, the leader let commits through at half that node's rate.
That ended when the node counted or fell silent, or after five minutes. A node with under a quarter of the cluster's rate was taken for sick, and not waited for.

Simulated, after ten seconds away, to the nearest six seconds:

| its links, as a share of the load | it counted after | with the attempt |
|---|---|---|
| 35% | not in 240 s | 120 s |
| 50% | not in 240 s | 78 s |
| 80% | 48 s | 36 s |
| 100% | 36 s | 36 s |

| option, rejected by reasoning | why not |
|---|---|
| Slow down whenever a node does not count | A long copy would cut a load that is not its cause |
| Slow down for any node that falls behind | A node that is always too slow would set the cluster's pace |

**Why it was undone.** The pace counted commits of any size, and was measured once. An independent model tester restarted a real node during a bulk load, which set it at 6 commits a second.
The load ended, and 600 users made small edits. They got 6 a second in all, and about 900 updates failed. With the node left dead they got 590 a second, and none failed. That is worse than the bug.

Measuring again, or counting bytes, was not built. Either may mend that case, but any limit under what users ask for builds a queue until their calls time out, and one node's absence must fail no update.
The pace and its field in `Report` are gone. No release had them.

**Left open.** The whole bug: such a node counts only once the load falls.

**Test.** `CatchUpTest`. Its cases in which the node must count are expected to fail. `smallCommitsAreNotHeldToThePaceOfEarlierLargeOnes` is the tester's, and guards against the regression.

## Writes still stop on a very slow disk

A related known issue stays open. `WriteThrottle` delays an answer by 1.5 s at most, so large writes use up its two checkpoints of memory before a slow checkpoint ends, and are then refused.
A longer delay would stop the same writers for as long, so I built none. A fix needs checkpoints that give their memory back in parts. `WriteThrottleTest` has a case that is expected to fail.
