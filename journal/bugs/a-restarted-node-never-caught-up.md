# A restarted node never caught up

It was later reproduced on real nodes, and [mended for a node that is faster than the load](../decisions/catching-up-without-fetching-twice.md).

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

The pace and its field in `Report` are gone. No release had them.

**A second attempt, also undone** (`2e6b3680`, `4cc27192`). Until it has counted, a node reports how far its replicas have applied, and the bytes of work that it has done. Once it has not gained on the log for five seconds, `CatchUpThrottle` gives writers a quarter of that work, averaged over the last 30 s.
Waiting commits share the credit evenly, so small ones pass large ones. None is refused: after 2 s a commit goes anyway, and one with a reservation goes at once.
Nobody waits for a node that is silent, has applied nothing for ten seconds, or does under a third of the load. So the load is measured only to give up, and never sets a pace.

| run | without | with | writers meanwhile |
|---|---|---|---|
| Simulated, links for 35% of one writer's load | not in 150 s | 135 s | 30% |
| The same, 50% | not in 150 s | 76 s | 34% |
| The same, 80% | 53 s | 34 s | 46% |
| The same, 20% | not run | not in 150 s | 79% |
| The same, 10% | not run | not in 150 s | 99% |
| Real nodes on four cores, 48 writers, the restarted JVM only interpreting | not in 66 s, and then it refused connections, for a reason not found | 45 s | 9 to 17% for 21 s. None failed or waited over 0.3 s |

Each is one run. The simulated ones allowed a delay of 3 s, which no commit reached.

| what failed | why |
|---|---|
| Giving writers a half or a third | Writes that arrive late are fetched again, and a copy goes on only while no decision waits. At 80% it took 52 s and 42 s |
| Judging sickness by the seconds of log applied in a second | A jump to the shard's floor looks like speed. Writers fell to one commit a second for a node with a tenth of the links |
| Freeing writers whenever the lag was small | Between two ranges of a copy it is zero |

**Why that was undone.** An independent model tester had two clients offer a steady 200 updates of 10 KB a second to three real nodes, and restarted one node behind links of 700 KB/s.

| run | updates a second | failed |
|---|---|---|
| With the throttle, twice | 115 and 120 | 281 and 1,955 |
| The node left dead | 200 | 0 |
| The same fault without the throttle | 200 | 0 |

A client runs 64 updates at once. The leader held each for about a second, so the rest queued in the client until they were refused as overload, or rarely as unavailable.
Any throttle does that to a program which offers more than it is given. So a node that is slower than such a load can catch up only if updates are refused. We chose the updates. Letting the node skip ahead by a copy is untried.

**Left open.** The whole bug: such a node counts only once the load falls.

**Test.** `CatchUpTest`. Its cases in which the node must count are expected to fail. `smallCommitsAreNotHeldToThePaceOfEarlierLargeOnes` is the first tester's, and guards against that regression.

## Writes still stop on a very slow disk

A related known issue stays open. `WriteThrottle` delays an answer by 1.5 s at most, so large writes use up its two checkpoints of memory before a slow checkpoint ends, and are then refused.
A longer delay would stop the same writers for as long, so I built none. A fix needs checkpoints that give their memory back in parts. It is now a stated limit, and `WriteThrottleTest` checks the refusal and that writes resume.
