# Rebuilds, absences and idle shards

## Several shards at once

A node copied one range of 1 MiB at a time, at 170 MB/s, and took one move at a time. It now copies six shards at once while most of its replicas are missing, and two while it serves.
It takes four moves, since each also waits for checkpoints and for history.

Sending whole tables was not built. They hold other shards too, stand at another commit than the replica, and would need a second way to join the feed.

With all three nodes on four cores of a machine at a load of 70, an empty node took 1.2 GB in 7.3 s, and as much history by 10.0 s. That is no gain in time. Its main thread spent 2.8 s of CPU on those 2.4 GB.
On 32 free cores (AMD EPYC) with one disk, at `c4a0f135`, an empty node of three took 2.04 GB of values in 5.0 s, and as much history by 7.4 s. Under eight writers that was 5.6 s and 8.8 s. Single runs.
So objects came at 410 and 365 MB/s, which misses the target of 500. With the history the node received 570 and 490 MB/s. What a rebuild does to the waits of a load has not been measured.

## Maintenance

A node's entry in the topology has a time until which its silence does not make it dead. Everything that waits for a node already asked `Ledger.isDead`, so nothing else changed.
A flag with no end was rejected: one that is forgotten would leave shards on two copies for ever.

## A node that returns

It used to drop all that had been rebuilt elsewhere, and balancing copied as much back. Not balancing would have left a server idle. It now keeps those objects, and reports them.
The leader moves those shards first, and the replica opens as one that had been away, so it copies only later versions.
Checkpoints list the copies as abandoned, which needs no new format, and so a restart drops them. Their history is fetched again.

A node that was frozen first got one other shard in full, since it reported before it had applied the log. Balancing now waits until a node reports only replicas that are placed on it.

By reading, a stale copy that lacked nothing could count while the last checkpoint still listed it as abandoned. It now waits for a checkpoint. Its test also passed before, so it does not prove that guard.

Ordinary seeds of the simulation reused 4 stale copies in 700 runs. With a dead time of 2 s and half of all outages at 7 s, 150 seeds reused 116, and all passed.

## Idle shards

Three nodes that each hold all shards, with one writer. Single runs on a busy machine, the last two rows under a profiler.

| the leader's thread, with 6 and with 2,000 shards | idle | µs a commit |
|---|---|---|
| 0.4.0 | 2.7% and 45% | 330 and 6,200 |
| Steps visit only replicas that have work | 6.3% and 24% | 780 and 990 |
| The history and the leader look only at what has changed | 4.0% and 4.7 to 8.4% | 480 and 260 to 400 |

The history keeps a set of suspect shards (`SuspectShards`). A temporary check, that no other shard wants anything, failed 3 seeds of 700: whether old pins are worth an archive also depends on the horizon.
With that added, it passed the 150 seeds above. A new cause of a want must be added there too.

Reports, `status`, `Settle` and `Rearrange` still carry every shard.
