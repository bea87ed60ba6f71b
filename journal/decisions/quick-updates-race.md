# Quick updates race, and a familiar change reserves first

**This holds,** but [a race ends after four losses](../bugs/a-quick-update-raced-32-times.md). It narrows what [one definition of heat](one-heat.md) and [reservations](reservations.md) reserve.

## The problem

At a round trip of 3 ms, `swarm`'s updates had a p99 of a second, and [nine tenths of it were waits for reservations](../measurements/where-the-round-trips-go.md). An object that changed three times a second counted as hot.
Two losses on a busy page mostly share an object, so the loser reserved all that it needed. A holder then sent the next writers back to reserve too. The assemblies' queues became one chain.

## The rules

| | before | now |
|---|---|---|
| An object is hot for a quick update | If it changes during one update in twenty | During two in five, or 15 times a second. Long bodies and the splitting of indexes keep one in twenty |
| A quick loser reserves | After two losses that share an object, or four | After a loss that brings no new object, after 32, or after four that take half a second |
| A commit that meets a holder is sent back to reserve | If it is small | Only if it could then be deferred |
| A change of a hot object | Refreshes, runs, reserves and may run again | After three alike, reserves at its first hot read |

"No new object" keeps the promise that a body which waits for its own write fails after three or four attempts. A plain count of losses would have broken it.

## In the simulation

Real nodes and clients on a virtual clock, with the benchmark's walks and audit, and no cost for CPU: six nodes, 2,000 updates a second, a round trip of 3 ms with a p99 of 18, and two serial writers of the plan. Runs of 10 s. Times are in ms.
"The plan" is a writer's mean time for a change, without its queue. The last row also has other changes, to read-ahead and to referrals.

| seed 2, unless it says otherwise | updates' p99 | attempts | the plan |
|---|---|---|---|
| Before, seeds 1, 2 and 3 | 499, 1,524, 1,066 | 1.59, 1.62, 1.60 | 31.9, 33.2 |
| Hot at one in four, and 16 losses | 282 | 1.76 | 31.4 |
| That, reserving first, and without the rule of no new object | 288 | 1.81 | 30.2 |
| The same with 32 losses. New readers wait once for a writer that holds | 251 | 1.78 | 29.2 |
| Hot at two in five, 16 losses, both rules. New readers wait twice | 227 | 1.76 | 29.0 |
| Hot at two in five, 32 losses. No loser is sent back | 223 | 1.80 | 29.2 |
| **As chosen,** seeds 1, 2 and 3 | **186, 244, 222** | 1.66, 1.83, 1.80 | 30.3, 30.5, 30.4 |

The rows differ in several things each, and one seed is noisy. So only the race as a whole is shown to gain. Reserving first saves one request, and 1 to 3 ms.
With 3,000 updates a second of which three in five read the plan, p99 went from 88 to 82 and the plan from 30.2 to 27.3. At a round trip of 0.6 ms both stayed level.
Where threads are full, as in `OverloadTest`, the second row's rules carried 15,462 and 9,218 updates a second, against 13,059 and 7,993.

## On real processes

**The comparison is void.** `8baa88ac` and `eadbe8b3` ran alternately on a 32-core virtual machine, whose host took much of its CPU in five runs of six. Four workloads ran side by side for 12 s, with objects of 64 bytes and no optimizing compiler:
`swarm` by [the recipe for eight cores](../../rigs/bench/README.md#showing-contention), the same with `--serial`, `peak-b` with 80 workstations, and `spiral` with 60. Every run that ended passed its checks.
Each cell is the updates' p99 in ms, and the plan's changes a second.

| | seconds that the cores waited for the host | `swarm` | serial | `peak-b` | `spiral` |
|---|---|---|---|---|---|
| Before | 811 | Did not end | Did not end | Did not end | 1,028; 40 |
| After | 640 | 18,743; 17 | 20,185; 14 | 259; 28 | 299; 46 |
| Before | 592 | 16,646; 23 | 19,661; 19 | 203; 46 | 216; 53 |
| After | 504 | 11,141; 29 | 14,746; 24 | 381; 32 | 461; 50 |
| Before | 215 | 7,176; 54 | 11,076; 37 | 62; 51 | 126; 52 |
| After | 21 | 168; 52 | 733; 49 | 10; 52 | 61; 52 |

In the one quiet run `swarm` had no backlog. The serial run kept up, and a change of the plan took 20 ms. The recipe had earlier given a p99 of about 2 s.
**On a starved host, `peak-b` and `spiral` look worse after than before.** That is not explained. `SixServers` with long and uneven delays does not show it: the plan got 45 to 48 changes a second, and 42 to 48 with about the old rules.
`tool`, `storm` and `silent` were not run.

On seed 2, which was not run before the change, `SixServers` had not cleared its backlog 1.5 s after an overload. On seed 1 it had.

## What failed, and wrong guesses

- **Readers that wait for a writer which holds,** and not only for its commit: one more condition in `Reservation.goesBeside`. The plan gained about 1 ms, and its readers lost 2 to 4. Not kept.
- **Sending no loser back.** A writer of the plan with a stale cache loses once before it knows that the plan is hot. It then stood in the way of the deferring writers, which `DeferredValuesTest` showed.
- **One threshold for reserving and for splitting.** A table's crowded leaves were split later. On twelve seeds of `TableWritersTest`'s crowd the mean share of lost attempts rose from 7.3 to 8.4%, and the worst from 8.4 to 13.7. With a threshold of their own they are 7.0 and 9.9.
- **Removing the refresh was expected to save a whole round trip.** About half of it was hidden behind the readers.

## What is left

- The slowest updates read both the plan and a busy page. They wait for the plan in each of about twelve attempts, which is two fifths of their time.
- Five sixths of a serial change are its commit, which waits for the slowest reader. Its acknowledgement cannot come sooner: a read that began after it would have to see the change, and those readers would lose. Only a shorter commit for the readers would help. The simulated p99 with its queue is still 350 to 450 ms.
- Putting retries in the log was not tried.
- There is more code than before, not less.

## Two suspicions, checked

`164dc9f8` ran three times alternately with races and with about the old rules (`QUICK_UPDATE_CHANGES` 0.05, `RACE_LOSSES` 0), on a 32-core virtual machine. In the starved rows, all processes shared four cores with six spinning ones.

| | without races | with |
|---|---|---|
| Starved `peak-b` at 3 ms: the plan's changes a second, and the bare round trip | 57 at 4.1; 34 at 7.3; 28 at 9.5 | 38 at 7.0; 32 at 9.2; 29 at 10.3 |
| Starved `spiral` at 3 ms | 39 at 5.3; 22 at 13.5; 24 at 10.9 | 22 at 13.6; 21 at 14.5; 22 at 13.7 |
| Starved `peak-b` with no delay | 58; 13; 13 | 15; 23; 22 |
| Light `crowd` with no delay: the plan's p50/p99 | 4.8/13; 4.3/11; 4.3/14 | 4.9/26; 4.5/12; 4.5/23 |
| Light `crowd` at 3 ms | 21/69; 19/62; 19/66 | 20/146; 19/57; 19/64 |

The first run without races met less starvation, probably since it began late and the spinning ended first. Otherwise the plan's rate follows the round trip, and **races do not starve it.**
In a light `crowd` the medians are level. Its p99 was 1.6 to 2.1 times as long in three runs of six, so that suspicion is not cleared.
