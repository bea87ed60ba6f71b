# The figures before 0.7.0

This is the manual's page on performance as it stood before [the figures of 0.7.0](the-figures-of-0-7.md). It keeps the runs of distant offices, the roofline, and the known costs at full length.

Every figure comes from a [benchmark](../../docs/benchmarks.md) run whose answers were all correct. Times are in milliseconds, and ranges span all runs, the worse ones included.

## One machine

0.6.0, at `cc1c8f8f`, ran alternately with 0.5.0 on a virtual machine of 32 cores, with three replicas and fsync, and without TLS. [The journal](cost-of-the-fixes.md) has the commands and every run.
A busy host varies the figures more than the release does, but `peak-a` sends a sixth more requests than with 0.5.0.

| Workload, and rate | Transactions per server core-second | 0.5.0's | Read p99 | Update p99 | Runs within the limits |
|---|---|---|---|---|---|
| `peak-a`, 28,000 | 10,619; 10,228; 7,653 | 10,068; 10,670; 10,464 | 7.6–218 | 13–231 | 2 of 3 |
| `peak-b`, 14,000 | 4,158; 4,113; 4,137 | 2,789; 4,131; 3,670 | | 18–21 | 3 of 3 |

Unless another build is named, all other figures on this page are of 0.5.0 or builds just before it. Commit `5753b660` ran alternately with earlier versions, the floor and the peers on virtual machines of 32 cores, with three replicas and fsync, and without TLS.
Cells are transactions per server core-second, round by round. Only `peak-a` had a third round. The hosts were busy in the second and third, so the first is the fairest. The peers ran saturated, except in `swarm`. [The journal](figures-of-0.5.0.md) has the commands and every run.

| Workload, and rate | Keelson | 0.4.0 | First version | Floor | Valkey 9.1 | PostgreSQL 18 |
|---|---|---|---|---|---|---|
| `peak-a`, 28,000 | 12,472; 11,667; 7,761 | 10,308; 6,502; 6,620 | 8,599; 8,552 | 26,267; 25,504; 21,589 | 9,569; 6,892; 5,764 | 4,046; 2,897; 2,943 |
| `peak-b`, 14,000 | 4,539; 3,866 | 5,345; 3,360 | 2,338; 2,140 | 11,313; 9,493 | 2,158; 2,392 | 1,001; 1,120 |
| `drift`, 7,800 | 4,357; 3,699 | 4,449; 3,979 | | | 2,507 | 1,786 |
| `swarm`, 3,900 | 1,940; 1,887 | 1,702; 1,263 | | | 3,655, with p99s of seconds | |
| `tool`, 1,950 | 1,242; 1,297 | | | | | |
| `drift --typed`, 1,950 | 1,541; 630 in a backlog | | | | | |

| Keelson's p99 | Read | Update | Deck plan | Runs within the limits | 0.4.0's |
|---|---|---|---|---|---|
| `peak-a` | 8.9–170 | 14–204 | 18–1,163 | 1 of 3 | 0 of 3 |
| `peak-b` | | 17–24 | 30–32 | 2 of 2 | 1 of 2 |
| `drift` | 9 | 16–18 | 15–19 | 2 of 2 | 2 of 2 |
| `swarm` | 18 | 34–37 | 22 | 2 of 2 | 0 of 2 |
| `tool` | 13 | 33–35 | 22 | 2 of 2 | |
| `drift --typed` | 12–9,961 | 23–10,748 | 23–17,957 | 1 of 2 | |

## Separate machines

Servers are virtual machines of 8 cores with TLS and default settings. Their hosts at times took a third of a server's CPU, and a bare round trip took 2 to 4 ms, with a p99 of 7 to 46.
3,000 workstations used the six servers and `swarm`, and 6,000 the rest. Runs lasted 15 s unless stated. The six servers ran `5753b660`, and the twelve a build just before it. [The journal](the-peak-on-quiet-servers.md) has every run.

| Servers | Workload | Offered | Carried | Read p99 | Update p99 | Plan's changes a second |
|---|---|---|---|---|---|---|
| 6 | The floor of `peak-a` | 40,000 | all | 31 | 45 | |
| 6 | `peak-a`, three runs | 40,000 | all | 28–35 | 51–57 | 47–50 |
| 6 | `crowd`, three | 40,000 | all | 46–60 | 94–109 | 45–51 |
| 6 | `drift`, three | 40,000 | 95–100% | 92–16,253 | 207–16,318 | 49–51 |
| 6 | The floor of `peak-b` | 40,000 | all | | 33 | |
| 6 | `peak-b`, five minutes | 40,000 | 97% | | 7,864 | 50 |
| 12 | `peak-a`, two | 120,000 | all | 59–116 | 123–199 | 44–48 |
| 12 | `drift`, two | 80,000 | all | 129–442 | 252–643 | 46–51 |
| 12 | `swarm`, two | 40,000 | 97–99% | 3,490–4,981 | 8,520–10,682 | 46–49 |
| 12 | `peak-b`, two | 40,000 | all | | 303–762 | 43–47 |
| 12 | `peak-b` | 55,000 | 99% | | 971 | 39 |
| 12 | `peak-b` | 80,000 | 53% | | 11,665 | 18 |

A build shortly before 0.7.0, `f4716694`, ran alternately with 0.6.0 on six such servers, at 40,000 a second. Ranges span two to four slots of 20 s. [The journal](where-the-time-goes.md) has every run, and where the time goes.

| Workload | Carried | 0.6.0's | Median read, or update in `peak-b` | 0.6.0's | Its p99 | 0.6.0's |
|---|---|---|---|---|---|---|
| `peak-a` | all | all | 12–16 | 14–21 | 40–151 | 42–98 |
| `peak-b` | 88–92% | 90% | 161–175 | 272–412 | 3,244–5,046 | 3,015–5,341 |
| `drift` | 92–94% | 87–100% | 57–60 | 35–60 | 19,268–20,054 | 5,669–27,001 |

**No run of Keelson held the fixed limits** of 25 and 50 ms. Where the floor itself comes near them, the limit is 1.5 times its p99, and only `peak-a` on six servers held that.
The long tails come from one slow server in `drift`, from waits for reservations in `swarm`, and from lack of slack in `peak-b`. Six servers' networks cannot carry `swarm`.

### Faults and overload

Single runs on the six servers, at 40,000 a second.

| Event | `peak-a` | `peak-b` |
|---|---|---|
| The leader is killed | Worst wait 0.4 s, normal after 1 s | p99 of 2.5 s, as before after 7 s |
| It restarts | Counts after 13 s, with waits of up to 1.5 s | Does not count until the load falls |
| The next leader freezes | Worst wait 0.9 s, and later 1.7 s | p99 of 5 to 8 s until the run ends |

Offered 85,000 updates a second for 10 s, they served 43,000 and kept the plan's rate. Waits were normal 13 s later.

### Distant offices

Twelve servers ran `drift` at `2c2bc8ee` for 6,000 workstations, half of them behind 20 site nodes. The long links carried 6 to 8% of what those received, and the plan kept 47 to 52 changes a second. [The journal](sites-on-separate-machines.md#the-third-try) has every run.

| Sites' round trip | Offered | Carried | Head office's read p99 | Plan's p99 | Distant read p50 | Distant read p99 |
|---|---|---|---|---|---|---|
| 80 ms, two runs | 40,000 | all | 74–99 | 214–791 | 93–95 | 187–198 |
| 80 ms | 80,000 | 96% | 2,900 | 297 | 93 | 9,961 |
| 80 and 240 ms, two | 40,000 | all | 89–195 | 1,475–2,376 | 248 | 860–2,605 |
| 80 and 240 ms | 80,000 | 98% | 81 | 2,294 | 248 | 18,219 |

### Size

238 small nodes at `51897974` held 1.5 TB in 3.5 billion objects, with three replicas, while 3,000 workstations offered 40,000 transactions a second. Audits of their homes and of a sample of the whole ship passed.
The destroyed node's empty replacement copied 18 GB, and counted after 135 s. These are single slots of 20 s. The first of each workload, on cold JVMs, had p99s of 5 and 16 s. [The journal](the-full-size-again.md) has every run, and [sizing](../../docs/operate/sizing.md#extrapolated) extrapolates to a few large servers.

| Workload | Carried | Read p50 | Read p99 | Update p99 | Plan's changes a second |
|---|---|---|---|---|---|
| `peak-a` | all | 16 | 313 | 393 | 48 |
| `drift` | all | 20 | 227 | 301 | 50 |
| `drift`, while the leader's machine is destroyed | all | 18 | 659 | 827 | 43 |
| `drift`, next, while hosts took CPU from the new leaders | all | 27 | 1,401 | 1,491 | 32 |

## The roofline

A small send costs 5 µs of CPU, or 16 to 30 if it wakes the receiver. An fsync costs 60 to 80 µs, and a cache miss 0.14 to 0.3.
The table compares what one transaction must cost with what it cost on the separate servers.

| Resource | Lower bound | Keelson |
|---|---|---|
| Server CPU in `peak-a` | 59 µs, the floor's | 122–137 |
| Server CPU in `peak-b` | 85 µs, the floor's | 347 |
| The sequencer's thread | 2 µs a decision | 11–12, which caps a cluster near 55,000 commits a second |
| Attempts in `peak-b` | 1.22, from starting on a cache that is 75 ms old | 1.3–1.5 |
| Disk writes in `peak-b` | 7.5 KB: each byte once on three replicas | 27–31 |
| Bytes sent by nodes in `peak-b` | 9.2 KB | 11–13 |

[The journal](peak-goals.md) says where the rest goes.

## Known costs

These break no promise. Bugs are in the [known issues](../../docs/known-issues.md).

| cost | when |
|---|---|
| [A hot object's writers fall behind](../../rigs/known-bugs/src/test/java/dev/keelson/bugs/cases/LargeHotObjectWaitsForReaders.java) | It has over 128 KiB, and long updates read it. Its changes stand still while those compute, so at 50 a second each can wait for seconds. Split the object |
| Updates wait for hundreds of milliseconds, or for up to 10 s between virtual machines | Dozens a second read and change the same assemblies, as in the benchmark's `swarm`. A workstation with a cache file is also sent every change to what it holds |
| A hot object's changes wait for up to ten long round trips, though they keep their rate | Thousands of distant workstations update after reading it. They go in rounds, and a round lasts as long as its slowest member |
| An update at the head office waits for a long round trip or two | It writes something that a distant update has reserved |
| A distant update takes up to 20 long round trips, and a read up to five | It is 240 ms away, and loses to others' changes again and again, or follows references through pages that its site node lacks. Without a site node, busy distant workstations can fall seconds behind |
| A hot object's changes queue for a second or more | It changes 50 times a second, and round trips take 8 ms, the cluster has just been overloaded, or updates that read it take over a second |
| One workstation's updates of a hot object wait for seconds, or are refused | It lacks CPU, so that it takes far longer than the others. Such workstations share a quarter of the object's time. The others' changes can still wait for one of their turns, and two writers who wait for each change fall up to a second behind |
| A hot object gets few changes during a flood of reads | The reads fill the nodes' network, or come from dozens of threads on each workstation |
| An update that reads a hot object takes about half as long again | It first reserves the object at the leader |
| More CPU than in 0.6.0 | In [short runs](the-fixes-against-0.6.0.md), `peak-a` and `peak-b` did 1 to 8% less per server core. In a third of them the workstations used one more core |
| Slower reads of table members than in 0.6.0 | A member's first `get` [takes a fifth longer](what-the-codecs-rules-cost.md). If its constructor alters it, that takes 2.5 times as long, and a warm one a fifth longer |
| More CPU than in 0.4.0 | [On one machine](#one-machine), `drift` does up to 7% less per server core, and `peak-b` up to 15%. `crowd` did 10% less in [one pair of runs](ordinary-load.md). Runs of one build differ by as much |
| Slower updates than in 0.4.0 | In [single pairs of runs](ordinary-load.md), the median update in `drift` and `crowd` took 10 to 14% longer, or 0.5 ms. In `silent` an update's p99 [was about 205 ms](against-0.4.0-on-one-machine.md), against 150 to 200 |
| Updates wait for seconds, and up to a tenth are refused | Six virtual servers are offered 40,000 updates a second, which is nine tenths of their capacity, and one is slow or lost |
| An overloaded cluster serves three quarters of its capacity, and a hot object gets a third of its changes | The sequencer's thread is the limit, as it is for twelve servers above 55,000 updates a second |
| Every transaction takes 40 ms or more, a hot object starves, and leadership moves every few minutes | Workstations are spread over hundreds of nodes, whose quorum reads load the voters. Use a few large servers |
| Workstations receive 1.5 to 1.8 times the bytes that they need | Values do not compress, as in the benchmark's `drift` and `crowd` |
| A warm `read` takes two round trips | It reads a pulled page or a hot object, and its client often fetches or it has read something newer than that page. One fetches that, and the other is its commit. Or it has read a stale copy, and runs again |
| A connection is dropped and opened again | It has received 137 GB, or what `jdk.tls.keyLimits` allows, and a large answer is under way. The JDK then asks for new keys after each record, and a node refuses over 32 such requests in a row. Do not lower that limit to megabytes |
| A gateway pauses for tens of milliseconds, or longer on busy cores | Hundreds of workstations check full or old caches at once |
| Python takes about 10 ms or more for 1,000 warm reads | Their class is not frozen, or has a list, set or dict, so each read decodes them. Freeze it, or read them as documents |
| Some updates are refused as overloaded although the cluster has a little room | Commits are so slow that a workstation cannot run its updates as fast as they come, or a fault leaves a backlog that few workstations still have once the cluster has caught up. In the simulation, the leader's death at four fifths of capacity refuses 3% of one second's updates |
| Updates queue for seconds instead of being refused | The cluster is overloaded by few workstations, or several nodes share a core. Refusals need over 48 waiting workstations at one gateway |
| Waits are above the benchmark's limits for up to 8 s after a fail-over, and reach 1.7 s | A leader that was killed under load starts again, or one stays frozen. The cause is not known |
| Transactions wait for 2 to 9 s | The leader is killed, frozen or cut off while the nodes' cores are overloaded. After a kill, they began once its JVM started again on the same cores, and a second election followed |
| Each repeated read of an object takes a round trip | It has changed since the snapshot, and it or another such object that is read in turn exceeds an eighth of the cache. Over round trips of 100 ms, one simulated read so took a minute (seed 61212 at `e36d70af`) |
| A follower falls behind | It asks for the changes of each commit, and the cluster takes more than it can read. Only 26,000 to 30,000 a second have been measured, and each replaced value can cost a read of the disk |
| A read of an uncached page takes five to seven reads of the disk | Its objects changed in several recent checkpoints, and the node's index is larger than its cache. A larger heap saves up to half of them |
| Restores or imports are slow, and send batches again | They run from so many machines at once that more objects are in flight than a small node remembers changes, which is 2 to 4 million. Use fewer machines |
| The history is shorter than its share allows | It has reached its share, and its oldest part goes whole. A part holds up to a quarter of the share, or one checkpoint's changes |
| An edit is slow | Thousands of unsaved edits each pass the entries that the earlier ones removed. Time grows with the square of their number. Use one edit, or start the range at the last key |
