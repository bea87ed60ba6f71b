# Changes go first, for a while

**This holds.** It continues [deferred numbers](deferred-numbers.md), and takes up an idea that [two](quick-updates-race.md) [earlier](workstations-that-lag.md) entries had dropped.

## The problem

At the peak of `peak-a` on six servers a change of the deck plan took 38 to 46 ms, and two serial writers need under 40. On calm hosts the same build took 18.7, so the cost is a number of hops, which robbed hosts stretch.
A trace at the leader split those 18.7 ms:

| the client's hop | waiting for the grant | the turn | waiting for readers | the log |
|---|---|---|---|---|
| 2.5 | 0.9 | 4.0 | 7.3 | 3.6 |

A reader held the plan for 10.0 ms, of which only 2.7 were its workstation's. The rest were three hops between nodes and the fsync of its staged writes.

## The floor

With a round trip R and an fsync F:

- **A change takes 3R + F** with no readers: its reservation, its commit and the log. Simulated at a median of 3 ms, that is 14.6 ms.
- **Changes follow one another at 2R + F.** The next writer may see a value only once it is durable. With full gateways as voters that took 23.4 ms on six servers, so the plan got 41 changes a second, whatever the readers did. On starved hosts, with a bare round trip of 4.3/55 ms, two serial writers got 21 a second before these rules and 20 after.
- **A reader holds for 2.5R + F,** and a change waits for the slowest. It cannot be acknowledged sooner. A read that began after the acknowledgement would see the change without those readers' writes, and so they would have to lose.

So only the third part can be moved, by choosing when readers are granted.

## The rules

1. **A reader that would outlast a writer's turn waits for it.** The holders then drain during the turn, and not after it.
2. **A reader is granted only once the last change is durable.** Its grant could not leave before. But its time limit used to run, and a change that came meanwhile waited for all of the log's round and the readers' hold.
3. **Long readers wait for a serial writer that is behind** (`ReturningWriters`). The sign is that it has twice asked again right after its answer. Otherwise it gets one change for each group of readers.
4. **A reader yields for twice its own length at most.** Once one goes, all that wait go with it.
5. **A writer's limit is at least 2.25 usual holds, and grows with each retry.** After a restart of all nodes an overloaded leader needed about 120 ms for a turn, and the clients had asked for 100 to 160. Nearly half of the traced turns were cut, in runs during which nothing committed. Only direct tests show this rule's gain.

An editing session also leaves the wait for its reservation out of its own pace. Longer waits would otherwise have made it ask for longer holds, or stop reserving.

## In the simulation

[A trial program](changes-go-first-trial.diff) has six real nodes, uneven round trips of 3 ms, 50 changes and 400 updating readers a second, and no cost for CPU. A cell is two or three seeds of 10 to 20 s, and differences under 1 ms are noise.
"A change" is the mean without the writer's own queue. Times are in ms.

| | two serial writers: a change, p99 | readers: mean, p99 | 16 writers: a change | readers |
|---|---|---|---|---|
| No readers | 14.6, 70 | | | |
| Before | 26.2, 184 | 32.8, 78 | 30.2 | 32.7, 75 |
| Rule 1, for two turns | 22.7, 133 | 33.6, 79 | | |
| Rules 1 and 2, for three turns | 21.9, 124 | 34.8, 83 | 23.9 | 36.0, 84 |
| The same, for six | 21.3, 116 | 34.4, 84 | 22.5 | 36.3, 98 |
| Rules 1, 2 and 4, for one length | 22.9, 177 | 34.6, 86 | 25.8 | 33.5, 80 |
| **For two lengths** | **22.0, 139** | **34.5, 87** | **23.0** | **34.5, 80** |

| two serial writers: changes a second, a change, the readers' mean | before | rules 1, 2 and 4 | with rule 3 |
|---|---|---|---|
| Readers compute for 15 ms | | 50, 38.2, 64 | 49, 31.1, 76 |
| For 30 ms | | 36, 55.6, 87 | 52, 34.7, 113 |
| For 22 ms, and a seventh lose to neighbours | 39, 51.2, 83 | 40, 49.7, 86 | 49, 33.4, 114 |

**Long readers pay about 30 ms while a serial writer is behind.** With 2,000 readers a second at 4.5 ms and 16 writers, all the rules took a change from 53 to 43 ms, and a reader from 59 to 62.

## On real processes

Five nodes and 100 workstations on eight cores of a quiet machine, with `--round-trip-ms 3 --jitter`, small objects and no optimizing compiler. Both builds ran three times alternately, for 22 s, and every answer was right.
`peak-a` and `drift` offered 1,000 transactions a second with `--update-share 0.5 --plan-share 0.8`, which gives the plan the readers of the full size. Rule 3 then held back only readers that write nothing reserved.

| | a change: before | after | the plan's p99: before | after | p99 of updates that read it: before | after |
|---|---|---|---|---|---|---|
| `peak-a` | 32.3, 31.0, 29.5 | 22.9, 23.8, 24.2 | 81, 80, 67 | 63, 68, 68 | 87, 81, 81 | 83, 92, 92 |
| `peak-a`, serial | 27.3, 26.2, 25.5 | 21.2, 21.3, 21.4 | 230, 161, 154 | 123, 113, 113 | 145, 123, 108 | 125, 139, 128 |
| `drift`, serial | 34.6, 32.2, 31.0 | 26.4, 27.5, 27.0 | 1,647, 672, 434 | 209, 212, 377 | 1,384, 240, 246 | 254, 268, 261 |
| `crowd` | 27.6, 28.7, 29.8 | 22.3, 25.2, 24.1 | 67, 63, 87 | 67, 93, 76 | 83, 89, 87 | 86, 108, 92 |
| `swarm`, serial | 20.3, 20.5, 21.4 | 18.0, 19.8, 19.6 | 108, 129, 139 | 133, 128, 128 | 487, 485, 627 | 492, 606, 721 |
| `spiral`, serial | 45.2, 45.2, 46.0 | 39.8, 41.2, 41.0 | 4,080, 3,949, 4,293 | 1,819, 2,441, 2,310 | 225, 219, 239 | 453, 586, 537 |

Attempts and the servers' CPU were level. **The readers' p99 is about a tenth longer.** `spiral` with `--compute-ms 200` was overloaded alike in both builds, and `tool` did not end in time.

The final rules then ran in the same way for 18 s, against the same tree without them. The host starved the first run without them, where three workloads did not end, and a little the first two with them.

| | a change: before | after | the plan's p99: before | after | p99 of updates that read it: before | after |
|---|---|---|---|---|---|---|
| `peak-b`, 1,200 a second, `--plan-share 0.8` | 37.0, 30.2, 30.6 | 25.0, 26.4, 24.5 | 97, 72, 66 | 70, 82, 68 | 93, 75, 76 | 83, 86, 81 |
| The same, serial | 27.3, 27.6 | 24.6, 25.7, 23.2 | 202, 268 | 204, 223, 171 | 200, 230 | **436, 541,** 242 |
| `spiral`, 200 a second | 49.4, 39.7, 42.4 | 34.1, 32.7, 33.7 | 130, 84, 136 | 86, 87, 93 | 212, 156, 165 | 185, 175, 176 |
| The same, serial | 44.8, 45.4 | 36.7, 39.0, 31.8 | 3,277, 3,457 | 1,221, 1,319, 598 | 214, 235 | **856, 737, 803** |
| `--compute-ms 200`, 30 a second | 68.0, 60.4, 61.3 | 60.5, 61.2, 62.2 | 270, 254, 266 | 255, 264, 251 | 3,277, 2,523, 2,703 | 2,851, 2,671, 2,834 |
| `silent` | 45.7, 45.1 | 38.6, 38.8, 34.9 | 130, 98 | 131, 110, 91 | 193, 172 | 226, 230, 209 |
| `tool`, serial, on a tiny ship | 53.3, 48.5, 46.0 | 40.7, 42.2, 39.1 | 8,454, 6,390, 5,177 | 2,343, 2,998, 2,007 | overloaded | overloaded |

- **In serial `spiral` the plan now gets all its changes, where it got 44 a second, and the engineers' p99 is over three times as long.** We took that for the better side, since the plan's backlog grew without end.
- Serial workstations that are nearly always busy turn a few ms into a long queue. That is probably the p99 of serial `peak-b`. Its two bad runs also had a bare round trip of 3.5 to 3.6 ms, against 3.3, so the cause is not settled.
- Attempts rose by 0.02 to 0.07 in `spiral` and `silent`.
- `tool`'s 20 workstations shared too small a ship, so their saves queued for 18 s in both builds. Its plan got 47 to 50 changes a second, for 38 to 44. **`tool` at its usual size is not measured.**

On six separate servers both builds ran side by side, each with 20,000 a second of serial `peak-a`, once for 45 s. A change took 22.3 ms before and 19.0 after, and its p99 with the queue 213 and 112. Updates took 17.5/71 and 17.8/74.
With 17,000 a second of `peak-b` each, once, at a bare round trip of 8.8/46 ms, a change took 89.8 and 82.0, with a p99 of 264 and 285. A reader's grant took 23.9 and 29.6, and updates 45.8/315 and 44.8/311.

## Why reservations expire in `peak-b`

On six servers 22% of the readers' reservations ran out, and **0.7% of the plan's readers lost to it.** So nearly all of that hurts nobody:

- A reader that passes a waiting change beside a longer reader has its limit cut to 20 ms, where its median hold was 25. It counts as expired, but the longer reader protects it. The median limit of the late ones was just those 20 ms.
- `TurnLimits` leaves out the slowest 3% on purpose. In `peak-a` 3.4% ran out, and 1.4% lost.

Of the 0.28 reservations of an update, 0.20 are the plan's readers' first. Most of the rest are theirs again, after a loss on something else.

## What failed, and wrong guesses

| option | result |
|---|---|
| Each reader counts its own patience | With a nearly full chain, one impatient reader went, and the others then waited for the change that waited for it. Their wait for a grant rose from 24 to 36–45 ms. With rule 4 it is 30 |
| Rule 3 for all readers | No gain, and 2 to 11 ms more for readers. A group of short readers lasts about as long as two changes in a row, and a larger group has a slower last member |
| Rule 3 only for readers that write nothing reserved | One retry among them held the plan for a whole group, which the others missed. A change took 46.4 ms, against 33.4 with all |
| Leaving out the slowest 10% of readers | Under 1 ms, for two to three times the losses |
| Sending a reader's staged writes at once, or hurrying the number's entry | Nothing |
| Acknowledging without the replicas' copies of the entry | Nothing, with five voters among six nodes. Not measured on more |
| A writer that has been hot stays so for its retries | Nothing, beside starved writers |
| Judging a late reader against its group, and not by the clock | Not built. A pause of the leader made 900 expire on six servers, and the next second was normal |

The earlier trials of rule 1 gained 1 to 2 ms, and cost readers as much. They had neither rule 2 nor rule 4.

## What is left

- **When the log's round and a turn together take over 20 ms, the plan falls behind,** with any number of writers, while other updates only slow down. No order of reservations helps. It takes a value shown before it is durable, against the promise on what a discarded run sees, or changes that the server applies.
- A robbed gateway's readers set the length of every group. Those that count as slow waited 440 to 670 ms on average for their rounds.
- Staging is over a third of a reader's hold. Its writes in the log would save that, but `peak-a`'s would be four times the budget for kept writes.
