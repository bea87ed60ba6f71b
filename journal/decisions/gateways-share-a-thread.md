# Gateways share a side thread

**This holds.** It changes how [agents](agents.md) spread over threads. No format changes.

## The problem

[Each further thread costs a fifth of a core](../measurements/a-servers-cpu-by-thread.md#what-a-thread-costs), whatever it does. In `peak-b` the leader of three nodes kept both its gateways on threads of their own, each a third busy.
A gateway could be only on the main thread or on its own.

## The rule

Runners of one kind share a side thread while it needs under 0.45 of a core, and part once it is full. Two side threads become one when their sum would have fitted for a second, as a side thread and the main one already did.
The choice moved from `Scheduler` into `Placements`, which has no threads and so can be tested against a model. `PlacementsTest` shows that 2,000 random steady loads each settle.

## Figures

[Switches](gateways-share-a-thread-switches.diff) changed every 5 s within a run on an idle virtual machine of 32 cores, with [`pauses.py`](../measurements/pauses.py). Every answer was right.
Cores are those of the agents' and logs' threads on all nodes, in each slot. The p99 is that of a run's median second, in ms. Reading the nodes' metrics twice a slot lengthens it.

| `peak-b` at 14,000, two runs | the leader's threads | cores | updates' p99 | the worst second's |
|---|---|---|---|---|
| Each gateway alone, as before | 3, and 2 in the last slot | 2.42, 2.30; 2.16, 1.88 | 31; 27 | 111; 29 |
| **Shared** | 2 | 2.30, 2.08; 2.09, 2.03 | 31; 29 | 106; 37 |
| The leader keeps no slack | 1 | 2.06, 1.93; 2.34, 1.92 | 37; 37 | 254; 106 |

**The gain is 3 to 7% of those threads, and within the noise of four slots.** We kept it since the earlier, longer trial of the same layout gave 204 µs a commit against 233. A leader without slack saves as much again, and its tail is worse.
It has not run by itself on separate servers.

## Shorter batches for `peak-a`, not kept

`peak-a` at 28,000 a second sits on its limit of 10 ms for reads. The same four runs varied the longest batch, and two of them had a young generation of 64 MB in place of 256.

| longest batch | cores, mean of 8 slots | reads' p99 in the four runs |
|---|---|---|
| 0.55 ms, as now | 2.28 | 10.8, 14.3, 7.9, 9.2 |
| The same, with each gateway alone | 2.28 | 11.3, 10.8, 9.2, 10.2 |
| 0.4 ms | 2.55 | 11.3, 11.3, 9.2, 7.7 |
| 0.3 ms | 2.69 | 9.2, 8.2, 8.7, 8.2 |

- **Batches of 0.3 ms take about 2 ms off the p99, for 18% more CPU.** Every workload with reads would pay that, and the margin would still be smaller than the spread between runs. It is the first thing to try if the limit matters more.
- **The smaller young generation gained nothing.** Whole runs had a p99 of 10.2 and 10.2 with it, and 12.6 and 8.0 without. A pause took 4.6 ms against 5.4, and there were over twice as many.
- A node is stopped by its collector for 0.2 to 0.9% of the time, and a read needs two nodes. That alone is near the slowest 1%. The load generator also uses about two thirds of its cores.
