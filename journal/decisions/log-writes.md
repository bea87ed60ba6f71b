# How the log reaches the disk

Every update waits for two log syncs in a row, on a majority of nodes, so the cost of one sync is
paid in both latency and CPU.

## Measured

One thread wrote 500 batches and made each durable, on ext4 on a virtual disk. The machine was busy
with other work (load 23 on 32 cores). Medians of five interleaved rounds, in µs for one batch:

| way | 4 KiB: time | CPU | 32 KiB: time | CPU |
|---|---|---|---|---|
| append, `fdatasync` | 584 | 198 | 444 | 159 |
| overwrite, `fdatasync` | 234 | 82 | 224 | 83 |
| overwrite with `O_DIRECT`, `fdatasync` | 250 | 74 | 195 | 60 |
| overwrite with `O_DIRECT` and `O_DSYNC` | 233 | 67 | 243 | 72 |

Overwriting is the gain: less than half the CPU and about half the time, because no file size has
to go through the file system's journal. The three ways of overwriting have overlapping ranges. We
had expected `O_DSYNC` to win by saving a system call, and could not see that.

## Chosen

Reused 16 MiB segments, written with `O_DIRECT` where the file system allows, then `fdatasync`.

- `O_DIRECT` keeps a log that is never read out of the page cache.
- A separate sync keeps two failures apart. A write that finds the disk full can be repeated. A sync
  that fails cannot be trusted again, and halts the node.
- Another thread prepares the next segment. If it is late, the current segment grows.
- Batches are packed, and the last block is written again with the next batch. Padding each to
  4 KiB would take 20 MB/s at 5,000 syncs a second, whatever they held.

## Torn or damaged

A reused file is full of old batches, and of users' bytes that might look like batches. So each use
of a file has a random salt, which starts every batch. The segment's number would have done against
old batches, but a user can guess it. A batch is begun only when the one before it is durable, so a
bad batch with the salt anywhere after it is damage, and one without is a torn write. Batch numbers
carry the same test across segments.

Damage to the very last batch cannot be told from a torn write. The node then looks as if it had an
old copy of its disk, which the rule for rejoining already assumes of every restarted node.

## A full disk

The log and the store ran 120 checkpoints on a 300 MB tmpfs that another file kept filling up. They
waited each time, went on when the file was deleted, and held exactly the expected objects after a
restart.
