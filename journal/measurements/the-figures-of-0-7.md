# The figures of 0.7.0

0.7.0 here is `18bd5376`, beside 0.6.0 (`4de1b10a`), the first version (`94c6dad`), the floor, Valkey and PostgreSQL. Later commits were not measured.
The manual's earlier figures are [kept apart](figures-before-0.7.0.md).

## Summary

Ratios are round by round.

| 0.7.0 per server core, over | `peak-a` | `peak-b` |
|---|---|---|
| 0.6.0 | | |
| First version | | |
| Floor | | |
| Valkey 9.1 | | |
| PostgreSQL 18 | | |

| 0.7.0 over 0.6.0 | per server core | requests | bytes | workstation's CPU |
|---|---|---|---|---|
| `peak-a` | | | | |
| `peak-b` | | | | |
| `drift` | | | | |
| `swarm` | | | | |
| `crowd` | | | | |
| `tool` | | | | |
| `aged` | | | | |
| `storm` | | | | |
| `spiral` | | | | |
| `silent` | | | | |

## The machines and the commands

Virtual machines of 32 AMD EPYC vCPUs and 128 GiB, which ran nothing else but shared their hosts. Linux 6.18, ext4, Temurin 25.0.3, and PostgreSQL 18.6 and Valkey 9.1.0 from conda-forge. Three replicas with fsync, over loopback, without TLS.
[`figures.py`](figures.py) ran these commands, each with `--json` and its round's seed: 101, 102 or 103.

    a="--workload peak-a --workstations 1000 --rate 28000 --server-heap-mb 8192"
    b="--workload peak-b --workstations 1000 --rate 14000 --server-heap-mb 8192"
    ./keelson bench $a --warm-up-seconds 60 --seconds 120    # 0.7.0 and 0.6.0; and $b
    ./keelson bench $a --warm-up-seconds 20 --seconds 10     # the first version
    ./keelson bench --workload peak-b --workstations 400 --rate saturate --server-heap-mb 8192 --warm-up-seconds 20 --seconds 10    # likewise
    ./keelson bench --workload peak-a --store valkey --workstations 400 --rate saturate --server-cores 4 --warm-up-seconds 8 --seconds 8    # and peak-b, and postgres

    half="taskset -c 0-15 ./keelson bench --server-cores 5 --server-heap-mb 3072 --warm-up-seconds 20 --seconds 12"    # the other release on 16-31
    $half --workload drift --workstations 300    # and crowd
    $half --workload swarm --workstations 200 --busy-update-share 1
    $half --workload tool --workstations 80
    $half --workload aged --workstations 40 --rate saturate --concurrency 16 --prefetch
    $half --workload storm --workstations 500
    $half --workload spiral --workstations 200    # and silent
    taskset -c 0-15 ./keelson bench --workload oo7

- Each release ran its own benchmark, and the peers ran 0.7.0's. That one traces every wait, and its workers use [another mode of their collector](../decisions/the-load-generators-collector.md). Both count in a workstation's CPU.
- In the peaks the releases took turns to go first, and Valkey, PostgreSQL, the floor and the first version followed. So the two runs of a ratio are up to 12 minutes apart.
- The floor is the stand-alone program that `--floor` was made from, at the same rates, for 10 s after 15. It has no answers to check.
- The first version [cannot carry](figures-of-0.5.0.md#every-run) `peak-b` at 14,000, so it ran saturated. Its runs are short, and count the compiler but no merges.
- **The other workloads ran side by side, and not in turn,** since 54 runs in turn did not fit the time. The releases swapped cores in each round, and shared the disk and the host's noise.
  `storm`, `spiral` and `silent` had a fifth of their usual workstations, and `silent` froze for 7 s instead of 12.

## Every run

Times are p50/p99 in ms. The limits are 10 ms for reads, or 25 in `drift` and its variants, and 50 for updates and the plan. "Missed in 4 s" counts the seconds whose own p99 was over a limit. A saturated run is a closed loop, and is not judged.
Requests are all, and then the engineers' alone. "Took" is the whole command in seconds, and "waited" the seconds that all vCPUs waited for the host meanwhile. "Stolen" is the part of that in the measured time.
"Disk KB" is all that the machine wrote to its disk in the measured time, for each transaction, from `/proc/diskstats`.

| workload | store | seed | mark | a second | per core | read | update | plan | plan/s | worst | requests | bytes | workstation µs | disk KB | stolen | took | waited |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|

| workload | store | seed | mark | a second | per core | read | update | plan | plan/s | worst | requests | bytes | workstation µs | took | waited |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|

`oo7`, in ms: cold, hot, and with a cache of a fifth.

Not run.

## A slow, uneven network

These ran on `6fb200aa`, shortly before the figures' commit, **once each.** 0.6.0's benchmark lacks these options, so the baseline is [the same commands before any work on speed](where-the-round-trips-go.md#latencies), on another machine of this kind.

    b="./keelson bench --round-trip-ms 3 --jitter --nodes 6 --server-heap-mb 3000 --warm-up-seconds 20 --seconds 15 --worker-jvm-arg=-XX:+AlwaysPreTouch"
    $b --workload drift --workstations 600    # and crowd; each also with --serial
    $b --workload swarm --workstations 400 --busy-update-share 0.75
    $b --workload tool --workstations 150

The mark is no backlog, or for a serial run that it keeps up. The means are a transaction's and a change of the plan's.

| workload | store | mark | a second | per core | read | update | plan | plan/s | worst | requests | bytes | workstation µs | bare | means, and workstations behind | waited |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `drift`, jitter | `6fb200aa` | held | 7742 | 2036 | 12.3/40.5 | 22.9/78.3 | 28.3/83.5 | 50.0 | 142 | 2.58/2.53 | 28764 | 1409 | 3.46/18.6 | 14.5/31.6/0 | 1 |
| `crowd`, jitter | `6fb200aa` | held | 7767 | 2406 | 10.4/34.3 | 17.9/60.7 | 26.6/71.7 | 48.9 | 123 | 1.43/1.41 | 10644 | 963 | 3.39/19.1 | 12.2/28.5/0 | 3 |
| `swarm`, jitter | `6fb200aa` | missed | 5117 | 1126 | 18.1/106 | 50.4/299 | 35.8/97.8 | 49.3 | 623 | 4.23/4.21 | 40668 | 2266 | 3.44/19.3 | 25.5/38.6/0 | 3 |
| `tool`, jitter | `6fb200aa` | held | 1951 | 606 | 17.9/58.6 | 62.7/240 | 38.1/99.3 | 54.3 | 528 | 4.16/3.73 | 48512 | 4478 | 3.50/18.7 | 22.8/41.3/0 | 2 |
| `drift`, serial | `6fb200aa` | held | 7761 | 1926 | 14.5/56.8 | 26.2/87.0 | 41.2/436 | 49.1 | 510 | 2.61/2.57 | 29943 | 1538 | 3.46/18.4 | 14.8/27.1/0 | 13 |
| `crowd`, serial | `6fb200aa` | held | 7762 | 2464 | 11.0/43.3 | 19.2/67.6 | 33.5/130 | 48.3 | 219 | 1.41/1.39 | 10432 | 934 | 3.34/19.2 | 11.7/23.9/0 | 1 |
| `swarm`, serial | `6fb200aa` | held | 5214 | 1048 | 61.7/717 | 105/827 | 118/680 | 53.1 | 1638 | 4.45/4.43 | 43178 | 2314 | 3.41/19.1 | 24.3/30.9/0 | 3 |
| `tool`, serial | `6fb200aa` | missed | 1963 | 556 | 24.6/167 | 77.3/307 | 2277/2966 | 46.1 | 3031 | 4.18/3.76 | 49948 | 5870 | 3.50/17.9 | 23.8/43.3/0 | 5 |

`swarm` gained most: its updates' p99 was 999 ms, and serially seven workstations and the plan fell behind. `tool` is as it was. The median read of `drift` took 14 ms, and its update 25.

## Typed reads, Python and the cache file

0.6.0 and `6fb200aa` took three turns each. In a turn three programs ran at once, on eight cores each: [`CodecCosts`](what-the-codecs-rules-cost.md) with `1024 11 21`, `python/benchmark.py`, and [`LargeCommits`](LargeCommits.java.txt). Cells are each turn's median.

| | 0.6.0 | `6fb200aa` |
|---|---|---|
| Warm `get`, ns: flat | 35; 44; 33 | 35; 29; 33 |
| Nested | 41; 27; 31 | 37; 25; 27 |
| Nested, each lacks a field | 37; 29; 35 | 34; 28; 29 |
| Nested, each has an unknown field | 44; 31; 39 | 35; 28; 30 |
| Table member | 46; 28; 30 | 35; 30; 29 |
| Member, nested records lack a field | 45; 29; 32 | 39; 29; 30 |
| Member whose constructor copies a list | 30; 29; 32 | 37; 32; 28 |
| Member whose constructor trims a field | 30; 28; 30 | **46; 46; 32** |
| First `get`, ns: flat | 1,352; 1,472; 1,507 | 1,200; 1,135; 962 |
| Nested | 3,580; 3,111; 2,427 | 2,548; 2,342; 2,832 |
| Table member | 3,715; 2,308; 2,271 | 2,688; 3,166; 2,568 |
| Member whose constructor trims a field | 2,413; 2,381; 2,524 | **6,525; 7,162; 5,837** |
| A commit that adds 4,000 references, ms: cached targets | 5.6; 4.9; 5.6 | 6.0; 6.0; 5.7 |
| Targets that are not cached | 4.2; 4.7; 4.4 | **8.6; 7.4; 7.3** |
| Python, ms: one part | 4.4; 2.7; 2.3 | 3.3; 2.3; 2.8 |
| 1,000 parts | 2.9; 2.2; 2.2 | 2.9; 2.2; 2.7 |
| 1,000 that are not frozen | 11.7; 8.4; 8.1 | 8.3; 7.8; 8.3 |
| 1,000 spools of 24 values | 4.0; 2.9; 3.5 | 3.0; 2.0; 2.7 |
| One update | 5.8; 6.0; 4.8 | 5.3; 4.3; 6.0 |
| A commit that creates and deletes 2,000 objects, ms | 10.3; 9.7; 7.4 | 8.5; 7.3; 9.1 |
| The same with a cache file | 12.5; 12.5; 12.1 | 12.3; 11.1; 11.5 |

Warm reads are no slower, except for a member that its constructor alters. The three bold rows are [known prices](what-the-codecs-rules-cost.md) of the new rules.
A cache file costs such a commit 1.3 to 1.5 times, and 1.2 to 1.6 in 0.6.0. So the report of over twice did not show in either release. Python's reads of over 16 MiB were not timed.

## Trials of the script

The same commands with seed 1, on the machine of the last two sections. They are in no figure. `aged` ran beside `storm`, and `silent` beside `oo7`, whose T1 took 1,198, 209 and 5,000 ms.

| workload | store | mark | a second | per core | read | update | plan | plan/s | worst | requests | bytes | workstation µs | took | waited |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak-a` | Valkey | saturated | 10157 | 7990 | 5.44/12.5 | 18.1/49.1 | 18.9/72.7 | 49.4 | 175 | 1.07 | 2826 | 511 | 43 | 0 |
| `peak-b` | PostgreSQL | saturated | 2714 | 815 | | 8.51/66.6 | 20.4/120 | 52.1 | 177 | 2.33 | 7975 | 1073 | 43 | 2 |
| `peak-a` | floor | carried | 28069 | 21413 | 1.4/3.3 | 3.5/6.3 | 3.5/7.5 | 49 | | | | | 34 | 0 |
| `peak-a` | first version | missed in 4 s | 27927 | 8384 | 2.70/14.7 | 5.79/34.0 | 8.51/99.8 | 51.1 | 182 | 1.31 | 2054 | 659 | 114 | 15 |
| `drift` | 0.6.0 | held | 3907 | 2471 | 2.54/7.97 | 4.83/13.8 | 5.18/13.4 | 48.1 | 23.7 | 2.53 | 27451 | 1300 | 65 | 6 |
| `drift` | `6fb200aa` | held | 3912 | 2462 | 2.48/8.13 | 4.67/14.6 | 4.67/13.6 | 51.5 | 26.5 | 2.51/2.43 | 29663 | 1315 | 67 | 6 |
| `tool` | 0.6.0 | missed in 5 s | 1027 | 885 | 4.03/16.6 | 17.0/57.1 | 4.32/25.7 | 50.0 | 80.9 | 4.13 | 52241 | 7434 | 97 | 1 |
| `tool` | `6fb200aa` | held | 1027 | 804 | 3.76/13.0 | 15.9/42.8 | 3.73/21.8 | 49.9 | 73.7 | 4.28/3.55 | 49566 | 6576 | 100 | 1 |
| `swarm` | 0.6.0 | held | 2606 | 1695 | 2.70/12.8 | 6.62/24.7 | 4.67/13.5 | 53.7 | 50.9 | 4.47 | 49024 | 1809 | 54 | 0 |
| `swarm` | `6fb200aa` | held | 2606 | 1711 | 2.46/12.9 | 6.50/21.8 | 4.29/12.2 | 53.7 | 55.3 | 3.59/3.55 | 37504 | 1394 | 55 | 0 |
| `aged` | `6fb200aa` | saturated | 457 | 235 | 36.4/77.3 | 42.0/89.6 | 5.98/17.1 | 50.7 | 94.2 | 40.4/39.6 | 236720 | 13002 | 53 | 1 |
| `storm` | `6fb200aa` | held | 3242 | 3095 | 1.80/5.89 | 3.50/11.5 | 3.46/9.41 | 52.0 | 24.1 | 1.87/1.84 | 2438 | 715 | 58 | 1 |
| `silent` | `6fb200aa` | missed in 11 s | 390 | 440 | | 11.7/87.5 | 20.4/49.7 | 51.6 | 229 | 3.60/3.15 | 47520 | 2205 | 50 | 0 |
