# The store

The store was RocksDB up to `0315200`. Since `aa73225` it is a small log-structured merge store of our own, in `node.disk`. Its merges are now [paced differently](smooth-background-writes.md).

## The problem

A checkpoint is one sorted file of scattered ids, so it overlaps everything already stored. Under RocksDB that had three costs.

- **Room.** Universal compaction rewrites the whole store at once. With 4.5 GB of data on a 7.8 GiB disk it filled the disk, and
  the node refused writes.
- **Reads.** One page took 120 to 230 µs of CPU. In a profile, 42% of that was stepping the merging iterator and 38% seeking in each run.
  The system calls that read the bytes were 7%.
- **Writes.** Checkpoints and compaction were a fifth of server CPU in `peak-b`.

## Options

| option | result |
|---|---|
| RocksDB, universal | The above |
| RocksDB, leveled (`d1be140`) | Bounds the room. It wrote 20 to 55% more and never took less CPU: see the last section |
| RocksDB, a column family for each shard | Not built. It bounds the room at 8 GiB, and leaves the cost of each row as it is |
| Pages in a log, with a table of where each is | Not built. It writes least, but folding a page's pieces together is random reads, which a store ten times its memory cannot afford |
| **Sorted runs that know pages, merged an extent at a time** | Kept |

We had wanted to keep the library. But its cost is per row, and a row cannot be a page without rewriting 26 KB for each changed object.
What we need of a store is also little: no memtable, no log, no single writes, and fixed keys.

## The design

- An **extent** is 4,096 pages and has its own stack of runs. A merge reads one stack, so its room does not grow with the store.
- A run's index has a slot mask for each page, and is in memory. A read knows which runs still have something of a page, and reads
  one block from each. The masks also tell how much of a stack is dead without touching the disk. So a load leaves no debt.
- **No merge crosses a picture.** A picture then needs no versions kept for it inside runs, and keeps no merge's input alive.
- One file lists the runs, the log's cut and the logic's state. Replacing it commits a checkpoint or a merge.

## Measured

On 8-core virtual machines with real disks, a driver loaded 3 million 400-byte objects, and then stored 66 checkpoints of 200,000 random
ids, one every 2 s, holding the last five pictures. CPU is the process's, over the last 44. Reads are three rounds of 15,000 random pages.
Each pair of figures is from two machines.

| store | µs for each object written | µs for each page read | peak disk, MB |
|---|---|---|---|
| RocksDB | 4.75, 4.06 | 150 to 227, 117 to 186 | 4,550, 4,529 |
| ours, `aa73225` | 1.72, 1.71 | 31 to 42, 27 to 31 | 3,057, 3,068 |
| and overwriting spare files, `c79c9b7` | 1.25, 1.05 | 30 to 42, 27 to 30 | 3,308, 3,282 |

Over half of the writing threads' time in `aa73225` was the kernel clearing fresh cache pages, which a virtual machine must first get from its host.

With 11 million objects on the 7.8 GiB disk, `c79c9b7` never counted as full in 100 checkpoints. It peaked at 5,987 MB and took 2.47 µs an
object (6,033 MB and 2.36 µs with the planner as it is now). RocksDB had not finished them when it was stopped after 330 s, of which the pace asks for 200.

In a whole cluster on one such machine the noise was as large as the gain. `peak-b` at 4,000 a second with `--min-reads 200 --max-reads 300
--plan-share 0` and 2 GB heaps, in cores:

| | the store's writing threads | all of the servers |
|---|---|---|
| RocksDB | 0.36, 0.28, 0.25 | 1.76, 1.48, 1.19 |
| `aa73225` | 0.19, 0.16, 0.16, 0.09 | 1.82, 1.49, 1.23, 1.53 |
| `c79c9b7` | 0.16 | 1.37 |

The first three runs of the first two rows are pairs. In each, the workstations too used 7 to 14% more CPU beside `aa73225`, and we did not find out
why. Its run at 1.82 missed the limits.

A writer that checked every object at each start lost power 21 times in 1,790 checkpoints, with merges running. Nothing was lost or wrong.

## A miss

Handing a read to another thread cost as much as the read, and a further turn of the loop. A page whose blocks are in the page cache
(`mincore` tells, for 6 µs) is now read on the logic's thread, up to 64 pages in 10 ms. `peak-a` with `--anywhere-share 0.2`, 100 workstations
and 700 transactions a second makes 4,700 misses a second. Single runs, under the profiler:

| | server cores | of which reading threads | read p50 |
|---|---|---|---|
| RocksDB | 1.27 | 0.59 | 7.5 ms |
| `aa73225` | 1.00 | 0.22 | 7.3 ms |
| `c79c9b7`, on the spot | 0.97 | 0 | 4.0 ms |

At 1,500 a second, going from no such misses to 10,000 a second added 0.82 cores: 82 µs a miss with its request and its answer, against an
aim of 80. A quarter is the socket write. None of these runs held the 10 ms limit. A transaction's seven or so misses go one after
another, and the run at 1,500 also stalled for up to 1.5 s while the servers were mostly idle.

## Data ten times the memory

Three 8-core servers with TLS and 900 MB heaps each held all of 45 million objects: 18.6 GB on a disk with 24 GB free. A file in tmpfs left
each 1.9 GB of memory for the process and the page cache. Without it, all the data was cached. 400 workstations ran on a fourth machine.
Each figure is one 20 s run of the code of `20410a4`, except the first of each pair in memory, which is `c79c9b7`.

| `peak-a` | in memory | ten times memory |
|---|---|---|
| saturated, tx/s | 17,967, 18,518 | 14,122, 17,970 |
| at 8,000 a second, tx/s per server core | 6,306, 6,737 | 5,687, 5,643 |
| and read p99, ms | 16, 32 | 39, 45 |
| saturated with `--anywhere-share 0.2`, tx/s | 2,379, 1,546 | 1,874, 1,720 |
| and per server core | 821, 987 | 622, 610 |

So it kept 76% and 97% of the best saturated rate. But the workstations' machine and the [tunnels](../measurements/separate-machines.md) set those rates, not
the servers, and no run held the limits. The host may also have cached the virtual disks. In the second run at 8,000 with little memory the
deck plan's writers queued for up to 5.8 s, and we did not establish why.

## What went wrong

- **Waste was first bounded for each extent.** On that tight disk the few busy extents were rewritten whenever a tenth had changed: 7.1
  bytes merged for each byte checkpointed. With one budget for the whole store (`20410a4`) it was 0.9 to 3.5 in the saturated runs.
- **Paced merges fell behind a flood** on a small disk, and the node counted as full of what it could have cleared. They now hurry as the
  excess nears the free room. Under a limit of 2,500 MB the peak fell from 2,398 to 2,135 MB, for 27% more merging.
- **A load was rewritten whole, a dozen checkpoints after it ended.** An extent's few runs from the load are of like size, so the rule "down to the last run that is no
  larger than those above it" took them all. With 3,000 workstations that was 13.4 GB merged for 1.3 GB checkpointed, in the very seconds measured. A merge of
  four runs or more now ends at the first larger one (`c7bcb89`). The run went from 11,489 and 12,833 to 15,162 per core; other work disturbed the first two.
- **Checking a cached page read it.** After a night away, 3,000 caches of 2 GB would have made the servers read 6 TB to say that nothing had changed. The index now has
  each block's highest commit number (`6607fae`), for 8 more bytes. A test destroys the unchanged table to show that it is not read; the gain was not timed.
- **A small heap rewrites a load once.** Its checkpoints were 33 MB, so an extent collected more than 12 runs. No merge lagged when the load ended.
- One of those three nodes ran out of its 900 MB heap during the load: see below.

Nothing above 19 GB a node was measured. The index takes 26 bytes for each page of each run: 0.1% of loaded data, and by calculation 1.5% if
every page is in a dozen runs.

## A load on a small heap

The store's index was 13 MB, so that was not it. Three nodes that keep pace load 5 million objects with 256 MB heaps. The trouble starts
when one falls behind, which we caused by freezing it for 0.4 s of every 0.55. It then lacks some writes, and the later ones wait.

| what grew | to | now |
|---|---|---|
| Staged writes, on any heap | 192 MB | An eighth of a small heap, and at least 96 MB |
| The log's buffer, since a checkpoint logs them all again in one step | 256 MB, beside the 128 MB that it was copied from | A step is cut into batches |
| The decisions that wait. Their count was bounded, but a load's have 2,600 ids each | 8 bytes an object: 360 MB for that load | Ids are bounded too. Past that the replica copies |
| A merge's buffers | 16 MB for each run, with the largest objects | One large object at a time |

The second killed the node in our run. The sizes are by calculation. Single runs of 30 to 50 s:

| heap, MB | before | with the first three mended |
|---|---|---|
| 256 | not run | survived, with 1 full collection |
| 400 | out of memory, in the log's buffer | survived, with 1 |
| 900 | survived, with 7 | survived, with 1 |

The load of 45 million objects was not repeated, so which of these ended that node is not known.

## Earlier, with RocksDB

400-byte random values were loaded, and then about 100 checkpoints of random ids were taken in at
40 to 50 MB/s. The machine was heavily loaded (25 to 60 on 32 cores), and CPU for the same work varied
twofold, so compare only within a pair. The last two pairs ran side by side.

| data | checkpoints | compaction | bytes written per byte | CPU, s | peak disk, GB |
|---|---|---|---|---|---|
| 2 GB | 4.0 GB | universal, 100% space amplification | 3.4 | 68 | 8.0 |
| | | leveled | 5.3 | 68 | 6.6 |
| 1 GB | 1.7 GB | universal, 100% | 3.2 | 15 | 3.0 |
| | | leveled | 4.1 | 20 | 2.3 |
| 1 GB | 1.7 GB | universal, 50% | 3.5 | 28 | 3.2 |
| | | leveled | 4.2 | 30 | 2.6 |

We chose universal at 50%. We had expected a wider gap in CPU.

The first version took a millisecond of CPU for one page. RocksDB's table writer drops its file from
the page cache, and Java cannot turn that off, so a scan went to the disk for each recent run.
Thread CPU for a scan, in µs, with 1 GB of data:

| | page with changes | page without |
|---|---|---|
| first version | 1,110 | 920 |
| a filter on four-page prefixes, and direct I/O for compaction | 1,713 | 615 |
| that filter, and each new table read back into the page cache | 301 | 125 |

We kept the last. Direct I/O for compaction was meant to save copying. It took more CPU (21 s
against 15) and left more of the data cold.
