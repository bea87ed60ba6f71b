# A server's CPU, by thread and by stage

**The question.** `peak-a` does 1.1 times Valkey's work for each server core, and `peak-b` 1.9 times. The goals are 1.6 and 3.5. Where does a whole node's CPU go, and what could remove a third of it?

**The answer.** Nothing that was found. **Both goals are missed.** Sockets in the kernel and the log's syncs are over half of `peak-a`, and no Java method has 2%.
Two things are large, and neither is a line of code: each further thread, and the first touch of the page cache in a virtual machine. [What was changed](../decisions/fewer-cold-lines.md) gains a few percent, and part of the second.

Unless a line says otherwise, a run had three nodes on 8 of the 32 cores of an otherwise idle virtual machine (AMD EPYC), without TLS. Threads' CPU is from `/proc`, and stages are from async-profiler with the kernel's frames. Every run's answers were right.

    ./keelson bench --workload peak-a --workstations 600 --rate 24000 --server-heap-mb 6144
    ./keelson bench --workload peak-b --workstations 800 --rate 11000 --max-reads 1200 --server-heap-mb 6144

## By thread

µs a transaction, with the kernel's part in brackets. The first and third columns are single runs of 12 s after 30 s, on a calm host, with each node's agents forced onto one thread. Both held the limits, and in both one follower had the changes.
The others are of 15 s with 1,000 workstations and the usual number of reads, on a host that made the virtual CPUs wait for 76 to 88 s. There the gateways had threads of their own, and both runs missed the limits.

| | `peak-a`, 24,000 | on a busy host, 26,000 | `peak-b`, 11,000 | on a busy host, 14,000 |
|---|---|---|---|---|
| The agents | 68 (39) | 119 (64) | 140 (58) | 259 (98) |
| The log | 9 (6) | 11 (8) | 21 (14) | 20 (10) |
| Checkpoints | 3 (1) | 11 (7) | 17 (4) | 59 (39) |
| The history's directories | 0.4 | 0.5 | 10 (1) | 28 (7) |
| The compilers | 5 | 7 | 12 | 27 |
| The collector | 2 | 2 | 5 | 13 |
| All | 91 (47) | 151 (80) | 207 (79) | 408 (164) |
| The floor, just before | | 44 | | 115 |
| Requests; the nodes' sends | 1.22; 1.43 | 1.24; 1.37 | 1.42; 1.90 | 1.74; 1.80 |
| TCP segments in all | 3.1 | 3.3 | 4.5 | 5.2 |
| Turns of a loop; sleeps of any thread | 0.23; 0.42 | 0.46; 0.44 | 0.51; 0.91 | 0.78; 0.76 |
| Syncs of the log | 0.059 | 0.045 | 0.127 | 0.052 |

The runs are too short for merges. From 25 to 110 s, the compilers took 3 µs in `peak-a` and 9 in `peak-b`.

## By stage

Single profiles of 12 s on the busy host. The profiler adds a tenth, most of it to sleeping. None of these runs held the limits.

| µs a transaction | `peak-a` | with TLS | `peak-b` | `peak-b` on six nodes |
|---|---|---|---|---|
| Sending: waking the receiver | 24 | 24 | 33 | 29 |
| Sending: the rest, with loopback's delivery | 25 | 27 | 37 | 49 |
| Receiving and polling | 11 | 14 | 28 | 34 |
| Sleeping, and waking other threads | 13 | 13 | 15 | 58 |
| TLS | | 25 | | |
| Netty, frames and the loop | 13 | 15 | 30 | 47 |
| Codecs | 8 | 9 | 28 | 34 |
| The gateways' feed | 7 | 8 | 31 | 67 |
| The gateways' calls and answers | 15 | 16 | 47 | 63 |
| The core: log, feed and replicas | 9 | 10 | 32 | 46 |
| The sequencer | 2 | 3 | 19 | 11 |
| Ticks | 3 | 4 | 10 | 11 |
| The log's thread | 14 | 14 | 23 | 48 |
| The store and the history | 10 | 8 | 56 | 38 |
| Compilers, collector and the rest | 14 | 23 | 69 | 54 |

- **A miss of the cache costs 300 ns** on such machines, by a pointer chase over 1 GB, and 500 without huge pages. One node's thread ran 787 compiled methods in 15 s, and the busiest had 1.2%. So code is probably cold too: on a shared machine, a stream over three elements that was made every 3 ms took 11 µs.
- **A sync of the log costs 140 to 250 µs,** and each node makes 240 to 500 a second whatever the load. It sleeps four times: for work, the write, the inode and the flush. The inode is written because these machines' ext4 has no journal.
- **A workstation's socket sends one bare acknowledgement for each transaction** at 13 a second. That is a quarter of its connection's packets in `peak-a`, and a fifth in `drift`.

## What a thread costs

A [throwaway switch](threads-switch.diff) moved every node's two gateways every 4 s within one run. CPU is that of the agents' and logs' threads, for each slot. The p99 is the median second's, in ms.

| the gateways are | `peak-a`, µs | reads' p99 | `peak-b`, µs | updates' p99 | the plan's |
|---|---|---|---|---|---|
| Both on the core's thread | 77, 77, 75 | 8.7 | 161, 164, 158, 148 | 17.4 | 22.5 |
| The same, pinned to one core | 84, 80, 83, 86 | 8.7 | 159, 159, 164, 157 | 19.5 | 26.6 |
| The same, with [paced entries](rounds-of-the-log.md) at any rate | 79, 80, 83, 81 | 8.7 | | | |
| One on a thread of its own | 108, 103, 103, 109 | 7.4 | 210, 216, 200 | 12.8 | 17.4 |
| Together on a second thread | 105, 100, 101, 107 | 7.7 | 204, 204, 211, 199 | 11.3 | 14.3 |
| Each on its own | 126, 118, 120, 127 | 6.7 | 225, 246, 233, 228 | 10.8 | 11.8 |

**A second thread costs a fifth of a core, or a third more CPU, and shortens the tail.** Two thirds of the added time is in the kernel. A guess is that a thread which rests for longer lets its virtual CPU halt, and starts cold.
So the figure for each core depends on whether the nodes have spread, and a busy host makes them. The scheduler is unchanged, since every cheaper row waits longer.
Gateways that share a second thread until it is full would save up to a seventh against the last row, for 0.5 to 2.5 ms.

## The first touch of the page cache

In that run of `peak-b`, checkpoints and merges took 56 µs in the kernel, of 290 in all. In a later run on the same machine, whose memory had been used by then, checkpoints took 4 µs there in place of 28.
The history shares each checkpoint's table, so none was ever overwritten or deleted, and the page cache grew by all that was written. The host must supply each such page first.

[Such tables now leave it](../decisions/fewer-cold-lines.md#three-minutes-of-peak-b).

## Bytes to disk

From 60 to 180 s at 14,000 a second, a commit of `peak-b` wrote 22.8 and 24.5 KB in two runs: 8.0 to the log, 7.2 to 7.3 to tables, 6.0 and 7.6 in merges, and 1.6 besides. The runs differ in how much of their second wave of merges fell within that time.
**The goal of 22 is missed,** and neither the write path nor the planner has changed. It needs merges of about 5 KB, and so [larger checkpoints or more runs for a page](../decisions/a-cheaper-checkpoint.md#goals-missed).

## What gained nothing

These ran on four cores of a shared machine, at 4,000 to 7,000 transactions a second. One follower had the change and the other did not. The two differ by up to 5% anyway, so only larger gains would show.

| one follower had | its agents' CPU, against the other's |
|---|---|
| Compact object headers | 39.3 µs against 39.7 |
| The JVM's usual inlining | 57.6 against 57.7, and its compiler took 29 against 11 |
| Huge pages for metaspace, classes and the C heap (`MADV_COLLAPSE`, without the class archive) | 1.03 times, and 1.05 before the call |
| Allocation buffers of 64 KB that are cleared at once | 1.97 times its kernel time, against 2.02 |
| A young generation of 8 MB, to stay in the cache | 62.5 against 65.5, and its collector took 19 against 0.6 |
| One gateway in place of two | 56 against 66, but it also had a fifth fewer sends. The feed took 5.3 against 8.4 |
| `MinHeapFreeRatio=70`, on 32 cores | 54 collections against 62 and 66, under 1% less CPU, and 1.3 GB more heap |
| The JDK's TLS in place of BoringSSL | 40 against 41, with a quarter fewer sends. The run was overloaded, and shows only that this path works |

## Not built

| option | why not |
|---|---|
| io_uring | It [gained nothing](server-cpu.md#the-pace-again-and-io_uring) before. Entering the kernel is about a tenth of a send. Syncs would only move to the kernel's threads, where the benchmark does not count them |
| A third replica that syncs lazily | By arithmetic 3%, and a commit would wait for the slower of two given disks |
| Writing the log's mark less often | About 1%, and damage to the last batches would pass for a crash |
| Gateways that send commits just before the leader's next entry | By arithmetic 4% of `peak-b`. One that is late waits for a whole entry |
| One record of commits for each entry | 1% on three nodes, and by arithmetic 3% on twelve, for a new format |
| One change log for a node's gateways | 0.6 µs a commit for each gateway, and readers that a writer can overtake |
| Directories of history that grow fourfold | 1 to 2% of `peak-b`, and half as many more to search |
| A transaction's thread that reads its own answer | The reader's thread is 124 of a workstation's 837 µs, of which perhaps half would go. An interrupt of the caller would close the socket |

## What stands in the way

Valkey does about 9,500 in `peak-a`, so the goal is 66 µs. The kernel's part of the agents and the log already take 48, and the compilers, the collector and the store 10. That leaves 8 µs for logic that takes 25 to 29.
In `peak-b` the goal is about 130 µs. The same parts take 123 before any merge, and the logic 82.
Valkey was not run again, so those goals rest on its earlier figures. The sequencer was not timed by itself.
Only fewer requests, or longer batches, would change that. [Promise 4 needs 1.2 requests](why-each-request-is-sent.md), and longer batches cost the limits.
