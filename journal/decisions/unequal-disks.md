# Unequal disks

## The problem

In `29d122c` a full node refused to stage a write, the other replicas took it, and 20 ms later the full node fetched it by repair. Only a shard whose
majority was full had a limit at all. With two disks of 200 MB among five nodes and 640 MB written, the small disks filled to the last byte, could not
checkpoint, and 19 of 160 groups of objects could never be deleted.

Stopping the repair is not enough. A replica applies decisions in order, so the deletions that would make room wait behind the writes that do not fit.

## What a replica without room does

The first two options were rejected by reasoning, and not built.

| option | result |
|---|---|
| Refuse writes once any replica is full | The simplest. But one small disk of three stops the database, and a node that was down still comes back to more than it can hold |
| Drop the replica, and copy it anew when it fits | A log file that fills a disk for a minute would cost a copy of every shard, and old data would lose a replica for nothing |
| **Fall back to copying, and copy only what shrinks** | Chosen. COPYING already tolerates holes, since it ends with all that changed after the replica was last whole |

Copying only deletions was the first idea. A node that holds large values which were since overwritten by small ones would then stay full for good. So a
version is taken if it is shorter than the one held, which covers deletions too.

A replica gives up only once the floor has passed it. That keeps a majority whole, and so there is always a peer to copy from.

Two full replicas can lack different writes. The floor passes the first and then stands at the second, which never reaches a deletion. No local rule
tells that from a peer that has yet to checkpoint, so the leader tells the one that is furthest on to use its reserve. Without that message
`StarvedReplicasTest` hangs. What it lacks is little, because a starved replica counts towards no write that adds data. It does count for deletions, so they
pass with one node full and another down.

Replicas leave a full node one at a time. Balancing by count would have sent them straight back, so nodes report their spare bytes, and a move needs room
for the shard, or twice that if it only balances.

The price: `salvage` cannot use a replica that is copying, and a starved one stays so for as long as its disk is full.

## What the tests with `disk_limit_bytes` missed

They passed at once, and it looked done. The simulation then found that one answer to a copy could be larger than the reserve (7 of 600 seeds), so an answer
is now taken only as far as there is room. Real file systems of 200 and 300 MB, with heaps of 4 GiB and eight writers of 4 MB commits, found two more:

- The log sized its spare files by the limit alone, and kept up to 512 MiB of them on any disk.
- The disk is measured four times a second, and a write is stored up to four times on its way: in the log, there again after a cut, in the history and in the store.
  What is on its way may now take a quarter of the headroom, and a checkpoint starts at half of that.

| small disks | least free, before those two fixes | after | after deleting everything, before | after |
|---|---|---|---|---|
| 2 of 5, 200 MB | 0 | 16 MiB | not healthy in 2 minutes | healthy in under 1 s |
| 1 of 3, 300 MB | 0 | 20 MiB | healthy | healthy in under 1 s |
| 2 of 3, 200 MB | 0, with 64 MB written | 24 MiB, with 124 MB | writes still refused | healthy in under 1 s |
| 3 of 3, 200 MB | 0, with 72 MB written | 27 MiB, with 124 MB | not healthy in 2 minutes | healthy in under 1 s |

Each is one run. The suite cannot mount file systems, so it covers these two only through the limit.
