# Where old versions live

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

RocksDB holds one version of each object. What was applied since a checkpoint is appended to a generation, with a chain for each page.
A checkpoint writes the generation's newest versions as one sorted file and ingests it, so there is no memtable and no second log. A
generation keeps the RocksDB snapshot that it began from. Collection drops whole generations, and a pin keeps just one.

In a `peak-b` profile, applying versions took 2% of server time, checkpoints 5% and compaction up to 16%.

## What went wrong

- **Arrays of exactly 8 MiB** took three 4 MiB regions of a G1 heap each, because of their header. A collector log showed 3.2 GB of
  humongous regions with history capped at 1.3 GB. They are now 32 bytes short of a power of two (`0dfbfa6`).
- **All replicas checkpointed at the same moment,** since they apply the same bytes. Server CPU went from 2.4 to 4.8 cores for a second,
  log syncs took 10 to 70 ms on all three at once, and update p99 passed a second. Each node now goes at a random 60 to 100% of the size,
  writes at 100 MB a second unless more is waiting, and compaction's rate follows its backlog (`e946b63`). In single runs at 6,000
  transactions a second on a shared machine, update p99 was 128 and 4,489 ms before and 48 ms after. Syncs of 20 to 40 ms remain.

## What it costs

A restart loses a replica's old versions. History is a share of the heap, so at the full `peak-b` rate an unpinned snapshot lasts seconds.
