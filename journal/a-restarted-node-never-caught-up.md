# A restarted node never caught up

**Found by** a benchmark on six servers near their capacity. A restarted node did not count until the load had ended, 103 s later.

**How it showed.** I could not repeat that on real nodes: four of them on four saturated cores counted after 20 s. In the simulation, a node whose links carry less than the load never counts.

**Cause.** Commits wait only for a majority, so nothing gave the third replica room.

**Fix.** Nodes report how far they have applied the log. If a restarted one that does not count yet falls further behind for ten seconds, the leader lets commits through at half that node's rate (`CatchUpPace`).
That ends when the node counts or falls silent, or after five minutes. A node with under a quarter of the cluster's rate is taken for sick, and not waited for.

Simulated, after ten seconds away, to the nearest six seconds:

| its links, as a share of the load | it counted after | now |
|---|---|---|
| 35% | not in 240 s | 120 s |
| 50% | not in 240 s | 78 s |
| 80% | 48 s | 36 s |
| 100% | 36 s | 36 s |

| option, rejected by reasoning | why not |
|---|---|
| Slow down whenever a node does not count | A long copy would cut a load that is not its cause |
| Slow down for any node that falls behind | A node that is always too slow would set the cluster's pace |

**Cost.** Meanwhile commits run at an eighth to a half of their rate. One that has waited for 0.75 s is refused as overloaded, and its client tries again. Commits with a reservation are not slowed.

**Left open.** The promised minute is still missed. A node that just keeps up with the log gets no help, and a new leader forgets who has restarted.

**Test.** `CatchUpTest`. Its case for the minute is expected to fail.

## Writes still stop on a very slow disk

A related known issue stays open. `WriteThrottle` delays an answer by 1.5 s at most, so large writes use up its two checkpoints of memory before a slow checkpoint ends, and are then refused.
A longer delay would stop the same writers for as long, so I built none. A fix needs checkpoints that give their memory back in parts. `WriteThrottleTest` has a case that is expected to fail.
