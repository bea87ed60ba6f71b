# Merges that cost what they change

## The problem

Nothing above 19 GB a node had been tried. On six servers Keelworks' 1.5 TB is 750 GB a node, or 7,200 extents. A node was given those extents
without their bytes, four old snapshots of nine runs an extent, and `peak-b`'s 122,000 writes a second of 400 bytes, spread evenly. At `ba03c0ee` it took no
write from 340 s on, and `status` said healthy. At 27,500 a second it stopped after 910 s.

Each merge of 64 MiB walked every run of every snapshot several times, and rewrote one record of 9 to 19 MB with all of them and the ledger. Merges ran at 9 MB/s.
Checkpoints took the same monitor, and once any tier was 24 runs behind they waited until the sweep had reached the last such tier.

A second cost was hidden by the trial, since its old runs have no bytes. After each checkpoint the planner read all indexes of every extent that had changed,
to count its waste. With real data that is about 40,000 index entries an extent, or 300 million for each checkpoint, by calculation.

## The roofline

| for one node at `peak-b` | 7,200 extents | 14,400 |
|---|---|---|
| New data | 50 MB/s, or a checkpoint every 3 to 4 s | the same |
| New runs | 2,000 a second, of 25 KB | 4,000, of 12 KB |
| Their entries, at about 25 bytes | 50 KB/s | 100 KB/s |
| Reading each for its first merge, at two calls of about 10 µs | 4% of a core | 8% |
| Merging, at 12 runs a tier and 600 checkpoints a span | 2.7 times the new data, or 135 MB/s | the same |
| Runs in memory, at 50 an extent and 320 bytes | 115 MB | 230 MB |

So a run for each extent of each checkpoint is affordable. Only the bookkeeping was not.

## Options

| option | result |
|---|---|
| Larger merges: 4 KB for each run of the store, in place of 64 MiB | 75 MB/s in place of 9 at 7,200 extents, with the lag at 14 and rising. At 14,400 it carried 107,800 a second for 150 s against 105,000, because checkpoints took 7 to 10 s before any merge was due. It is one line: `Math.max(TABLE_BYTES, 4096L * used.size())` in `mergeTiersAfter` |
| A persistent map for each snapshot | Not built. Each merge would still change every snapshot's map, and the log would need each snapshot's edits |
| Fresh checkpoints as one run for each shard, split only when merged | Not built. It saves the 8% above and some heap, and needs a second kind of run, a paged index on disk and a second read path |
| **One manifest for all snapshots, as a log of edits, with running totals** | Kept |

## The design

**A snapshot is a number.** Merges never crossed a snapshot anyway. So each run can carry the checkpoints that show it, `from` and `until`, and a snapshot selects a part of each stack. Taking one,
and merging under any number of them, touches no snapshot. A dropped shard and archived deletions are runs with an `until`. A combined snapshot has another number for some shards.
One thing got stricter: a released snapshot used to go on showing its old runs, and now selects nonsense. Gateways do read after the release, so that read checks and gives up.

**The record holds the log's length.** A log that is its own commit point must guess whether a bad last edit was torn or has rotted. Here a commit appends its edit and then replaces
a record of about 50 bytes. Everything before that length must be sound, and everything after it is ignored. It costs two more fsyncs a commit, beside the 64 of a table.
The log is rolled over at four times its live entries. Since it is no longer rewritten at each commit, the scrub reads it, and has a damaged one written anew from memory.

**Migration is lazy.** An older record is turned into entries in memory, and the first commit writes them. A start on a full disk therefore needs no more room than before.

**Waste is counted when it is worth it.** An extent is tallied once a quarter of its index has changed or joined another tier. The others take turns within a fixed budget, and a disk
that is short of room tallies all. A merge leaves the other runs' figures right. Between tallies, what snapshots cost errs low and what can be cleared errs high, so neither drops history or refuses writes early.

**Even writes make every extent due at once.** By calculation the 88th checkpoint of a span makes 18 GB due, and the 450th 100 GB. Tiers that wait for such a merge have their newest runs merged meanwhile, in turn with it.

**The count of runs refuses nothing.** Past its share of the heap, tiers are merged down to 3 runs in place of 12.

**Past the disk's limit.** From a lag of 16, a checkpoint waits until merges have written half its size for each further run. Slow checkpoints then fill the next generation, which used to
mean full speed and then refusals until the checkpoint ended. Replicas now delay their answers instead, so that the room lasts as long as the last checkpoint took. Refusing a share of the writes was
the other choice. But three replicas would each refuse different ones, and then fetch them from one another.

## Measured

All are single runs of one node and its writers on four cores of a machine with a load of 20 to 70 on 32. The extents had no bytes but those written in the run.

| 14,400 extents, 122,000 writes a second offered | carried | checkpoint, s | greatest lag | disk bytes a byte |
|---|---|---|---|---|
| `ba03c0ee`, 400 bytes, 150 s | 105,000, with 991 refusals | 5 to 11 | 0: it never got to a merge | 3.5 |
| with larger merges | 107,800, with 826 | 4 to 10 | 1 | 3.8 |
| now | 122,100, with none | 1.7 to 3 | 2 | 4.4 |
| now, 100 bytes, a heap of 2 GB, 600 s | 117,800, with none | 1 to 2.3 | 7 | 6.7 |

The last run has about as many objects in a checkpoint as the real size, and passes the first large merges. Its runs stayed between 560,000 and 710,000, and its heap under 1.5 GB. It fell short of the
rate only while builds shared its cores. `StoreCostTest` makes the same changes in a store of 20 extents and one of 2,000 with eight snapshots. The large one wrote 18 MB at `ba03c0ee`, and now takes under twice the small one's work.

A slow disk was made by delaying one thread's fsyncs. Eight writers sent commits of 200 objects.

| slow | code | seconds with no write | refusals | `status` |
|---|---|---|---|---|
| Checkpoints, 10 MB/s, with 24 offered for 45 s | `ba03c0ee` | 22 | 220 | healthy |
| | answers delayed up to 250 ms | 17 | 45 | says why |
| | up to 1.5 s | 1 | 0 | says why |
| Merges, 7 MB/s, with 20 offered for 65 s, on a heap of 400 MB | up to 1.5 s | 11, at most 4 in a row | 72 | says why |

A small `peak-b` (three nodes, 60 workstations, 2,500 a second, heaps of 700 MB) wrote 35 KB to disk for each commit over 57 s. `ba03c0ee` had 28 to 34 in larger runs, and was not run beside it.
This work was not expected to lower that, and the target of 20 is missed. The run also missed its limits, with an update p99 of 1.7 s, while tests shared its four cores. A repeat was no better, and showed that no node throttled.

## Wrong guesses

- We expected lag to feed on itself, by making the rule "down to the last run that is no larger than those above it" take more. A model of one tier said otherwise: over 600 checkpoints each byte is merged
  2.8 times with no lag, and 2.4 with a lag of 6. Three variants of the rule were within 8% without lag, so it stayed.
- The throttle first counted time from the cut, and thinned out as 1/t. After one quick checkpoint it gave nearly all its room away in a quarter of a second. It now counts from when the
  head start is used up, and thins out as 1/√t.
- It then delayed an answer by 250 ms at most, so that no gateway would take the replica for silent. The scripted test passed, and on a real node eight large writers still outran the disk and were refused.
- It also slowed writers of over 100 MB/s for a checkpoint that was only sparing the disk. That checkpoint is now told to hurry first. The gain was lost in the noise of the machine.

## Left to do

- **20 KB of disk for each commit cannot be had from merges.** A commit of `peak-b` is 7.5 KB on three replicas, and the log, the history and the checkpoint each write it: 22.5 KB before any merge.
  The history's file and the checkpoint's table hold nearly the same bytes, and only sharing them, or storing differences, gets below that.
- No trial has had the real bytes of 750 GB, or run for an hour. The merge of the 450th checkpoint has been calculated, not seen.
- The throttle has two checkpoints of memory to work with, and merges report progress a table at a time. A small heap on a very slow disk still refuses writes for some seconds.
- Merges have one thread. A stack is copied when it changes, which is some fifty references. Choosing the emptiest table looks at every table, and a full disk's rewriting too.
- A start applies every entry and tallies every extent that has several runs. Its time at 700,000 runs was not measured.
- As before, one merge takes a whole tier, and an extent of large objects can have 8 GiB. Other merges wait meanwhile.

## Notes for a redesign of the history or full disks

- Snapshots are now nearly free to take and to hold. Each still adds a tier, which costs up to 12 runs an extent, and a cold read a look at each.
- `combine`, and with it a snapshot's exceptions, exists only because spans outlive shards. One horizon for the node would delete it.
- `Tiers.replacedBytesAfter` tells what the snapshots from any one on cost, by shard, without a read.
- The store reports a full disk as before: `Space`, `DiskReserve`, and `Merger`'s `reclaiming`, `awaitedBytes` and `isRecordStale`. Those three can go if a full disk counts as failed.
- `WriteThrottle` delays staged writes only. Writes that ride in the log are sent to staging while it is active.
