# Deferred numbers

This continues [hot-objects.md](hot-objects.md), whose rounds it keeps for readers and ends for writers.

## The problem

On separate machines a loaded round trip is 2 to 6 ms, and the deck plan's writers waited for seconds even under `peak-a`. Under `peak-b`, over half of the leader's thread went to reservations.

| in the chain of the plan's changes | before | now |
|---|---|---|
| From one commit's arrival to the next one's | 6 hops and an fsync: to the voters and back, to the gateway, to the client, and back to the leader | 4 hops and an fsync, if the writer is at the leader's node |
| For each group of readers | About 8 hops and 2 fsyncs, and then the slowest reader | Nothing |
| The leader's requests for readers | One for each, at a cost that grew with the queue | One pool for each gateway and group |

## Options

A throw-away event model had the delays alone: an fsync of 1.5 ms, bodies of 0.7, and 50 changes a second. Each cell is the writers' p99 and the readers' p95, in ms.

| scheme | round trip 2 ms | 4 ms | 6 ms | 4 ms, 90 a second |
|---|---|---|---|---|
| no readers at all, 4 hops | 18 | 46 | 101 | 167 |
| rounds, 6 hops | 45, 36 | 162, 97 | 999, 450 | both starve |
| rounds, 4 hops | 33, 33 | 82, 70 | 205, 135 | 321, 180 |
| deferred, shown to every update | 32, 19 | 68, 33 | 136, 48 | 165, 33 |
| **deferred, shown to the next writer** | 28, 28 | 57, 49 | 114, 71 | 179, 50 |

- **Showing a value before it is durable** would take the voters' two hops and the fsync out of the chain. It was not built: after a fail-over an attempt would have seen a write that never commits, against promise 3.
  The first row is therefore the floor, and no scheme keeps a p99 of 50 ms beyond a round trip of about 4 ms.
- **Showing it to every update** is best for readers, and gives every change a whole grace. A thrown-away attempt could see the change without a commit that ends up before it. It was not built.
- **Showing it to the next writer** has the same flaw if that writer may read anything. So it reads only what it has reserved, and the sequencer guards that too. What an attempt may see is then unchanged.
- **Sending the voters' acknowledgements to the next writer's gateway** saves one hop. Referring the writer to the leader saves two, with a message that already existed.

## The check

`DeferralModel` has a log, one fail-over, and no reservations. It finds nothing wrong in any three transactions over two objects, and a wrong answer for each of six omissions.
An earlier form of it also passed 150 random choices of four transactions over three objects, 18 million states.

Fifteen guards were removed from the code one at a time, and each failed a direct test. The simulation's oracle needed no change, and now has a workload that defers.

## In the simulation

Real nodes and clients, with no CPU time: 7 nodes, hops and fsyncs that vary between half and twice their base, a mean fsync of 1.5 ms, 8 writers, and 1,000 updates a second that read a plan of 4 KB and write one object.
Links keep their order, so a loaded hop is slower than half the round trip given. Single runs of 8 s, so a p99 rests on four changes. Each cell is the writers' p99 and the readers' p95, in ms.

| round trip, changes a second | rounds, `f92f8fe2` | with pools and referral, `b351dd08` | with deferred numbers |
|---|---|---|---|
| 2 ms, 50 | 66, 53 | 41, 44 | 41, 34 |
| 4 ms, 50 | 209, 188 | 120, 101 | 91, 57 |
| 6 ms, 50 | 2,120, 1,845 | 672, 555 | 223, 82 |
| 8 ms, 50 | 6,095, 4,932 | 4,656, 4,472 | 913, 107 |
| 2 ms, 90 | 175, 123 | 88, 69 | 65, 35 |
| 4 ms, 90 | 5,279, 3,870 | 5,091, 3,633 | 1,135, 59 |

Readers lost 0.8 to 1.5 attempts in 100. A full chain no longer reaches them.

| at 3 ms | rounds | deferred numbers | attempts lost for each reader, then and now |
|---|---|---|---|
| as above | 116, 88 | 63, 45 | 0.005, 0.008 |
| 90 changes a second | 1,703, 1,354 | 130, 47 | 0.036, 0.011 |
| 2 writers | 132, 107 | 65, 46 | 0.008, 0.009 |
| 200 writers, which write too seldom to be referred in the run | 209, 114 | 153, 46 | 0.009, 0.010 |
| a plan of 64 KB, which is staged | 332, 262 | 180, 51 | 0.023, 0.005 |
| 8 plans, two in each update, 100 changes a second | 161, 112 | 68, 54 | 0.053, 0.045 |
| 300 readers a second that compute for 0 to 500 ms | 3,979, 4,219 | 602, 1,012 | 0.071, 0.098 |

**The target of 50 ms is met only at a round trip of 2 ms.** None of this has been measured on separate machines.

## On one machine

The machine had four or five runnable threads for each core, so only counts mean anything. All answers were right.

| run | plan changes a second | commits deferred, parked | attempts lost to the plan, for each reader |
|---|---|---|---|
| `spiral`, 30 workstations, 40 a second | 47 | 295, 2 | 0.012 |
| `silent`, the same | 50 | 295, 3 | 0.003 |
| `peak-b`, 25 workstations, 5 nodes | 49 | 204, 1 | 0.04 |

With 100 and 150 workstations, `peak-b` and `spiral` queued for seconds there, and the plan changed 18 and 29 times a second. Rounds were not run beside them.

## Wrong guesses, and what remains

- A deferred commit first waited for the writer that had been shown its value. That added a step of the chain to most changes, and a scripted test found it where the figures had not.
- Guarding what a writer had reserved first held against commits that were deferred earlier, so one plan's change was numbered for another's sake and its readers lost. Predecessors are now fixed when a commit is deferred.
- One commit that waited without a reservation stopped the chain for a whole group of readers. Such an update is now sent back for one.
- The client's limit on updates took a writer's stale first attempt for a loss to its own commits, and ran its changes one at a time.
- A writer in a full queue is never idle, so it never took its referral. It now moves anyway.
- A plan of over 128 KiB is not deferred, and its chain includes staging it. At 200 KB, 2 ms and 35 changes a second its writers' p99 went from 277 to 151 ms. At 50 a second neither scheme kept up.
- There are more mechanisms than before, not fewer. Estimating the end of long readers and their longer patience went. Pools, deferral, the referral and sending back came.

## Beside the release

Later runs on a quieter machine are in [performance.md](../measurements/figures-before-0.5.0.md#contention-overload-and-threads). Attempts fell by a third in `spiral` and `silent`, and frozen clients no longer hold the plan for a second.
The price is that a change is acknowledged only after its readers: in `spiral` the plan's p99 rose from 32 to 58 ms. Over [a delay line](../measurements/figures-before-0.5.0.md#separate-machines) the release's writers starved and these did not.
