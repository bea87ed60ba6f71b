# Where the round trips go

On six separate servers at 40,000 transactions a second, realistic traffic fell seconds behind. A median read of `drift` took 7.6 bare round trips, and an update 13.
This is the baseline on one quiet machine, before any work on speed. **Each row is one run,** whose checks all passed.

- **The backlog shows in `swarm`, in serial `tool`, and in `drift` once the servers are short of CPU.** With cores to spare, `drift` and `crowd` have none, even with a slow node.
- **A healthy median read of `drift` takes 4.1 round trips, and an update 7.1.** So the protocol's hops are little over half of 7.6 and 13. The rest is probably the cost of each hop between loaded nodes.
- The machine offers a fifth of the peak. The workstations' CPU is the limit: 1.5 ms a transaction.

## Commands

A virtual machine of 32 AMD EPYC cores: 8 for the servers, 4 for the proxies and 20 for the workstations. The builds were `47e93e51` and `4e5db4b5`, early in 0.7.0.

    b="./keelson bench --round-trip-ms 3 --jitter --brief --nodes 6 --server-heap-mb 3000 --warm-up-seconds 20 --worker-jvm-arg=-XX:+AlwaysPreTouch"
    $b --seconds 15 --workload drift --workstations 600        # and crowd; each also with --serial
    $b --seconds 15 --workload swarm --workstations 400 --busy-update-share 0.75
    $b --seconds 15 --workload tool --workstations 150
    $b --seconds 15 --workload drift --workstations 600 --server-cores 3
    $b --seconds 21 --workload drift --workstations 600 --slow-node leader --slowdown steal --down-seconds 14    # and follower

Each takes 80 to 140 s.

## Latencies

Times are p50/p99 in ms. Requests are the engineers', for each transaction.

| | a second | read | update | the plan | bare | requests | verdict |
|---|---|---|---|---|---|---|---|
| `drift` | 7,742 | 14/45 | 25/84 | 36/93 | 3.5/20 | 2.50 | no backlog |
| `crowd` | 7,784 | 11/36 | 19/66 | 31/80 | 3.4/18 | 1.41 | no backlog |
| `swarm` | 5,117 | 23/138 | 72/999 | 53/154 | 3.6/20 | 5.02 | **backlog** |
| `tool` | 1,951 | 18/58 | 62/236 | 44/118 | 3.5/20 | 3.41 | no backlog |
| `drift`, serial | 7,761 | 17/66 | 28/92 | 59/219 | 3.4/19 | 2.55 | keeps up; the plan's mean is 31 ms of the 40 allowed |
| `crowd`, serial | 7,761 | 13/50 | 21/77 | 45/178 | 3.4/18 | 1.40 | keeps up; 28 ms |
| `swarm`, serial | 5,141 | 107/2,245 | 199/2,277 | 1,991/3,342 | 3.6/19 | 5.54 | **7 workstations behind, and the plan** (42 ms) |
| `tool`, serial | 1,967 | 24/155 | 71/281 | 2,114/3,015 | 3.6/18 | 3.51 | **the plan is behind** (42 ms) |
| `drift`, servers on 3 cores | 8,351 | 251/11,600 | 352/11,796 | 8,913/13,500 | 3.6/19 | 2.62 | **3,741 starved**. It was working off the warm-up's backlog |

| a third of a node's CPU stolen, `drift` | read p99, before and from 5 s after | update | the plan | worst wait |
|---|---|---|---|---|
| the leader | 45, 49 | 86, 102 | 94, 111 | 194 |
| a follower | 49, 57 | 94, 111 | 107, 102 | 295 |

A node here uses two thirds of a core, so it can spare a third of its time. The seconds that real servers showed need a node near its limit, and were not reproduced.
A killed, frozen or restarted leader was not measured under this load. At 100 transactions a second on three nodes and four shared cores, the worst waits were 217, 471 and 119 ms.

## The hops

In bare round trips. Means count in the bare mean, and the others in its median. A median is higher than the number of hops, since it adds up skewed delays. Small phases are left out.

| | read index | refresh | misses and read-ahead | reservation | commit | lost commits | other calls | all |
|---|---|---|---|---|---|---|---|---|
| `drift` read, median | 2.82 | 0.28 | 0.65 | | | | | 4.12 |
| mean | 2.21 | 0.27 | 0.76 | | | | | 3.57 |
| slowest 1% | 5.55 | 1.35 | 7.20 | | | | | 14.9 |
| `drift` update, median | | | 0.98 | 0.22 | 5.24 | | | 7.14 |
| mean | | | 0.92 | 0.69 | 3.86 | 0.14 | 0.33 | 6.39 |
| slowest 1% | | | 3.71 | 12.2 | 5.42 | 3.96 | 3.72 | 30.8 |
| `drift` plan, mean | | 1.14 | | 2.55 | 4.69 | | | 8.67 |
| serial, without the lane | | 0.98 | | 1.35 | 4.39 | | | 6.92 |
| `swarm` read, mean | 2.67 | 0.51 | 2.47 | | | | | 6.85 |
| `swarm` update, mean | | 0.38 | 4.96 | 11.1 | 4.73 | 1.92 | 0.47 | 25.4 |
| slowest 1% | | 0.88 | 15.4 | 304 | 4.46 | 4.97 | 0.92 | 336 |
| `tool` read, mean | 1.94 | 0.25 | 1.81 | | | | | 4.64 |
| `tool` update, mean | 2.94 | | 4.71 | 1.37 | 4.05 | 0.17 | 0.48 | 16.3 |
| `drift` on 3 cores, read, mean | 17.7 | 1.35 | 4.18 | | | | | 24, and 394 for a lane |

| means at the nodes | between two nodes | read index | fetch | shard read | staging | decision | the plan's decision | log write |
|---|---|---|---|---|---|---|---|---|
| `drift` | 1.29 | 1.24 | 0.09 | 1.15 | 1.15 | 1.56 | 3.70 | 0.25 |
| `swarm` | 1.46 | 1.73 | 0.20 | 1.22 | 1.52 | 2.05 | 5.01 | 0.32 |
| `tool` | 1.16 | 1.04 | 0.33 | 1.05 | 1.30 | 1.46 | 5.96 | 0.19 |
| `drift` on 3 cores | 6.34 | 4.83 | 0.76 | 6.64 | 6.47 | 7.21 | 23.4 | 1.86 |

A read has one hop between nodes, and an update two or three. On the separate servers each took 2.8 bare round trips instead of 1.3.
That alone would make the medians about 6 and 11, by estimate. Queues for a lane would explain the rest. This was not traced on separate machines.

## What to remove, in order

Gains are estimates, in mean round trips. The code was found by reading it, and no change was tried.

| | wait | code | gain |
|---|---|---|---|
| 1 | A hop between busy nodes: 1.2 to 6.3. The servers use 0.5 ms of CPU a transaction, with their compilers. When they were short of it, a read index also spent 76 ms outside its gateway's own timing | `node.loop.Scheduler`, `node.net.PeerLane`, `Admission` | On separate servers, 1.5 a read and 3 to 4 an update. Little on idle ones |
| 2 | Reservations in `swarm`: 11 of an update's 25, and 90% of the slowest | `Reserver`, `sequencer.Reservations` | Up to 10, and the tail |
| 3 | The plan's decision waits for its readers: 3.4 to 6.0, against 1.5 for others | `DeferredCommits` | 2 to 4 of a serial change's 7 to 9 |
| 4 | The plan's writer refreshes, runs its body, reserves and runs it again. It could reserve first | `Tx.movesForHotObject`, `Reserver` | 1, which lets serial `swarm` and `tool` keep the plan up |
| 5 | Misses in sequence: half of `drift`'s slowest reads, and 5 of an update in `swarm` and `tool`. About one fetch in twelve of `drift`'s needs a second node, so their number matters more. Read-ahead fell from 0.37 requests a transaction to 0.04 when the servers were slow | `ReadAhead`, `Distance.isQueueing`, `PullPolicy` | Up to 0.7 a read in `drift`, and 2 in the others |
| 6 | Staging, and then the decision | `CommitRoute`, `Commit` | 1.15 an update |
| 7 | A read that took its read index in the body, as for the plan, asks once more at its end, for promise 4 | `Attempt.movesForHotObject`, `Attempt.commitReadOnly` | 0.27 a read, and as many requests |
| 8 | An editing session's read indexes, and 1.5 of the client's own CPU | `editing.Presence`, `SessionRebase` | Up to 3 of `tool`'s update |
| 9 | An update that creates a part waits for pages | `AllocatedPages` | 0.3 an update, and 3 of the slowest |

`drift`'s 2.5 requests are 0.95 read indexes, 0.71 fetches, 0.37 that read ahead, 0.28 refreshes, 0.11 `Forget`s and 0.05 commits. `swarm` has 1.55 fetches, 1.23 that read ahead and 0.68 `Forget`s.

## The rig

- **Jitter.** A delay drawn for each message makes a busy connection slower than an idle probe, since nothing overtakes. So the delay is a function of time alone. A workstation's requests then took the probe's mean and the gateway's own time, within 0.3 ms in healthy `drift`.
- **Proxies on the workstations' cores failed.** With 600 workstations the bare round trip was 3.8 and 4.8 ms, and with 1,000 it was 14. They took 43 µs for each piece, probably for timers and waking. Polling on cores of their own, they are 5 µs late at the median, and the bare round trip is 3.4 to 3.7.
- **40,000 a second was not reached.** With transactions of 30 to 60 small objects, 2,000 workstations carried 23,800 on 18 of their 19 cores. The five proxies passed 88,600 pieces a second, 9 µs late at the median and 1.1 ms at p99. So they were not the limit.
  Alone, on another machine, one proxy core passed 45,000 pieces of 1 KB a second on time, was 0.1 ms late at 60,000, and full at 70,000. `drift` needs 7.5 a transaction, so 40,000 a second would take seven such cores, and the default four suffice for about 24,000.
- **Four cores mislead easily.** Five nodes and 30 workstations there showed waits of seconds, but with a bare round trip of 6 to 7 ms. That was the machine, so the report now warns of it.
