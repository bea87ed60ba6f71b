# Where the server's time goes

Unless a line says otherwise, figures are single runs on an otherwise idle 32-vCPU virtual machine whose host had other tenants, with 400
workstations. Runs of one build differed by 10% or more, so only the large steps mean much. The final figures are in
`docs/performance.md`.

## The profile is flat, and mostly wake-ups

On this machine a loopback round trip between two processes costs 33 µs of CPU on one side, and an fsync 75 to 190 µs. A `peak-a` profile
at 13,000 transactions a second (shared machine):

| | share |
|---|---|
| sending, most of it the kernel waking the receiver | 21% |
| the log's thread | 17% |
| receiving, polling and sleeping | about 15% |
| page reads from RocksDB (2% of transactions) | 7% |
| checkpoints | 6% |
| encoding and decoding | 8% |
| validation, ordering, the feed, interest | under 10% |

So the cost is a fixed part for each turn of the loop and each fsync, and a part for each request. The logic hardly matters. We had
expected validation and invalidation to lead.

## Pacing

A node's loop and its log each leave a least interval between turns under load, with a burst allowance so that a lone commit is not held.

| turn / sync interval | `peak-a` offered | server cores | per core-second | read p50 | hot write p50 |
|---|---|---|---|---|---|
| 400 / 1,000 µs | 30,000 | 2.42 | 12,421 | 3.1 ms | 10 ms |
| 800 / 2,000 µs | 30,000 | 2.04 | 14,743 | 4.3 ms | 32 ms |
| 400 / 1,000 µs, later build | 26,000 | 2.39 | 10,899 | 2.6 ms | 11 ms |
| 500 / 2,000 µs, quorum reads 900 µs apart | 26,000 | 2.25 | 11,551 | 3.0 ms | 15 ms |

Both runs at 30,000 missed the latency limits, because the workstations had used up their cores. Slower paces are cheaper, but a
commit crosses about ten turns, and the deck plan's changes go one after another at 50 a second. We guessed that the 50 ms limit on
updates left room for a 2 to 4 ms pace. It does not: the hot object's queue decides. A third pace, on the sequencer's proposals, only added
latency and went in `64d7f15`.

## The collector

ZGC's heap is shared memory, which gets no huge pages on a stock kernel. At 30,000 a second it used 3.10 cores against 2.42 for G1 with huge
pages (the ZGC run, `3676696`, was also the first on its machine, which flatters G1). G1 pauses a node for 4 to 10 ms every few seconds.

## The workstations set the ceiling

A `peak-a` transaction reads about 1,100 objects of 400 bytes from a cache far larger than the processor's, and costs its workstation about
650 µs. So 28 cores offer at most some 30,000 transactions a second, and the servers' fixed costs are spread over no more than that.

- Packing changes in place (`c9ddaa9`) removed two dependent cache misses for a changed object, which were 10 to 16% of a worker's profile.
  The gain in CPU per transaction was within the noise (660 µs before, 634 to 674 after).
- Touching a whole page on its third read, so that the misses overlap, made it worse: 690 against 674 µs on `peak-a`, and 1,131 against
  1,079 on `peak-b`. It is `9f2ab36`.

## The tail of `peak-b` is a convoy

A fifth of the transactions read the deck plan, and about a fifth of those lose to one of its changes. When every loser reserved, some
reader always held the plan, its writers waited, and a 200 ms stall took seconds to clear.

| a short body reserves | at 11,000 a second: update p99 | hot write p50 | hot write p99 |
|---|---|---|---|
| after its second loss | 1,499 ms | 489 ms | 2,933 ms |
| after its third loss (kept, `706369e`) | 76 ms | 18 ms | 313 ms |

The second row also counts a body as short up to 10 ms instead of 4; 8 was kept. Once a queue had formed, scanning every waiting turn
after each release took 10% of server time. A waiting turn is now looked at only when its blocker ends.

That did not cure it: see [overload.md](../decisions/overload.md) for the backlogs that never ended, and the next section for the rest.

When a follower was killed under `peak-b` at 2,600 a second (shared machine), the deck plan's writers waited 983 ms. A commit that was lost
with its gateway kept its turn until the lease ran out. The sequencer now ends a node's reservations when its link breaks, and the same
fault cost 294 ms. One run each.

## A shorter turn at the hot object

With the loop two thirds busy, a writer held the deck plan for about 10 ms, so its 50 changes a second used half of its time and the short readers'
reservations most of the rest. Two changes (`e4a69be`), at 9,000 a second with 700 workstations:

- A grant waited, like any verdict, for everything before it in the log. Under load that is always a durable round, spent *holding* the turn. It now
  waits only for the last change to its own objects. So does a conflict.
- Short readers give way to the writers. We had tried that before (`72dfd2d`) and seen nothing, because stalls drowned it.

| each second's p99, median over the seconds without a stall | updates | deck plan |
|---|---|---|
| before | about 47 ms | about 55 ms |
| after | about 29 ms | about 26 ms |

## Lazy, unless someone waits

Only the hot object's queue had forbidden a slower pace. So the pace is now relaxed, and the sequencer hurries the nodes on a commit's path for 4 ms
when one turn holds up another. That happens 15 to 40 times a second. Settings were switched every 5 s within one run, twice each, since separate runs
differ by more than the effect. Cores are those of the three loops and the three logs.

| turn / fsync interval, µs (hurried) | `peak-a` at 18,000: loops, logs | read p99 of the better seconds | `peak-b` at 9,000: loops, logs | deck plan p99 |
|---|---|---|---|---|
| 400 / 1,000 | 1.55, 0.44 | 8 to 9 ms | 1.80, 0.40 | 15 to 28 ms |
| 400 (200) / 3,000 (500) | 1.47, 0.27 | 7 to 9 ms | 1.78, 0.32 | 14 to 43 ms |
| 400 / 3,000, never hurried | | | 1.80, 0.29 | 23 to 61 ms |
| 800 (200) / 3,000 (500) | 1.38, 0.28 | 10 to 12 ms | | |
| 1,200 (200) / 4,000 (500) | 1.30, 0.26 | 11 to 16 ms | | |

We then kept 500 (250) / 3,000 (500). We had expected the loop's pace to be worth twice as much. Most of the loop's cost is for each request, and
the largest part of that is the kernel waking the client.

## The pace again, and io_uring

With [fewer quorum reads](../decisions/refreshes.md) we tried for the aim of 3 ms at p99. On one machine, in 4 s slots, 250 µs turns gave 2.3 to 2.6 ms in quiet seconds
against 3.7, and seemed to cost a twelfth more CPU. We adopted that (`46e6e43`), and the figure was wrong: the host's other tenants moved the CPU by 40% within a run.
So the settings were switched every 2 s, six times each, on several 8-core machines at once. Cores of the three loops and logs, as means:

| turn / fsync interval, µs | 250 / 2,000 | 350 / 2,000 | 500 / 2,000 | 500 / 3,000 | 800 / 3,000 |
|---|---|---|---|---|---|
| `peak-a` at 13,000, six machines | 0.99 | 0.92 | 0.84 | 0.81 | 0.76 |
| `peak-b` at 9,000, two machines | 1.03 | 0.98 | 0.92 | 0.95 | 0.91 |

Four more `peak-b` machines gave no result; their caches probably did not fit. With 3,000 workstations 250 µs still missed the aim (3.8 ms), so the turn
went back to 500 (`ec8346f`). The fsyncs stay at 2,000, which costs little and took the update p99 from 18 to 13 ms.

A pace that follows the thread's load (`2601569`) was meant for lightly loaded nodes of a large cluster. On 12 servers it changed no percentile, and cost 8% in CPU.

Netty's io_uring transport with buffer rings (`ec0e37b`) did 18,869 per core against epoll's 19,886, in one run each, and the node's thread had the same share of the profile.
It saves entering the kernel, and the cost is inside: a quarter of all server CPU in `peak-a` is delivering an answer over loopback and waking its receiver.

## The compiler was a fifth of a short run

Twenty seconds into a run, the C2 compiler still took 16 to 21% of the servers' CPU, and 29 to 34% on `drift` and `aged`. Many paths run only a few hundred times a second, so they
reach the compiler's thresholds late, and each recompilation of the event loop takes in all that it inlines. A restarted node pays the same just when it has to catch up.

Separate runs differed by more than the effect. So two clusters ran at once on the same cores, one for each setting, at 4,000 updates a second each. Transactions per server core after a warm-up of 20 s:

| setting | with it | without, in the same run |
|---|---|---|
| less inlining | 2,246 | 1,964 |
| thresholds at a fifth | 2,257 | 1,901 |
| C1 alone | 1,893 | 1,882 |
| compact object headers | 1,994 | 2,107 |
| **less inlining and thresholds at 0.3**, over 110 s | 2,367 | 2,340 |

With the last, the compiler was quiet after 20 s instead of 50, and the loops then cost the same within 5%. So this shortens the warm-up and does nothing for a node that has run for minutes.
We had expected warm code to be much quicker than code with profiling in it. It is not, because the loops wait for memory: the workstations stream through the shared cache, and a line that was last touched
60 ms ago costs about 140 ns.

## Why four times PostgreSQL is out of reach here

`peak-a` at 16,000 a second, by share of all server CPU:

| | % |
|---|---|
| sending answers, in the kernel. Two fifths of it wakes the receiver | 20 |
| receiving and polling, in the kernel | 7 |
| sending to other nodes | 4 |
| sleeping, and waking the log's thread | 7 |
| the log's thread, at 215 µs an fsync | 12 |
| checkpoints and history | 5 |
| all Java code of the loops, where no method has 1.5% | 34 |
| the compiler and the rest | 11 |

The goal needs a third less. We looked for a design that has it, and found none:

- **Longer batches.** Switched every 3 s within one run at 19,000 a second, four times each, the loops and logs took these cores. So the cost is for each request, and we kept the latency.

  | batch / fsync interval, µs | 300 / 4,400 | 550 / 2,200 | 550 / 4,400 | 800 / 4,400 | 1,100 / 4,400 |
  |---|---|---|---|---|---|
  | cores | 1.85 | 1.75 | 1.66 | 1.68 | 1.63 |

- **No waits at all.** One saturated node, with small transactions and 120 in each batch, did 24,510 per core. That is the ceiling for three replicas too.
- **Fewer requests.** Promise 4 needs 1.2 for each transaction, and there are 1.3.

All of a thread's sockets now read into one buffer, and the log's batches are encoded in a buffer that is kept. The profile had put those at about 3% and 1%; neither was measured alone.

## The read tail against the release

In the [final rounds](figures-before-0.5.0.md#against-the-peers), `peak-a` missed its read limit every time and the release never, and the workstations used three to four more cores. One more pair of that run, on another
machine and with the workers' collections logged:

| | per server core | workstation µs | read p99 | in each second |
|---|---|---|---|---|
| `4009caa` | 13,124 | 519 | 9.9 | 22, 7.9, 7.7, 5.4, 7.2, 16, 5.4, 7.4, 5.6, 4.9 |
| `2506db9` | 12,128 | 488 | 6.2 | 6.9, 5.6, 7.4, 5.6, 5.1, 5.9, 7.4, 5.4, 5.1, 11 |

The usual seconds are alike, and a few bad ones make the difference. Each worker holds 8 GB of caches, and Shenandoah ran cycles for one to four seconds around the measured ten, somewhat longer with the new client.
Four workers that collect at once would be the extra cores. We did not match the bad seconds to the cycles, so this is a guess, and the backlog in one round is unexplained.
A transaction allocates about 11 KB in its worker, of which a tenth is the trail that reading ahead keeps.

## Not tried

Letting one replica of three sync lazily, connections between nodes that carry both directions, and writing a checkpoint's table and history in one pass.
From the profile, each is worth 2 to 3%.
