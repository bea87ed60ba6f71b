# A store within fixed bounds

## The problem

The store of `2506db9` kept every run's index on the heap, a block for every deleted page, and every table open. One writer that created 5,000
objects apart and deleted them halted a node with a 300 MB heap after about 5.7 million deletions, with 40,000 objects alive, and the node could not
restart. Scans walked every page that had been handed out. A light load left one file for each checkpoint. A full disk refused the deletions that would have emptied it.

## Deleted ids

| option | result |
|---|---|
| Forget deletions below a horizon | Not built. A forgotten slot reads as never used, so it could be created again, and an old cached copy needs a new kind of answer |
| Keep ranges of dead pages, with an upper bound for their commit number | Not built. A replica that repairs a missed write takes a higher number to mean that a later decision replaces it, and would keep the deleted object |
| **Keep every deletion exactly, but cheaply** | Kept. Nothing above the store changes, so I4 and I6 hold as before |

A deletion is now only an index entry, and entries are run-length encoded. That alone left about 1 KB of heap (by estimate) for each dead extent, which
is still a leak. So dead extents move into an archive for each 4,096 of them, which has one bit for each in memory.

The halted node above started on the new code with the same heap in 5 s, and a backup took 1.9 s, most of it the command's own start. After 200 s of
the same load, and 15.6 million more deletions, its store took 3.5 MB in 242 runs, and its heap 115 MB after a collection, of which 49 MB were old
versions. A backup again took 1.9 s. These are single runs on a busy machine.

## The index

A run's whole index is the unit of caching, in a sixth of the heap. An index in two levels would make a miss cheaper, and was not built.

A driver loaded a million 400-byte objects, stored 100 checkpoints of 50,000 random ids with their merges, and read random pages. The figures are the
thread's CPU over the last 70 checkpoints, and over the best of six rounds of 15,000 reads. The three pairs ran side by side on a busy 32-core machine.

| store | µs for each object written | µs for each page read |
|---|---|---|
| `2506db9` | 1.41, 1.31, 1.43 | 33.9, 30.8, 34.7 |
| now | 1.39, 1.31, 1.35 | 32.1, 36.1, 34.9 |

In seven pairs of only 20 checkpoints, the new code's writes took up to 11% more. We take that for warming up, and did not prove it.

With a cache of a quarter of the index and even reads, a page took 1,149 µs in one such short run, since it decodes about ten indexes. That is the cost of
this choice. By calculation 50 GB on a 2 GB heap fit the cache after a load (50 MB of 341), and not if every page keeps changing (750 MB). It was not run.

## Open files

The first version closed an evicted table under its readers, who opened it again. With four descriptors and many readers, the store's tests did not end.
Readers now hold a count. Mapping is lazy, since unmapping stops every thread for a moment.

## A full disk

Letting deletions through freed nothing by itself. They waited 30 s for a checkpoint, old pictures kept the values for 5 minutes, a tenth of waste was
tolerated, and an extent could be too large to merge in the room left. So a full node checkpoints each second, keeps 5 s of unpinned history, and
rewrites one table at a time without what its tier hides. The reserve includes the largest table.

On a 600 MB tmpfs that the node had filled, writes were taken again 6.1 s after half of the objects were deleted. When another program took the last byte, the
checkpoint could not be written, although a reserve file had been given up. It had been released while that program was still writing, or had not yet grown. It
now grows faster, and waits for 2 s without room. Writes were then taken after 7.6 s. A program that never stops writing still takes it.

Only pure deletions and changes of roots pass. A replica cannot tell whether a transaction that also writes frees more than it takes.

## The scrub

Dropping a damaged replica and copying it again would have needed the least code. But two replicas that did so at once, or a single node, would discard the
last copy. So a damaged page is fetched from a peer and stored on top, and nothing is discarded. An index cannot be hidden in that way, so its damage is only reported.
