# Merges that keep the checkpoints' pace, and deletions in steps

**This holds.** It replaces the pace of merges in [the store](compaction.md). No format changes.

## The problem

In `peak-b` at 14,000 a second, 0.7.0's updates stalled about a minute in, beside its first merges. Unless a line says otherwise, a run had three nodes on one disk, on an otherwise idle virtual machine of 32 cores, and right answers. [A script](../measurements/disk-seconds.py.txt) read the disk's and each thread's counters every second.

    ./keelson bench --workload peak-b --workstations 1000 --rate 14000 --server-heap-mb 8192 --warm-up-seconds 20 --seconds 105

All three runs of 0.7.0 showed the same.

1. Logs and checkpoints write 225 MB a second. A sync takes 0.5 ms.
2. Even writes make every extent due at the same checkpoint, on all replicas. Each node merges at 100 MB a second, and half as fast again for each checkpoint that comes meanwhile. The disk takes 550 to 850.
3. **After about ten seconds the device falls to some 420 MB a second,** and stays there while it is kept busy. It behaves like a cloud disk that has spent its burst; we could not see its host. Nothing was discarded in those seconds.
4. Each sync of each log now queues behind up to six steps of 1 MB, and takes 6 to 9 ms. The mean commit goes from 4 ms to as much as 74.

[Three imitated logs](../measurements/beside-the-log.py.txt) were timed beside each suspect, once, for 2.5 s. That is too short to spend the burst.

| each of three nodes | a sync's mean, ms | its p99 | its longest | the writer's CPU, µs a MB |
|---|---|---|---|---|
| Does nothing else | 0.23 | 0.5 | 3 | |
| Writes 100 MB a second, and syncs each MB, as tables do | 0.40 | 1.9 | 2 | 476 |
| The same over an old file | 0.33 | 1.2 | 3 | 284 |
| The same past the page cache, with no sync | 0.49 | 2.6 | 3 | 153 |
| Syncs each 256 KB | 0.22 | 0.5 | 1 | 694 |
| Writes 900 MB at up to 500 a second, and syncs each MB | 0.52 | 1.7 | 3 | 426 |
| The same at full speed, and syncs each 8 MB, as a hurried checkpoint does | 4.26 | **42** | 45 | 321 |
| Deletes 250 MB | 0.38 | 0.5 | **119** | |
| Cuts that file down 4 MB at a time | 0.44 | 3.4 | 4 | |

So dirty pages, new extents and the size of a step were not the cause, and this file system has no journal. The causes are the sustained rate, and discards. No short benchmark had met the second, since it takes a history that has reached its share.

## The decisions

| change | |
|---|---|
| Merges follow the checkpoints | `MergePace` allows 1.25 times what checkpoints stored in the last half minute, and at least 40 MB a second. A wave then takes half as long as it took to gather, and leaves the extents due at different times |
| Haste comes late | Up to a lag of 12 runs the pace does not even double, where it rose 130 times. Joining two spans can cause that lag at a stroke, and makes no read slower. Haste is full at 16, where checkpoints begin to wait as before. Lack of room hurries merges as before |
| Merges yield | A calm merge keeps the disk for an eighth of the time at most, by its own steps' times. So it backs off from a device that has slowed, whoever slowed it |
| Large files go in steps | `Trash` renames a file, syncs its folder, and cuts off 4 MB every 10 ms. What it holds counts as free, so no more history goes meanwhile. When room is short or a write waits, all goes at once |

### Why cutting a file is safe

- A start trusts a history file that is there. So the name goes durably first, and a start deletes `*.trash`.
- A file with a second name is never cut, whether that is the store's, the history's or an operator's.
- A table is closed first. A read by system call checks that afterwards, so it never returns those bytes, nor calls them damage. History files, and the copies that are sent to peers, are read that way.
- Only the store maps tables. `Tables.retire` now waits for the last reader to leave the mapping. That also closes an older gap: a spare could be overwritten and cut under a reader.
- 0.7.0's storage opened a folder with such files in `store` and `history`, and left them alone. A node that goes back keeps that room taken until they are deleted by hand.

## Measured

A young history [has no merges for minutes](#what-the-spans-of-a-young-history-cost). So both builds had `Retention.sizeSpans` changed to join spans as 0.7.0 did, which is how an older database merges. Three alternating pairs of 100 s, on a calm host:

| | before (`5430ead2`) | now |
|---|---|---|
| Held the limits | 0 of 3 | 2 of 3 |
| Updates' p99, ms | 43, 184, 403 | 20, **36**, 20 |
| The plan's p99 | 175, 2,343, 3,359 | 27, **203**, 31 |
| Syncs over 10 ms | 469, 1,007, 1,728 | 35, 59, 60 |
| The share of the worst second that the logs spent syncing | 85%, 93%, 97% | 39%, 59%, 69% |
| Merges' busiest second, MB | 450 to 650 | 150 to 200 |
| Transactions per server core-second | 3,850, 4,014, 4,169 | 4,157, 4,366, 4,445 |
| Merged for each commit, KB | 5.8, 5.7, 5.7 | 3.5, 4.9, 5.0 |
| The greatest lag, as the nodes' mean | 2 | 5 to 7 |
| Objects loaded a second, in thousands | 324, 463, 476 | 467, 445, 497 |
| The longest sync while each node [drops 768 MB of history](../measurements/DroppedSpan.java.txt), ms | 201, 232, 196 | 8, 9, 9 |

The run that missed had its slowest commits in its third and fourth seconds, with a quick disk and before any merge. The device still slowed in two runs, for three and six seconds. Merges then fell from 100–200 MB a second to 70–100, and the mean commit stayed under 9 ms.
**Part of the gain in CPU is only put off,** since the wave had not ended with the run. The three changes to merges were not timed one by one.

[A driver](../measurements/Flood.java.txt) stored scattered checkpoints of 16 MB, with its files in memory, on a busy machine. The first two columns are single runs of 60 s, and the last two are three rounds of 12 s.

| | 42 MB a second: 0.7.0 | now | a flood: 0.7.0 | now |
|---|---|---|---|---|
| Stored, MB a second | 42 | 42 | 304, 347, 255 | 331, 300, 309 |
| Merged | 63 | 50 | 293, 345, 246 | 335, 289, 291 |
| The mean lag | 0.5 | **5.3** | 12, 13, 11 | 11, 10, 10 |
| The greatest | 4 | **12** | 30, 31, 28 | 26, 27, 29 |
| The store's peak, MiB | 1,456 | **1,798** | 2,075, 1,963, 2,031 | 1,902, 1,793, 1,999 |

## What it costs

- Under heavy writes the deepest tier has about five more runs, and a roomy disk holds more waste: a quarter more store in the run above. The bounds on both are as before. Light writes merge at the least pace, which is far more than they need. `aged` was not timed.
- Merges that are left when writes stop take up to 2.5 times as long, and longer on a disk that needs over 3 ms for a MB.
- A deleted file stays on the disk for a second for each 400 MB, outside `disk_limit_bytes`.
- Restarts replay the same log, and were not timed.

## What went wrong

**The first version let the lag reach 41 to 64 at the start of a flood.** A merge's pace and lag were fixed when it began, and a calm one lasts 1.6 s. The driver found that after it had landed. Such a merge now stops resting once checkpoints have used up the tolerated lag. The final code, run three times by itself, had 25, 31 and 27.

## What the spans of a young history cost

Since 0.7.0 a history has [four to eight spans from the start](../bugs/all-history-went-at-once.md), and each is a tier. So no tier is too deep before about the 52nd checkpoint, which is five or six minutes into `peak-b`. Three alternating pairs:

| | 0.7.0 | `0860b765` |
|---|---|---|
| Held the limits | 0 of 3 | 3 of 3 |
| Updates' p99, ms | 229, 463, 504 | 22, 16, 24 |
| Transactions per server core-second | 3,573, 3,891, 4,116 | 4,307, 4,632, 4,255 |
| Merged for each commit, KB | 5.5 | 0 |
| Seconds for which the host kept the virtual CPUs waiting | 104, 26, 9 | 19, 4, 106 |

**So a run of three minutes no longer counts merges or directories, and flatters a build by 15 to 20 µs a commit.** Use ten minutes, or the change above.

Reads pay for it. In [a real store](../measurements/StoreCosts.java.txt) of 280,000 objects, the blocks that a whole page draws on were counted after every tenth of 100 checkpoints:

| each checkpoint has | blocks of a page, by 0.7.0's rule | now | bytes merged for each stored, then | now |
|---|---|---|---|---|
| 25,000 even writes, in proportion to `peak-b` | 2 to 9, mean 5.7 | 7 to 18, mean 12.3 | 0.87 | 0.41 |
| 2,500, of which 70% go to 1% of the objects | mean 2.2 | mean 3.0 | 0.98 | 0.52 |

0.7.0 has as many tiers once its history has reached its share or its days. So this is unchanged: the other choice is to lose a whole history at once.

## Less CPU: the goal is missed

The goal was a fifth less for a whole node. Of the 216 µs that a commit takes without merges, the log has 19 and checkpoints 18. Merges add 9 and directories 6. On memory that a virtual machine has never touched, the kernel's part of checkpoints and merges is 23 to 37 in place of 8.
The log and the tables each write 8.1 KB, which is little more than three copies of the values.

[Throwaway switches](smooth-background-writes-checkpoint-switches.diff) took turns from one checkpoint to the next, 30 times each, on a busy machine. A version took 736 ns of user time without them.

| not kept | change, ns |
|---|---|
| The table's pass notes each value's checksum, so the history's pass need not load it | -21 ± 17 |
| Every fourth byte is compared before a difference is tried | -31 ± 25 |
| Both | -55 ± 18, which is 1 µs a commit |
| Batches of 256 versions in place of 32 | 0 ± 25 |

A first run gave twice these gains. Its switches always came in the same order.

| not built | why not |
|---|---|
| A cheaper sync | Four fifths of the log's thread are the kernel's. A fifth writes the inode, for its time of change, which only a file system without a journal does |
| Tables past the page cache | 2.6 µs a commit by the first table, and every recent page would be read from the disk |
| Reusing a generation's arrays | Part of the collector's 4 to 9 µs. Readers hold them without a count, so a mistake would answer wrongly |
| Steps of 256 KB | 1 ms off a sync's p99, for 1.8 µs a commit |
| Checkpoints that yield | They cannot wait. One that is late is hurried, and its steps of 8 MB are the worst neighbour in the first table |
| Smaller steps when hurried | Writers are waiting for that checkpoint, and a distant disk would take longer. It is worth timing under saturation |
