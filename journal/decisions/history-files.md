# History files: directories, differences and a shared table

Directories are now [made later and rewritten less](a-cheaper-checkpoint.md). The rest holds.

## The problem

One old version among 600 files took 1,404 reads. A node that had missed 2 MB made its peers read 5 to 10 GB, and a new one with 6.9 GB to fetch made its peer read 145 GB. Each value was written to the log, the history and the store.
A follower got the changes of 400 commits a second.

## Finding a version

| option | |
|---|---|
| A filter for each file | Not built. By calculation 2 bytes a version is 2.4 GB for 500 GB of history. On disk it is still a read for each file. A filter of pages is smaller, but busy pages are in every file |
| The replaced version's number with each version | Not built. It needs a read of the store for each write |
| **Directories: history files without values, one for each decimal digit of the count of files** | Kept. No new format, and no memory but the roots. By calculation each entry, of about 5 bytes, is rewritten 14 times |

## Fewer bytes

A difference from the version before needs that version, which is a read of the store. So differences are kept only within a file. They help objects that change often: 1,000 small changes to one object take under a tenth of their size. `peak-b` gains little from them.

The checkpoint's table has the newest version of each object already. The history gives it a second name, and stores an offset and a checksum for each value. A table with two names is not reused. Where links cannot be made or counted, values are copied as before.
The prices: a block that rots is lost to both the store and the history of that node, and a live table counts twice towards `disk_limit_bytes`, as much as its copy did.

## Catching up

Files mix all of a node's shards, so they cannot be copied whole. A peer reads its shard's part of 16 files at a time, in order. The versions from before a patch are looked up once for a whole span, and no longer for every 16 files. Four shards are fetched at once.
A replica that is repaired from the log asks in the order of commits, and the peer now looks those up in the order of its files.

## Followers

`changes` reads ahead once it is asked for neighbouring commits, so the guide's loop is unchanged. One call names every object and number of a batch, and each version comes once.

## Measured

Single runs, with all nodes and the client on four cores of a machine at a load of 50 to 90 on 32.

| | before | now |
|---|---|---|
| Read calls of the node for one old version, among 100, 400 and 600 files | 280, 1,105, 1,404 | 8, 12, 11, with those of its sockets. Measured before tables were shared, which adds one |
| Reads of history files for any version among 640 files, in `HistoryTest` | | under 10, without a shared table |
| Undoing 50 objects among 600 files | 120,000 reads, 1.9 s | 352 reads, 39 ms |
| Filling a second node with the data and 7 GB of history, before tables were shared | 145 GB read, not done in 240 s | 27 GB in all, 83 s |
| What peers read for a node that missed 100 MB | | 2,413 MiB with the directories alone, and 212 in file order |
| A new disk's 1.26 GB of history, in versions of 400 bytes | 24 MB/s among 600 files | 5.4 and 6.0 s, or about 230 MB/s |
| Following commits of 20 small objects | 400 a second | 29,600, one batch at a time |
| Following commits of 6 objects of 400 bytes, checking every earlier value | | 18,000 to 23,800 one batch at a time, and 22,000 to 33,400 with the next asked for early |
| Written for each commit of `peak-b`, on three nodes that carried 1,800 to 2,000 a second, over 39 s | 27.2 KB before tables were shared, 13.5 of it by checkpoints | 21.5: the log 9.0, checkpoints 6.7, merges 5.3 and directories 0.3 |

## What went wrong

- **A restart deleted the shared tables,** since recovery knew only a file's own name. The simulation failed 18 seeds of 300, and the first power cut failed too.
- **One large value spent a follower's whole batch,** and every later value was withheld. It is now withheld alone.

Afterwards 25 power cuts in six scenes, with links taken back like any other new name, kept all of 11,569 commits, and the 770 past commits that were compared. The last scene stopped at `promote`, whose new option the checker lacked.
One torture run of 60 s had no violation. Another, whose cores a build shared, had one update that gave up after 4 s, across two losses of the leader.

## Left to do

- The follower did not reach 40,000 a second here, and was not tried on a quiet machine. Earlier values could travel as differences.
- Fetching is under half of the 500 MB/s that a rebuild should have. Each shard has one call under way, and waits while it writes.
- A read whose asker has given up is still carried out, though a repeated one is not.
