# Backup, restore and salvage

Figures are single runs on a 32-core machine that was busy with other work (load 20 to 80), with 1,000,009 objects of 400 bytes.
The alternatives named here were reasoned about and not built.

## One logical format

Copying each shard's store files would be faster than reading a snapshot through a gateway. But the stores are at different commit
numbers, and their layout would tie a backup to a placement and to the store's format. A backup is therefore the objects of one pinned
snapshot, which needs nothing of the server that an export does not.

| step | time |
|---|---|
| `backup` over TLS, beside `peak-a` at 520 transactions a second | 6 s. The worst second had a p99 of 10 ms for reads and 41 ms for updates |
| the same beside a `peak-b` that already saturated the busy machine | 16 s |
| `restore` from 3 nodes into 5 | under 14 s |
| `salvage` from one folder | 3.3 s |

That is about 65 MB/s on one stream, so 1.5 TB would take over six hours, and the snapshot must stay pinned that long. Scanning
shards side by side is the next step.

The header keeps each shard's next page, not only the objects. Otherwise the id of a deleted object at the end of a shard could be
handed out again, and a dangling reference would come to name a stranger. That proved not to be enough: see [references.md](references.md).

## An interrupted restore

A restore is many transactions. The first sets one root that names the backup, and the last swaps it for the real roots. A progress
file beside the backup would be lost with the operator's machine, and could not warn anyone who looks at the cluster. A second run
asks which ids exist and adds the rest. Killed with `kill -9` half way and run again, a restore gave a database whose own backup
had the same checksum over its last 400 MB as the original.

## Forced recovery is offline

Letting a minority elect itself would put a second, rarely used path into the replication code, and would still leave shards whose
copies stop at different commits. `salvage` instead reads stopped folders and writes an ordinary backup. The new identity and any
change of size then come from `restore`, and a failed attempt changes nothing.

One log is not enough for it. The most advanced log has dropped decisions that an older checkpoint on another disk still needs, so
decisions are pooled from all logs, each only as far as its epochs lie in the chosen history.

After the runs above the nodes were killed. Salvage from one folder, and from a current folder together with a stale one, both gave
the online backup's commit number, object count and checksum over the last 400 MB. A drained node's folder was refused, with the
shards that it lacks.

## Parallel, resumed and incremental

One stream became a connection for each shard, up to 16, which all append to one file. So ids ascend only within a shard. A file for each shard would have spared a lock, and
made a backup a folder to keep together. [performance.md](../measurements/figures-before-0.5.0.md#history) has the rates.

The partial file is its own record of progress: its last whole section tells where each shard goes on, and the [history](history.md) still shows its commit.

An incremental backup does not use the history. Every stored version has its commit number, deletions too, so its base may be of any age. A backup notes the leader's epoch,
because a cluster whose disks were all rolled back keeps its identity and uses commit numbers again.

## A faster restore

The first parallel restore ran at 59 MB/s, beside a backup at 520. It fetched each batch's objects before writing them, so that a second run could skip what was there. It had two batches in flight for
each node, took them in the file's order, checked the file on one core, and had every node write history files of commits that nobody may read.

| option | |
|---|---|
| Send sorted tables to the replicas, past the log | Not built. It would save one of two writes, but needs its own handling of dead, slow and moving replicas, which transactions already have |
| Check the file while loading it | Not built. Damage would leave a cluster neither empty nor restored |
| **Blind writes, with the progress noted in the target** | Up to 64 batches in flight, over twice as many shards as there are nodes. No history files until the restore ends |

Without the reads, nothing stops a slow run from writing a full backup's values over those that another run has taken from an incremental one. So each run points the root at a mark of its own, and each of its
transactions reads that root.

Restoring 6,000,009 objects (2.4 GB) into six new nodes with TLS, on 18 cores at a load of 42 to 49, single runs:

| | before | after |
|---|---|---|
| CPU seconds of the nodes | 139 | 108 |
| CPU seconds of the command | 43 | 31 |
| Written to each node's store and history | 2.3 GB | 1.0 GB |

The runs took 24 and 18 s, but the second had its data folders in memory, so those times do not compare. In its profile 45% of all CPU was the JIT compiler, since the nodes were new, and 27% their main threads.
One shared machine cannot show the rate of twelve.

A restored database used to number its commits from 1 again, so a follower's saved position came to name another commit. A position could have carried the database's identity, but a number typed for `undo` could not.
The numbers now leap a billion past the backup's. An original that made more commits than that after its backup can still be confused with it.
