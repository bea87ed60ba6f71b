# The figures of 0.5.0

0.5.0 here is `5753b660`, taken alternately with 0.4.0 (`ba03c0ee`), the first version (`94c6dad`), the floor, PostgreSQL and Valkey. Rounds 1 and 2 ran on one machine, and round 3 on another of the same kind.
Later commits, among them fixes to reservations and sums, were not measured.

**Only `peak-a` has the three rounds that the method asks for,** and not for the first version. Time ran out [in the third](#what-failed-or-did-not-run). Every run that gave a result had `correct` true, and none had anything refused or in doubt.

## Summary

Transactions for each server core-second, and p99s in ms. The median of two runs is their mean. Lists are in the order of the rounds. Both runs of `drift --typed` are from round 3.
**Round 1 is the fairer comparison:** in round 2 the host was busy, and that flatters 0.5.0's ratios in `peak-a` and `swarm`. Round 3's host was busier still, so `peak-a`'s medians are those of busy hosts.

| workload | store | per server core: median (range) | read p99 | update p99 | plan p99 | within the limits | 0.5.0 per core, over this |
|---|---|---|---|---|---|---|---|
| `peak-a` | **0.5.0** | 11,667 (7,761 to 12,472) | 8.9; 10.1; 170 | 14.3; 17.7; 204 | 18.2; 29.6; 1,163 | 1 of 3 |  |
| `peak-a` | 0.4.0 | 6,620 (6,502 to 10,308) | 14.3; 2,228; 3,916 | 19.2; 6,193; 7,078 | 48.9; 8,094; 11,731 | 0 of 3 | 1.21; 1.79; 1.17 |
| `peak-a` | first version | 8,576 (8,552 to 8,599) | 9.0; 950 | 20.9; 6,062 | 39.4; 9,241 | 1 of 2 | 1.45; 1.36 |
| `peak-a` | floor | 25,504 (21,589 to 26,267) | 3.3; 3.6; 3.5 | 7.4; 7.8; 7.7 | 8.3; 9.1; 8.8 | carried | 0.47; 0.46; 0.36 |
| `peak-a` | Valkey | 6,892 (5,764 to 9,569) | 9.7; 16.2; 17.8 | 39.9; 77.8; 126 | 64.5; 121; 208 | saturated | 1.30; 1.69; 1.35 |
| `peak-a` | PostgreSQL | 2,943 (2,897 to 4,046) | 4.2; 5.7; 5.1 | 111; 189; 180 | 94.2; 140; 120 | saturated | 3.08; 4.03; 2.64 |
| `peak-b` | **0.5.0** | 4,203 (3,866 to 4,539) |  | 17.1; 23.8 | 29.7; 31.5 | 2 of 2 |  |
| `peak-b` | 0.4.0 | 4,353 (3,360 to 5,345) |  | 14.8; 44.5 | 23.3; 125 | 1 of 2 | 0.85; 1.15 |
| `peak-b` | first version | 2,239 (2,140 to 2,338) |  | 20,578; 19,923 | 19,661; 19,923 | 0 of 2 | 1.94; 1.81 |
| `peak-b` | floor | 10,403 (9,493 to 11,313) |  | 6.0; 7.0 | 24.1; 7.1 | carried | 0.40; 0.41 |
| `peak-b` | Valkey | 2,275 (2,158 to 2,392) |  | 71.7; 61.2 | 108; 114 | saturated | 2.10; 1.62 |
| `peak-b` | PostgreSQL | 1,061 (1,001 to 1,120) |  | 43.8; 38.9 | 44.5; 29.6 | saturated | 4.53; 3.45 |
| `drift` | **0.5.0** | 4,028 (3,699 to 4,357) | 8.9; 9.2 | 15.5; 17.9 | 15.3; 18.6 | 2 of 2 |  |
| `drift` | 0.4.0 | 4,214 (3,979 to 4,449) | 8.4; 11.8 | 13.1; 18.6 | 13.9; 28.2 | 2 of 2 | 0.98; 0.93 |
| `drift` | Valkey | 2,507 (one run) | 84.0 | 193 | 247 | saturated | 1.74 |
| `drift` | PostgreSQL | 1,786 (one run) | 13.3 | 203 | 142 | saturated | 2.44 |
| `swarm` | **0.5.0** | 1,914 (1,887 to 1,940) | 18.4; 17.8 | 36.9; 34.0 | 22.4; 22.1 | 2 of 2 |  |
| `swarm` | 0.4.0 | 1,483 (1,263 to 1,702) | 41.0; 81.4 | 68.1; 426 | 65.5; 188 | 0 of 2 | 1.14; 1.49 |
| `swarm` | Valkey | 3,655 (one run) | 3,408 | 4,588 | 6,423 | 0 of 1 | 0.53 |
| `tool` | **0.5.0** | 1,270 (1,242 to 1,297) | 12.7; 13.4 | 34.8; 33.0 | 22.4; 21.6 | 2 of 2 |  |
| `drift --typed` | **0.5.0** | 1,086 (630 to 1,541) | 11.6; 9,961 | 23.2; 10,748 | 23.2; 17,957 | 1 of 2 |  |

- **0.5.0 held the limits in 10 runs of 13.** The misses are `peak-a` in round 2 (a read p99 of 10.1 ms, against 10) and in round 3 (170 ms), and the second `drift --typed` (10 s). The vCPUs waited 46, 183 and 601 s in them.
- **Its servers use 2.1 to 2.2 times the floor's CPU in `peak-a` (2.8 in round 3), and 2.5 times in `peak-b`.** [The goals](peak-goals.md) of 1.2 and 1.3 are missed.
- **Valkey is the fastest peer for each core.** In round 1, 0.5.0 did 1.3 times its work in `peak-a`, where the goal was twice, 2.1 times in `peak-b` (1.6 in round 2) and 1.7 times in `drift`.
  In `swarm` Valkey did 1.9 times the work of 0.5.0, but with p99s of seconds.
- **Against 0.4.0, `peak-b` did 15% less per core in the quiet round,** and 15% more in the busy one. `drift` did 2% and 7% less.
- **`peak-a` did 21% more than 0.4.0 in round 1, which proves no gain.** The vCPUs waited 25 s in 0.4.0's run and none in 0.5.0's, and [earlier rounds](cpu-of-a-read.md) showed no gain.
- **`swarm` now holds the limits,** which 0.4.0 missed on a quiet host too. There it does 14% more per core, and a workstation uses a quarter less CPU.
- **`tool` holds the limits** at 150 workstations, **and does 0.81 and 0.84 of `drift --typed`'s work per core,** where the goal is half.
  That rests on the one run of `drift --typed` that held the limits, on another machine. The other run was a backlog, and would flatter `tool`. The goal would be missed only if `drift --typed` did over 2,480, and it did 1,541.

## Every run

Times are p50/p99 in ms. The limits are 10 ms for reads in `peak-a`, 25 ms for other reads, and 50 ms for updates and the plan. A saturated run is a closed loop: it is not judged, and its latencies leave out queueing.
"Took" is the whole command, with loading and the audit. "Waited" is the time that all vCPUs together waited for the host meanwhile (steal, in `/proc/stat`). For 0.5.0's peaks, both include the floor's run.

| workload | store | round | limits | tx/s | per server core | read | update | plan | plan/s | workstation µs | took, s | waited, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak-a` | **0.5.0** | 1 | held | 28,011 | 12,472 | 2.6/8.9 | 5.1/14.3 | 7.5/18.2 | 48 | 607 | 99 | 0 |
| `peak-a` | **0.5.0** | 2 | missed | 28,012 | 11,667 | 2.7/10.1 | 5.5/17.7 | 8.6/29.6 | 53 | 591 | 108 | 46 |
| `peak-a` | **0.5.0** | 3 | missed | 28,049 | 7,761 | 9.9/170 | 17.4/204 | 133/1,163 | 53 | 687 | 119 | 183 |
| `peak-a` | 0.4.0 | 1 | missed | 28,018 | 10,308 | 3.0/14.3 | 5.7/19.2 | 8.7/48.9 | 52 | 641 | 94 | 25 |
| `peak-a` | 0.4.0 | 2 | missed | 27,024 | 6,502 | 88.1/2,228 | 152/6,193 | 3,932/8,094 | 15 | 843 | 82 | 74 |
| `peak-a` | 0.4.0 | 3 | missed | 25,501 | 6,620 | 481/3,916 | 713/7,078 | 7,700/11,731 | 10 | 847 | 91 | 307 |
| `peak-a` | first version | 1 | held | 27,930 | 8,599 | 2.0/9.0 | 4.7/20.9 | 6.1/39.4 | 47 | 599 | 97 | 3 |
| `peak-a` | first version | 2 | missed | 27,744 | 8,552 | 33.8/950 | 57.6/6,062 | 5,505/9,241 | 22 | 680 | 104 | 57 |
| `peak-a` | floor | 1 | carried | 28,003 | 26,267 | 2.0/3.3 | 4.3/7.4 | 3.8/8.3 |  |  |  |  |
| `peak-a` | floor | 2 | carried | 28,029 | 25,504 | 2.0/3.6 | 4.4/7.8 | 3.8/9.1 |  |  |  |  |
| `peak-a` | floor | 3 | carried | 28,090 | 21,589 | 2.1/3.5 | 4.5/7.7 | 4.0/8.8 |  |  |  |  |
| `peak-a` | Valkey | 1 | saturated | 11,878 | 9,569 | 4.8/9.7 | 15.6/39.9 | 16.1/64.5 | 48 | 424 | 40 | 0 |
| `peak-a` | Valkey | 2 | saturated | 8,477 | 6,892 | 6.4/16.2 | 21.4/77.8 | 24.7/121 | 50 | 602 | 46 | 0 |
| `peak-a` | Valkey | 3 | saturated | 6,889 | 5,764 | 7.9/17.8 | 26.4/126 | 32.8/208 | 52 | 667 | 52 | 18 |
| `peak-a` | PostgreSQL | 1 | saturated | 15,573 | 4,046 | 1.0/4.2 | 12.7/111 | 39.9/94.2 | 47 | 451 | 40 | 0 |
| `peak-a` | PostgreSQL | 2 | saturated | 10,962 | 2,897 | 1.2/5.7 | 14.8/189 | 71.7/140 | 51 | 582 | 46 | 7 |
| `peak-a` | PostgreSQL | 3 | saturated | 11,107 | 2,943 | 1.2/5.1 | 13.9/180 | 70.7/120 | 53 | 550 | 47 | 11 |
| `peak-b` | **0.5.0** | 1 | held | 13,988 | 4,539 |  | 5.6/17.1 | 8.4/29.7 | 47 | 708 | 104 | 1 |
| `peak-b` | **0.5.0** | 2 | held | 14,004 | 3,866 |  | 7.1/23.8 | 10.9/31.5 | 52 | 830 | 106 | 81 |
| `peak-b` | 0.4.0 | 1 | held | 14,009 | 5,345 |  | 6.0/14.8 | 9.8/23.3 | 50 | 828 | 76 | 3 |
| `peak-b` | 0.4.0 | 2 | missed | 14,033 | 3,360 |  | 7.1/44.5 | 12.7/125 | 48 | 1,206 | 84 | 16 |
| `peak-b` | first version | 1 | missed | 4,936 | 2,338 |  | 14,942/20,578 | 14,287/19,661 | 19 | 1,054 | 97 | 1 |
| `peak-b` | first version | 2 | missed | 4,405 | 2,140 |  | 14,221/19,923 | 14,156/19,923 | 17 | 1,064 | 106 | 26 |
| `peak-b` | floor | 1 | carried | 14,029 | 11,313 |  | 3.6/6.0 | 3.5/24.1 |  |  |  |  |
| `peak-b` | floor | 2 | carried | 14,078 | 9,493 |  | 3.8/7.0 | 3.6/7.1 |  |  |  |  |
| `peak-b` | Valkey | 1 | saturated | 2,719 | 2,158 |  | 21.6/71.7 | 27.3/108 | 49 | 904 | 41 | 0 |
| `peak-b` | Valkey | 2 | saturated | 2,981 | 2,392 |  | 20.4/61.2 | 23.7/114 | 50 | 753 | 40 | 0 |
| `peak-b` | PostgreSQL | 1 | saturated | 3,495 | 1,001 |  | 7.8/43.8 | 16.4/44.5 | 46 | 758 | 40 | 0 |
| `peak-b` | PostgreSQL | 2 | saturated | 3,818 | 1,120 |  | 7.1/38.9 | 14.2/29.6 | 52 | 650 | 39 | 0 |
| `drift` | **0.5.0** | 1 | held | 7,777 | 4,357 | 2.9/8.9 | 5.0/15.5 | 6.3/15.3 | 47 | 1,176 | 63 | 0 |
| `drift` | **0.5.0** | 2 | held | 7,817 | 3,699 | 3.2/9.2 | 5.8/17.9 | 6.8/18.6 | 49 | 1,327 | 70 | 7 |
| `drift` | 0.4.0 | 1 | held | 7,777 | 4,449 | 2.9/8.4 | 4.9/13.1 | 6.1/13.9 | 50 | 1,191 | 68 | 1 |
| `drift` | 0.4.0 | 2 | held | 7,796 | 3,979 | 3.4/11.8 | 5.9/18.6 | 7.2/28.2 | 51 | 1,382 | 67 | 15 |
| `drift` | Valkey | 1 | saturated | 2,795 | 2,507 | 16.8/84.0 | 46.3/193 | 44.5/247 | 48 | 2,207 | 66 | 4 |
| `drift` | PostgreSQL | 1 | saturated | 6,956 | 1,786 | 2.5/13.3 | 17.7/203 | 74.2/142 | 47 | 1,593 | 58 | 5 |
| `swarm` | **0.5.0** | 1 | held | 3,954 | 1,940 | 4.1/18.4 | 9.9/36.9 | 7.2/22.4 | 48 | 2,090 | 52 | 0 |
| `swarm` | **0.5.0** | 2 | held | 3,843 | 1,887 | 4.3/17.8 | 10.6/34.0 | 7.7/22.1 | 47 | 2,173 | 55 | 5 |
| `swarm` | 0.4.0 | 1 | missed | 3,932 | 1,702 | 5.5/41.0 | 13.2/68.1 | 9.2/65.5 | 48 | 2,805 | 53 | 0 |
| `swarm` | 0.4.0 | 2 | missed | 3,853 | 1,263 | 9.9/81.4 | 26.8/426 | 21.4/188 | 49 | 3,309 | 58 | 183 |
| `swarm` | Valkey | 1 | missed | 3,875 | 3,655 | 111/3,408 | 459/4,588 | 1,384/6,423 | 41 | 1,140 | 50 | 3 |
| `tool` | **0.5.0** | 1 | held | 1,960 | 1,242 | 4.3/12.7 | 13.3/34.8 | 5.1/22.4 | 51 | 3,938 | 89 | 0 |
| `tool` | **0.5.0** | 2 | held | 1,947 | 1,297 | 4.5/13.4 | 14.1/33.0 | 5.4/21.6 | 50 | 4,244 | 96 | 4 |
| `drift --typed` | **0.5.0** | 3 | held | 1,957 | 1,541 | 3.0/11.6 | 5.4/23.2 | 4.2/23.2 | 49 | 2,217 | 69 | 9 |
| `drift --typed` | **0.5.0** | 3, seed 104 | missed | 1,365 | 630 | 1,163/9,961 | 1,401/10,748 | 12,911/17,957 | 4 | 13,175 | 79 | 601 |

- The first version cannot carry `peak-b` at 14,000, so its figures are those of a backlog. It had 138,296 and 138,033 transactions starved, and 122,249 and 121,929 unserved.
- In round 3, 0.4.0's `peak-a` had 126 transactions starved, and the second `drift --typed` 674. The busy host is the likely cause, but neither was traced.
- The floor took 38.07, 39.21 and 46.32 µs of server CPU for a transaction of `peak-a`, and 88.39 and 105.34 for `peak-b`. Its figures per core are the inverses. It has no answers to check.
- The peers' `drift` may understate them. Homes move with the clock, so Valkey at 2,795 a second has more misses per transaction than Keelson at 7,800. With 300 workstations PostgreSQL [has done 2,126](release-figures.md#beside-the-first-builds-with-agents).
- Valkey [has carried this `swarm`](swarm-and-distance.md#baselines) with p99s of 36 and 80 ms. Why it fell behind in this one run was not traced.

## What failed or did not run

- **Round 3's first try.** The plan allowed 42 minutes, and guessed 45 s for a run of 1,000 workstations, which took 76 to 106. The round's first run, 0.4.0's `peak-a`, was stopped after 79 s when the time was up,
  as it began to report. It has no figure. The vCPUs had waited 193 s during it.
- **Round 3's second try** had eight minutes. It ran `drift --typed`, then `peak-a` for 0.5.0 with the floor, 0.4.0, Valkey and PostgreSQL, then `drift --typed` again.
  The first version's `peak-a` did not fit, nor did `peak-b`, plain `drift`, `swarm` or `tool`.
- The peers' `drift` and `swarm` ran in round 1 only.
- `bench features follow` and `bench features import` did not run.
- The rates are fixed. The highest rate within the limits was not searched for, and the peers' settings were not tuned again.

## The machine and the commands

A virtual machine of 32 AMD EPYC vCPUs and 126 GiB, which ran nothing else but shared its host. Linux 6.18, ext4, Temurin 25.0.3, and PostgreSQL 18.6 and Valkey 9.1.0 from conda-forge.
Three replicas with fsync, over loopback, without TLS. Keelson's servers and the floor's had 8 cores, and the peers' 4. Every command also had `--json`, and `--seed 101` in round 1, `102` in round 2 or `103` in round 3 (`104` for the second `drift --typed`).

    k="--server-heap-mb 8192 --warm-up-seconds 20 --seconds 10"
    ./keelson bench --workload peak-a --workstations 1000 --rate 28000 $k    # 0.5.0 with --floor
    ./keelson bench --workload peak-b --workstations 1000 --rate 14000 $k    # likewise
    ./keelson bench --workload drift --workstations 600 $k
    ./keelson bench --workload swarm --workstations 300 --busy-update-share 1 $k
    ./keelson bench --workload tool --workstations 150 --warm-up-seconds 28 --seconds 12
    ./keelson bench --workload drift --typed --workstations 150 --warm-up-seconds 28 --seconds 12

    p="--rate saturate --server-cores 4 --warm-up-seconds 8 --seconds 8 --store postgres"    # and valkey
    ./keelson bench --workload peak-a --workstations 400 $p    # and peak-b
    ./keelson bench --workload drift --workstations 600 $p
    ./keelson bench --workload swarm --workstations 300 --busy-update-share 1 --store valkey --server-cores 4 --warm-up-seconds 12 --seconds 10

Each build ran its own benchmark, and the peers and the floor ran 0.5.0's. 0.4.0 has no `swarm`, so for that it was built with `77bbeeca`'s changes to `rigs/bench/src/main`, and no others.
After 20 s of warm-up the compilers [may still be at work](peak-goals.md#the-servers), in every build.

Rounds 1 and 2 had two turns each. The first ran 0.4.0, the first version and the peers' peaks. The second ran the floor, 0.5.0 and the peers' other workloads. So the two runs of a ratio are up to 12 minutes apart.

| round | first turn, s | its vCPUs waited, by the host's count | second turn, s | waited |
|---|---|---|---|---|
| 1 | 648 | 34 | 583 | 14 |
| 2 | 673 | 379 | 435 | 144 |
| 3, stopped | 80 | 193 | | |
| 3, on the other machine, in one turn | 458 | 1,128 | | |
