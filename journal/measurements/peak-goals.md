# The goals for the peak

What 0.5.0 reaches, and why it misses. Figures are from `e3c8f434`'s changes, on virtual machines of 32 AMD EPYC vCPUs. Threads' CPU is from `/proc`, and methods' from a profiler. Every run's answers were right.

## On one machine

| | goal | 0.5.0 | |
|---|---|---|---|
| The leader's busiest thread, for a decision | 5 µs, from 18 | 15 µs for the sequencer, and 14 to 17 for a node's core | **missed** |
| Server CPU of `peak-a`, against the floor's | 1.2 times | 2.1 to 2.4 times: 114 to 129 µs against 53 | **missed** |
| `peak-a` per core, against Valkey | twice | 7,700 to 8,700, against [8,100 to 8,600](cpu-of-a-read.md#the-gain-cost-the-limit) | **missed** |
| Server CPU of `peak-b`, against the floor's | 1.3 times | 3.1 times: 309 µs against 98 | **missed** |
| A workstation's CPU in `peak-a` | a peer's | 583 to 588 µs, and 659 on a busy host, against Valkey's 565 to 632 | level |

Valkey was not run again, so its figures are from another machine. At 5,200 a second its workstations [were ahead](cpu-of-a-read.md#what-was-kept), with 536 µs against 734. The floor of `peak-a` has itself been lowered since the goal was set.
Of `peak-a`'s three runs, only that with 129 µs ran beside the floor, and its host was busy.

### The leader

One run of [the command with every runner on its own thread](../decisions/a-leader-that-only-orders.md#figures), which carried 20,000 updates a second within the limits.
Every node's core took 14 to 17 µs, leader or not, so that is the cost of following the feed and being a replica. The sequencer's 15 µs are no better than in that entry, whose profile found waking, reservations and encoding, and only 6% in probing the read sets.

### The servers

    ./keelson bench --workstations 600 --rate 20000 --server-heap-mb 6144 --floor
    ./keelson bench --workload peak-b --workstations 600 --rate 12000 --floor

One run each, after 10 s of warm-up. `peak-a` had the profiler.

| µs a transaction | `peak-a` | `peak-b` |
|---|---|---|
| The agents' threads | 77 | 181 |
| of which sending, for 1.33 and 1.93 writes to sockets | 31 | |
| of which receiving, polling and sleeping | 12 | |
| The write-ahead logs | 16 | 23 |
| Checkpoints, the history and reads of the disk | 9 | 61 |
| The compilers | 14 | 25 |
| All, with the collector and the rest | 121 | 309 |

- **In `peak-a`, sockets, sleeping and the logs take 59 µs, which is the whole floor.** The goal leaves about 5 µs for all else. The agents' own work is 34, in which no method has 2.
- **In `peak-b`, the store alone costs three fifths of the floor,** which has none. In a profile of six nodes, sending was 17% and polling 8%. No method of the agents' own logic had 3%.
- **The compilers are a tenth of both.** In `peak-a` they fall to [4 µs after 38 s](cpu-of-a-read.md#what-was-not-kept).

Longer batches, one beat for the cluster and less inlining [gained little or nothing](ordinary-load.md#tried-and-not-kept).

### A workstation

[Two thirds](cpu-of-a-read.md#where-it-went) are the benchmark's own threads, with the transactions' bodies. The client's reader thread, which costs a second wake-up for each answer, is a sixth.
