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
made a backup a folder to keep together. [performance.md](../docs/performance.md#history) has the rates.

The partial file is its own record of progress: its last whole section tells where each shard goes on, and the [history](history.md) still shows its commit.

An incremental backup does not use the history. Every stored version has its commit number, deletions too, so its base may be of any age. A backup notes the leader's epoch,
because a cluster whose disks were all rolled back keeps its identity and uses commit numbers again.

A restore now writes whatever differs, so that it can be repeated over a chain of files. Each of its transactions reads the root that marks it as unfinished.
Otherwise a second run could overwrite what users wrote after the first had ended.
