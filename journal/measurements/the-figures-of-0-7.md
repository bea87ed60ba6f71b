# The figures of 0.7.0

0.7.0 here is `18bd5376`, beside 0.6.0 (`4de1b10a`), the first version (`94c6dad`), the floor, Valkey and PostgreSQL. Of later commits, only `ac025f9e` was measured, [at a lower rate](#peak-a-at-a-lower-rate).
The manual's earlier figures are [kept apart](figures-before-0.7.0.md).

## Summary

Every run passed its checks, and none is left out.

- **A server's core does about as much as in 0.6.0.** In `peak-a` 0.6.0's two low runs lost 34 s to the host while measuring, so those ratios are no gain. On a calm host 0.7.0 did 6% less. `peak-b` did 3 to 7% more in each round, which is less than either release's own spread.
- **Only one of the twelve long runs held the limits,** so the others' figures do not count by the benchmark's rule. `peak-a` misses narrowly. `peak-b` [stalls](#the-stalls-of-peak-b), which runs of 10 s never showed.
- **`swarm` gained:** 15 to 21% fewer requests, and a quarter fewer bytes. A workstation uses less CPU in `swarm` and `tool`.
- **`oo7` is slower.** Hot T1 took 42, 5 and 19% longer, and with a fifth cached 4, 17 and 11%. T2b was slower in all nine timings. Q1 with a fifth cached took half as long or less.
  Each is a single timing, and 0.7.0's benchmark traces every wait. Whether that or the library is the cause was not sought.
- `spiral` and `silent` miss the limit for updates in both releases.

Ratios are round by round.

| 0.7.0 per server core, over | `peak-a` | `peak-b` |
|---|---|---|
| 0.6.0 | 1.21; 0.94; 1.23 | 1.05; 1.03; 1.07 |
| First version | 1.16; 1.10; 1.20 | 1.26; 1.32; 1.64 |
| Floor | 0.48; 0.46; 0.50 | 0.37; 0.47; 0.38 |
| Valkey 9.1 | 1.07; 1.01; 1.11 | 1.62; 1.81; 1.86 |
| PostgreSQL 18 | 2.39; 2.25; 2.61 | 3.67; 4.12; 4.34 |

| 0.7.0 over 0.6.0 | per server core | requests | bytes | workstation's CPU |
|---|---|---|---|---|
| `peak-a` | 1.21; 0.94; 1.23 | 0.99; 1.00; 0.99 | 1.00; 1.01; 1.00 | 1.02; 1.03; 1.00 |
| `peak-b` | 1.05; 1.03; 1.07 | 1.01; 1.00; 1.00 | 1.00; 1.00; 1.00 | 1.09; 1.05; 1.04 |
| `drift` | 0.97; 0.99; 0.99 | 0.98; 0.97; 0.96 | 1.10; 1.01; 0.99 | 1.01; 1.04; 0.92 |
| `swarm` | 1.10; 1.09; 1.00 | 0.85; 0.80; 0.79 | 0.74; 0.75; 0.77 | 0.96; 0.82; 0.86 |
| `crowd` | 0.96; 1.03; 1.00 | 0.98; 0.98; 0.97 | 0.98; 1.02; 0.81 | 0.99; 1.02; 0.92 |
| `tool` | 0.94; 0.96; 1.08 | 1.03; 1.03; 1.02 | 0.93; 0.91; 0.93 | 0.93; 0.78; 0.81 |
| `aged` | 1.05; 1.07; 0.96 | 0.97; 0.99; 1.00 | 0.99; 1.03; 1.02 | 0.86; 0.91; 0.95 |
| `storm` | 0.96; 0.98; 1.00 | 0.99; 0.99; 0.99 | 1.00; 0.99; 1.00 | 0.99; 0.99; 1.00 |
| `spiral` | 1.00; 1.12 | 0.97; 0.97 | 1.00; 1.00 | 0.87; 0.93 |
| `silent` | 0.99; 1.02 | 0.97; 0.97 | 1.00; 1.01 | 0.94; 1.14 |

## The goals

These are the goals that one machine can judge, at far less than the peak's load. [Separate machines](the-release-on-separate-machines.md#the-goals) judge the rest.

| goal | result | verdict |
|---|---|---|
| `peak-b` for each core, 3.5 times Valkey | 1.6 to 1.9, outside the limits | missed |
| `peak-a`, 1.6 times | 1.0 to 1.1, once within the limits | missed |
| `drift` and `swarm`, 1.5 times 0.6.0 | 0.97 to 0.99, and 1.0 to 1.1 | missed |
| The sequencer's thread, 4 µs a decision | | not run |
| 22 KB to disk for a commit of `peak-b` | 25.9 to 26.2 for the whole machine. 0.6.0: 25.2 to 27.6 | missed |
| A workstation's CPU in `peak-a`, level with Valkey's | 1.4 to 1.5 times | missed |
| No backlog at 3 ms with jitter | `drift`, `crowd` and `tool` have none. `swarm` has p99s of 106 and 299 ms, where 100 and 250 are allowed | missed in `swarm` |
| The same, serial: all keep up | `drift`, `crowd` and `swarm` do. In `tool` a change of the plan takes 43 ms, where 40 are allowed | missed in `tool` |
| `drift`'s median read and update in 3.5 and 7 bare round trips | 3.55 and 6.6. They were 4.1 and 7.1 | the read just missed, the update met |
| 1.6 and 2.2 requests in `drift` and `swarm` | 2.4 to 2.5, and 3.5 to 3.7. With the delay 2.5 and 4.2 | missed |
| A server loses a third of its CPU; the leader is lost | | not run |
| Within the limits in every run with no delay | `crowd` in 3 of 3; `drift`, `swarm`, `tool` and `storm` in 2 of 3, with each miss on a starved host; `peak-a` in 1 of 3; `peak-b`, `spiral` and `silent` in none | missed |

The three rows with a delay rest on one run each, of `6fb200aa`, and not on the three that the goals ask for. [The budget of a server's CPU](a-servers-cpu-by-thread.md#what-stands-in-the-way) says what stands in the way of the first rows.

## The stalls of `peak-b`

All six long runs had a p99 of 146 to 721 ms, with a median of 6 or 7, mostly on calm hosts. In the third round the updates' p99 was over 100 ms in these of the 120 seconds:

- 0.6.0: 57, and 88 to 93, with up to 721 ms.
- 0.7.0: 10 to 12, 46, 102, 103, and 113 to 115, with up to 983 ms.

The cause was not traced. Three nodes write 365 MB a second to one virtual disk, so merges that delay the logs' syncs are a guess.
0.7.0 refused 6,118, 16 and 0 updates, and 0.6.0 refused 18, 0 and 0. Its worst waits were 5.9, 6.8 and 1.9 s, against 5.2, 3.6 and 2.3. It had more slow seconds in every round: 36, 34 and 25, against 30, 26 and 12. **So its stalls may be worse.**

## What did not run

- `peak-b` at a rate that holds the limits for three minutes, and 0.6.0 and the peers at [that of `peak-a`](#peak-a-at-a-lower-rate). The rates were those of earlier releases' short runs, and the misses were seen too late to change them. Do this first.
- The third round of `spiral` and `silent`, for lack of time.
- `--typed`, `--prefetch` and `--rewrite-share 1` of the realistic workloads, their peers, serial runs without a delay, and Ignite.
- `./keelson torture mirror-cost` in turn, three times. It ran only [twice, side by side](../decisions/a-second-site.md#measurements).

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
- One machine ran two rounds of the peaks and the first of the other workloads. Another ran the rest.
- In the peaks the releases took turns to go first, and Valkey, PostgreSQL, the floor and the first version followed. So the two runs of a ratio are up to 12 minutes apart.
- The floor is the stand-alone program that `--floor` was made from, at the same rates, for 10 s after 15. It has no answers to check.
- The first version [cannot carry](figures-of-0.5.0.md#every-run) `peak-b` at 14,000, so it ran saturated. Its runs are short, and count the compiler but no merges.
- **The other workloads ran side by side, and not in turn,** since 54 runs in turn did not fit the time. The releases swapped cores in each round, and shared the disk and the host's noise.
  `storm`, `spiral` and `silent` had a fifth of their usual workstations, and `silent` froze for 7 s instead of 12.

## Every run

Times are p50/p99 in ms. The limits are 10 ms for reads, or 25 in `drift` and its variants, and 50 for updates and the plan. "Missed in 4 s" counts the seconds whose own p99 was over a limit. A saturated run is a closed loop, and is not judged.
Requests are all, and then the engineers' alone. "Took" is the whole command in seconds, and "waited" the seconds that all vCPUs waited for the host meanwhile. "Stolen" is the part of that in the measured time.
"Disk KB" is all that the machine wrote to its disk in the measured time, for each transaction, from `/proc/diskstats`. It means little in the first version's 10 s.

| workload | store | seed | mark | a second | per core | read | update | plan | plan/s | worst | requests | bytes | workstation µs | disk KB | stolen | took | waited |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak-a` | **0.7.0** | 101 | missed in 65 s | 27995 | 9994 | 2.74/14.3 | 5.25/21.5 | 6.69/37.1 | 49.6 | 236 | 1.23/1.23 | 2132 | 620 | 5.77 | 6.11 | 221 | 8 |
| `peak-a` | **0.7.0** | 102 | missed in 34 s | 28022 | 9609 | 2.93/10.8 | 5.63/16.6 | 7.87/30.6 | 51.2 | 110 | 1.24/1.23 | 2146 | 654 | 5.75 | 5.41 | 224 | 20 |
| `peak-a` | **0.7.0** | 103 | held | 27964 | 10480 | 2.75/8.90 | 5.38/15.0 | 7.23/25.5 | 49.9 | 90.1 | 1.23/1.23 | 2135 | 609 | 6.05 | 11.9 | 223 | 18 |
| `peak-a` | 0.6.0 | 101 | missed in 67 s | 27978 | 8254 | 2.86/12.9 | 5.63/20.9 | 8.26/33.5 | 49.7 | 124 | 1.24 | 2137 | 609 | 6.30 | 34.3 | 238 | 59 |
| `peak-a` | 0.6.0 | 102 | missed in 33 s | 28013 | 10243 | 2.80/10.7 | 5.41/16.8 | 8.51/32.0 | 50.6 | 170 | 1.24 | 2133 | 633 | 6.34 | 1.20 | 223 | 5 |
| `peak-a` | 0.6.0 | 103 | missed in 55 s | 27994 | 8528 | 2.91/12.5 | 5.95/23.3 | 8.26/33.8 | 50.5 | 168 | 1.24 | 2137 | 608 | 6.35 | 34.8 | 237 | 102 |
| `peak-a` | first version | 101 | missed in 6 s | 27963 | 8625 | 2.67/14.1 | 6.27/39.2 | 11.0/95.2 | 52.5 | 104 | 1.31 | 2056 | 576 | 1.47 | 13.9 | 98 | 86 |
| `peak-a` | first version | 102 | held | 27968 | 8773 | 1.96/8.90 | 4.51/18.6 | 5.70/28.8 | 46.9 | 92.2 | 1.30 | 2022 | 591 | 1.75 | 0.14 | 95 | 2 |
| `peak-a` | first version | 103 | held | 28057 | 8735 | 2.03/7.65 | 4.74/18.8 | 6.59/34.8 | 48.3 | 64.0 | 1.31 | 2032 | 597 | 1.70 | 0.57 | 97 | 8 |
| `peak-a` | floor | 101 | carried | 28089 | 20661 | 1.5/3.3 | 3.6/5.9 | 3.6/6.7 | 47 | | | | | | | 34 | 0 |
| `peak-a` | floor | 102 | carried | 27986 | 20747 | 1.4/3.4 | 3.5/6.7 | 3.4/7.6 | 46 | | | | | | | 35 | 0 |
| `peak-a` | floor | 103 | carried | 28041 | 20790 | 1.4/3.2 | 3.5/6.0 | 3.5/7.5 | 51 | | | | | | | 34 | 0 |
| `peak-a` | Valkey | 101 | saturated | 11612 | 9346 | 4.96/9.86 | 15.9/42.2 | 16.5/78.3 | 50.0 | 97.8 | 1.07 | 2799 | 431 | | | 41 | 0 |
| `peak-a` | Valkey | 102 | saturated | 11967 | 9526 | 4.80/9.98 | 15.0/38.1 | 15.4/59.6 | 49.2 | 75.3 | 1.07 | 2758 | 436 | | | 40 | 0 |
| `peak-a` | Valkey | 103 | saturated | 11779 | 9404 | 4.90/9.92 | 15.4/37.9 | 15.9/58.4 | 48.2 | 87.5 | 1.07 | 2803 | 443 | | | 41 | 0 |
| `peak-a` | PostgreSQL | 101 | saturated | 16172 | 4187 | 1.03/4.16 | 12.2/101 | 36.4/93.2 | 47.1 | 169 | 1.07 | 2826 | 449 | | | 41 | 0 |
| `peak-a` | PostgreSQL | 102 | saturated | 16478 | 4273 | 1.01/4.13 | 11.7/103 | 36.9/93.2 | 49.2 | 185 | 1.07 | 2803 | 448 | | | 41 | 0 |
| `peak-a` | PostgreSQL | 103 | saturated | 15493 | 4014 | 1.06/4.13 | 12.4/112 | 38.1/86.0 | 49.1 | 174 | 1.07 | 2817 | 456 | | | 40 | 0 |
| `peak-b` | **0.7.0** | 101 | missed in 36 s; refused 6118 | 13939 | 3670 | | 7.07/627 | 9.66/4653 | 48.2 | 5865 | 1.53/1.53 | 7173 | 887 | 26.2 | 6.11 | 223 | 10 |
| `peak-b` | **0.7.0** | 102 | missed in 34 s; refused 16 | 14014 | 4091 | | 6.37/245 | 9.22/4325 | 51.2 | 6783 | 1.51/1.50 | 7154 | 779 | 26.1 | 2.68 | 220 | 3 |
| `peak-b` | **0.7.0** | 103 | missed in 25 s | 13993 | 4031 | | 6.40/188 | 8.64/1081 | 49.0 | 1876 | 1.50/1.49 | 7139 | 790 | 25.9 | 4.71 | 220 | 6 |
| `peak-b` | 0.6.0 | 101 | missed in 30 s; refused 18 | 13987 | 3487 | | 6.78/721 | 10.6/3850 | 50.3 | 5177 | 1.52 | 7166 | 812 | 27.6 | 19.4 | 228 | 82 |
| `peak-b` | 0.6.0 | 102 | missed in 26 s | 14004 | 3980 | | 6.53/154 | 9.92/2310 | 50.6 | 3572 | 1.51 | 7161 | 740 | 25.2 | 1.95 | 223 | 3 |
| `peak-b` | 0.6.0 | 103 | missed in 12 s | 14020 | 3779 | | 6.30/146 | 9.34/1081 | 51.0 | 2343 | 1.50 | 7144 | 759 | 25.2 | 1.85 | 220 | 3 |
| `peak-b` | first version | 101 | saturated | 15608 | 2917 | | 10.6/87.5 | 58.9/135 | 49.7 | 193 | 1.98 | 7163 | 930 | 50.9 | 0.67 | 65 | 3 |
| `peak-b` | first version | 102 | saturated | 9627 | 3104 | | 14.6/190 | 125/279 | 49.5 | 348 | 1.99 | 7264 | 1019 | 8.25 | 60.0 | 72 | 204 |
| `peak-b` | first version | 103 | saturated | 7971 | 2459 | | 10.5/232 | 2605/8356 | 29.3 | 8782 | 1.99 | 7154 | 914 | 41.5 | 0.02 | 68 | 1 |
| `peak-b` | floor | 101 | carried | 14009 | 9930 | | 3.7/6.2 | 3.6/8.1 | 48 | | | | | | | 35 | 0 |
| `peak-b` | floor | 102 | carried | 13985 | 8741 | | 4.0/8.6 | 3.9/8.6 | 50 | | | | | | | 35 | 43 |
| `peak-b` | floor | 103 | carried | 13940 | 10718 | | 3.7/6.2 | 3.4/8.1 | 47 | | | | | | | 35 | 0 |
| `peak-b` | Valkey | 101 | saturated | 2832 | 2267 | | 21.0/71.7 | 24.3/133 | 52.1 | 330 | 2.31 | 7927 | 908 | | | 41 | 0 |
| `peak-b` | Valkey | 102 | saturated | 2776 | 2255 | | 21.4/70.7 | 25.0/95.7 | 50.6 | 233 | 2.31 | 7985 | 931 | | | 41 | 0 |
| `peak-b` | Valkey | 103 | saturated | 2711 | 2167 | | 21.8/72.7 | 27.0/151 | 50.1 | 305 | 2.32 | 7917 | 958 | | | 42 | 0 |
| `peak-b` | PostgreSQL | 101 | saturated | 3568 | 999 | | 7.71/40.2 | 15.4/35.1 | 46.5 | 62.7 | 2.27 | 7761 | 732 | | | 40 | 0 |
| `peak-b` | PostgreSQL | 102 | saturated | 3421 | 994 | | 7.78/43.5 | 16.4/45.6 | 50.1 | 80.9 | 2.29 | 7768 | 727 | | | 40 | 0 |
| `peak-b` | PostgreSQL | 103 | saturated | 3286 | 929 | | 8.03/48.6 | 17.8/47.1 | 48.9 | 87.5 | 2.28 | 7754 | 796 | | | 42 | 1 |

| workload | store | seed | mark | a second | per core | read | update | plan | plan/s | worst | requests | bytes | workstation µs | took | waited |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `drift` | **0.7.0** | 101 | missed in 12 s | 3904 | 2121 | 11.0/201 | 21.2/253 | 53.2/2638 | 53.2 | 3178 | 2.60/2.52 | 31072 | 1945 | 77 | 399 |
| `drift` | **0.7.0** | 102 | held | 3885 | 2768 | 2.13/6.72 | 4.03/10.8 | 3.70/11.5 | 54.7 | 171 | 2.49/2.40 | 28551 | 1089 | 64 | 1 |
| `drift` | **0.7.0** | 103 | held | 3902 | 2502 | 2.34/7.81 | 4.42/13.6 | 4.35/12.9 | 50.1 | 34.8 | 2.49/2.41 | 27916 | 1196 | 64 | 7 |
| `drift` | 0.6.0 | 101 | missed in 12 s | 3887 | 2186 | 12.0/115 | 24.3/173 | 121/3424 | 54.6 | 4145 | 2.64 | 28226 | 1922 | 76 | 399 |
| `drift` | 0.6.0 | 102 | held | 3890 | 2789 | 2.13/6.82 | 3.94/11.1 | 3.87/11.3 | 53.4 | 26.8 | 2.58 | 28187 | 1047 | 64 | 1 |
| `drift` | 0.6.0 | 103 | held | 3878 | 2531 | 2.48/8.51 | 4.54/13.2 | 4.70/17.5 | 50.5 | 22.9 | 2.59 | 28310 | 1300 | 64 | 7 |
| `swarm` | **0.7.0** | 101 | missed in 10 s | 2620 | 1400 | 15.2/222 | 41.0/393 | 324/1540 | 53.7 | 1942 | 3.79/3.74 | 35694 | 2832 | 68 | 377 |
| `swarm` | **0.7.0** | 102 | held | 2624 | 1719 | 2.64/12.7 | 7.07/21.6 | 4.48/12.4 | 52.8 | 41.7 | 3.59/3.55 | 37766 | 1500 | 56 | 1 |
| `swarm` | **0.7.0** | 103 | held | 2495 | 1598 | 2.59/13.5 | 6.98/25.6 | 4.35/13.1 | 51.2 | 38.7 | 3.57/3.53 | 37150 | 1521 | 56 | 0 |
| `swarm` | 0.6.0 | 101 | missed in 11 s | 2639 | 1277 | 17.1/163 | 46.6/367 | 270/1409 | 59.0 | 1835 | 4.47 | 48429 | 2936 | 68 | 377 |
| `swarm` | 0.6.0 | 102 | held | 2625 | 1573 | 2.93/13.4 | 7.17/25.9 | 5.25/16.1 | 52.8 | 77.8 | 4.51 | 50424 | 1822 | 55 | 1 |
| `swarm` | 0.6.0 | 103 | held | 2495 | 1600 | 2.78/12.3 | 6.78/23.9 | 5.06/15.2 | 51.2 | 45.8 | 4.51 | 48458 | 1769 | 56 | 0 |
| `crowd` | **0.7.0** | 101 | held | 3902 | 2421 | 2.43/9.86 | 4.90/21.8 | 5.50/22.8 | 49.4 | 73.2 | 1.40/1.37 | 10919 | 1061 | 76 | 278 |
| `crowd` | **0.7.0** | 102 | held | 3906 | 3360 | 1.80/5.41 | 3.49/9.98 | 3.94/11.3 | 53.8 | 22.9 | 1.39/1.36 | 10606 | 829 | 62 | 0 |
| `crowd` | **0.7.0** | 103 | held | 3878 | 3225 | 1.73/5.47 | 3.31/9.41 | 3.41/8.06 | 54.2 | 16.1 | 1.38/1.35 | 10011 | 808 | 65 | 2 |
| `crowd` | 0.6.0 | 101 | held | 3902 | 2526 | 2.45/10.9 | 5.28/19.6 | 5.66/34.6 | 50.4 | 54.0 | 1.43 | 11086 | 1070 | 76 | 278 |
| `crowd` | 0.6.0 | 102 | held | 3857 | 3276 | 1.72/5.25 | 3.22/9.54 | 3.62/8.77 | 52.3 | 16.0 | 1.42 | 10442 | 814 | 62 | 0 |
| `crowd` | 0.6.0 | 103 | held | 3903 | 3210 | 1.80/5.79 | 3.47/9.22 | 4.26/10.9 | 51.2 | 15.0 | 1.42 | 12319 | 882 | 64 | 2 |
| `tool` | **0.7.0** | 101 | missed in 10 s | 1038 | 705 | 6.85/37.6 | 27.4/148 | 10.8/110 | 45.8 | 334 | 4.43/3.68 | 50303 | 8265 | 111 | 138 |
| `tool` | **0.7.0** | 102 | held | 1030 | 950 | 3.09/10.6 | 12.2/36.9 | 3.22/19.6 | 51.4 | 62.5 | 4.32/3.57 | 50529 | 3918 | 92 | 0 |
| `tool` | **0.7.0** | 103 | held | 1046 | 905 | 3.44/11.1 | 14.8/35.1 | 3.57/20.4 | 50.8 | 43.3 | 4.26/3.54 | 48881 | 5469 | 96 | 1 |
| `tool` | 0.6.0 | 101 | missed in 11 s | 1042 | 753 | 9.60/103 | 39.4/219 | 19.8/582 | 47.6 | 680 | 4.30 | 54367 | 8911 | 109 | 138 |
| `tool` | 0.6.0 | 102 | held | 1042 | 994 | 3.36/10.9 | 14.4/39.4 | 3.63/17.3 | 53.3 | 69.1 | 4.18 | 55495 | 5035 | 91 | 0 |
| `tool` | 0.6.0 | 103 | missed in 6 s | 1047 | 837 | 3.94/17.3 | 17.0/92.7 | 4.48/29.3 | 50.9 | 187 | 4.16 | 52294 | 6766 | 93 | 1 |
| `aged` | **0.7.0** | 101 | saturated | 322 | 162 | 50.2/124 | 52.5/135 | 8.51/21.0 | 49.1 | 204 | 41.4/40.2 | 242438 | 19250 | 59 | 175 |
| `aged` | **0.7.0** | 102 | saturated | 412 | 207 | 39.7/88.6 | 46.1/96.8 | 5.89/14.1 | 53.4 | 116 | 41.2/40.3 | 246022 | 15387 | 53 | 1 |
| `aged` | **0.7.0** | 103 | saturated | 417 | 210 | 38.7/87.0 | 45.6/89.6 | 5.89/13.4 | 48.6 | 115 | 40.8/39.9 | 240693 | 14953 | 53 | 0 |
| `aged` | 0.6.0 | 101 | saturated | 306 | 155 | 51.7/135 | 55.3/173 | 11.5/73.7 | 51.6 | 209 | 42.7 | 245674 | 22353 | 58 | 175 |
| `aged` | 0.6.0 | 102 | saturated | 401 | 194 | 40.7/98.8 | 43.8/113 | 7.10/48.4 | 53.4 | 151 | 41.6 | 239497 | 16838 | 53 | 1 |
| `aged` | 0.6.0 | 103 | saturated | 412 | 219 | 39.2/96.8 | 43.5/108 | 6.69/48.9 | 49.8 | 170 | 41.0 | 236295 | 15797 | 53 | 0 |
| `storm` | **0.7.0** | 101 | held | 3265 | 2621 | 2.19/7.01 | 4.19/12.5 | 3.70/16.6 | 47.2 | 29.3 | 1.86/1.83 | 2370 | 934 | 67 | 101 |
| `storm` | **0.7.0** | 102 | held | 3247 | 2983 | 1.82/5.28 | 3.57/9.02 | 3.55/9.15 | 52.2 | 27.5 | 1.88/1.85 | 2432 | 723 | 62 | 1 |
| `storm` | **0.7.0** | 103 | missed in 10 s | 3279 | 2429 | 5.18/30.9 | 11.5/78.8 | 13.4/121 | 48.3 | 207 | 1.90/1.86 | 2384 | 1199 | 65 | 346 |
| `storm` | 0.6.0 | 101 | held | 3265 | 2736 | 2.22/6.37 | 4.35/11.5 | 4.58/14.0 | 47.2 | 25.2 | 1.87 | 2368 | 945 | 67 | 101 |
| `storm` | 0.6.0 | 102 | held | 3247 | 3032 | 1.83/5.31 | 3.55/8.51 | 3.60/8.38 | 52.2 | 17.8 | 1.90 | 2469 | 730 | 62 | 1 |
| `storm` | 0.6.0 | 103 | missed in 10 s | 3275 | 2426 | 4.99/29.8 | 12.2/62.7 | 15.7/118 | 48.0 | 142 | 1.91 | 2383 | 1194 | 64 | 346 |
| `spiral` | **0.7.0** | 101 | missed in 11 s | 393 | 358 | | 13.2/65.0 | 22.4/35.3 | 49.2 | 147 | 3.54/3.28 | 47557 | 3571 | 57 | 18 |
| `spiral` | **0.7.0** | 102 | missed in 11 s | 395 | 527 | | 9.15/54.3 | 20.0/32.5 | 47.2 | 97.8 | 3.54/3.29 | 47506 | 2659 | 52 | 0 |
| `spiral` | 0.6.0 | 101 | missed in 11 s | 393 | 357 | | 12.8/63.2 | 22.9/35.8 | 49.2 | 126 | 3.64 | 47426 | 4126 | 56 | 18 |
| `spiral` | 0.6.0 | 102 | missed in 9 s | 395 | 469 | | 9.54/55.5 | 20.9/32.5 | 47.2 | 95.7 | 3.64 | 47451 | 2863 | 51 | 0 |
| `silent` | **0.7.0** | 101 | missed in 12 s | 378 | 343 | | 12.8/140 | 21.1/63.7 | 54.0 | 270 | 3.63/3.16 | 48065 | 2800 | 59 | 23 |
| `silent` | **0.7.0** | 102 | missed in 10 s | 368 | 416 | | 10.1/101 | 21.0/63.5 | 47.8 | 202 | 3.60/3.15 | 47672 | 2343 | 53 | 0 |
| `silent` | 0.6.0 | 101 | missed in 12 s | 378 | 347 | | 12.8/140 | 21.6/71.7 | 54.0 | 307 | 3.74 | 47845 | 2986 | 58 | 23 |
| `silent` | 0.6.0 | 102 | missed in 10 s | 369 | 406 | | 9.66/102 | 21.1/54.0 | 47.8 | 270 | 3.70 | 47407 | 2061 | 53 | 0 |

`oo7`, in ms: cold, hot, and with a cache of a fifth.

| store | seed | t1 | t6 | t2a | t2b | q1 | insert | delete | waited |
|---|---|---|---|---|---|---|---|---|---|
| **0.7.0** | 101 | 1658/515/7244 | 73.3/3.70/381 | 2068/518/7293 | 4474/3230/9002 | 47.8/2.30/18.4 | 75.9/130/75.1 | 109/55.4/37.6 | 1 |
| **0.7.0** | 102 | 1007/244/4817 | 124/1.80/358 | 1439/291/4865 | 2866/2260/5917 | 11.5/0.80/13.3 | 79.9/94.1/45.0 | 104/59.2/28.0 | 0 |
| **0.7.0** | 103 | 1054/329/5002 | 71.1/2.50/360 | 1461/275/6079 | 3262/2010/6720 | 24.0/1.10/21.7 | 66.2/94.7/66.4 | 125/33.6/44.8 | 0 |
| 0.6.0 | 101 | 1030/362/6966 | 176/1.90/329 | 1115/264/7226 | 3570/2282/8331 | 30.5/1.10/58.1 | 84.4/159/114 | 183/49.7/64.7 | 1 |
| 0.6.0 | 102 | 1007/232/4107 | 64.8/1.30/356 | 1262/310/4047 | 2676/2073/4726 | 16.3/0.50/44.0 | 67.6/78.1/66.8 | 100/37.0/27.3 | 0 |
| 0.6.0 | 103 | 1132/277/4524 | 103/1.50/321 | 1186/332/4896 | 2907/1940/5915 | 34.3/0.70/40.3 | 134/101/70.1 | 99.0/54.9/32.3 | 0 |

## `peak-a` at a lower rate

The figure per core counts only while the limits hold, and at 28,000 a second two runs of three missed them. So `ac025f9e` ran three times at 18,000, on another machine of the same kind. That rate was chosen beforehand, and no other was tried. **0.6.0 and the peers did not run at this rate,** so these runs give no ratio.

    ./keelson bench --workload peak-a --workstations 1000 --rate 18000 --server-heap-mb 8192 --warm-up-seconds 60 --seconds 120 --seed 101 --json

| seed | answers | limits | seconds over a limit | a second | per core | read | update | plan | plan/s | worst | requests | bytes | workstation µs | took | waited |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 101 | right | held | 5 | 18025 | 9049 | 2.29/5.57 | 3.90/9.98 | 5.09/14.4 | 49.9 | 62.7 | 1.25 | 2274 | 582 | 235 | 5.7 |
| 102 | right | held | 3 | 17996 | 9162 | 2.14/5.12 | 3.66/9.54 | 4.45/12.5 | 50.9 | 83.5 | 1.25 | 2278 | 557 | 217 | 2.1 |
| 103 | right | held | 10 | 17984 | 9846 | 2.10/5.57 | 3.52/9.22 | 4.64/12.9 | 50.5 | 90.6 | 1.25 | 2272 | 550 | 216 | 22.0 |

The limits are judged over the whole 120 s, though a few single seconds were over one. Nothing was starved, refused or left in doubt. "Waited" is again the seconds that all 32 vCPUs together waited for their host.
The median is 9,162 per core, 8% below that at 28,000 on the other machine.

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
