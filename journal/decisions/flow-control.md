# One flow control

## The problem

Nine throttles each bounded something in its own unit: frames, decoded calls, pages, commits, staged bytes. Most acted after the bytes had moved, by refusing a request or
dropping a connection. So the sender sent the same bytes again, and the overload fed itself. Nothing bounded a read of one large object, which counted as one page.

We ran each load against three real nodes with TLS and 2 GB heaps, beside four clients that each commit a small update every 10 ms. Single runs on one 32-core
machine that other work kept busy, so trust the counts more than the times.

| load | before (`dab77c7`) | with credits (`f027910`) |
|---|---|---|
| 8 clients commit 64 MiB each, for 8 s | 12.9 GB sent to commit 0.8; two gave up; 4 elections | 1.28 GB sent to commit 1.22; none gave up; no election |
| the small updates' p99, and the worst | 3.7 s, 21 s | 102 ms, 212 ms |
| 3 clients commit 100,000 objects at a time | 457 MB in 8.6 s; 2 elections | 686 MB in 9.1 s; no election |
| the small updates' p99, and the worst | 402 ms, 2.9 s | 201 ms, 384 ms |
| 8 threads of a client read 16 MiB each | 1.5 s; 5 reconnects; nodes sent 368 MB | 0.28 s; none; 128 MB |
| 64 threads read 4 MiB each | 1.1 s; 10 reconnects; 400 MB | 0.50 s; none; 256 MB |
| 250 kB read or written at 320 kbit/s | both failed, after 7 and 8 reconnects | 6.4 s each; no reconnect |

The reads never failed outright for us, as they were reported to. On this machine they only reconnected and were fetched up to three times.

## Choices

We did not build the alternatives below, so they have reasons and no figures.

**Two budgets, not one with a reserve.** With a reserve, a stream of small claims can starve a large one, and a large one at the head of the queue stops the small. Separate budgets need no rule for either.

**The client asks before a bulk commit.** The node used to stop reading the socket. That held up the heartbeats behind the commit, and the client took the silence for a dead node and sent everything again. Asking costs a round trip, which only commits over 128 KiB pay.

**A read finds its size by failing.** The gateway knows version numbers and no lengths. Lengths in the feed would cost every commit. So a replica answers a read that has too little credit with the size alone, and a large object is looked up twice.

**Replicas grant in the order of their numbers.** Two commits that each hold one node's credit would otherwise wait for each other. The sequencer could grant for all in one round trip, but it does not know how far each node's checkpoint has come.

**Pieces.** Credit alone would leave a 64 MiB record in the log ahead of every small commit's fsync.

## Wrong guesses

- Reads first had two queues, for memory and then for the window at the shards. A unit test showed that a modest session then waited behind everything that had got through the first. There is now one queue, which grants while the window has room.
- A granted commit was first allowed to exceed the bound on staged writes. The test of that bound caught it. The overdraft now covers only what waits for a checkpoint.
- The client counted progress in frames over 256 KB. Lowering that would not have been enough: TLS hands over whole records of 16 KB, and an upload vanishes into the kernel's buffer at once. So bytes are counted beneath TLS, and the node reports what it receives.

## Each mechanism switched off

| mechanism | without it | now |
|---|---|---|
| `FrameBudget`, `CallBudget` | | Replaced by credit for calls |
| `ReadQueue` and its pace, the replicas' page caps | | Replaced by credit for answers and for reading |
| The bulk `StageWindow`, the commits' byte caps | | Replaced by credit for staging |
| The gateway's caps on commits in all, by shard and by session | The guard, scenario, containment and limit tests pass, and the overload run is no worse | Deleted |
| The client's `CommitWindow` | The same | Deleted |
| The client's `ConcurrencyLimiter` | At 60,000 updates offered: 15,139 conflicts against 139, twice the client's CPU, and a third more of the servers' for each commit | Kept |
| The bounds on clients' unread answers | `ClientConnectionsTest` fails. Pushes and answers other than fetches need no credit, so nothing else bounds them | Kept, as the last resort |
| The small `StageWindow` | Simulated, with 15 MB/s of writes and a replica behind a link of 12: its feed falls 2 s behind in 10 s and goes on falling, against a steady 0.35 s. Behind a link of 4, 7.3 s against 1 s. `BulkTest` now holds that | Kept |
| The window of bulk reads | 12 clients that read 8 objects of 16 MiB each: 15 s and 5 elections, against 5.5 s and none. Other load rose between the two runs | Kept |

The caps and the `CommitWindow` were switched off together.

The parts of [admission](admission.md) were switched off in its simulation: 1,600 workstations offer 33,000 updates a second, and an event costs any thread 40 µs. With everything on, 13,536 are carried and the deck plan
changes 43 times a second. Single seeds, so under 5% is noise.

| mechanism | without it | now |
|---|---|---|
| The gateway's limit | 5,741, the plan 3, and a change of leader | Kept |
| Telling clients to ask first | 7,425, and the plan 5 | Kept |
| Sessions taking turns | 12,418, at 1.26 attempts against 1.13 | Kept |
| A queue of their own for a hot object's writers | 13,806, and the plan 34. In a later run 39 against 47 | Kept |
| Holding reads | With 90,000 reads offered: 39,191 against 29,854, but the plan does 16 to 30 against 34 to 68, and waits over 1 s | Kept |
| The client's fewer updates at once | No worse here. But with 600 workstations and no gateway's limit, 13,000 offered carried 11,054 against 12,758 for one at a time | Kept, for a nearly full cluster |
| A retry asking first, if its update had not | 13,522 | Deleted |
| An update keeping its place after a conflict | 12,700. With the row above also off, in a later run, 14,564 against 13,506 | Deleted |
| Permits, their expiry, the queue of commits, the bounds on running and waiting updates, the floor by cores | Replaced by that design | Deleted |
| The pace of quorum reads | No change on three nodes | Kept, for [24](refreshes.md) |
| Asking first after stale starts fail | The same run exactly: it never acts here | Kept. No run covered a client whose every start is stale |

Bounds on memory, such as the backlogs of the log and of links, were not switched off. Neither was the batching rule, since the model has no cost for a wake-up.

## Goodput

`keelson torture overload`, with three nodes on three cores that other work also used. The machine's load average was 20 to 95 and changed within runs, which is how a figure can pass 100%.
These runs neither show nor rule out the aim of 90%.

| offered | build | capacity a second | served at three times that | the backlog at 85% cleared in |
|---|---|---|---|---|
| updates | before credits | 27,668 | 65% | not within 15 s |
| updates | with credits | 19,603 and 8,140 | 103% and 198% | 6 s and 2 s |
| reads, 8 MB caches | with credits | 25,776 | 80% | 6 s |
| reads, 256 KB caches | before credits | 14,099 | 91% | 4 s |
| reads, 256 KB caches | with credits | 6,662 and 1,566 | 60% and 14% | not within 15 s, and 9 s |

Capacity is the best three seconds of a climb, so it flatters. The servers' CPU for each update is steadier: before credits it was 133 µs at 20,000 offered and 112 at 60,000.

The last row is a real collapse, which we put down to running reads that evict each other's objects. A later count does not show that: on a 256 KB cache, a read made 7.0 requests alone, and 5.7 among 64 or 1,000 threads.
We have not repeated the run itself.

## Small updates beside bulk

Credits left the small updates' p99 above 100 ms. A sampler on the node's thread showed where its long steps went, on a virtual machine where touching a new megabyte took about 4 ms:

| step | its CPU | change |
|---|---|---|
| Growing the buffer for a commit's frame | 90 to 250 ms, several times a commit | The client sends the commit in pieces |
| Decoding that frame | about 180 ms | The same |
| Applying the commit, mostly in making arrays for it | 110 to 360 ms | 1 MiB a step, and only into arrays that another thread has made |
| Checking and cutting 100,000 writes, and following their decision | 30 to 60 ms each | None |

A checkpoint also logged a staged commit again, ahead of small commits. It now waits for a gap between them. We changed that from reading the code, and did not time it alone.

Three nodes with TLS and 2 GB heaps, and six clients that each update every 10 ms. The machine's load was 40 to 65 on 32 cores, so the long steps took about twice their CPU. Single runs, under the sampler:

| beside | p99 and worst before, in ms | after | MB sent to commit, before | after |
|---|---|---|---|---|
| 8 clients, 64 objects of 1 MiB | 321, 1,781, with elections | 183, 395 | 1,024 for 512 | 576 for 576 |
| 8 clients, 4 objects of 16 MiB | 154, 422 | 100, 236 | 640 for 512 | 576 for 576 |
| 3 clients, 100,000 objects, just after a start | 207, 681 | 132, 270 | 195 for 114 | 117 for 114 |
| the same, warm | 172, 364 | 63, 148 | 156 for 152 | 156 for 152 |

The longest step fell from 360 ms of CPU to 54. `keelson bench features bulk` repeats this load. One run of it on quieter cores gave a p99 of 99.5 ms beside 64 MiB commits and 140 ms beside 100,000 objects,
against 13 and 34 ms alone. So the aim of 100 ms is just met for the one and missed for the other.

The other design was to touch the whole heap at the start (`-XX:+AlwaysPreTouch`) and change nothing else. On a still busier machine that gave 75 and 155 ms for the 16 MiB objects, and 104 and 271 ms for 100,000 objects; the run with 1 MiB objects was void.
So it helps about as much. But a node's heap is half of the machine's memory, and every start would wait for that.

## What remains

- One object is one piece, and one answer one frame, so 16 MiB still crosses a thread in one go. A commit of 100,000 objects is checked, validated and fed in one step each.
- So on a crowded machine small updates still pass 100 ms beside bulk loads, most of all while the heap is first being touched. Beside the 12 reading clients above, on 1 GB heaps, one took 2 s.
- A client's own small calls wait behind its large one on the wire.
- A checkpoint that has waited 3 s for a gap logs a bulk commit again as one record.
