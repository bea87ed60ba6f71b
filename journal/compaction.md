# Checkpoints and compaction

A checkpoint is one sorted file of scattered ids, so it overlaps everything already stored. The
question was how RocksDB should merge such files, and what a 64-object page scan then costs.

## Universal against leveled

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

We chose universal at 50%. Leveled (commit d1be140) wrote 20 to 55% more and never took less CPU, and
its gap grew with the data. We had expected a wider gap in CPU. The price is disk: at this pace the
folder peaked at three to four times the data, since compaction lags and a full merge holds its
input and its output at once. Nothing above 2 GB was measured.

Compaction runs at low CPU priority and syncs every megabyte. A checkpoint waits while there are 24
sorted runs, which slows the writers down.

## Scans were the real cost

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

## Atomicity

The logic's state and the log's cut must change together with the objects. A reserved key in the
table would stretch every file's key range and send the state through compaction. Instead the state
has a file of its own, whose replacement commits the checkpoint and names the table. A table that a
crash left waiting is taken in at the next start.
