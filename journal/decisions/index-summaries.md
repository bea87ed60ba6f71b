# What a miss reads

## The problem

A miss loaded the whole index of every run of its stack. On a real store of 34 GB with half its index cached, that was 13.5 reads and 1,120 µs, against 1.5 and 170 when it fitted.
And a miss of a page read and checked each large value on it, only to withhold it: a parts list of 23 KB made a node read 400 MB of meshes.

## Options

| option | result |
|---|---|
| A new table format with a two-level index | Not built. Old runs would gain nothing until they were merged, and loaded ones never are |
| **A summary, made in memory when an index is first read** | Kept. It says which pages the run has, and where each 128 blocks of the index are, with a checksum. No format changes |
| A filter of slots in the summary as well | Not built. It would spare a miss of one object the runs that have only its neighbours, and about double the summaries. A miss of a page needs those runs anyway |

Summaries have their own cache, of a twelfth of the heap. In one cache with the indexes, even reads would evict both alike. A whole index still gets into a full cache once its parts have been read
four times each, so that a busy extent is read on the logic's thread again.

A large value already had a block to itself, so the index knows its length and its commit number. The lookup is offered that first.

## Measured

330 extents of 4,096 pages with 8 objects each, and then 11 checkpoints that each change 400,000 of them, unmerged. The index takes 123 MB in memory, and its summaries 3.8. A page is in 3.4 runs.
Each figure is the second of two rounds of 10,000 even misses, from the page cache, on one thread of a busy machine.

| index cache | miss of | `ba03c0ee`: reads, µs of CPU | now |
|---|---|---|---|
| fits | an object | 1.0, 13 | 1.0, 23 |
| | a page | 3.4, 23 | 3.4, 18 |
| half | an object | 6.8, 167 | 2.5, 13 |
| | a page | 9.2, 153 | 5.2, 24 |
| an eighth | an object | 11.4, 262 | 3.6, 19 |
| | a page | 13.9, 282 | 6.8, 23 |

So a cold miss takes two reads for a page that is in one run, and not two in general: one part for each run that has the page, and one block for each that it draws on.
With summaries that did not fit their cache, `PageReadTest`'s store took 2.9 reads in place of under 2.1.

The parts list now makes the node read under 1 MB, and 20 meshes of 1 MB make it read 20.

## Left to do

- The first miss of a run after a start reads its whole index, unless the start's tally came first.
- Reads of the past go through `PastObjects`, and still read the large values on their page.
- `Reads` still charges a page as 4 KB, and `ShardReader` still asks again while its first request queues.
