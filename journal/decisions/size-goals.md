# The goals for 1.5 TB, one by one

**The problem.** Ten limits stood between 19 GB a node and 1.5 TB. After the redesigns five goals were still missed with no known cause, the first had never run for its hour, and the trials on separate machines had not been rehearsed.

All figures are single runs. "32 cores" is a quiet virtual machine (AMD EPYC) with all nodes on one disk, which writes 1.0 GB/s with a sync for each MiB and 1.3 to 1.4 with one for 8. "Four cores" are those of a busy machine.

## An hour of the peak's writes

One node, with a heap of 6 GB, got the extents of a large store without their bytes, and four old snapshots. 64 writers then made 122,000 writes of 400 bytes a second, evenly over all extents, at `cef63333`.

| extents of | machine | minutes | carried | greatest lag, of 24 | worst read |
|---|---|---|---|---|---|
| 1.5 TB | four cores, shared with builds and tests | 60 | all, and no call failed | 7 | 1.4 s. Five slots of 360 had one over 0.3 |
| 1.5 TB | a quiet one of four cores | 27 that were seen; the machine was lost later, cause unknown | all | 8 | 0.22 s |
| 750 GB | the same | 60 | all | 12, in the first 47 | 0.12 s |

The first failed the trial's bound of 0.3 s for a read, which the quiet ones held. Its node took one core, and merged 52 MB/s.
The disks had room for only 15 and 20 GB, so the writes went to 6 and 8 million objects, and the history stayed short. That flatters merges: the large ones of a real 750 GB have still not been seen.

With eight writers the same node took only 57,000 to 124,000 a second while builds shared its cores. That was the trial's fault: eight commits in flight need round trips under 13 ms. Merges kept up there too.
A node with 650,000 runs served 21 s after a kill, on those crowded cores.

## Rebuilding

Every copied byte goes through a checkpoint, whose thread filled 1 MiB, wrote it and waited for its sync. A checkpoint that has been told to hurry now syncs every 8 MiB. Calm ones keep the small step, which spares the log.

| `bench features rebuild`, 2.4 GB, 32 cores | objects, MB/s | then the history | small commits meanwhile, p99 and worst |
|---|---|---|---|
| A sync for each MiB | 370 | 160 | 23 and 65 ms |
| For each 8, when hurried | 507 | 320 | 21 and 58 ms |

The history's time includes waits for checkpoints, and its gain may be chance. Each of its four fetches still stops while its file is written.

Tiny objects cost by the piece. Before this change, one of 24 separate machines refilled 440 million of them in 158 s, which is 2.8 million a second but only 110 MB/s.
`status` said all the while that it was slowing writers, since its checkpoints were behind. Writers do not wait for it while the other two replicas answer.

## Following commits

The earlier 22,000 to 33,000 a second did not hold for `bench features follow`, whose 200 writers each change six of their 6,400 objects at random. It got 12,800.

| change | commits a second, on 32 cores | nodes' CPU for a commit, on four |
|---|---|---|
| before | 12,800, 12,900 | |
| Three batches under way in place of two, and a walk of a page's versions that ends early. Not timed apart | 29,900, 25,700 | 103 µs |
| One search of the files for a whole batch, and not one for each page | not run. On four, 15,100 and 19,000 against 12,200 and 17,000 | 62 µs |

Two thirds of what is left finds the values that a commit replaced: a block of a directory, a block of a file and a read of the table for each. That is the price of not reading the old value at each write. The client's one thread takes 12 µs a commit.

Those figures also show the limit: 29,900 commits at 103 µs are three busy threads, one for each batch under way. So a gateway now cuts a large batch into four queries, between pages, which are read side by side.
A query is waited for four times as long for each version, so that the smaller ones are hedged no sooner than the whole was. From profiles of 200,000 commits, on five cores of a machine whose load was 60 to 120:

| | CPU for a commit | roofline, commits a second |
|---|---|---|
| Nodes, catching up, on three threads | 113 µs | 27,000 |
| The same on twelve, as now | about 120 µs | 100,000, or 67,000 on a node with eight cores to spare |
| Nodes, for a follower that keeps up, whose new values are in memory | about 30 µs | |
| The client's thread, with the benchmark's checks | 13 µs | 75,000 |

**The new rate has not been timed on quiet cores.** These have none to spare, and showed no gain: second passes ran at 8,200, 34,000 and 20,200, against 17,700, 31,000 and 33,500 before.
The first of each was under the profiler, and the machine's load doubled between those two. If quiet cores show no gain either, take the cut out.
`bench features follow` now also follows while the writers run. They reached only 4,500 to 14,000 a second there, and the follower ended 9 to 43 ms after them.

A quarter of the nodes' time decodes the entries before the wanted one in a directory's block. Reading them from an array in place of a `ByteBuffer` gained nothing (12.2 s and 12.4), and was left out. Smaller blocks for directories were not tried.
All of this is from the page cache. On a cold ship each replaced value is a read of the disk, or 240,000 a second at `peak-b`, shared among the nodes.

## Importing

Five million objects took 12.6 s with the JVM's start, or 400,000 a second, on 32 cores. Parsing had seemed not to scale. But its first two or three seconds finish almost no chunk, probably because all threads still run uncompiled code.
In the next two it did 3 to 4.5 million lines. Storing on three nodes then ran at 0.9 to 1.4 million a second. The stages follow one another, since nothing is written until the whole file is checked.
With 0.3 µs an object for the join and the layout, a long import would by calculation reach 550,000 to 700,000 a second. A million needs more nodes, or stages that overlap.

| tried | parsing, s, without and with [gathered names](gathered-names.diff) |
|---|---|
| Defaults | 13.3 as the machine's first run, with 103 s of the kernel's CPU; 6.5 |
| Huge pages and the parallel collector | 5.7; 6.4 |
| Only the optimizing compiler | 6.2; 8.3 |
| 8 cores | 6.9; 7.9 |

We had guessed at the lock that each name takes on its bucket. Gathering names first gained nothing, so it was left out.
The slow start was partly misread, too: the file begins with its assemblies, which are a fiftieth of its lines and have half of its references.

Profiles of 4 million objects, on the same five busy cores, give each stage's roofline. Times are µs for an object.

| stage | CPU in all | its busiest serial part | at best on 32 cores, taken as 22 whole ones |
|---|---|---|---|
| Parse | 6.7 | 0.12 to cut the text, and up to 0.14 to write scratch files | 0.30 |
| Join | 0.7 | | 0.03 |
| Lay out | 0.11 | all of it | 0.11 |
| Store on three nodes | about 4 | 0.45 for a node's checkpoints, and their waits for the disk. One shared disk needs 0.5 for six copies | 0.5 to 0.7 |

That makes 0.9 to 1.05 million a second, so the goal is this machine's roofline. A run of 5 million cannot come near it: the compilers of the four new JVMs took over 50 s of CPU in two such imports and an export.
Storing is the largest part, and it alone shrinks with more nodes. `bench features import` times a longer run without the export.

| change | before | after |
|---|---|---|
| An object is encoded once. Its gaps are found by their tags, and only data with the same bytes needs the second encoding | 1.42 µs | 1.02 |
| A checkpoint sorts a page's versions by merging, which takes one pass if they were written in order. With the walk that gathers them | 0.10 µs | 0.06 to 0.08 |

Together that is about 5% of an import. Parsing still builds a tree for each line, but without one the whole would gain a tenth at most.

## Restoring

A restore writes each byte six times: to the log and a checkpoint of three replicas. So 150 MB/s is near all that one shared disk can do, however many nodes share it.
With the data folders in memory, 2 GB went in at 120 MB/s from one file and 229 from three parts on three nodes, and at 183 and 229 on six. Those nodes were seconds old: in a profile on four cores, half of all CPU went to their compilers.
`bench load` makes the same blind writes, and 24 separate machines took 4.5 million small objects a second.

A later profile found no serial step that would stop a restore from growing. For an object of 400 bytes the check takes 0.2 µs, and the client's workers 0.45 of CPU.
On the nodes, 57% of the checkpoints' CPU and 12% of the logic's went to the kernel's clearing of fresh pages, which is slow in a virtual machine. That may be why folders in memory were no faster.
Writing tables past the page cache would save the first, but leave every read after a load cold. It was not tried.

One busy machine cannot show the growth. `bench features restore` put 0.8 GB into three nodes in 42 s and into nine in 75 s, on five crowded cores, and the busiest node took 18 and 21 s of CPU, compilers included. Its log's thread took half as much among nine.
The simulation gives each node a disk. With a restore's batches of 1 MB, its connections and its order of shards, and logs that take 100 MB/s:

| nodes | roofline, MB/s | loaded, in runs of under a second |
|---|---|---|
| 3 | 100 | 78 |
| 6 | 200 | 178 |
| 12 | 400 | 313 |

So credits, staging and the sequencer let it grow, and `LoadGrowthTest` holds that at a smaller scale. That model charges nothing for CPU, links or checkpoints. **`restore` itself has not been timed on separate machines.**

## A cold miss

A page that draws on k runs takes k reads for its blocks, and up to k more for parts of indexes that are not cached. [After 11 unmerged checkpoints](index-summaries.md) k was 3.4, so even an index that took no reads would miss the goal.
Two reads need each changed page to be written whole, which is 26 KB for a change of 400 bytes, or else more merging. Both work against the next goal, so nothing was changed.

## Bytes written for a commit

On six servers, in runs of one to two minutes, a commit of `peak-b` cost 8.3 to 11 KB of log, 7.1 to 8.4 of checkpoints and on average 9 of merges. That is 26, and more than the 21.5 of a small run. The first two are its 7.4 KB of values, each written once.
So 20 leaves merges half a pass. A model of one tier under the planner's rule, with no object written twice, gives:

| runs that a tier may have | 12, as now | 24 | 48 | 96 |
|---|---|---|---|---|
| Passes in 600 checkpoints | 2.5 | 1.5 | 1.0 | 0.9 |
| KB a commit | 35 | 28 | 24 | 23 |

None reaches 20, and each doubling doubles the runs in the heap and those that a cold miss may read. It stayed at 12. Only a store that points into the log, and so writes no checkpoint of values, could get there. That was not built.

## Rehearsing the trials

Seven nodes with TLS took 40 million small objects from four slices. Six took 26 million of 112 bytes, which filled 75% of their disks. Each lost a node's disk under load, and passed the audit.

- `peak-a` needed a ship of its own. It now also runs on `drift`'s.
- A failed slice began again under a new seed. It now keeps its pages in the database, and skips finished pieces.
- By reading, 15 slices would have had 6 million objects in flight, and a small node remembers 2 to 4 million changes. A blind write that is older is refused, and sent again. The slices now share one million. **A restore or an import from many machines has no such bound.**
- Every node pays about 0.15 µs for each id that is written anywhere, which is 9 minutes for the ship. That bounds any load near 6 million objects a second.
- In the simulation, 256 nodes with 768 shards commit. Each greets every other once a second (`RollCall`), and the idle leader gets about 11,000 messages a second.

## The table

| goal | 0.4.0 | now | met |
|---|---|---|---|
| `peak-b`'s writes for an hour, with the extents of 750 GB and 1.5 TB | stop in 6 minutes | Carried, with the writes on a few GB | yes, with that reserve |
| Past the disk's limit writers slow, and `status` says why | they stop | [They slow](store-manifest.md). A small heap on a very slow disk still refuses for seconds | mostly |
| 20 KB to disk for a commit | 28 to 34 | 26, and by the model 35 in a long run | no |
| A cold miss takes 2 reads | 13.5 | [2 for a page in one run](index-summaries.md), and 5 to 7 for one in 3.4 runs | after a load or a merge |
| It reads no large neighbours | 400 MB | under 1 MB | yes |
| A rebuild at 500 MB/s, within the load's limits | 170 | 507, and 320 for the history, beside one writer | for the data; not tried at the peak |
| A planned absence rebuilds nothing | | [`maintenance`](rebuilds-and-idle-shards.md) | yes |
| A parallel import that resumes, at a million a second | 50,000 | 400,000 for 5 million objects. The roofline with three nodes on the same machine is about a million | not the rate |
| Backup and restore in parts, faster with more nodes | 140 MB/s | In parts. Backups run at 700 to 1,100 MB/s, and restores at 120 to 230. In the simulation, four times the nodes load four times as fast | growth is shown only there |
| One old version in under 10 reads, and catching up reads what was missed | 1,400 | [8 to 21](history-files.md) with those of the sockets, and twice what was missed | nearly |
| Differences in the history, and `status` says how far undo reaches | | Differences within a file, which gain `peak-b` little. `status` says it | yes, but it still reaches only hours |
| A follower at 40,000 commits a second | 400 | 26,000 to 30,000, before the last two changes. The roofline is now 75,000 | not timed |
| 2,000 idle shards cost nothing that shows | 45% of a thread | 5 to 6%, against 4 to 5 with six. A commit costs no more | yes |
| Commit numbers last | 318 days | [Tested past 2⁵²](../bugs/commit-log-ids.md), which is 3,500 years | yes |

## An independent model review

It read the follower's three changes, the hurried syncs and the history's stored differences, and found no fault. A table is still synced whole before it is used.
`HistoryTest` now holds batches of versions against a model, with deletions, differences, values up to 150 KB, withheld values, merges and restarts. 60 seeds passed, and three stay. They fail if a page's walk ends one commit early.
Its store is in memory, so it covers no values that stay in a checkpoint's table. Nor does it cover the client's queue of batches.
