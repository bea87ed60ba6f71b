# Separate machines

Until these runs, a cluster with more nodes than replicas had hardly carried load, and no fsync had
been put to the test. Everything here ran with TLS on virtual machines joined by tunnels: servers
with 2 cores and 8 GB, workstations' machines with 8 cores and 32 GB.

**The network shapes every figure.** With 24 servers sending at once, a stream carried 60 to
230 MB/s and a round trip took 1 to 6 ms. The tunnel runs on the server's own cores and takes at least
a third of one, and a server manages only 4,000 to 12,000 socket writes a second, whatever their
size. Under load a sync took 15 to 35 ms. No run held the limits of 10 and 50 ms, so none of this
shows whether they hold on a real network. Processors differed by up to twofold between machines,
and each figure is from one run.

## Power cuts

`keelson torture record` ran on one further machine, and `keelson torture check` afterwards. A cut
drops every write that was not synced. The node was started again about 3 s later.

| nodes, replicas | cuts | transactions | lost | violations | longest pause of a client |
|---|---|---|---|---|---|
| 3, 3 | 19 of one node (5 of the leader), 8 of all | 497,571 | 0 | 0 | 0.97 s; 8.4 s for all |
| 5, 5 | 16 of one node (6 of the leader), 12 of all | 591,711 | 0 | 0 | 1.04 s; 8.5 s for all |
| 3, 3 | 4 of one node, silenced first (2 of the leader); then the leader's machine destroyed and replaced | 404,967 | 0 | 0 | 1.05 s |

The pause after cutting all is mostly the time that the machines were down and the JVMs starting.
The first two histories hold 64 and 101 calls that ended in an error or in doubt. We did not check
that all of them fall within the cuts of all nodes. The third has none.

A first attempt on five nodes cut something every 6 s, which is as long as a restart takes. After a
cut of all, the voters were hardly ever up together, and the cluster waited for 177 s, as I9
demands. It lost nothing in 133,847 transactions. The check reported three incidents: doubts that
could not be resolved within 30 s during that wait.

## What the runs revealed

| symptom | cause | change |
|---|---|---|
| 12 nodes carried 4,800 tx/s and 3 carried 3,600. Nine had no sessions | A client stayed with the address that it was given | It draws its first gateway from the whole cluster (52e7f9e) |
| Filling 1,536 caches took 89 and 114 s on 24 nodes, with three of them at 2 turns a second | The catalogue lay in one shard. Its replicas encoded 100 MB in a turn, so reads were asked again of their peers | Gateways keep other nodes' pages (29d9275), and large reads wait at a busy replica (425739d). It then took 36 s |
| Socket writes for each commit rose from 2.3 on 3 nodes to about 10 on 24 | Every gateway staged at every node, so a message carried one write, and each neighbour's value was a remote read | A workstation is referred to a replica of the shard that it writes (d148df9) |
| At 5 changes of the deck plan a second, updates that only read it waited 30 s | Readers fell between every two queued writers, so each writer also cost a batch of readers | A reader joins one that is overdue (ae8f3fb) |

Saturated `peak-b` in tx/s, with 64 workstations a server and no deck-plan writers:

| servers | 3 | 6 | 12 | 24 |
|---|---|---|---|---|
| a random gateway (29d9275) | 4,538 | 6,635 | 7,321 | 11,956 |
| referred to a replica | 5,033 | 8,469 | 12,470 | 15,405 |

Three nodes refer nobody, so their difference is the noise.

## Growing the cluster

At d148df9, with 125 workstations a server, each with one transaction in flight, for 20 s after
60 s of warm-up: `--workload peak-b --rate saturate --hot-rate 0`.

| servers | tx/s | against half as many | per core of the machines | per core that Keelson used | update p50, p99 |
|---|---|---|---|---|---|
| 3 | 4,974 | | 829 | 1,767 | 66, 250 ms |
| 6 | 7,825 | 1.57 | 652 | 1,690 | 82, 332 ms |
| 12 | 12,474 | 1.59 | 520 | 1,497 | 101, 416 ms |
| 24 | 18,529 | 1.49 | 386 | 1,221 | 135, 573 ms |

**The aim of 1.7 for each doubling was missed.** On 24 nodes, encrypting and sending take 17% of a
node's samples and following the whole feed 6%. A commit still costs about 7 socket writes. Two
causes are known, and neither was tried:

- A client takes at most 256 pages of a shard at a time, so most homes of 200 pages lie in two
  shards, and only one of them is at the gateway.
- Each turn of the leader writes to all 23 others, which took up to 6 ms here. A commit waits for
  several such turns. Relaying the feed would spare the leader, at the price of a hop.

## 3,000 workstations

24 servers, and 3,000 processes on 26 machines, with a ship of 19 million objects. Each run passed
the benchmark's checks and its audit. The first two are at d148df9, and the rest have the change of
ae8f3fb. A change of the deck plan took 170 ms or more here, so the standard 50 a second is out of
reach, and was not tried.

| workload, `--rate`, `--hot-rate` | tx/s | per core used | read p50, p99 | update p50, p99 | worst |
|---|---|---|---|---|---|
| `peak-a`, 40,000, 1 | 40,020 | 3,969 | 36, 162 ms | 89, 336 ms | 1.1 s |
| `peak-a`, 40,000, 5, before readers joined | 39,986 | 3,153 | 44, 309 ms | 110 ms, 17 s | 31 s |
| `peak-a`, 40,000, 5 | 39,956 | 3,334 | 43, 200 ms | 111, 602 ms | 1.5 s |
| `peak-b`, 13,000, 1 | 14,456 | 1,195 | | 9.6, 27 s | 31 s |

The last run did not carry its load. It was working off a backlog from the warm-up throughout, and
left 20,523 arrivals unserved. Attempts rose to 1.68, probably because a workstation with a backlog
runs four transactions at once, which conflict with each other. We did not find the open-loop rate
that holds.

Faults came in one run of `peak-a` at 40,000 tx/s with `--hot-rate 1`. Nothing was lost, refused or
left in doubt. Since the limits never held, "recovered" means that each second's read p99 was back
in its usual range, about 100 to 220 ms. Without a fault, a second's worst wait was 0.3 to 1.2 s.

| fault | worst wait | recovered after |
|---|---|---|
| The leader loses power | 2.2 s | 7 s |
| 346 workstations are cut off for 12 s | 17 s for them. The others did not notice until they came back, and then 2.8 s | 14 s from their return |
| A server is destroyed | 1.6 s | 2 s |
| Its replacement starts with an empty disk | 1.2 s | It counted in every group after 32 s |

When all 3,000 started at once with empty caches (`--cold-start`) under the full load, they fetched
71 GB in 75 s, and the worst wait was 47 s. The backlog was shrinking but not gone when the run ended.
A restart with saved caches was not run.

## 100 GB

45 servers took 255 million objects of 400 bytes from 60 slices of `keelson bench load` in 273 s:
934,000 objects or 374 MB a second, and 108 GB as stored, before replication. 360 workstations then
ran `peak-a` on it with `--stray-share 0.5 --hot-rate 1`, at 4,668 tx/s with p99 of 93 and 146 ms, and
passed the checks. The audit read only their homes and the catalogue.

A first attempt on 21 servers stopped at 95 GB. Each had 13.7 GB on a disk of 25.7 GB, which is less
than the doubling that the sizing rule asks for. Writes were refused with that reason and no node
stopped. But **a full merge that does not fit is tried again and again**: two minutes later, nodes
were still filling their disks, failing and freeing them, and refusing writes at each peak. That is
not fixed.

## Wrong guesses

- We expected the feed's fan-out or validation to limit 24 nodes first. It was where the sessions
  sat, and then the number of messages.
- We took uneven sessions after a restart for a fault in the draw. They were nearly even once the nodes
  had run for a while, so clients probably leave a node whose JVM is still cold. Nothing moves them back
  to a node that restarted, unless they are referred there.

## Not reached

The limits at any size; the deck plan at 50 changes a second; `peak-b` at 40,000 tx/s; the highest
rate of `peak-a`; a restart with saved caches; the peak load on the 100 GB ship.
