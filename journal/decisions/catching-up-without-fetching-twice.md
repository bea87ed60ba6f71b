# Catching up without fetching twice

**This holds.** It follows [two attempts to slow the writers](../bugs/a-restarted-node-never-caught-up.md), and slows nobody.

## The problem

A node that returned at four fifths of capacity [declined new writes, fetched each of them, and had the whole cluster stage its commits](../measurements/a-restart-at-four-fifths.md). p99 rose to 6 or 8 s, and stayed until the load ended.

## The decision

No message or stored record changes.

| rule | what it ends |
|---|---|
| A copy pauses at one checkpoint of unsaved data, where it went on to two | New writes are declined at two, so the copy itself had them declined |
| A copy asks for no missed write at an id that it has yet to reach | Those versions came three times: as a repair, in the copy and as history. The repairs also kept the copy from starting |
| Once the staging area is half full, a replica that does not count and is behind the floor copies from where it stands | New writes waited behind repairs until there was no room. They are now applied, and none is given up |
| Holes in the history wait while a replica that does not count has had an answer in the last 5 s. Baselines do not wait | The first shard's history competed with the last shard's objects. A copy that no peer helps holds nothing up (I8) |
| Meanwhile a full checkpoint alone does not make the node report that it is busy | That had every commit staged, so that this node could delay answers which do not count. Lack of memory or room still does |

I9 is unchanged: a replica counts after a checkpoint of its copy. `status` is not healthy before the history has come.

## Measured

The rules were not timed one by one. A follower is down for 20 s in `peak-b`, and "settled" runs from its restart and includes the history. All runs passed their checks.

| | before | now |
|---|---|---|
| **3 nodes on two shared cores, 9,000 a second.** One run each, an hour and a half apart, the second on a far busier machine | | |
| Its replicas count after | 36 s | about 19 s |
| Settled after | 36 s | 31 s |
| Stages declined | 85,000 | under 200 |
| p99 of the worst second, and of the last | 8.4 s, 2.5 s | 4.5 s, 45 ms |
| Refused in the whole run | 63,635 | 68,919, some in a backlog before the fault |
| **3 nodes on 12 cores of an otherwise idle virtual machine, 18,000 a second,** alternately | | |
| Settled after | 30.6 s, 14.1 s | 15.0 s, 13.1 s |
| p99 before the fault | 35, 29 ms | 32, 57 ms |
| p99 from 5 s after it | 508, 172 ms | 147, 311 ms |
| Refused | 2,337, 0 | 0, 0 |

**The second half shows little.** At that rate the log sufficed and the staging area stayed under half, so no copy began. Those runs show only that nothing got worse, and the first had a busy host. The run at 22,000, in which 0.6.0 got a snapshot and failed, was not repeated.

So a node counts within 20 s in these runs, and **the goal of a p99 at most doubled is missed**: it is five times as high. On shared cores the new process's start and compilers take 15 s of CPU from the others, and all nodes share one disk.

`ReplicaGuardsTest` and `HistoryComesLastTest` have all five rules. History does not wait for a copy that has yet to get its first answer. Making it wait failed `LongOutageTest.whileSuchASiteCopiesSalvageHasTheLastCut`: the mirrors' folders then had no copy of a new, empty shard 3 s after their snapshots. So that salvage probably rests on a checkpoint which fetching the history happens to cause.

## Second by second

[With each of three nodes on four cores of its own](../measurements/restart-timeline.py), on a quiet virtual machine with one disk. Each column is one run of `peak-b`, and each p99 is the updates', in the worst second of that stretch.

| | 13,000 a second | 18,000 |
|---|---|---|
| p99 before, and while the node is away | 15, 25 ms | 32, 23 ms |
| p99 as it is killed | 655 | 754 |
| It listens after | 5 s | 2 s |
| It repairs, at up to | 290,000 versions a second, for 9 s | 510,000, for 6 s |
| p99 meanwhile | 78 | 344 |
| Cores of each peer, before and meanwhile | 1.1, up to 2.0 | 1.1, up to 2.8 |
| Commits that ride in the log, at least | 86% | 63% |
| Settled, from its start | 21 s | 13.5 s |

**So the goal for p99 is still missed.** These rates were not shown to be four fifths of what the nodes can do. Two runs at 22,000, and at 17,000 on six nodes of two cores, had a backlog before the fault, on a starved host. Their nodes settled after 46 and 36 s.
The worst seconds are those in which commits are staged, probably since the returning node says that it is busy. Its repairs fill memory up to three checkpoints, and its staged writes put the checkpoint off as a bulk commit's would. Its checkpoints also share the peers' disk here.

[Leaving the backlog out of that report](not-busy-while-catching-up.diff) while it catches up was tried at 2,000 a second, with small heaps, on four busy cores:

| | worst p99, ms | least share in the log | settled, s |
|---|---|---|---|
| As now | 819, 655, 688, 295 | 88, 97, 86, 98% | 13, 12, 19, 11 |
| With the change | 197, 393, 623 | 98, 98%, and one not noted | 7, 10, 14 |

The ranges overlap, and the runs with slow starts were the bad ones on both sides. So it is not in the product. It should be timed at 18,000, beside a limit on the repairs' rate.

## Options

| option | why not |
|---|---|
| Always copy after an absence | A repair moves each version once, and ran at 500,000 a second. A copy and its history move the newest, then all, then the replaced ones: in the first run above 2.7 million versions in place of 1.5. So it counts sooner and settles later |
| Jump to the floor, as for a backlog that is too long | It gives up staged writes that are at hand, and they stay in memory until they expire |
| Ask for repairs in order of id | Not built. It would spare the peer most of its 4 µs a version. But two replicas that each lack a commit of the other's rely on the order of commits |
| History files that a peer can copy | Not built. A file mixes all of a node's shards, points into its table, and is cut at that node's own checkpoints. It needs a file for each shard and cuts that all replicas agree on. Repair by query would stay for what is not yet in a file |

I had expected the peers' history reads to be the cause, and they were a lesser part.

## Left open

- A node whose links or disk are slower than the load cannot catch up by any method. `CatchUpTest` keeps those cases as expected failures.
- The switch from repairing to copying has a test, and has still not been seen on real processes: in all those runs the repairs ended first.
- The history is fetched as fast as it comes. Pacing it would lower p99, and delay a healthy `status`.
- The process takes 2 to 6 s to listen, and its merges compete with its copy for the disk.
- One torture run of 60 s (seed 7001, machine load 90) lost nothing, and **failed**: three updates of one workstation gave up after 4 s of waiting for reservations, during `slow-site`. That was not traced, and no node was catching up by that fault.
- Seed 7002 with only `kill`, `wipe`, `pause` and `roll-back` passed, and so did 450 seeds of the simulation.
