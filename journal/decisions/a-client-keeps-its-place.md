# A client keeps its place at a busy node

**This holds.**

## Problem

After all nodes restart, [thousands of clients gave up each opening after a second or two](../measurements/slow-gateways-and-large-clusters.md#all-nodes-restart), and began again at the end of another queue. No session opened for 34 s.
Earlier fixes stretched the limits by the delay of slow answers. Here no answer came to learn from.

## The rule

A node that has taken the connection is frozen or busy, and dialling it again helps in neither case.

- The client waits 8 s for such an opening, and leaves sooner only for a node that has answered.
- While two nodes have taken a connection and not answered, it dials further ones a quarter as often.
- A client that holds nothing sends no ping to a silent node that has yet to answer the last one.

## Figures

Simulated, three nodes that all restart, and 100 updates in the next 20 s. The changes were measured only together. Each row is one run unless it says otherwise.

| load | before | after |
|---|---|---|
| 2,000 workstations, 1.5 ms an event: openings in the first 6 s | 6,800 | 2,001 |
| The same: all sessions are open after | Over 50 s | 12 s |
| The same: `aLightLoadIsCarriedWhileThousandsReconnect` | All calls time out | None does on four seeds of six |
| 2,000 workstations, 1 ms an event: calls that fail | 0 | 0 |
| 1,000 workstations of which 500 hold locks, 1 ms an event: calls that fail | 38 | 2 |
| No restart, nodes that slow down: seeds on which updates of separate objects time out | About one in seven | 0 of 100, and 1 of 100 after other changes |

**Real processes showed no gain.** [One run](../measurements/reconnect-storm.diff) with 1,000 lock holders had 926 failed calls and 4 locks taken, against 8 to 243 and 0 to 3 before. The shared machine had over twice the load by then, and the leader [moved 644 workstations among cold nodes](the-leader-moves-workstations.md#what-failed), which it no longer does.
In all three runs the first call succeeded only after 20 to 24 s, and hardly any opening was given up. So the nodes' own start dominates there, and the runs cannot judge this change.

## A jump in the round trip

A lease had to cover [a sudden delay twice](../a-jump-in-the-round-trip-ends-a-lock.md), since a new stamp came only in answer to a heartbeat. A gateway now sends its stamps unasked to a holder that has been silent for 0.75 s, for as long as a lease. The client repeats them as it always did, so a delayed message still lengthens nothing.

That alone kept the lock at 3.5 s, and lost it at 4 s on ten seeds of ten: the client had closed the silent session, and so heard no more stamps. A holder now keeps its place as above. `LocksTest` passes with jumps of 3 to 4.9 s on ten seeds.

## Costs

A holder whose connection is dead, while no other node answers, dials that node again after 8 s and not after one. It tries the others all the while.

## What is left

- Nodes whose idle workstations nearly fill them still need 20 s to work off the openings, and calls then time out.
- A lock holder whose session is not open still calls every node every 4 s to renew its lease.
- A lease of 7 s runs from the election, so a holder that needs longer to reconnect keeps nobody out for a while. A longer grace would break the promise that a dead client's lock ends within 10 s.
- Nothing was tried with full caches of 2 GB.
- Not touched: a node that freezes just after all were slow, locks behind a long transfer or steps of seconds, and a miss at a lagging site node.
