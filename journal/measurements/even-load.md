# Even load: mixed placement, homes, and waiting before staging

## The problem

Six servers carried 31,000 of 48,000 updates a second in [the simulation](simulated-collapse.md). Every shard lay on nodes 1 to 3 or 4 to 6, so the leader's two partners took all its writers, and their network cards filled while the others were half idle.
In a backlog, neighbours' updates then doomed one another after both had been staged.

## What each change gains

`./keelson simulate capacity --seconds 2 10000 10000 20000 34000 42000 48000 48000`, seed 1, before the sequencer had its own agent. Each row adds one change. Times are p50/p99 in ms.

| | of 34,000 | of 42,000 | of 48,000, two stretches | the followers' shares of commits at 34,000 |
|---|---|---|---|---|
| before | 30,650, 47/750 | 31,578, 129/1,646 | 31,975 and 32,160 | 14 to 31% |
| mixed placement | all, 27/92 | 39,385, 44/524 | 38,753 and 38,408 | 14 to 25% |
| homes by measured load | all, 25/85 | all, 32/125 | 42,590 and 38,943 | 19 to 21% |
| waiting before staging | all, 25/83 | all, 31/122 | 45,660 and 43,005 | 19 to 22% |

Homes alone make the collapse worse once it comes, since all cards then fill together. Waiting gains nothing below capacity.

**On real processes only their sum was measured,** with [batches](staged-batches.md) and the first [window](commit-window.md), on one machine where no network card can fill. Six nodes shared 8 of 32 cores. Three alternating runs of

    ./keelson bench --workload peak-b --nodes 6 --workstations 800 --catalogue-share 0 --max-reads 1000 --object-bytes 200 \
      --warm-up-seconds 14 --seconds 16 --overload-seconds 5 --overload-rate 60000

| | before | after |
|---|---|---|
| server cores at 10,400 a second | 3.8, 3.9, 3.7 | 4.1, 4.3, 3.9 |
| each second's p99 there | 12 to 20 | 14 to 20 |
| carried of 60,000 | 23,674, 24,810, 27,907 | 27,537, 28,947, 27,880 |

So **below capacity it cost about 8% more CPU.** Some workstations were still moving, and a gateway now writes to five peers instead of two. The two were not told apart.

## Choices

- **Ranges by load, not extents.** A simulated shard is smaller than one extent, and a fixed small run cuts through a real workstation's home. The leader cuts each shard at quantiles of its writers' weights, which suits any size.
- **The table is not logged.** It is advice, sent every second. Every node keeps it, so a new leader revises it, after waiting 3 s.
- **The client keeps the minute.** A gateway cannot tell a new session from one that was just referred. Leaving the leader, and a hot writer's move to it, are exempt.
- **A gateway refers ten sessions a second to each node.** Each costs a handshake and a cache's check, and a restarted node runs cold code.
- **Sessions that do not write have no home,** so the old balancer's rule lives on for them, in the same message.
- **Cells are not stored.** They follow from the nodes and their zones, and only break ties. Existing shards are not moved to mix them. There, the planner gives ranges to nodes without a replica.

## Left to do

- A node of 8 cores has two gateways, and neighbours share one only by chance. So waiting catches about half of what it could there.
- In the real overload 14% as many commits still lost after staging as committed. A commit that is overtaken by a later one is not prevented.
- At the first start four fifths of the workstations move. A client could remember its home.
