# The figures of 0.1.0

Keelson here is `ec8346f`, with three servers and all workstations on a 32-vCPU AMD EPYC virtual machine with 125 GB, over loopback, with fsync and without TLS.
Latencies are p99 in ms. [performance.md](figures-before-0.5.0.md#against-the-peers) has the current comparison. There the release did less per core than here, at
fixed rates on a noisy host, while PostgreSQL did about the same on `peak-a`.

## Against the peers

Three alternating rounds on a machine that ran nothing else. Keelson and its [baseline](baseline.md), `94c6dad`, are each at the highest rate that held the limits. Medians are bold.

| `peak-a` | tx/s | per server core | read | update | deck plan |
|---|---|---|---|---|---|
| Keelson | 35,326 | 17,299 | 6.6 | 19 | 17 |
| | 35,167 | **15,100** | 6.4 | 18 | 18 |
| | 35,790 | 14,710 | 6.2 | 41 | 45 |
| PostgreSQL, saturated | 17,237 | **4,444** | 4.1 | 83 | 58 |
| | 17,488 | 4,505 | 3.8 | 91 | 72 |
| | 15,378 | 3,964 | 4.2 | 113 | 94 |
| the baseline | 25,355 | **8,897** | 6.3 | 14 | 23 |
| | 24,103 | 9,089 | 4.8 | 13 | 16 |
| | 26,118 | 8,761 | 5.7 | 14 | 26 |

| `peak-b` | tx/s | per server core | update | deck plan |
|---|---|---|---|---|
| Keelson | 12,103 | 4,312 | 27 | 29 |
| | 14,023 | 5,848 | 22 | 21 |
| | 14,260 | **5,601** | 23 | 25 |
| PostgreSQL, saturated | 3,965 | 1,122 | 37 | 31 |
| | 3,957 | **1,106** | 37 | 31 |
| | 3,255 | 925 | 46 | 36 |
| the baseline | 7,150 | 2,504 | 17 | 33 |
| | 9,333 | 3,120 | 19 | 34 |
| | 9,501 | **2,886** | 19 | 35 |

Round by round the ratio to PostgreSQL was 3.89, 3.35 and 3.71 on `peak-a`, and 3.84, 5.29 and 6.06 on `peak-b`.

    ./keelson bench --workload peak-a --workstations 1000 --rate max --seconds 10 --warm-up-seconds 15     # and peak-b
    ./keelson bench --workload peak-a --store postgres --workstations 400 --rate saturate --server-cores 4 --seconds 10

- The searches rejected full runs of `peak-a` at about 42,000 a second, and of `peak-b` at 14,295, 16,506 and 16,818. Two of those three fell into a backlog.
- PostgreSQL has the number of cores at which it does best per core. A saturated run is a closed loop, so its latencies leave out queueing.
- Keelson has more workstations than PostgreSQL, since it carries more load, and fewer would conflict more.
- Keelson's figure per core rises with load, because up to one core is a fixed cost.
- Ignite did 501 to 589 per core on `peak-a` and 196 on `peak-b`, in [separate runs](peers.md).

## Profile

Where the time goes: sending and receiving take half of a node's CPU in `peak-a` and over a third in `peak-b`, and the log and checkpoints a sixth of the latter. No part of the logic
takes over 7%. A node's one thread fills at about 20,000 `peak-a` or 8,000 `peak-b` transactions a second on a faster machine.

## Latency against load

![p99 latency of peak-a against load](latency.svg)

On a faster machine than the comparison above, with `--workload peak-a --workstations 1000 --warm-up-seconds 20 --seconds 10 --rate R`.
PostgreSQL did 6,747 and 6,979 per core on it in `peak-a`, so the ratio at 40,000 is 3.1. The host's other tenants move a figure per core by a tenth or more.

| R | per core | read p50, p99 | update p50, p99 | limits |
|---|---|---|---|---|
| 5,000 | 7,323 | 1.5, 2.9 | 4.2, 9.1 | held |
| 20,000 | 13,631 | 1.9, 3.5 | 5.9, 13 | held |
| 40,000 | 21,279 | 1.9, 4.0 | 6.0, 15 | held |
| 60,000 | 20,362 | 3.6, 13 | 8.6, 30 | missed |
| 40,000 from 3,000 workstations | 16,589 | 2.3, 5.5 | 6.5, 16 | held |

The last row has `--workstations 3000 --cache-mb 26 --server-heap-mb 3072 --warm-up-seconds 30`. Whole caches for so many do not fit one machine, so
it has 0.15 misses for each transaction instead of 0.05.

## Latecomers

While 1,000 latecomers filled 23 GB beside 1,000 workstations at 13,000 a second, the worst wait was 0.14 s and each second's read p99 was 9 to 41 ms, for the 14 s of the fill:

    ./keelson bench --workstations 1000 --latecomers 1000 --cache-mb 24 --server-heap-mb 4096 --warm-up-seconds 16 --seconds 30

## A hot object

This was before a hot object's readers went in rounds. [The journal](../decisions/hot-objects.md) has smaller runs with rounds, from a busy machine.
`spiral` and `silent` have `--cache-mb 16`. None starved.

| run | tx/s | attempts, mean and most | deck plan changes a second | their p99 | also |
|---|---|---|---|---|---|
| `storm --warm-up-seconds 20` | 16,243 | 1.02, 5 | 51 | 11 | The limits held. The plan's shard served 152 reads a second for three gateways, and nothing was pushed |
| `spiral` | 408 | 1.63, 2 | 51 | 26 | Update p99 51 |
| `spiral --compute-ms 200` | 405 | 1.95, 2 | 51 | 211 | Update p99 770 |
| the same with `--plans 8` | 408 | 1.92, 2 | 51 | 279 | Update p99 1,360 |
| `silent` | 374 | 1.58, 2 | 46 | 848 | No writer waited over 1.01 s |
| `silent --seconds 5 --kill-node leader` | 376 | 1.65, 3 | 46 | 59 | No writer waited over 0.23 s. At `cb45173`, three runs had up to 1.53 s |

In `silent` the frozen tenth of the workstations offer no load. A workstation that restarts on its cache file, with 1% of its objects changed,
refetches 1.06% of the bytes (`Trials cluster`).

## Other inputs

With `--workload peak-a --warm-up-seconds 14 --seconds 10`, so 2,600 a second, on 28 of the cores:

| further options | per core | misses for each transaction | read | update | limits |
|---|---|---|---|---|---|
| | 5,308 | 0.02 | 2.7 | 6.2 | held |
| `--per-assembly 1` | 3,577 | 0.02 | 3.8 | 10 | held |
| `--reports 4`, each of 200,000 objects | 2,240 | 2.8 | 3.5 | 9.0 | held |
| `--anywhere-share 0.2` | 2,169 | 6.7 | 13 | 18 | missed |
| `--cache-mb 4` | 1,174 | 12.7 | 28 | 32 | missed |
| the same with `--prefetch` | 1,677 | 2.1 | 11 | 15 | missed |
| `--plan-bytes 1048576` | 2,515 | 0.02 | 21 | 34 | missed |
| `--object-bytes 16000 --workstations 40 --min-reads 20 --max-reads 200 --objects 200000 --cache-mb 700` (520 a second) | 868 | 5.1 | 44 | 42 | missed |

A miss costs the servers about 50 µs and its transaction 0.6 to 0.9 ms. These runs were made without reading ahead.

With the 1 MB plan, all that a workstation received came to 410 bytes for each version. The writers send it whole. They kept its rate, with a p99 of 159 ms.

## Larger clusters

Single runs with TLS and default settings, on virtual machines joined by tunnels that run on their own cores. A loaded round trip took 1.3 to 1.8 ms. Processors differ by up to
twofold. Builds before `ec8346f` space their turns 250 µs apart, not 500. [The journal](separate-machines.md) has the conditions and what limits each run.

`peak-b --rate saturate --hot-rate 0` on 2-core servers, with 125 workstations for each, at `6607fae`:

| servers | tx/s | against half as many | per core of the machines | per core that Keelson used | update p50, p99 |
|---|---|---|---|---|---|
| 3 | 15,455 | | 2,576 | 8,789 | 18, 107 |
| 6 | 24,564 | 1.59 | 2,047 | 6,443 | 24, 121 |
| 12 | 42,235 | 1.72 | 1,760 | 5,676 | 29, 123 |
| 24 | 63,373 | 1.50 | 1,320 | 5,359 | 41, 151 |

3,000 workstations on 24 machines of 8 cores, and 12 servers of 4 cores. Latencies are p50 and p99. The deck plan kept its 50 changes a second in all but the last.

| run | client processes | build | tx/s | per server core used | read | update | deck plan | limits |
|---|---|---|---|---|---|---|---|---|
| `peak-a` | 3,000 | `ec8346f` | 39,972 | 8,603 | 5.9, 15 | 14, 81 | 24, 98 | missed |
| the same on other machines | 3,000 | `13ece03` | 39,969 | 8,827 | 5.0, 16 | 11, 54 | 18, 50 | missed |
| with `--cold-pages 65000 --full-caches 6` | 48 | `c7bcb89` | 40,013 | 8,993 | 4.5, 9.8 | 10, 43 | 17, 43 | held |
| `peak-a` at 80,000, the most tried | 3,000 | `c7bcb89` | 79,937 | 12,793 | 7.1, 24 | 14, 118 | 55, 363 | missed |
| `peak-b` at 20,000 | 3,000 | `13ece03` | 20,050 | 3,012 | | 13, 83 | 29, 89 | missed |
| `peak-b` at 40,000 | 3,000 | `1fa27e2` | 32,945 | 3,765 | | 12 s, 29 s | 17 s, 30 s | not carried |

These faults came in one run of `peak-a` at 40,000 from 3,000 processes, at `780cf6f`. Nothing was lost, refused or left in doubt. The limits did not hold between them either, so "usual" is a
second's read p99 of 11 to 40 ms, and update p99 of 40 to 130.

| fault | worst wait | usual again after, for reads and updates |
|---|---|---|
| 375 workstations are cut off for 12 s | 19 s, for them | 9 s from their return. Updates still took 0.4 s when the next fault came, 17 s after it |
| All 3,000 restart on their cache files | 12 s | 14 s, 21 s |

**102 GB.** 24 servers of 2 cores loaded 255 million objects in 133 s, which left 13 to 14 GB on each, beside 8 GB of memory. `peak-a` then ran on it at 40,089 a second from 16
processes, with a read p99 of 37 ms. The deck plan's writers fell behind and starved. That was `6607fae`, before [syncs were paced](../decisions/refreshes.md#rounds-that-slowed-their-own-leader) for so many nodes.

| `peak-a` at 2,600 on 3 servers, at `cb442b4` | read | update | deck plan |
|---|---|---|---|
| 1.7 ms round trip | 5.1, 16 | 11, 44 | 50 a second, p99 44 |
| 30 ms, `--hot-rate 10` | 34, 127 | 39, 235 | p99 199. Asked for 50 a second, it makes 24 and starves |

Nine power cuts (five of the leader, four of all three nodes) lost nothing in 300,802 transactions, at `cb442b4`.

## Its other targets

| measure | target | result |
|---|---|---|
| `peak-a` at 40,000 a second, 3,000 workstations | p99 3 and 15 ms | **Missed:** 5.5 and 16. Turns of 250 µs gave 3.8 and 13 for a tenth more CPU, and were [not kept](server-cpu.md#the-pace-again-and-io_uring) |
| the same as 3,000 processes on separate machines | within the limits | **Missed:** 15 and 81 ms. Held from 48 processes |
| `peak-b` at 40,000 a second | within the limits | **Missed.** 12 servers carried 33,000, outside them. 24 carried 63,373 without the deck plan's writers |
| `peak-b` on twice the servers | 1.7 times | **Missed:** 1.60 on average |
| a cached read | 50 ns in 5 MB, 300 ns in 2 GB, no allocation | Met, but for scattered reads in 2 GB: **missed** at 493 |
| 65,000 pages registered for each of 3,000 workstations | 90% of the plain rate, under 1 MB each | Met: the whole rate, no more CPU, and 44 KB each. Six held 2 GB, not ten |
| filling one cold cache | 200 MB/s | Met: 590 to 696 in nine fills (`Trials cluster`) |
| loading a ship | 200,000 objects a second | Met: 255,000 to 555,000 on one machine (`Trials cluster`), and 1.9 million on 24 servers |
| data ten times the servers' memory | 70% of the rate in memory | 76% and 97% in [two runs](../decisions/compaction.md) of `20410a4`, whose rates the network set. With 20% from anywhere, 1,720 to 1,874 tx/s |
| 30 minutes of `peak-b` | no drift | Met at 4,553 a second, within the limits, on an 8-core machine (`--workstations 350 --server-heap-mb 2048`, `1fa27e2`). By five minutes, the median second's update p99 was 9.7 to 10.8 ms, memory 6,542 to 6,547 MB, and the disks 7.6 GB and then 7.8 to 8.0 |

## Beside the first builds with agents

These came before deferred numbers, the present admission control and the compiler's settings.

Three alternating rounds on a virtual machine that ran nothing else. Its host was noisy: during each commit's turn of about 200 s, the vCPUs waited for it 11 to 86 s in all.
The rates are fixed, and the highest rate within the limits was not searched for. Medians are bold.

| `peak-a` | tx/s | per server core | read p50, p99 | update p50, p99 | deck plan | limits |
|---|---|---|---|---|---|---|
| Keelson, `263db01` | 32,055 | 9,267 | 4.4, 20 | 11, 102 | 244 | missed |
| | 32,060 | **11,688** | 3.8, 16 | 6.7, 24 | 24 | missed |
| | 32,020 | 12,166 | 2.9, 8.9 | 5.4, 16 | 27 | held |
| 0.1.0, `2506db9` | 31,965 | 10,687 | 3.5, 21 | 10, 60 | 156 | missed |
| | 32,065 | **12,971** | 2.7, 11 | 7.5, 25 | 36 | missed |
| | 31,957 | 13,076 | 2.6, 8.3 | 7.4, 21 | 49.7 | held |
| PostgreSQL 18.6, saturated | 14,440 | 3,763 | 1.1, 4.5 | 13, 142 | 107 | missed |
| | 17,307 | 4,509 | 1.0, 4.0 | 12, 92 | 74 | missed |
| | 16,753 | **4,325** | 1.0, 4.0 | 12, 96 | 76 | missed |

| `peak-b` | tx/s | per server core | update p50, p99 | deck plan | limits |
|---|---|---|---|---|---|
| Keelson, `263db01` | 15,590 | **3,615** | 8.5, 1,827 | 3,981 | missed, in a backlog |
| | 14,005 | 5,009 | 6.3, 24 | 39 | held |
| | 13,774 | 3,290 | 10, 1,221 | 1,327 | missed, in a backlog |
| 0.1.0, `2506db9` | 14,055 | **4,366** | 9.3, 43 | 74 | missed |
| | 13,997 | 4,329 | 9.2, 40 | 65 | missed |
| | 13,907 | 5,824 | 8.2, 23 | 26 | held |
| PostgreSQL 18.6, saturated | 3,249 | **940** | 8.1, 48 | 40 | not judged |
| | 3,328 | 974 | 7.8, 47 | 40 | not judged |
| | 3,090 | 905 | 8.5, 51 | 41 | missed |

    ./keelson bench --workload peak-a --workstations 1000 --rate 32000 --warm-up-seconds 20 --seconds 10    # and peak-b at 14000
    ./keelson bench --workload peak-a --store postgres --workstations 400 --rate saturate --server-cores 4 --seconds 10

- Round by round the ratio to PostgreSQL was 2.46, 2.59 and 2.81 on `peak-a`, and 3.85, 5.14 and 3.63 on `peak-b`. For 0.1.0 the ratios of the medians are 3.0 and 4.6.
- `peak-b` fell into a backlog twice, and 0.1.0 did not. `ed51f33` has since bounded a scan of waiting readers that fed backlogs.
- A transaction costs its workstation more CPU than in 0.1.0: at the median 549 against 474 µs in `peak-a`, and 878 against 680 in `peak-b`.
- PostgreSQL has the number of cores at which it does best per core. A saturated run is a closed loop, so its latencies leave out queueing.
- Keelson has more workstations than PostgreSQL, since it carries more load, and fewer would conflict more.
- Keelson's figure per core rises with load, because part of its CPU is a fixed cost.
- Ignite did 501 to 589 per core on `peak-a` and 196 on `peak-b`, in [separate runs](peers.md).

Alternating rounds on the same kind of machine, with a quiet host. `081af8e` is 0.1.0 with these workloads added. Fetch waits and KB are for each transaction. Every run of Keelson in `drift` held the limits.

| `drift` at 3,900 a second | per server core | read p50, p99 | update p50, p99 | deck plan | fetch waits | KB sent |
|---|---|---|---|---|---|---|
| Keelson, `7ac69ed` | **2,552** | 2.3, 6.7 | 3.7, 9.6 | 11 | 0.44 | 35 |
| | 2,579 | 2.4, 7.2 | 4.0, 10 | 11 | 0.45 | 35 |
| | 2,318 | 2.3, 7.1 | 3.9, 10 | 12 | 0.45 | 35 |
| 0.1.0, `081af8e` | 3,189 | 3.0, 9.0 | 6.4, 17 | 15 | 1.55 | 26 |
| | **2,865** | 3.1, 8.7 | 6.7, 16 | 13 | 1.59 | 26 |
| | 2,629 | 3.3, 9.2 | 7.3, 20 | 15 | 1.53 | 26 |
| PostgreSQL 18.6 | 1,587 | 1.8, 6.7 | 6.4, 17 | 13 | 1.13 | 25 |
| | 1,545 | 1.8, 7.7 | 6.6, 24 | 21 | 1.16 | 25 |
| the same, saturated at 7,387 a second | 1,946 | 2.1, 13 | 17, 264 | 218 | 0.73 | 18 |
| and at 8,193 | 2,126 | 2.0, 10 | 16, 220 | 141 | 0.68 | 17 |

PostgreSQL's `drift` runs came afterwards, on another such machine with a noisier host, so they did not alternate with Keelson's. It held the limits at 3,900 and missed them at saturation.

| `aged`, saturated, each run | tx/s | per server core | read p50 | fetch waits | shipped per uncached byte |
|---|---|---|---|---|---|
| Keelson, `7ac69ed` | 419, 397 | 189, 174 | 44, 47 | 39, 40 | 1.34, 1.34 |
| 0.1.0, `081af8e` | 48, 40, 45 | 14, 13, 14 | 305, 293, 334 | 82, 80, 78 | 169, 167, 164 |
| PostgreSQL 18.6 | 828, 766 | 210, 194 | 22, 23 | 28, 28 | 2.18, 2.17 |

On `aged` PostgreSQL is ahead: by a tenth per core, and twofold in rate with 16 transactions in flight.

    ./keelson bench --workload drift --workstations 300 --warm-up-seconds 14 --seconds 10
    ./keelson bench --workload drift --workstations 300 --store postgres --server-cores 4 --seconds 10    # and with --rate saturate
    ./keelson bench --workload aged --workstations 40 --rate saturate --concurrency 16 --server-cores 4 --seconds 10 --prefetch --server-heap-mb 2048 --warm-up-seconds 14
    ./keelson bench --workload aged --workstations 40 --rate saturate --concurrency 16 --server-cores 4 --seconds 10 --store postgres

## 0.2.0 against 0.1.0

Three alternating rounds on a virtual machine that ran nothing else. Its host was noisy: the vCPUs waited for it 52 to 105 s in all during each turn of 4 to 8 minutes.
Keelson is `9b5a8b0`, and 0.1.0 is `081af8e`, which adds the newer workloads to it. The rates are fixed, and the highest rate within the limits was not searched for. Medians are bold.

| `peak-a` at 32,000 | per server core | read p50, p99 | update p50, p99 | deck plan | limits |
|---|---|---|---|---|---|
| Keelson | **12,009** | 3.4, 14 | 6.3, 23 | 42 | missed |
| | 9,718 | 103, 3,899 | 113, 3,850 | 8,651 | missed, in a backlog |
| | 12,286 | 3.2, 14 | 6.1, 20 | 42 | missed |
| 0.1.0 | 11,666 | 2.8, 7.4 | 8.1, 24 | 23 | held |
| | **12,161** | 2.8, 7.9 | 7.8, 24 | 30 | held |
| | 13,817 | 2.5, 8.6 | 7.1, 22 | 21 | held |
| PostgreSQL 18.6, saturated at 13,928 | 3,631 | 1.1, 4.5 | 14, 132 | 95 | missed |
| at 16,691 | **4,344** | 1.0, 3.9 | 12, 105 | 69 | missed |
| at 16,750 | 4,349 | 1.0, 4.2 | 12, 97 | 71 | missed |

| `peak-b` at 14,000 | per server core | attempts | update p50, p99 | deck plan | limits |
|---|---|---|---|---|---|
| Keelson | **4,953** | 1.24 | 7.1, 21 | 38 | held |
| | 4,609 | 1.25 | 7.4, 51 | 100 | missed |
| | 5,141 | 1.24 | 6.9, 22 | 39 | held |
| 0.1.0 | **4,813** | 1.38 | 8.5, 34 | 38 | held |
| | 4,020 | 1.62 | 21, 2,023 | 807 | missed, in a backlog |
| | 5,523 | 1.37 | 8.3, 24 | 25 | held |
| PostgreSQL 18.6, saturated at 3,161 | 919 | 1.13 | 8.1, 52 | 74 | not judged |
| at 3,626 | 1,027 | 1.12 | 7.4, 44 | 40 | not judged |
| at 3,378 | **991** | 1.13 | 7.8, 47 | 39 | not judged |

    ./keelson bench --workload peak-a --workstations 1000 --rate 32000 --warm-up-seconds 20 --seconds 10    # and peak-b at 14000
    ./keelson bench --workload peak-a --store postgres --workstations 400 --rate saturate --server-cores 4 --seconds 10

- The workstations' processes used more CPU than with 0.1.0: at the median 564 against 461 µs a transaction in `peak-a`, and 930 against 648 in `peak-b`.
  Their collector is [the likely cause](server-cpu.md#the-read-tail-against-the-release), of this and of the longer read tail.
- PostgreSQL has the number of cores at which it does best per core. A saturated run is a closed loop, so its latencies leave out queueing.
- Keelson has more workstations than PostgreSQL, since it carries more load, and fewer would conflict more.
- Keelson's figure per core rises with load, because part of its CPU is a fixed cost.
- Ignite did 501 to 589 per core on `peak-a` and 196 on `peak-b`, in [separate runs](peers.md).
