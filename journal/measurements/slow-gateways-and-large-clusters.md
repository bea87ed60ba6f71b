# Slow gateways, large clusters and restarts, before any change

Four known troubles, reproduced early in 0.7.0 (`e5bec66f`). Each row is one run. Times are p50/p99 in ms.
The simulated runs use [a rig](gateway-rig.diff) with open-loop workstations of four lanes, one hot plan that changes 50 times a second, and a cost for each event.

## Workstations stay with a slow gateway

A node is stopped for a third of the time, in bursts of 1 to 15 ms.

| | reads before | reads 5 s later | the plan before | 5 s later |
|---|---|---|---|---|
| Simulated, gateways at three quarters of their capacity, a follower | 19/48 | 17/3,598, and rising | 43/76 | 41/229 |
| The same, the leader | 19/48 | 20/43 | 43/76 | 71/150 |
| Real `drift`, 7,800 a second, [one core a node](one-core-a-node.sh), a follower (p99) | 102 | 66 | 180 | 98 |
| The same, the leader (p99) | 53 | 55 | 86 | 115 |

In the simulation nobody left the follower, and it was never named. Its timers ran under 20 ms late, since admission keeps steps short by making reads wait. The backlog was at its workstations.
**The real nodes showed no backlog,** even on one core each. They used 0.55 cores at the most load that one machine's workstations can offer, and a late node batches more. The first run's "before" was disturbed by its host.

## 244 nodes collapse

Simulated, 3,000 workstations at 40,000 a second, with network cards that can fill.

| nodes | read | update | plan changes a second | the leader's card | messages to it a second |
|---|---|---|---|---|---|
| 6 | 5.2/8.6 | 10/23 | 50 | 38% | 16,700 |
| 244 | 467/1,019, and rising | 783/1,415 | 0 | full | 44,000: 25,500 for quorum reads, and 10,200 acknowledgements of the log |

## Why leadership moved

[On 244 real nodes](trials-of-size.md#all-the-bytes) it moved ten times in 28 minutes. An earlier study did not reproduce that: its runs took seconds, and its nodes reported no CPU use.

With 30 simulated nodes that report their CPU use, and quorum reads that fill the leader's thread, the leader changed 8 times in 300 s with no fault. With a heavier load it changed 14 times in 135 s. **The overloaded leader judged itself slow, and handed over.**

- Being busy excused a node only if its peers were a third as busy. A large cluster's leader compares itself with idle storage nodes.
- A full thread makes its other figures late too, so the verdict was now `cpu` and now `disk`. The rule against slowness that follows the role counted only one reason at a time, and began again at each change.
- That rule waits 128 s at most, and forgets after 180 s. Ten moves in 28 minutes are one in 168 s.

The real run's logs are gone, so this is the likely cause, and not a proven one.

## The leader fails under load

Real `drift` at 7,800 a second on six nodes, with a round trip of 3 ms and jitter, on an otherwise idle 32-core virtual machine.

| the leader is | worst read | update | change of the plan | normal after |
|---|---|---|---|---|
| killed | 185 | 281 | 436 | 1 s |
| frozen | 561 | 819 | 1,139 | 2 s |
| restarted | 200 | 332 | 565 | 1 s |

## All nodes restart

- Simulated, 2,000 workstations and three nodes at 1.5 ms an event: no session opened for 34 s, and all 100 calls failed. In the first 6 s the clients asked for 6,800 sessions and sent 16,500 heartbeats. They gave up each opening after a second or two, and began again at the end of another queue.
- The real `drift` above with TLS, its six nodes on eight cores: waits of up to 29 s, and the backlog outlasted the run.
- [`ReconnectStorm`](reconnect-storm.diff) with 1,000 lock holders, three nodes on two busy cores: the last was back after 30 and 36 s. In the two runs 8 and 243 calls failed, and a rival took 0 and 3 locks.
