# A packed index, and no more merging

**This holds.** It follows [the summaries of indexes](index-summaries.md).

## Problem

A miss of a page that changed lately took five to seven reads: a block from each of 3.4 runs, and a part of each run's index where that was not in memory. The aim was three.

## The index

A block's entry took 24 bytes in memory. `PackedRows` gives each of its four numbers only the bits that its range in the run needs, and a mask of one slot is that slot's number. No stored format changes.

[The same trial as before](../measurements/ColdMisses.java.txt): 330 extents, and 11 unmerged checkpoints of 400,000 changes. It counts system calls, for 30,000 even misses.

| cache for indexes | reads for an object, before and after | for a page |
|---|---|---|
| 1,000 MB | 1.00, 1.00 | 3.41, 3.41 |
| 61 MB | 2.55, 1.00 | 5.40, 3.40 |
| 15 MB | 3.65, 2.91 | 6.77, 5.89 |

The indexes took 129 MB, and now take 41. Merged runs have more masks of several slots, and take 12 bytes a block, so there the gain is about half. Checking a cached page took 0.75 to 0.89 µs before and 0.52 to 0.88 after, on a busy machine. Decoding an index, which merges and tallies do, was not timed.

By calculation the index of a node with 750 GB falls from at most 11 GB to 5.5. A heap of 30 GB gives it 5.

## Fewer runs

The rest is the number of runs that a page draws on. Eight extents of full pages got 400 checkpoints, each with one change for ten pages, and all the merges that were due.

| runs that a tier may have | reads for a page | bytes merged for each byte changed |
|---|---|---|
| 12, as now | 5.7 | 2.1 |
| 6 | 4.6 | 4.1 |
| 4 | 3.9 | 13.6 |
| 3 | 2.9 | 48 |

**So three reads cost 23 times the merging, and the aim is missed on purpose.** Those blocks are asked for at once, so the miss waits about as long as for one. And the history's snapshots split a real store into several tiers, which no merge may join.

| not built | why |
|---|---|
| Merge an extent once its misses have cost as much as the merge | It would spend nothing where nobody reads, and is the next thing to try. It too stops at one run for each tier |
| Write a page whole after a costly miss | 26 KB to spare three reads, for a page that is then in the page cache, and cold because it is seldom read |

**Not measured:** `aged` and `drift` on a store that is not all in the page cache, and misses during merges. The counts above are calls, each of which is a read of the disk only where the page cache lacks it.
