# Where old versions live

Generations now leave the heap after a few seconds, for the [history on disk](history.md). This page is about how they began.

## The problem

Every read must return the version at its snapshot, and `peak-b` at 40,000 transactions a second writes 240,000 objects a second to each
replica. Five times PostgreSQL's rate per core leaves about 230 µs for a transaction, which has 18 replica writes.

## Options

Only the last was built. The figures for the others are estimates.

| option | why not |
|---|---|
| A RocksDB key for each version | Collecting needs a compaction filter, which Java cannot supply, or a delete for each write. Page scans step over dead versions |
| A value for each page | One changed object rewrites 26 KB |
| Current and undo column families | Each write reads the old value first |
| Versions as heap objects | At 100 MB a second of medium-lived objects, young collections copy too much for a 10 ms limit |
| **Generations in large arrays, over RocksDB snapshots** | |

The store, which was then RocksDB and is now [our own](compaction.md), holds one version of each object. What was applied since a checkpoint is appended to a generation, with a chain for each page.
A checkpoint writes the generation's newest versions as one sorted file, so there is no memtable and no second log. A
generation keeps the picture of the store that it began from. Collection drops whole generations, and a pin keeps just one.

In a `peak-b` profile with RocksDB, applying versions took 2% of server time, checkpoints 5% and compaction up to 16%.

## What went wrong

- **Arrays of exactly 8 MiB** took three 4 MiB regions of a G1 heap each, because of their header. A collector log showed 3.2 GB of
  humongous regions with history capped at 1.3 GB. They are now 32 bytes short of a power of two (`0dfbfa6`).
- **All replicas checkpointed at the same moment,** since they apply the same bytes. Server CPU went from 2.4 to 4.8 cores for a second,
  log syncs took 10 to 70 ms on all three at once, and update p99 passed a second. Each node now goes at a random 60 to 100% of the size,
  writes at 100 MB a second unless more is waiting, and compaction's rate follows its backlog (`e946b63`). In single runs at 6,000
  transactions a second on a shared machine, update p99 was 128 and 4,489 ms before and 48 ms after. Syncs of 20 to 40 ms remain.

## What it costs

A restart loses a replica's old versions. History is a share of the heap, so at the full `peak-b` rate an unpinned snapshot lasts seconds.

## Thirty minutes of `peak-b`

At `706369e`, 200 workstations made 2,600 transactions a second on 1,350,401 objects, with 4 GB heaps, on cores that other work sometimes
shared. The audit of 28.9 million writes passed. Medians of each five minutes:

| minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| each second's update p99, ms | 26 | 21 | 20 | 25 | 25 | 28 |
| resident memory of the three nodes, MB | 8,000 | 8,214 | 8,254 | 8,322 | 8,329 | 8,338 |
| their disk, MB | 4,986 | 5,758 | 5,706 | 5,742 | 5,616 | 5,601 |

So versions, staged writes and logs are collected, and nothing drifts much. But the run missed the limits: 262 of its seconds had a p99
over 50 ms, the worst wait was 15 s, and 1,501 transactions starved. The machine's load average reached 58 meanwhile; we did not establish that this was the whole cause.

## Pins past the cap

Pinned and unpinned generations each had their own cap, and pinned ones past theirs were dropped newest first. So under heavy writes, with a few old
snapshots open, pinning a new snapshot *ended* it within half a second, and a backup failed. Closed snapshots made it worse, since a pin lingers for 10 s.
An [audit](../measurements/audit.md) found this. Since `9888b30` the two share one budget, a pin that does not fit is merely ignored, and open snapshots come first.
