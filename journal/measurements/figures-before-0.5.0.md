# The figures before 0.5.0

This was the manual's page on performance until it was cut to [one commit](figures-of-0.5.0.md). "This release" means a build of 0.5.0 from before its last changes.

Per server core, Keelson commits 2.6 times as many transactions as PostgreSQL 18 does at saturation on `peak-a`, and 4.7 times as many on `peak-b`. The goals of 4 and 10 times are **missed**.
Those ratios are from `a08a475`. Only [the first section](#against-040) and [the trials of size](#size) are of this release: every other figure, also where it names no commit, is from 0.3.0 or earlier.
Six separate servers carry `peak-a` at 40,000 a second, and 75 to 98% of `peak-b` depending on their network, both **outside the latency limits**.

[benchmarks.md](../../docs/benchmarks.md) describes the workloads and the limits: p99 under 10 ms read-only (25 ms in `drift` and its variants, and on separate machines), and under 50 ms for updates and
the deck plan's writes. Unless a section says otherwise, three servers and all workstations ran on a 32-vCPU AMD EPYC
virtual machine with 125 GB, over loopback, with fsync and without TLS. Options are those of `./keelson bench`. Latencies are
p99 in ms. Every run shown passed the checks of its answers. The journal has [the figures of 0.1.0](release-figures.md), with other inputs and larger clusters.

## Against 0.4.0

Three alternating rounds of 0.4.0 and `c4a0f135`, on a virtual machine that ran nothing else. Each cell has the runs in order, with the median in bold.
Each build ran its own benchmark. The later one also counts needed bytes, which takes about 5% of a workstation's time.

| run | build | per server core | read p99 | update p99 | workstation µs a transaction | limits |
|---|---|---|---|---|---|---|
| `peak-a` | 0.4.0 | 9,218, 8,539, **8,858** | 8.0, **6.9**, 6.6 | 13, **11**, 11 | **652**, 669, 628 | all held |
| | `c4a0f135` | **9,055**, 9,126, 8,786 | 8.3, **7.9**, 6.5 | 15, **13**, 12 | **593**, 576, 615 | all held |
| `peak-b` | 0.4.0 | 2,230, **2,376**, 2,503 | | 81, **73**, 27 | 1,068, **1,042**, 952 | one held |
| | `c4a0f135` | 2,023, **2,178**, 2,365 | | 373, **71**, 36 | 1,075, **986**, 930 | none held |

    ./keelson bench --workload peak-a --workstations 600 --rate 20000 --warm-up-seconds 10 --seconds 10 --json
    ./keelson bench --workload peak-b --workstations 600 --rate 12000 --nodes 6 --warm-up-seconds 10 --seconds 10 --json

On six separate servers of 8 cores with TLS, 3,000 workstations offered 40,000 of `peak-b` a second, twice for 20 s (`bench join --cache-mb 34`). Cells are p50/p99 in ms.
The builds ran one after the other, and the network was slower for 0.4.0. [The journal](six-servers.md) has all runs, the worse ones included.

| build | carried | refused | update | deck plan | server cores | bare round trip |
|---|---|---|---|---|---|---|
| the floor | all | | 37/137 | 91/369 | 3.6 | |
| 0.4.0 | 31,810, 38,379 | none | 3,752/15,073, 264/7,078 | 3,998/11,010, 485/1,335 | 12.1, 12.2 | 4.6/46, 4.4/24 |
| `841b16f6` with `2f7a9c1b` | 38,466, 39,165 | 2.8%, 2.4% | 89/2,376, 47/795 | 215/1,319, 81/268 | 14.2, 12.2 | 2.7/21, 2.3/21 |

`54efb509` carried 30,000 and 33,600 on machines whose bare round trip was 8/40. The journal has [that trial](real-traffic-on-six-servers.md), with `drift` and `swarm`,
and [other workloads on one machine](against-0.4.0-on-one-machine.md), where medians are 12 to 17% longer than in 0.4.0.

## Size

Two clusters of virtual machines held all 3.5 billion objects, with three replicas and TLS. 3,000 workstations offered 40,000 transactions a second, ten of them with a full cache of 2 GB.
A server was destroyed in each cluster's last run of `drift`. Every answer was right, and the audits of the workstations' homes passed. **No run held the limits.**
Cells are the ranges over two or three runs of 25 to 30 s. [The journal](trials-of-size.md) has each, with the commands.

| cluster | loaded in | workload | carried | read p50 | read p99 | update p99 | plan's changes a second |
|---|---|---|---|---|---|---|---|
| Objects of 8 bytes on 24 nodes, `ce2879b3` | 15 minutes | `peak-a` | 40,000 | 13 to 14 | 74 to 328 | 138 to 481 | 44 to 48 |
| | | `drift` | 36,000 to 38,600 | 35 to 713 | 26 to 29 s | 25 to 28 s | 4 to 21 |
| 1.5 TB on 244 small nodes, `9bf55e5a` | 20 minutes | `peak-a` | 40,000 | 41 to 57 | 119 to 791 | 485 to 1,417 | 7 to 13 |
| | | `drift` | 36,300 to 39,500 | 53 to 167 | 6 to 26 s | 6 to 26 s | 4 to 9 |

Each node held about 17 GB, and an empty one counted again after 158 and 216 s. [Sizing](../../docs/operate/sizing.md#extrapolated) extrapolates to a few large servers.

## Against the peers

Three alternating rounds of `a08a475` and 0.2.0, on a virtual machine that ran nothing else. Its host was noisy: "waited" is how long the vCPUs waited for it during each turn of about 150 s.
The rates are fixed, and the highest rate within the limits was not searched for. Medians are bold. Each lies within 0.2.0's range, so **no gain is shown.**

| `peak-a` at 32,000 | waited, s | per server core | read p50, p99 | update p50, p99 | deck plan | limits |
|---|---|---|---|---|---|---|
| Keelson | 98 | **11,087** | 4.6, 28 | 7.9, 36 | 74 | missed |
| | 67 | 11,052 | 3.4, 12 | 6.3, 20 | 39 | missed |
| | 8 | 13,653 | 2.6, 7.8 | 4.9, 13 | 18 | held |
| 0.2.0 | 141 | 9,837 | 6.3, 39 | 11, 61 | 194 | missed |
| | 42 | 12,154 | 4.0, 18 | 6.9, 25 | 38 | missed |
| | 99 | **10,372** | 3.7, 14 | 6.9, 24 | 66 | missed |
| PostgreSQL 18.6, saturated at 13,928 | | 3,631 | 1.1, 4.5 | 14, 132 | 95 | missed |
| at 16,691 | | **4,344** | 1.0, 3.9 | 12, 105 | 69 | missed |
| at 16,750 | | 4,349 | 1.0, 4.2 | 12, 97 | 71 | missed |

| `peak-b` at 14,000 | per server core | attempts | update p50, p99 | deck plan | limits |
|---|---|---|---|---|---|
| Keelson | 3,747 | 1.27 | 9.0, 38 | 71 | missed |
| | **4,655** | 1.25 | 6.6, 20 | 32 | held |
| | 5,755 | 1.24 | 5.7, 16 | 25 | held |
| 0.2.0 | 3,606 | 1.26 | 11, 127 | 424 | missed |
| | **4,120** | 1.26 | 8.1, 377 | 578 | missed |
| | 5,025 | 1.24 | 6.7, 22 | 30 | held |
| PostgreSQL 18.6, saturated at 3,161 | 919 | 1.13 | 8.1, 52 | 74 | not judged |
| at 3,626 | 1,027 | 1.12 | 7.4, 44 | 40 | not judged |
| at 3,378 | **991** | 1.13 | 7.8, 47 | 39 | not judged |

    ./keelson bench --workload peak-a --workstations 1000 --rate 32000 --warm-up-seconds 20 --seconds 10    # and peak-b at 14000
    ./keelson bench --workload peak-a --store postgres --workstations 400 --rate saturate --server-cores 4 --seconds 10

- PostgreSQL's runs are from [earlier rounds](release-figures.md#020-against-010) on the same kind of machine. It has the number of cores at which it does best per core. A saturated run is a closed loop, so its latencies leave out queueing.
- A workstation's CPU was 490 to 637 µs a transaction in `peak-a` and 882 to 1,001 in `peak-b`. With 0.2.0 it was 506 to 615 and 766 to 1,063.
- Keelson has more workstations than PostgreSQL, since it carries more load, and fewer would conflict more.
- Keelson's figure per core rises with load, because part of its CPU is a fixed cost.
- Ignite did 501 to 589 per core on `peak-a` and 196 on `peak-b`, in [separate runs](peers.md).

## Realistic traffic

Three alternating rounds of `9b5a8b0`, which is 0.2.0's code, and of 0.1.0, on a noisy host. [Differences](#changes) have since cut the bytes. Fetch waits and KB are for each transaction.

| `drift` at 10,400 | per server core | read p50, p99 | update p50, p99 | deck plan | fetch waits | KB shipped | limits |
|---|---|---|---|---|---|---|---|
| Keelson | **4,526** | 3.4, 9.0 | 5.9, 15 | 21 | 0.53 | 34 | held |
| | 4,283 | 3.5, 16 | 6.1, 24 | 42 | 0.55 | 33 | held |
| | 4,575 | 3.3, 9.5 | 5.5, 16 | 18 | 0.53 | 33 | held |
| 0.1.0 | 4,619 | 4.0, 11 | 9.0, 23 | 19 | 1.64 | 27 | held |
| | 4,391 | 4.1, 11 | 9.2, 25 | 24 | 1.55 | 27 | held |
| | **4,479** | 4.1, 11 | 9.3, 23 | 17 | 1.64 | 27 | held |
| PostgreSQL 18.6, saturated at 9,069 | **2,332** | 1.9, 9.0 | 15, 177 | 128 | 0.64 | 15 | missed |
| at 9,747 | 2,513 | 1.8, 8.8 | 15, 147 | 105 | 0.62 | 14 | missed |
| at 8,904 | 2,299 | 1.9, 9.3 | 16, 181 | 134 | 0.65 | 15 | missed |

| `aged`, saturated, each run | tx/s | per server core | read p50 | read p99 | fetch waits | KB shipped |
|---|---|---|---|---|---|---|
| Keelson, with `--prefetch` | 1,101, 1,130, 1,100 | 341, 368, **352** | 57, 55, 57 | 136, 136, 139 | 36 | 212 |
| PostgreSQL 18.6 | 687, 743, 762 | 172, **187**, 191 | 67, 63, 60 | 330, 285, 328 | 28 | 376 |

With 16 transactions in flight, 0.1.0 did 13 to 14 per core on `aged`, in [earlier rounds](release-figures.md#beside-the-first-builds-with-agents).

    ./keelson bench --workload drift --workstations 800 --warm-up-seconds 20 --seconds 10
    ./keelson bench --workload drift --workstations 300 --store postgres --rate saturate --server-cores 4 --seconds 10
    ./keelson bench --workload aged --workstations 40 --rate saturate --concurrency 64 --server-cores 4 --seconds 10 --prefetch --server-heap-mb 2048 --warm-up-seconds 20
    ./keelson bench --workload aged --workstations 40 --rate saturate --concurrency 64 --server-cores 4 --seconds 10 --store postgres

## Changes

Single runs of `aa16e53`. [The journal](../decisions/differences.md) says what each part gains. KB are received by the workstations, and like fetch waits are for each transaction.

    ./keelson bench --workload crowd --nodes 6 --workstations 200 --server-heap-mb 1536 --seconds 20 --warm-up-seconds 16

| run | 0.2.0: KB | fetch waits | now: KB | fetch waits |
|---|---|---|---|---|
| `crowd` | 22.6 | 0.30 | 10.6 | 0.07 |
| with `--rewrite-share 1` | 22.3 | 0.30 | 14.2 | 0.12 |
| `drift --workstations 80`, on three nodes | 40.7 | 0.49 | 24.5 | 0.57 |

These ran on a machine that ran nothing else, for 10 to 12 s:

| run | result |
|---|---|
| `crowd` on one node with 500 workstations, `--zone-share 0`, and `--zone-holders` 30 and 500 | 0.65 and 0.74 server cores |
| `peak-a --plan-bytes 1048576 --nodes 6 --workstations 100` | 2.7 KB, and within the limits, with a p99 of 43 ms for the plan. It takes 2.1 server cores, since the plan is staged and stored whole |
| `crowd --nodes 6 --workstations 3000 --rate 15000`, with caches of 15 MB | 14,543 a second, 2,296 a server core and 42 KB, where a build without differences had 10,576, 1,751 and 72. The limits were **missed** by seconds: the workstations used all of their 20 cores |
| `crowd --typed --nodes 6 --workstations 120` | 9.3 KB and 0.13 fetch waits, where a build without differences had 24.2 and 0.29 |
| `peak-a --nodes 6 --workstations 100 --cache-mb 10 --round-trip-ms 2 --node-mbit 100`, offered 1,400 and 2,800 | 1,227 and 1,121 a second. In each, nodes took their full links for slowness and **moved** some 67 sessions |
| PostgreSQL 18 on three nodes with 300 workstations, saturated | 3,214 a server core on `crowd`, and 2,271 on `drift` |

## Contention, overload and threads

Single runs of `b4c37b1` for 10 s, with `--server-heap-mb 3072`. None starved.

| run | tx/s | attempts | update p50 | update p99 | deck plan: changes a second | p99 |
|---|---|---|---|---|---|---|
| `storm --workstations 1200 --cache-mb 26` | 7,794 | 1.00 | 5.3 | 21 | 47 | 32 |
| `spiral --cache-mb 16` | 412 | 1.02 | 11 | 42 | 54 | 34 |
| `silent --cache-mb 16` | 374 | 1.03 | 8.9 | 41 | 46 | 36 |

Single runs of `9b5a8b0` on 14 cores of a machine whose other cores were busy, with `--server-heap-mb 3072`, 4 or 5 server cores and 10 s. Each cell has 0.1.0 in brackets. None starved.

| run | tx/s | attempts | update p50 | update p99 | deck plan: changes a second | p99 |
|---|---|---|---|---|---|---|
| `peak-b --workstations 500` | 6,500 | 1.24 (1.36) | 4.6 (7.8) | 22 (29) | 52 (53) | 29 (36) |
| the same with `--hot-rate 90` | 6,500 | 1.23 | 4.0 | 20 | 91 | 31 |
| `spiral --cache-mb 16 --compute-ms 200` | 405 | 1.19 (1.94) | 155 (389) | 586 (901) | 51 (51) | 262 (248) |

An update that reads the plan loses 1 to 3 attempts in 100 to it. [The journal](../decisions/deferred-numbers.md) has simulated runs at longer round trips, where the plan's p99 passes 50 ms beyond about 2 ms.

| per server core, in `peak-a` | one thread | the gateway always on its own |
|---|---|---|
| three nodes at 2,600 a second | 2,692 | 2,280 |
| three nodes at 17,000 | 8,420 | 6,868, after a stall |
| one node on 2 cores at 17,000 | 20,065 | 16,691 |

By default a node keeps to one thread until that is full, or half full on a leader with idle cores. `-Dkeelson.threading=shared` and `dedicated` force each case.

`./keelson torture overload` found a capacity of 18,906 updates a second, served 22,075 at three times that, and was back to usual 3 s after the load fell to 85%. On a machine with three runnable threads for each core it served 50%, and had not recovered after 15 s.

Beside 3 clients that commit 100,000 objects at a time, or 8 that commit 64 MiB, small updates had a p99 of 80 ms and a worst of 0.25 s (`./keelson bench features bulk`). An earlier run on a busier machine had 140 and 100 ms.

## Faults

Single runs with TLS, on one busy machine whose nodes were joined by a delay line with a round trip of about 3 ms. The deck plan changed only 10 times a second. Each cell gives the worst wait of any transaction, then the whole
seconds until each p99 was under twice the usual. Every answer was right.

| fault | `drift` at 800 a second, 5 nodes and replicas, `8edd865` | `peak-a` at 1,000 a second, 7 nodes, `210380b` | target |
|---|---|---|---|
| The leader is 30 ms late | 0.66 s, 2 | 0.46 s, 1 | 1.5 s, 3 |
| A tenth of the CPU | 0.69 s, 2, for a voter | 1.1 s, 2, for the leader | 1.5 s, 3 |
| The leader loses power, or freezes | 0.59 s, 1 | 0.56 s, 2 | 0.7 s, 2 |
| The leader and a voter freeze | 1.1 s, 2 | | 1.2 s |
| An orderly restart, a rebuild or a backup | 0.12 s, 0 | at most 0.34 s, 1 | |
| Half of the workstations return after 11 s | usual after 3 s | | 5 s |
| All nodes are killed | | 12.6 s, about 16 | 10 s: **missed** |

The targets are meant for 40,000 a second on separate machines, where this table has not been repeated. [An earlier one](../decisions/slow-machines.md#the-table-on-separate-machines) met them there for packet loss and slow disks, and
missed the rest with waits of up to 4.5 s.

    ./keelson bench --nodes 5 --slow-node leader --slowdown network
    ./keelson bench --kill-node all --down-seconds 0

## Reading ahead

Single runs of `9b5a8b0` on 14 cores of a busy machine. [The journal](../decisions/read-ahead.md) compares the kinds of guess. "Pages alone" is an earlier build that makes none, on a busier machine, so compare its counts and not its times.

`./keelson bench features walk` walks a tree of 50,000 objects and 5 MB on an empty cache, through a relay with a round trip of 30 ms and 100 Mbit/s. Seconds, and fetch waits:

| typed objects, created | pages alone | plain recursion | after `prefetchReachable` |
|---|---|---|---|
| parts first | 26.3, 782 | 1.25, 36 | 1.10, 14 |
| level by level | 26.2, 782 | 1.16, 53 | 1.01, 12 |
| in random order | 25.6, 782 | 0.90, 15 | 0.89, 13 |

Plain bytes with ids of eight bytes take about as long. With ids that cannot be recognised and objects in random order, the walk takes 5.2 s.
From as far away, a restart on a cache file of 50,000 unchanged records takes 0.12 s, or 0.37 s if they are scattered, and reading them then waits for nothing (`./keelson bench features cache`).

`./keelson bench --workload oo7 --server-cores 4 --server-heap-mb 1536`, on 51 MB. Milliseconds, fetch waits and MB received. "Hybrid" is the default.

| operation | atomic parts | cold: pages alone | hybrid | hot, ms | cache of a fifth: pages alone | hybrid |
|---|---|---|---|---|---|---|
| T1 | 437,400 | 5,452, 6,427, 45.0 | 2,242, 323, 46.2 | 883 | 16,776, 22,037, 154 | 6,374, 3,631, 313 |
| T6 | 2,187 | 303, 511, 7.2 | 112, 82, 7.2 | 4 | 1,026, 712, 8.7 | 435, 851, 34.4 |
| T2a | 437,400 | 4,674, 6,427, 45.0 | 2,052, 272, 47.1 | 792 | 11,555, 22,291, 154 | 5,858, 4,130, 304 |
| T2b | 437,400 | 12,062, 6,427, 45.9 | 6,897, 309, 48.0 | 4,422 | 15,988, 22,140, 159 | 9,567, 3,239, 321 |
| Q1 | 10 | 14, 24, 0.6 | 24, 24, 0.6 | 1 | 9, 21, 0.5 | 27, 16, 3.8 |
| insert | 1,000 | 84, 13, 0.1 | 97, 12, 0.1 | 78 | 111, 7, 0.0 | 109, 9, 1.0 |
| delete | 1,000 | 293, 80, 0.6 | 86, 23, 1.2 | 45 | 40, 0, 0.0 | 40, 10, 1.2 |

For each uncached byte that it reads, `aged` ships 1.25 with `--prefetch` and 3.35 with `--typed`, both in 37 waits a transaction (`8296f0f`).
At `3ec8415`, a full 2 GiB cache that replaces 2,000 pages a second under G1 had a p99 of 0.9 ms, with pauses of up to 22 ms (`Turnover` among the microbenchmarks).

## Parts on their own

The [microbenchmarks](../../rigs/microbench/README.md), on a machine with other work. Cached reads are medians of three runs of `CachedRead`'s methods
[in short slices](../decisions/client-cache.md#scattered-reads-again). The sequencer's are from JMH with `-f 1 -i 6` on a slower machine, with its 99.9% intervals.

| ns for a cached read, under `read` | 5 MB | 2 GB |
|---|---|---|
| by assembly | 22 | 72 |
| scattered | 30 | 493 |
| scattered, by `getMany`, which allocates its results | 58 | 365 |

These figures leave out the lock that lets threads share a view. On a busy machine it added about 8 ns to a read by assembly in 5 MB (33 to 41), and
nothing measurable in 1 GB. [The journal](../decisions/shared-views.md) has the method.

`read` into a buffer allocates nothing. The transaction around the reads comes to under 2 bytes for each.

| the sequencer's thread, without sockets | decisions a second | bytes a request |
|---|---|---|
| reads on 35 pages | 187,000 ± 28,000 | 491 |
| reads on 1,100 pages | 36,000 ± 10,000 | 4,324 |

## Typed records

The [records benchmark](../../rigs/records/README.md) has parts of 383 bytes in a full 2 GiB cache. Its floors are a hand-written positional codec, and an open-addressed map whose lookups overlap.

`./keelson bench-records gets types threads file`, at `d4ea8c9` on an idle machine with G1. Medians of three runs, with their ranges.

| | Keelson | floor | times the floor |
|---|---|---|---|
| `get` within 5 MB | 98 ns (88 to 116) | 11 | 8 |
| `get` within 200 MB | 705 ns (692 to 1,137) | 62 | 11 |
| `get` anywhere | 1,712 ns (1,507 to 1,764) | 84 | 20 |
| Through three `Ref` types, against one | 24 ns | 21 | 1.1 |
| The first transaction of a new JVM on a cache file of 1.9 GB, against none | 795 ms | 839 | 1.0 |

Four threads read 4.1 times as much as one within 200 MB. The worst pause while reading anywhere was 51 ms (43 to 65).

`./keelson bench-records codec calls older`, at `17ff30b`: one run on 8 cores of a busy machine. Times moved by up to a factor of two between runs, so read the ratios.

| ns to encode, decode | floor | Keelson | Fory | Fory, compatible | Kryo |
|---|---|---|---|---|---|
| a part | 76, 108 | 217, 229 | 103, 154 | 191, 211 | 495, 425 |
| 24 attributes | 450, 654 | 523, 758 | 311, 779 | 328, 777 | 911, 1,059 |
| a mesh of 9 KB | 1,635, 6,973 | 9,730, 14,945 | 4,347, 7,359 | 4,742, 7,922 | 23,054, 21,547 |

| times the floor | first decode | `create` | `put` | `modify` of one field |
|---|---|---|---|---|
| a part | 2.3 | 4.9 | 10.5 | 9.1 |
| a part, in 0.2.0 | 28 | 13 | 52 | 45 |
| 24 attributes | 1.4 | 1.6 | 2.1 | 2.0 |
| a mesh of 9 KB | 2.7 | 6.3 | 16 | 3.7 |
| a mesh of 1 MB | 2.1 | 1.9 | 3.5 | 2.3 |
| a counter | 7.6 | 12 | 18 | 21 |

A tool whose record lacks a stored field reads 1.2 to 1.3 times as slowly as a current one, and its worst pause is 1.5 to 2.4 times as long. `drift --typed` costs a workstation 1.6 to 1.9 times the CPU of bytes.

## History

`./keelson bench features history`: a single run of `9b5a8b0`, with three nodes on 14 cores of a busy machine. The objects have 400 bytes, and the past is on disk.

| | 1,000 objects | 2,000,000 objects |
|---|---|---|
| Find the commit of a time, among 2,000 | 9 ms | 16 ms |
| Read the whole log | 9 ms | 91 ms |
| List 2,003 versions of an object | 80 ms | 68 ms |
| Open the past and read one object | 0.9 ms | 1.4 ms |
| Scan the past, when every object has changed since | 34 ms | 2.7 s |
| Undo a commit of one object | 21 ms | 9 ms |
| Undo the deletion of 1,000 or 100,000 objects | 88 ms | 0.72 s |
| Back up | 94 ms | 0.96 s, or 830 MB/s |
| Back up those 1,000 or 100,000 changes | 57 ms | 0.18 s |
| Check and restore both | 0.42 s | 6.0 s, or 140 MB/s |

In profiles of `peak-b` at 9,000 a second, history took 2.3 and 4.2% of the servers' CPU. [The journal](../decisions/history.md#measured) has the method. A restore into more servers has not been timed.

## Claims and editing sessions

[`Trials workday`](../../rigs/microbench/README.md), with objects of 400 bytes, through three nodes on one 32-core machine whose load from other work was about 30.
Each figure is the median of seven rounds, in milliseconds.

| | 10 objects | 100,000 objects |
|---|---|---|
| Take a claim, and release it | 7 and 7 | 13 and 12 |
| A colleague's write is refused | 14 | 8 |
| Make one edit that rewrites them | 3 | 113 |
| Display them, without a session and all edited | 2 and 2 | 10 and 16 |
| A save that conflicts, listing the clashes, and redoing | 5, 3 and 5 | 12, 13 and 105 |
| Save, and the same write without a session | 12 and 11 | 777 and 698 |

In a session of 1,000 edits, each takes 1.2 ms, which is one round trip, and the save 18 ms. Listing 10,000 claims takes 47 ms.

## Separate machines

Six servers and 15 workstation machines, each a virtual machine of 8 cores, with TLS and 3,000 workstations. They share their hosts, and their network is a tunnel with a bare round trip of 2 to 6 ms under load.
The [floor](../../docs/benchmarks.md#method) ran just before `peak-a` and the last `peak-b`. It **missed the limits itself, and so did every run.** Each figure is from 12 to 15 s, and latencies are p50/p99.
One build's CPU varied by a quarter between runs. [The journal](carrying-the-peak.md) has them all.

    ./keelson bench join --cluster ... --name first --slice $I/15 --workstations 3000 --workload peak-b --rates 26000,33000,40000 --warm-up-seconds 20 --seconds 12

| workload, offered | build | carried | server µs a transaction | read | update | deck plan |
|---|---|---|---|---|---|---|
| `peak-a`, 40,000 | the floor | all | 88 | 8.4/30 | 19/48 | 15/41 |
| | `a81922c`, three times in one run | all | 158 to 161 | 13 to 15/47 to 50 | 24 to 31/88 to 107 | 38 to 55/100 to 117 |
| `peak-b`, 40,000 | the floor | all | 112 | | 23/62 | 20/78 |
| | `aaa6c3f` | **29,467** | 401 | | seconds | 30 a second |
| | 0.2.0, on other hosts | 30,235 | 486 | | seconds | 42 a second |
| `peak-b`, 33,000 | `aaa6c3f` | 30,675 | 505 | | seconds | 38 a second |
| `peak-b`, 26,000 | `aaa6c3f` | all | 413 | | 43/260 | 66/164 |
| `peak-b`, 26,000 and 40,000 | `a0bb6fe`, on hosts that did not carry the floor | 25,951 and 27,652 | 372 and 394 | | seconds | 26 and 24 a second |
| `crowd`, 40,000 | `aa16e53` | all, at 11 KB each | 187 | 21/200 | 36/287 | 113/453 |
| `crowd`, 20,000 | `aa16e53` | all, at 21 KB each | 308 | 15/166 | 29/225 | 92/348 |
| | without differences, `9bbd891` | all, at 46 KB each | 546 | 43/557 | 88/967 | 37 a second |

In 70 s of `peak-a` at 40,000 (`a0bb6fe`), a follower was killed and started again 15 s later. All was carried, and every answer was right. The reads' p99 was about 80 ms, but 0.6 s in the second of the kill
and 1.6 s in one second after the restart.

### Each resource's limit

For one commit of `peak-b` on those servers, at 26,000 a second unless a rate is given.

| resource | limit | Keelson |
|---|---|---|
| CPU of all servers | 112 µs, the floor's | 360 to 450 µs. A third is the kernel and TLS, and most of the rest waits for memory, at 200 ns a miss |
| The leader's thread | About 2 µs: 35 probes and 6 inserts, with their misses overlapped | About 20 µs a decision with its other duties, so 65 to 80% of a core |
| Ledgers that apply it | One on each node | Those, the leader's second, and an outline in each gateway |
| Staged, and then lost | None | 4 to 7%, and a quarter in a backlog |
| Network, sent by nodes | 9.2 KB | 10.9 KB. The tunnel is full near 35,000 packets and 95 MB a second on one node |
| Disk | 7.5 KB, if each byte were written once on three replicas | About 28 KB: the log, a checkpoint, the history and merges |
| Round trips | 4, and two fsyncs | The same, and a paced turn at each thread |
| Collector | No pauses | 5 to 30 ms about once a second on each node, and 24 to 50 ms every 3.5 s in `peak-a` |

## Extrapolated, not measured

- **Ten times the peak.** `peak-a` would need 20,000 decisions a second, which the sequencer has room for even with scattered reads. `peak-b` would need
  400,000, which is twice what its thread does: validation would have to be partitioned.
