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

## With cores to spare

Those runs had the workstations' process and the nodes on the same few cores. On four, 600 workstations took 2.5 of them just to redial, and a node needs 9 s of CPU to start. `bench features reconnect --size 3000` ran on a virtual machine of 32 cores, with TLS, three nodes down for 5 s, a lock for each workstation, and two calls a second from each.

| pages that each must check | first, half and all at work, from the nodes' start | calls took over 1 s until | failed calls | locks lost |
|---|---|---|---|---|
| 4,000 | 6.1, 7.0, 8.7 s | 8.7 s | 0 | 0 |
| 20,000 | 5.0, 5.9, 6.2 s | 18.9 s | 0 | 0 |
| 4,000, with 600 workstations and all on four busy cores | 16.5, 20.1, 24.0 s | 25 s | 0 | 0 |
| The same under a profiler | 16.7, 20.8, 29.7 s | 45 s | 158 | 0 |

Each row is one run, and nothing in reconnecting was changed for them. A full cache has 80,000 pages, which 3,000 workstations in one process cannot hold. Its check would last four times as long as the second row's, at the same pace.

## A jump in the round trip

A lease had to cover [a sudden delay twice](../bugs/a-jump-in-the-round-trip-ends-a-lock.md), since a new stamp came only in answer to a heartbeat. A gateway now sends its stamps unasked to a holder that has been silent for 0.75 s, for as long as a lease. The client repeats them as it always did, so a delayed message still lengthens nothing.

That alone kept the lock at 3.5 s, and lost it at 4 s on ten seeds of ten: the client had closed the silent session, and so heard no more stamps. A holder now keeps its place as above. `LocksTest` passes with jumps of 3 to 4.9 s on ten seeds.

## Costs

A holder whose connection is dead, while no other node answers, dials that node again after 8 s and not after one. It tries the others all the while.
An independent model tester measured a pause of 8.5 s for such a holder on a cluster of one node, against 4.8 s in 0.6.0. Connecting past two frozen nodes took about 2 s longer.

## What is left

- Nodes whose idle workstations nearly fill them still need 20 s to work off the openings, and calls then time out.
- A lock holder whose session is not open still calls every node every 4 s to renew its lease.
- A lease of 7 s runs from the election, so a holder that needs longer to reconnect keeps nobody out for a while. A longer grace would break the promise that a dead client's lock ends within 10 s.
- Nothing was tried with full caches of 2 GB, or with the peak's 13 calls a second.
- Not touched: a node that freezes just after all were slow, locks behind a long transfer or steps of seconds, and a miss at a lagging site node.
