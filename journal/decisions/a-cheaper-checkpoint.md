# A cheaper checkpoint, and a cold page in one wait

**This holds.** It replaces the decimal directories of [history files](history-files.md). No format changes.

## The problem

In a profile of `peak-b`, checkpoints took 18% of a node's samples in Java and directories 8%. A checkpoint followed each page's chain twice, one cache miss after another. Each new file rewrote a directory, and each entry was written 14 times.
A page that is not in the page cache took one read for each of its runs, in sequence.

## The decisions

| change | |
|---|---|
| One sort | `SortedVersions` follows 32 pages' chains side by side, and sorts numbers without touching the versions. Both files are written from that order, and values are loaded 32 at a time. `Delta` also compares one byte before it compares four |
| Late directories | Files of 8 MB and more are listed eight at a time. A directory over 256 KB is rewritten only when that doubles it |
| One wait | A read finds all the runs that have something of its page, and advises the kernel of their blocks (`madvise`) before it reads the first |
| Larger checkpoints | A 24th of the heap as before, but up to 512 MiB in place of 256. Heaps up to 6 GB see no change. The log keeps 64 spare files, or it would fill new ones with zeros |

## Measured

By [a program](../measurements/StoreCosts.java.txt) on a real store, on four cores of a machine at a load of 90 on 32. CPU is the thread's, in ns a version. The first has 1.5 million objects of 400 bytes, and 46 checkpoints of 100,000 versions, in three alternating pairs. The others are single pairs. Each column shows one change.

| | checkpoint | directories | a cold page, median µs | its p90 |
|---|---|---|---|---|
| 400 bytes, before | 993, 971, 1,016 | 585, 563, 603 | 554, 585, 686 | 825, 1,263, 1,452 |
| now | 802, 780, 877 | 243, 221, 272 | 305, 316, 324 | **1,003**, 763, 581 |
| 40 bytes, 70% of the writes to 1% of them, before | 744 | 554 | 392 | 771 |
| now | 578 | 206 | 188 | 410 |
| 4,000 bytes, before | 4,854 | 1,311 | 1,211 | 2,175 |
| now | 4,692 | 733 | 860 | 1,130 |

With merges that is a quarter less CPU for the store. Checkpoints twice as large, in one run, wrote 578 bytes a version in place of 647: tables 371 for 391, and merges 207 for 256.
Whole servers used 4.72 and 4.45 cores in place of 6.15 and 4.89, in the [runs with a restart](catching-up-without-fetching-twice.md). Those are too few and too short to give a ratio.

## What it costs

- A search for an old version may look into seven more files and a few more directories, at two reads each. Light loads are listed at once as before.
- A checkpoint holds 8 bytes for each version while it is written.
- On a large heap a restart replays up to twice as much log.

## Goals missed

**22 KB to disk for a commit of `peak-b` is not shown.** 0.6.0 wrote 20.1 KB in 100 s on three nodes at 22,000 a second from 600 workstations: the log 7.8, tables 7.1 and merges 5.3, without history files. Merges had not reached their steady state, and the study's 29 KB is an estimate for one that has. The new build was not run for long enough to compare.
The log and the tables are within 7% of the values' own size, so only merges can fall. A model of one extent under even writes gives, as bytes merged for each byte written and then runs read for a page:

| a checkpoint, as a share of the busy data | today's rules | 16 runs in a tier | merge whole at threefold waste | 4 runs in a tier |
|---|---|---|---|---|
| 0.5% | 2.42, 4.1 | 2.08, 4.5 | 2.28, 4.7 | 10.46, 3.2 |
| 4% | 1.37, 4.1 | 1.11, 4.6 | 1.24, 4.3 | 2.82, 3.1 |
| 8% | 1.01, 4.4 | 0.80, 5.1 | 0.79, 4.9 | 1.87, 3.0 |
| 16% | 0.73, 4.0 | 0.73, 4.0 | 0.49, 5.2 | 1.31, 2.9 |

Only a larger checkpoint writes less without reading more, so the planner is unchanged.

**A cold page takes as many reads as before, not three.** By the same table three would cost two to four times the merging. What a user waits for is halved instead. Parts of indexes that are not cached, and the pages of one fetch, are still read in sequence.

## Not built

| option | why not |
|---|---|
| The table as its own history, as in the study | Every reader of the past would have to consult tables. The second pass costs a few hundred ns a version |
| A cheaper log | It writes each value once, and its thread's time is the device's write and sync. The mark was 2 samples of 110 |
| A faster restore | Not worked on |

A wrong guess: the program first showed merges of twice the bytes written. It had told the store that its disk had no room.
