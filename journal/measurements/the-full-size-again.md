# 1.5 TB, with a roster of gateways

**The question.** [The last trial of 1.5 TB](trials-of-size.md) had reads of 40 ms or more, a starved plan, and a new leader every few minutes. Does the [roster](../decisions/a-roster-of-gateways.md) cure that on real machines, also when a server is destroyed? And is the whole ship there?
A machine has 24 GB of disk, so three replicas need about 240 servers. Only 19 of them need 8 cores, and the others have 2. The workstations need 18 machines of 8.
That is 734 cores, for about 40 minutes: 490 core-hours. It took 43 minutes and 527.

**The answer.** The cluster carried 40,000 a second of `peak-a` and of `drift`, with medians a half to a third of the last trial's, and every answer was right. **No slot was free of a backlog by the benchmark's mark,** and the leader still changed.

## The run

238 nodes and 714 shards, with TLS and `history_disk_percent = 5`. The load ran on `71df7249`. Then all nodes were killed, and restarted on `51897974` with [the reopening of gateways](../decisions/the-leader-moves-workstations.md#closures-stranded-nodes-that-had-recovered).
The quietest machines became the voters. Caches had 50 MB in `peak-a` and 70 in `drift`, and unlike last time none had 2 GB.

    size="--objects 3500000000 --workstations 3000"
    keelson bench load --cluster $six_nodes $size --workload drift --slice $I/36
    keelson bench join $cluster $size --workload drift --slice $I/18 --name d --cache-mb 70 --rates 40000,40000,40000,40000 --worker-jvm-arg=-XX:+AlwaysPreTouch

Each row is a slot of 20 s, in the order in which they ran. Times are p50/p99 in ms.

| workload | carried | read | update | the plan, and changes a second | server cores | bare round trip |
|---|---|---|---|---|---|---|
| `peak-a`, on cold JVMs | 40,072 | 17/4,555 | 32/5,177 | 7,930/23,069, 35 | 96 | 8.8/173 |
| `peak-a` | 39,992 | 16/313 | 31/393 | 954/8,225, 48 | 67 | 1.8/15 |
| `drift`, on cold workstations | 39,423 | 24/15,532 | 44/15,860 | 1,991/21,365, 44 | 78 | 4.0/33 |
| `drift` | 40,065 | 20/227 | 38/301 | 249/750, 50 | 73 | 3.7/25 |
| with the leader's machine destroyed | 39,902 | 18/659 | 35/827 | 127/3,998, 43 | 72 | 3.1/24 |
| after that, on robbed leaders | 39,877 | 27/1,401 | 56/1,491 | 2,654/12,648, 32 | 69 | 3.2/58 |
| *The last trial's better slots:* `peak-a` | all | 41/119 | 101/485 | 14,156/23,200, 13 | 61 | 2.3/23 |
| `drift` | 37,134 | 53/25,952 | 140/25,952 | 21,627/32,768, 7 | 96 | 9.4/181 |

No call of `drift` was refused or left in doubt. The audits counted 3.1 and 6.3 million writes. Each also read **20,000 assemblies drawn from the whole ship,** which is 1.3 million objects, after the restart of all nodes. The second ran while the destroyed node was being refilled.
Together that is one assembly in 1,400, so a lost shard or file would show, and a single lost page would not.

## Where the time goes

The [limits](where-the-time-goes.md#the-limit) are those of six servers, but nearly every page that a gateway lacks now needs a second node. These are the second slots.

| | `peak-a` | `drift` |
|---|---|---|
| Median read and update, against the limit | 3.7 and 3.7 times | 3.3 and 3.8 times |
| **The 18 workstation machines:** the median one, 90%, the last | | |
| Their median read | 15, 31, 65 | 20, 29, 39 |
| Their p99 | 46, 213, 799 | 95, 311, 1,073 |
| **Cores, in %:** computing, sending, disk, stolen, idle | | |
| The 14 gateways | 5, 16, 0, 9, 69 | 9, 19, 1, 11, 61 |
| The five voters | 4, 12, 0, 6, 76 | 4, 13, 1, 4, 78 |
| The 219 other nodes | not sampled | 10, 21, 1, 9, 60 |
| The workstations | 19, 12, 0, 20, 49 | 32, 19, 0, 16, 33 |
| The busiest tunnel of a gateway, and the leader's, in % | 40, 51 | 55, 54 |
| **A median read waits for** | read index 14.5, refresh 0.6, its own CPU 0.9 | read index 13, misses 3.1, refresh 1.1, CPU 2 |
| **A median update** | commit 27, reservation 1.6 | commit 27, misses 4.5, reservation 1.4, new pages 1.4 |
| At a gateway: a quorum read, staging, the decision, a shard's read | 8.4, 4.8, 17, 5.2 | 6.8, 5.2, 13, 5.5 |
| **A change of the plan,** once it has a lane | reservation 735, commit 118 | 168, 71 |

- **The last were robbed.** The five machines with a p99 over 150 ms in `peak-a` lost 2.8 to 4.6 cores to their hosts, and those over 300 ms in `drift` lost 2 to 2.5. The plan's writers wait for those machines' turns.
- **The leader's network sets the medians.** A bare round trip to it took 5 ms, against 2 or 3 between the others. It sends 22,000 to 28,000 packets a second. A read asks it once, and a decision twice.
- **Nodes that only store cost four fifths of the CPU:** 0.27 cores each, for 1,600 packets a second, most of them the feed and pings. Six large servers would not pay that.
- **The roster worked.** It grew from 10 to 14 as members were robbed, and each then had about 240 sessions.

## What broke

- **The load took 22 minutes, at 1.1 GB a second,** where the last took 17. Linking the slices took 3.3 more. It began at 1.6, until learners that heard the leader late were fed directly. That filled the leader's network, which made all late: `status` named 232 nodes as slow, and the leader changed seven times.
  `51897974` keeps such learners behind their relays, but **no load has run on it.**
- **The leader handed over four times in nine minutes,** each time since its machine woke threads 1.3 to 3.3 ms late. There was no election without a fault. One successor was robbed as well, and in that slot the plan fell behind.
- **In `drift` each workstation moved about every 45 s,** or 65 a second in all, against 15 in `peak-a` and 10 on six servers. A home slides by half in 50 s, and on this ship its next half lies in another shard, so that fits. Gateways that [close and reopen](../decisions/the-leader-moves-workstations.md#what-is-left) add to it. Whether these moves pay is not known.
- **After all nodes were killed,** there was a leader in 5 s, and the cluster was healthy in 103. Three nodes of 2 cores took connections but sent no hello for most of that time. We did not find out why.
- **The destroyed leader** had a successor within 1.5 s. The longest read or update then took about 2.5 s, and a change of the plan 5.8. Its empty replacement copied 18 GB, and counted after 135 s, mostly after the load had ended.
