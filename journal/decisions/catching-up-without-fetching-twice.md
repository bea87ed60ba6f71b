# Catching up without fetching twice

**This holds.** It follows [two attempts to slow the writers](../a-restarted-node-never-caught-up.md), and slows nobody.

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
- No test shows the last two rules, or the first. `ReplicaGuardsTest` has the other two.
- The history is fetched as fast as it comes. Pacing it would lower p99, and delay a healthy `status`.
- The process takes 2 to 6 s to listen, and its merges compete with its copy for the disk.
- One torture run of 60 s (seed 7001, machine load 90) lost nothing, and **failed**: three updates of one workstation gave up after 4 s of waiting for reservations, during `slow-site`. That was not traced, and no node was catching up by that fault.
- Seed 7002 with only `kill`, `wipe`, `pause` and `roll-back` passed, and so did 450 seeds of the simulation.
