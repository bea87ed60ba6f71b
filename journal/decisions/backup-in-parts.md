# A backup in parts

**The problem.** A backup was one file, restored at about 140 MB/s by one machine. For 10 TB that is 20 hours, and a disk that no server has.

## Writing

| option | |
|---|---|
| A coordinator that hands shards to workers | Not built. It must outlive them all, and needs a protocol of its own |
| A manifest, copied to every machine | Not built. It is one more file to lose, and the command that writes only that would pass for a backup |
| **Each part is a whole file with every N-th shard at a given commit** | The machines share one number. The history keeps the commit until a part pins it |

Parts belong together if they have the same database, commit, base, count and epoch. The epoch is the one in which the commit was made, since parts may be taken under different leaders.
It tells apart two histories that reuse a number. Every part has all the roots, so any can end a restore.

## Restoring

The old mark counted batches in one file's order. A part that is taken again has other batches, so the mark now holds, for each shard, the backup and the id that it has reached.
Each run's batches read a token object, and not the mark, so that one run's progress aborts no other's commits.

A run takes its parts of the full backup through the whole chain. So no machine waits for another between increments, and an increment may have any count of parts.

A machine checks only its own files. Damage elsewhere therefore shows after the target has begun to fill. The target then waits for that part, and cannot be promoted.

## Figures

`./keelson bench features backup --size 1500000`: 600 MB, three nodes and the command on four cores of a machine at a load of 70. One run.

| | one file | three parts |
|---|---|---|
| Back up | 2.3 s | 1.7 s |
| Verify | 0.24 s | 0.16 s |
| Check and restore | 18.2 s | 9.5 s |

The command took about a tenth of the CPU, and the nodes the rest. So one machine cannot show that the rate grows with the nodes, and that has not been measured.

With 32 cores (AMD EPYC) and one disk to themselves, at `c4a0f135`, with `--size 2000000`. Single runs, in MB of values a second.

| | 3 nodes, one file | 3 parts | 6 nodes, one file | 6 parts |
|---|---|---|---|---|
| Back up | 610 | 870 | 520 | 820 |
| Check and restore | 124 | 156 | 127 | 147 |

That misses the target: twice the nodes gain nothing on one machine. The runs took only 1 to 6 s, on cold JVMs, and the limit was not looked for.

## Left to do

- `backup begin` pins nothing. A baseline would keep its commit for parts that start late.
- A restore holds about 100 bytes of heap for each batch of its own files, which is 1 GB if one machine restores 10 TB.
