# Separate machines

Everything here ran with default settings and TLS, on virtual machines joined by tunnels. Each figure is from one run, and every
run with a figure passed the benchmark's checks and its audit. Processors differ by up to twofold between machines, and the tunnels run on their cores.
The commands are those of [benchmarks.md](../../rigs/bench/README.md#on-many-machines), with `--cache-mb 34`. The latest figures are in
[performance.md](figures-before-0.5.0.md#separate-machines) and [release-figures.md](release-figures.md#larger-clusters).

## What limits it now

These runs had a quicker network than the earlier ones below: TCP's smoothed round trip between loaded servers was 1.3 to 1.8 ms at the median, against 2 to 6.
So not all of the gain is ours. What we changed is in [refreshes.md](../decisions/refreshes.md).

**Growth.** A saturated 2-core server spends 0.75 of a core in its tunnel and 0.35 in Keelson's thread, so messages are the cost. A commit takes 2.2 socket writes on
3 servers and 3.4 on 24. From six nodes up the leader serves no writers, so the first doubling can give 1.67 at most. On 24 the leader was the busiest node, and its
host also took a quarter of a core away. Turns of 1 or 2 ms instead of 0.25 changed nothing (65,000 to 72,000 in every slot), and nor did admitting 256 updates.
Validation was a tenth of a core. The leader sends 23 copies of the feed, about 60 MB/s, and is a replica too. The feed has since been [relayed](../decisions/feed-relay.md), which these runs do not include.

**The limits in `peak-a`.** A read takes two network round trips, or three with the deck plan, which is 4 to 5 ms before any queueing. With each workstation in its own JVM, and
no optimizing compiler, a transaction also takes 1.4 ms of CPU on a machine shared with 124 others. That missed the limits in every run. The same load from 48 processes held them, narrowly.

| `peak-a` at 40,000, 3,000 processes, 12 servers | read p50, p99 | update p99 | deck plan p50, p99 |
|---|---|---|---|
| `1fa27e2` | 5.1, 49 | 84 | 18, 137 |
| `13ece03` | 5.0, 16 | 54 | 18, 50 |
| `ec8346f`, on other machines | 5.9, 15 | 81 | 24, 98 |
| the same machines, with a pace that follows the load | 5.8, 16 | 74 | 25, 96 |

The first row's tail was the benchmark's: 125 JVMs on each machine all loaded their recording code in the first measured second.

**`peak-b` at 40,000 was not carried.** Twelve 4-core servers did 33,000, with waits of 30 s (`1fa27e2`). Twelve smaller ones carry 42,000 without the deck plan. With it, a slower commit loses to the plan more
often, and its retries and reservations slow the commits further: at 20,000 a commit took 9 ms and 3% reserved, and in the backlog it took 40 ms and 18% did. On one machine, six nodes ended in the same state at 31,000.
Admission keeps that state from getting worse, but does not leave it.

## Earlier: the network

No earlier run held the limits. A small script measured a bare TCP round trip and a
4 KB `fdatasync` while the load ran. Times are in ms, p50 and p99, with ranges over the machines that were looked at:

| load | bare round trip between servers | from a workstation's machine | `fdatasync` | Keelson's mean sync, at the gateway |
|---|---|---|---|---|
| `peak-b` saturated, 24 servers of 2 cores | 1.2 to 7.4, 5 to 35 | 5.0, 28 | 0.3 to 0.9, 2 to 20 | 12 |
| `peak-a` at 40,000, 12 servers of 8 cores | 2.1 to 2.4, 6 to 7 | 1.7, 8.2 | 0.4 to 0.6, 1 to 3 | 5.1 |
| `peak-b` near 40,000, the same | 3.5 to 5.9, 10 to 24 | 3.9, 13 | 0.4 to 1.5, 1 to 8 | 15 |

A read-only transaction needs two such round trips, so the network alone takes about 4 ms at the median, and the whole limit at
p99. Keelson's median was 10 to 13 ms. The rest includes the quorum read's wait for the slowest of three voters, the pace of the nodes'
turns, and 1.8 ms of the workstation's own CPU on a machine shared with 124 others. The tunnels also run on the servers' cores: on a
saturated 2-core server they and the kernel take about 0.7 of one, which is more than Keelson's 0.4 to 0.6.

## Earlier: growing the cluster

Servers have 2 cores and 8 GB. Each has 125 workstations with one transaction in flight, on a third of an 8-core machine. The four
sizes ran at the same time, on separate machines:

    --workload peak-b --rate saturate --workstations W --concurrency W --hot-rate 0 --warm-up-seconds 50 --seconds 20

At cb442b4 with the three changes below, which admits at least 64 updates at a gateway:

| servers | tx/s | against half as many | per core of the machines | per core that Keelson used | update p50, p99 |
|---|---|---|---|---|---|
| 3 | 8,390 | | 1,398 | 3,773 | 36, 156 ms |
| 6 | 10,767 | 1.28 | 897 | 2,584 | 62, 193 ms |
| 12 | 20,325 | 1.89 | 847 | 2,656 | 67, 202 ms |
| 24 | 28,391 | 1.40 | 591 | 1,955 | 96, 283 ms |

**The aim of 1.7 for each doubling was missed.** The mean is 1.50. This run had other machines than the rest of this section, and probably
slower ones: on 3 servers, workstations and servers alike took a third or more extra CPU for a transaction. We did not run an older build
on them, so a regression is not ruled out. The best mean was 1.55, in the last row below.

The way there, in tx/s. The last three rows share their machines. The first two had 60 s and 45 s of warm-up:

| servers | 3 | 6 | 12 | 24 |
|---|---|---|---|---|
| d148df9, on RocksDB and before admission control | 4,974 | 7,825 | 12,474 | 18,529 |
| 502849c | 10,017 | 11,737 | 14,045 | 16,492 |
| b6646cb with the three changes below | 10,565 | 13,334 | 19,996 | 25,812 |
| the same, with at least 128 updates admitted at a gateway | 12,147 | 18,381 | 30,354 | 45,483 |

Three nodes gain nothing from the three changes, so their 5% is noise. To tell small effects apart, a trial build switched one
setting every 6 s under a steady load. Those figures are means of two to six such slots.

| cause | how it showed | change | gain on 24 servers |
|---|---|---|---|
| Admission sat at its floor of 16 updates a gateway, since it took the network's jitter for overload | Servers were 40% idle, and there were as many deferrals as commits | The floor is 64 (cb45173, see [overload.md](../decisions/overload.md)) | 20,000 with 16, and 38,000 with 128 |
| A client took 256 pages from each shard in turn, so most homes of 200 pages lay in two | 7.3 socket writes a commit, against 1.9 on 3 servers | Eight full batches come from one shard (963f77c). Small batches still rotate, so a small database spreads | 16,500 to about 19,500, in separate runs |
| The leader wrote to all 23 others in every turn, and served clients too | It sent twice the packets of any other node, and had the least idle time | Learners get only committed entries (3cb6c75). From six nodes up, the leader refers its writers away (32e8982) | 19,500 with neither, 19,700 with the first, 21,700 with the second, 24,800 with both |

The last gain was measured with the floor at 16, where latency decides throughput. With 128 it was 38,300 against 42,300, from only two
slots. On 12 servers it was 17,500 against 19,700, and on 6 it was lost in the noise.

Tried without a gain, with the floor at 128: 2 ms or 4 ms between a node's turns instead of 0.5 (no change on 24 servers, and 4 ms
cost 3 servers a quarter), and at least 5 ms between messages to a learner.

**What is left.** A commit costs 2.0 socket writes on 3 servers and 3.3 on 24. On 3, every gateway is a replica of everything and
holds every value, so the first doubling pays for the first remote stages and fetches. On 24 the leader is the busiest node: validation
takes about a fifth of its samples, and by arithmetic it sends some 47 MB/s of feed through a tunnel that carries 60 to 230. Relaying the
feed, or moving the leader's replicas away, was not tried.

## Earlier: 3,000 workstations

12 servers and 24 machines of 125 processes, all with 8 cores and 32 GB, and a ship of 19 million objects. The build is cb442b4 with
the three changes above. Runs had 12 to 40 s of warm-up and most measured 15 to 25 s. Latencies are p50 and p99 in ms.

| workload, `--rate`, `--hot-rate` | tx/s | per server core used | read | update | deck plan changes a second |
|---|---|---|---|---|---|
| `peak-a`, 40,000, 50 | 40,019 | 6,581 | 13, 219 | 27, 2,572 | 29, starved |
| the same, begun with a backlog | 40,033 | 6,397 | 11, 151 | 23, 2,015 | 35, starved |
| `peak-a`, 40,000, 20: the run with faults below | 39,999 | 6,161 | 10, and 25 to 100 between faults | 22, and 60 to 260 | 20 |
| `peak-a`, 65,000, 10 | 65,014 | 10,135 | 17, 363 | 37, 520 | 10 |
| `peak-b`, 25,000, 5: working off a backlog | 25,980 | 2,766 | | 47, 7,537 | 6 |
| `peak-b`, 40,000, 5: not carried | 34,923 | 3,215 | | 5,079, 23,200 | 6 |
| the same in 24 processes: not carried | 39,145 | 3,027 | | 5,177, 21,627 | 4 |

- **The deck plan cannot change 50 times a second here.** Each change holds the turn while the grant goes to the workstation, the
  write comes back, and two durable rounds pass. That took 29 to 35 ms under the peak load, where 20 changes a second held. On three lightly loaded servers it kept up.
- **`peak-b` at 40,000 needs more than 12 servers.** With one process a machine, so that the workstations had CPU to spare, the
  servers' logic threads were 67 to 96% busy at 39,145 tx/s. A backlog feeds itself there: a workstation that is behind runs four
  transactions at once, which conflict with each other, and attempts rose from 1.3 to 1.75. 24 small servers carried more in a closed loop.
- Even at 25,000, `peak-b` had a backlog from its first seconds, which was shrinking but not gone after 40 s. Its cause was not found.
- 125 JVMs take 80 s to start and fill their caches, and run without the optimizing compiler: 1.8 ms of CPU for a `peak-a` transaction
  and 3.4 ms for `peak-b`. A slice that is ready after `--start-at` begins with a backlog, which spoiled our first runs.

## Earlier: faults at the peak

`peak-a` at 40,000 tx/s with `--hot-rate 20`. The first four came in one run of 170 s, in which nothing was lost, refused or left in
doubt. Since the limits never held, "recovered" means that each second's read p99 was back in its usual range of 25 to 100 ms. Without a
fault, a second's worst wait was 0.1 to 0.3 s.

| fault | worst wait | recovered after | at ae8f3fb, on 24 small servers |
|---|---|---|---|
| The leader loses power | 0.98 s | 1 s | 2.2 s, 7 s |
| 375 workstations are cut off for 12 s | 18 s for them | 8 s from their return, and 12 s for updates | 17 s, 14 s |
| A server (a learner) is destroyed | 1.1 s | 2 s | 1.6 s, 2 s |
| Its replacement starts with an empty disk | 1.4 s | Read p99 stayed under 160 ms. It counted in every group after 50 s, the last 11 of them without load | 1.2 s, 32 s |
| All 3,000 restart at once (`--restart-workstations`) | 14 s | 13 s, and 18 s for updates | not run |

The restart closes each client, which saves its cache file, and opens it again in the same process. For the first 4 s the servers were
nearly idle, so that time went on the workstations' machines. Arrivals go on meanwhile, and the recovery includes working them off. At ae8f3fb, when all
3,000 started with empty caches (`--cold-start`) under the full load, they fetched 71 GB in 75 s, and the worst wait was 47 s.

## A distant workstation

`peak-a` with 200 workstations at 2,600 tx/s, on three servers of 4 cores, in the same build. The tunnels' least round trip is about 2 ms.

| bare round trip, p50 and p99 | `--hot-rate` | deck plan changes a second | read | update | deck plan |
|---|---|---|---|---|---|
| 1.7, 4.2 | 50 | 51 | 5.1, 16 | 11, 44 | 19, 44 |
| 30, 33 | 10 | 10 | 34, 127 | 39, 235 | 104, 199 |
| 35, 47 | 50 | 24 | 39, 112 | 44, 5,472 | starved |

The median transaction takes one round trip, read-only or not. One object can be read, changed and written back once in a round trip
plus a commit, whoever does it. Asked for more, its writers starve, and updates that only read it wait for seconds behind them.

## Power cuts

`keelson torture record` ran on one further machine, and `keelson torture check` afterwards. A cut drops every write that was not
synced. The node was started again 2 or 3 s later. Only the first row is on today's store.

| nodes, replicas | cuts | transactions | lost | violations | longest pause of a client |
|---|---|---|---|---|---|
| 3, 3 | 5 of the leader, 4 of all | 300,802 | 0 | 0 | 4.9 s |
| 3, 3 | 19 of one node (5 of the leader), 8 of all | 497,571 | 0 | 0 | 0.97 s; 8.4 s for all |
| 5, 5 | 16 of one node (6 of the leader), 12 of all | 591,711 | 0 | 0 | 1.04 s; 8.5 s for all |
| 3, 3 | 4 of one node, silenced first (2 of the leader); then the leader's machine destroyed and replaced | 404,967 | 0 | 0 | 1.05 s |

The pause after cutting all is mostly the time that the machines were down and the JVMs starting. The first three histories hold 30, 64
and 101 calls that ended in an error or in doubt. We did not check that all of them fall within the cuts of all nodes.

One attempt on five nodes cut something every 6 s, which is as long as a restart takes. After a cut of all, the voters were hardly ever up
together, and the cluster waited for 177 s, as I9 demands. It lost nothing in 133,847 transactions. The check reported three doubts that could
not be resolved within 30 s during that wait.

## Earlier: 100 GB on RocksDB

45 servers of 2 cores took 255 million objects of 400 bytes from 60 slices of
`keelson bench load` in 273 s: 934,000 objects or 374 MB a second, and 108 GB as stored, before replication. 360 workstations then ran
`peak-a` on it with `--stray-share 0.5 --hot-rate 1`, at 4,668 tx/s with p99 of 93 and 146 ms. The audit read only their homes and the
catalogue. An attempt on 21 servers stopped at 95 GB, because a full merge did not fit and was tried again and again. Today's store
[merges one extent at a time](../decisions/compaction.md).

## What earlier runs revealed

| symptom | cause | change |
|---|---|---|
| 12 nodes carried 4,800 tx/s and 3 carried 3,600. Nine had no sessions | A client stayed with the address that it was given | It draws its first gateway from the whole cluster (52e7f9e) |
| Filling 1,536 caches took 89 and 114 s on 24 nodes, with three of them at 2 turns a second | The catalogue lay in one shard. Its replicas encoded 100 MB in a turn, so reads were asked again of their peers | Gateways keep other nodes' pages (29d9275), and large reads wait at a busy replica (425739d). It then took 36 s |
| Socket writes for each commit rose from 2.3 on 3 nodes to about 10 on 24 | Every gateway staged at every node, so a message carried one write, and each neighbour's value was a remote read | A workstation is referred to a replica of the shard that it writes (d148df9). 12 nodes went from 7,321 to 12,470 tx/s, and 24 from 11,956 to 15,405 |
| At 5 changes of the deck plan a second, updates that only read it waited 30 s | Readers fell between every two queued writers, so each writer also cost a batch of readers | A reader joins one that is overdue (ae8f3fb) |

## Wrong guesses

- We expected the feed's fan-out or validation to limit 24 nodes first. It was where the sessions sat, then the number of messages, and
  then admission control, which had been tuned on one machine.
- One trial seemed to show that sending learners only committed entries gained 50%. Its slots always followed those with the high floor, and
  the limit takes seconds to fall. With a fixed floor, that change alone gained nothing.

## The figures at 0.2.0

**The present admission control and deferred numbers have not run on separate machines.** These single runs are of earlier builds, with TLS and 3,000 workstations, on virtual machines joined by tunnels with a
least round trip of 3 ms. Every run **missed** the limits. Latencies are p50 and p99. The journal has [more](../decisions/agents.md#on-separate-machines), and [those of 0.1.0](release-figures.md#larger-clusters).

| run | servers | build | tx/s | per server core | read | update | deck plan |
|---|---|---|---|---|---|---|---|
| `peak-a` at 40,000 | 6 of 8 cores | `154b83b` | 39,912 | 6,299 | 15, 59 | 27, 1,245 | 51 a second, p99 7.8 s, none starved |
| the same | 6 of 8 | 0.1.0 | 39,944 | 7,431 | 13, 71 | 24, 1,516 | 39 a second, p99 16 s, 357 starved |
| `peak-b` at 25,000 | 12 of 4 | `e6df964` | 15,508, in a backlog | 1,572 | | | 16 a second |
| `peak-b --hot-rate 0` at 40,000 | 12 of 4 | `e6df964` | 29,807, in a backlog | 2,035 | | | |
| the same | 3 of 8 | `a0f1930` | 28,498, in a backlog | 4,040 | | | |
| the same at 24,000 | 3 of 8 | `a0f1930` | 24,000 | 4,273 | | 15, 365 | |

In their place, six nodes with TLS ran on 14 cores of one machine, joined by a delay line that adds 0.5 to 1 ms each way. One run each of `peak-b` at 3,900 a second:

| | attempts | update p50, p99 | deck plan p50, p99 | starved |
|---|---|---|---|---|
| `4009caa` | 1.29 | 19, 71 | 25, 65 | 0 |
| 0.1.0 | 1.74 | 19, 2,056 | 6,029, 11,010 | 62 |
