# History on disk

## The problem

Old versions were generations on the heap: see [versions.md](versions.md). Nobody could ask who had changed a pipe, a restart of a shard's
replicas ended every snapshot, and about five snapshots fitted. We wanted a week of history for under 10% of the server's CPU.

## Options

Only the last was built. What is said of the others is reasoning from the store's [measured costs](compaction.md).

| option | why not |
|---|---|
| Keep the write-ahead log | It needs an index by id, and lacks what a replica got from its peers. Its files could no longer be reused, so each would first be filled with zeros: a third write after all |
| Several versions in the store's runs | Every merge would rewrite the history, and every read of the present would step over it |
| Save each replaced value, as an undo log does | Any part could then be dropped at any time. But it reads the old value for each write, at 30 µs a page |
| Keep the checkpoints' tables, and write only the versions that they leave out | It writes no value a third time. But tables could no longer be overwritten, which saves about 0.55 µs an object, and a second format is needed anyway for the versions left out |
| **Write each generation once more, past the page cache** | |

So a value is written three times, and merged as before. We gave up disk bandwidth for CPU and for less code. If disks turn out to be the limit,
the fourth option fits the same design: a span's file would be the table and a small file beside it.

A file of new versions cannot show an object that was last written before the history begins. A picture of the store does, and the store already kept pictures
without copying anything. Each costs the store a tier of runs, so there are about five, and history is dropped a quarter at a time.

## Measured

`peak-b` with `--workstations 60 --rate 2000 --min-reads 20 --max-reads 30 --plan-share 0`, on three nodes with 1 GB heaps, for 40 s. The commit before `c24589c` and that
commit ran side by side, twice, on a 32-core machine at a load of 50 to 70. All four runs passed their audits. The first pair missed the limit for hot writes on both sides.

| | before | with history |
|---|---|---|
| tx/s per server core | 1,739, 1,453 | 1,663, 1,444 |
| second pair, CPU seconds in 28 s: the nodes' main threads | 22.5 | 23.4 |
| checkpoints | 1.00 | 1.32 |
| merges | 2.16 | 1.34 |

That is a loss of 4.4% and 0.6%, and the noise is as large. The file costs about 6 µs a transaction on the three nodes together. At full rate a transaction is several times
cheaper than here, so that will be a larger share. It was not measured there. The main thread's new work is to encode one record for each commit.

Later, `perf` on the three nodes, counting every sample with history code on its stack, as a share of all but the JIT compiler's:

| | history | all merges, which its snapshots may add to |
|---|---|---|
| `peak-b` at 9,000 a second, 500 workstations, two windows of 6 s | 2.3% and 4.2% | 0.3% and 3.9% |
| `peak-a` at 16,000, one window of 6 s | 2.7% | 0.3% |
| `drift` offered 5,000, 100 workstations, 20 s on an overloaded machine | 0.9% | 0.5% |

About three quarters of it is sorting and writing the file, on the checkpoint's thread. This leaves out what reads may pay for the store's extra runs.

## An object's versions

Each version took a read just before it and a read of its commit's record: 4 s for 2,003. A history file has an object's versions side by side, so a replica now gives the newest that fit in a megabyte, and any node the records
of many commits. Batches grow from 32 to 4,096, so the last change costs little more than it did, and 2,003 versions take ten calls and 0.24 to 0.43 s on a machine at a load of 60 to 70. A value over a megabyte still comes alone.

## The record of commits

| option | |
|---|---|
| With each written shard | Not built. Listing commits would ask every shard, and merge their answers |
| Author and time in each decision | Not built. They would double the feed. The ledger already knows each client's name |
| **Every node records the feed, as a shard of its own** | The feed grows by 7 bytes a batch, and by the messages. No code was needed to save, drop or fetch it |

## Rebuilds and moves

Replaying the history on a new replica would be simplest, but the shard would lack a replica until that was done. So it copies the present, counts, and then fetches the past backwards.
It has no old pictures, so a patch also holds each object's version from before it.

A stretch that no replica has stops the fetching, so what lies before such a hole stays only on the nodes that have it, unless it is [pinned](history-that-survives.md).

## Undo

Undo compares values, not version numbers. With numbers, undoing the last commit would make the one before it impossible to undo. The servers needed no change: they never
refused a write to a deleted id that the transaction had read.

## What went wrong

- **A gap of one commit had no length,** since that number can be read again at once. The record of commits would have skipped it silently. Ranges now join only where they share a number.
- **A node reported a full disk while it still had history to drop.** One thread measured the disk, another dropped history, and two more deleted and merged. A margin of a
  twentieth was meant to let them keep up, and on a busy machine they did not. No margin could: the verdict now counts as room all that can be cleared, as a page cache is counted as free memory,
  and writes that outrun the clearing wait for it. Pins had the same race, and now go only once merging has nothing left to do.
- **A repaired block stays in every old picture,** where a merge would stop at it for days. After a repair a node now drops its spans and fetches them again.
