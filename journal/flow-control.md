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
| The small `StageWindow` | No test that we ran fails, but none of them narrows one replica's link, which is what it is for | Kept until one does |
| `Admission` | `peak-b` with 3,000 in flight: 1,859 a second against 2,364, and the deck plan's p99 131 ms against 93. One noisy run each | Kept |
| The window of bulk reads | 12 clients that read 8 objects of 16 MiB each: 15 s and 5 elections, against 5.5 s and none. Other load rose between the two runs | Kept |

The caps and the `CommitWindow` were switched off together. `Admission` sat at its floor on separate machines with half of the CPU idle, so the floor now grows with the cores. That change has not been
measured there, and its signal still cannot tell a busy network from a busy CPU.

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

The last row is a real collapse. Its builds also fetch scattered objects without their pages, and read ahead. A read of 64 objects made 16 fetches, against 5 before. We think that running reads
evict each other's objects, which are then fetched one at a time, but we have not confirmed that, nor ruled out the credits. The 14% run also read from all clients' counters, where the other two read their own.

## What remains

- One object is one piece, and one answer one frame, so 16 MiB still crosses a thread in one go. A commit of 100,000 objects is validated, fed and applied in one step each.
- So small updates still pass 100 ms beside bulk loads. Beside the 12 clients above, on 1 GB heaps and a crowded machine, one took 2 s, and the readers reconnected 16 times.
- A client's own small calls wait behind its large one on the wire.
- A checkpoint that starts while a whole bulk commit waits for its decision logs it again as one record.
