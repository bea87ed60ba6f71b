# 0.7.0 on separate machines

**The questions.** One machine of 32 cores [offers a fifth of the peak](where-the-round-trips-go.md), and its network is free. So only separate machines can answer these:

1. Is `drift` worse than with 0.6.0 when six servers are nearly full, and are the [priced guesses](../decisions/the-price-of-a-guess.md) or the leader's moves the cause? That needs six servers and twenty machines for the workstations, of 8 cores each.
2. What does the release do at 40,000 a second from 3,000 workstations, alternately with 0.6.0? `swarm`, `crowd` and `tool` need twelve servers.
3. How many updates a second do six and twelve servers carry with no backlog, and how many servers does `drift` need for that?
4. Where does the time go when the leader is killed at the peak?

**The answers.** Every run that reported passed all its checks. No slot held the limits of 25 and 50 ms.

1. [Its medians are shorter](#drift-on-six-servers) on quiet hosts, and it had no backlog about as often. The priced guesses are the extra bytes, and they stay.
2. `peak-a` and `crowd` are about as in 0.6.0, and `peak-b` is much better. `swarm` still has a backlog, with shorter medians and a longer tail. `tool` [could not be loaded in time](#tool-did-not-run).
3. Six servers carry 40,000 updates a second with no backlog, and not 50,000. Twelve showed no more. Six carry `drift` with no backlog in four slots of six, and twelve in one of four, on busier hosts.
4. [A successor leads within 0.4 s.](#the-leader-is-lost) The rest is the plan's queue, and workstations that are moved or fall behind.

[The goals](#the-goals) are at the end. All this took 605 core-hours.

## Method

0.7.0 is `18bd5376`, with [a patch](each-machines-figures.diff) that makes the benchmark print each machine's figures. Each release ran its own benchmark, with TLS and default settings.
The machines are virtual, with 8 AMD EPYC cores and 32 GB. Their network is [a tunnel with one thread](where-the-time-goes.md#the-limit), and an idle round trip takes 2 ms. We discarded machines whose hosts were busiest, at the start and between pairs.

    keelson bench join $cluster --name N --slice $I/24 --workstations 3000 --workload drift --cache-mb 50 --rates 40000,40000 --json --worker-jvm-arg=-XX:+AlwaysPreTouch

Every run began with empty servers and loaded 19 million objects, except that `peak-b` followed `peak-a` on its ship. The peaks had the default caches of 37 MB. All used seed 1.
A row is one slot of 20 s, after 10 s of warm-up, and a run's first slot has cold workstations. Runs are numbered in the order of their start. **They are too short for a figure of CPU** by the benchmark's rule, so compare the cores only within a table.

| column | meaning |
|---|---|
| read, update, the plan | p50/p99 in ms |
| no backlog | the benchmark's mark. For 0.6.0 we applied its rule to the reported figures |
| bare | p50/p99 of ten pings a second from each workstation machine to the servers, during the slot. It includes the queues of the load itself. Above 4 ms times cannot be compared |
| stolen | the most cores that a host took from one server, and from one workstation machine. In runs 6, 37 and 38 two servers were not sampled |
| cores | of all server processes |
| requests, waits, KB | for each transaction: requests, waits for data, and what workstations receive |
| moves | workstations sent to another gateway, a second |

## Are the priced guesses to blame?

`6fb200aa` has them, and the same commit with `240c860a` reverted does not. These runs had 2,400 workstations on 24 machines, or 22 in the first, and six servers.

| run | build | offered | carried | read | update | the plan, and changes a second | no backlog | bare | stolen | cores | requests | waits | KB | moves |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | With guesses | 32,000 | 30,974 | 16.6/19,661 | 31/19,792 | 1,376/25,166, 49 | **no** | 3.1/25 | 1.0, 1.7 | 7.8 | 2.40 | 0.55 | 24.5 | 93 |
| | | 32,000 | 31,364 | 15.5/13,828 | 29/13,828 | 159/22,675, 40 | **no** | 3.1/29 | 1.7, 2.5 | 7.5 | 2.45 | 0.51 | 31.6 | 22 |
| 2 | 0.6.0 | 32,000 | 31,985 | 15.7/89 | 29/159 | 57/243, 51 | yes | 2.6/15 | 0.7, 2.4 | 8.4 | 2.34 | 0.64 | 23.7 | 80 |
| | | 32,000 | 32,009 | 15.1/97 | 26/145 | 39/142, 47 | yes | 2.6/14 | 0.5, 3.0 | 7.5 | 2.50 | 0.69 | 26.4 | 5 |
| 3 | Without | 32,000 | 31,943 | 21/459 | 44/590 | 819/8,159, 48 | **no** | 3.8/31 | 1.5, 3.5 | 8.2 | 2.38 | 0.60 | 23.9 | 94 |
| | | 32,000 | 31,666 | 25/7,700 | 50/7,832 | 181/15,466, 40 | **no** | 4.9/41 | 2.4, 4.6 | 8.6 | 2.56 | 0.72 | 27.7 | 42 |
| 4 | With guesses | 32,000 | 30,547 | 22/23,200 | 43/23,069 | 1,212/28,705, 37 | **no** | 4.6/48 | 3.8, 4.8 | 8.3 | 2.39 | 0.55 | 24.7 | 84 |
| | | 32,000 | 30,560 | 32/21,758 | 64/21,627 | 2,359/25,428, 41 | **no** | 6.5/67 | 3.8, 5.0 | 9.2 | 2.67 | 0.63 | 32.5 | 106 |
| 5 | 0.6.0 | 32,000 | 30,715 | 19.8/20,709 | 34/21,234 | 6,324/16,908, 31 | **no** | 3.8/43 | 1.0, 4.7 | 8.2 | 2.35 | 0.72 | 23.9 | 80 |
| | | 32,000 | 31,511 | 26/9,110 | 43/8,585 | 249/1,180, 46 | **no** | 4.6/51 | 2.5, 5.1 | 7.4 | 2.52 | 0.85 | 25.9 | 6 |

From the third run on the hosts were starved, so only the counts compare. In the first, one workstation machine was too slow for its share. So all three builds then ran **at once on the same machines,** with 800 workstations each, and met the same theft:

| run | build | offered | carried | read | update | the plan, and changes a second | no backlog | bare | stolen | cores | requests | waits | KB | moves |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 6 | 0.6.0 | 9,600 | 9,002 | 22/23,331 | 39/23,331 | 13,697/22,544, 20 | **no** | 4.3/49 | 1.9, 4.9 | 4.6 | 2.54 | 0.82 | 26.7 | 24 |
| | | 9,600 | 9,387 | 22/17,302 | 38/17,433 | 7,635/11,272, 38 | **no** | 4.2/64 | 1.1, 4.8 | 4.1 | 2.74 | 0.92 | 29.6 | 4 |
| | | 9,600 | 9,438 | 29/9,765 | 47/9,568 | 1,991/5,997, 47 | **no** | 4.8/56 | 2.1, 4.7 | 4.2 | 2.99 | 1.14 | 34.7 | 5 |
| 7 | With guesses | 9,600 | 8,796 | 24/23,462 | 47/23,986 | 5,571/28,312, 34 | **no** | 5.2/48 | 2.2, 5.0 | 4.8 | 2.63 | 0.64 | 28.6 | 45 |
| | | 9,600 | 9,044 | 23/20,578 | 44/20,972 | 266/24,773, 32 | **no** | 4.9/59 | 1.1, 4.8 | 4.4 | 2.80 | 0.71 | 35.5 | 30 |
| | | 9,600 | 9,313 | 28/18,350 | 51/18,088 | 272/25,428, 39 | **no** | 5.9/57 | 2.0, 4.6 | 4.3 | 2.90 | 0.79 | 39.5 | 25 |
| 8 | Without | 9,600 | 9,129 | 24/19,268 | 47/20,185 | 210/27,918, 40 | **no** | 5.3/44 | 1.9, 4.8 | 4.5 | 2.51 | 0.71 | 26.3 | 40 |
| | | 9,600 | 9,167 | 26/17,564 | 49/17,957 | 178/20,185, 36 | **no** | 5.5/60 | 1.1, 4.8 | 4.4 | 2.71 | 0.84 | 30.2 | 34 |
| | | 9,600 | 9,344 | 31/12,059 | 55/12,124 | 137/19,005, 45 | **no** | 6.3/55 | 2.2, 4.6 | 4.2 | 2.91 | 0.99 | 35.3 | 26 |

- **The guesses are most of the extra bytes.** Once warm, workstations receive 26 KB with 0.6.0, 28 without the guesses and 32 with them. In return they wait for data 10 to 30% less often than without, for about as many requests.
- **They cost no measurable time of the tunnels:** 115 and 116 µs a transaction with them and 117 without, against 108 and 112 in 0.6.0.
- **Taking them out did not help.** Side by side, the median read with them was equal once and shorter twice. So they stay.
- **On starved hosts 0.7.0 was worse than 0.6.0, with or without them.** Side by side its median update was 10 to 28% longer, and it left more arrivals unserved: 14,300 with the guesses and 8,100 without, against 5,300. It moved 25 to 34 workstations a second once warm, against 4 or 5.
  We suspect those moves, since a robbed workstation must then check its cache too. **No build without them ran,** and on quiet hosts the loss is not there.

## `drift` on six servers

The workstations had 24 machines.

| run | build | offered | carried | read | update | the plan, and changes a second | no backlog | bare | stolen | cores | requests | waits | KB | moves |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 10 | 0.7.0 | 40,000 | 39,937 | 15.3/59 | 28/127 | 48/191, 49 | yes | 2.6/12 | 0.7, 1.9 | 8.5 | 2.37 | 0.50 | 23.8 | 101 |
| | | 40,000 | 39,305 | 13.6/12,190 | 25/12,124 | 110/16,122, 45 | **no** | 2.5/28 | 0.6, 4.7 | 7.9 | 2.44 | 0.50 | 32.0 | 14 |
| 12 | 0.6.0 | 40,000 | 39,941 | 17.8/70 | 30/143 | 51/155, 49 | yes | 2.8/13 | 1.2, 2.2 | 8.7 | 2.37 | 0.69 | 23.3 | 100 |
| | | 40,000 | 39,999 | 19.3/76 | 31/150 | 45/127, 48 | yes | 2.9/14 | 0.8, 2.9 | 8.1 | 2.57 | 0.80 | 26.2 | 7 |
| 14 | 0.7.0 | 40,000 | 39,945 | 13.1/61 | 25/114 | 46/171, 49 | yes | 2.5/13 | 0.7, 1.9 | 8.0 | 2.33 | 0.49 | 23.8 | 98 |
| | | 40,000 | 39,932 | 14.4/58 | 25/108 | 35/86, 47 | yes | 2.8/16 | 0.6, 2.8 | 7.7 | 2.49 | 0.50 | 32.1 | 7 |
| 16 | 0.6.0 | 40,000 | 39,990 | 23/148 | 39/251 | 81/344, 49 | **no** | 3.5/22 | 1.8, 2.4 | 9.0 | 2.37 | 0.75 | 23.1 | 100 |
| | | 40,000 | 40,022 | 19.5/129 | 32/196 | 46/125, 48 | **no** | 3.0/20 | 1.7, 2.5 | 8.3 | 2.54 | 0.79 | 26.2 | 7 |
| 18 | 0.6.0 | 40,000 | 39,879 | 27/5,571 | 45/5,112 | 1,655/5,702, 50 | **no** | 4.2/23 | 1.3, 3.2 | 9.5 | 2.40 | 0.79 | 23.1 | 99 |
| | | 40,000 | 39,999 | 16.8/57 | 27/112 | 37/108, 48 | yes | 2.7/11 | 0.7, 1.3 | 8.0 | 2.53 | 0.73 | 26.0 | 8 |
| 22 | 0.7.0 | 40,000 | 39,945 | 14.4/94 | 29/161 | 55/221, 49 | yes | 2.9/18 | 1.2, 2.6 | 8.6 | 2.35 | 0.49 | 23.8 | 134 |
| | | 40,000 | 39,952 | 16.3/150 | 31/240 | 56/200, 48 | **no** | 3.2/21 | 2.3, 2.8 | 9.1 | 2.51 | 0.52 | 32.0 | 95 |

- **The median read took 13 to 16 ms, against 17 to 27,** and the update 25 to 31, against 27 to 45. The hosts took a little more from 0.6.0. In bare round trips the reads are 5.0 to 5.9, against 6.2 to 6.7.
- **No backlog in four slots of six, against three.** In run 10 a host took 4.7 cores from one workstation machine. The other 23 had p99s of 40 to 77 ms. In run 22 a server lost 2.3 cores.
- It waits for data a third less often, and receives 22% more bytes once the caches are full.
- The leader moves 7 to 14 workstations a second unless a server is robbed. Both releases move about 100 in a first slot, while the workstations settle.
- [The earlier pairs](where-the-time-goes.md#alternately-with-060), in which it looked worse, had 18 machines for the workstations and a bare round trip of 6 to 10 ms.

**Run 20 has no figures.** It was to lose its leader, but our script took the leader's number for a flag. It froze and then killed all six nodes before the audit. Run 22 repeats it.

## The peaks on six servers

These ran on six other servers, with 16 machines for the workstations. There are only two pairs. Run 20 and the attempt at `tool` had used the time and most of the budget for a third. First `peak-a`:

| run | build | offered | carried | read | update | the plan, and changes a second | no backlog | bare | stolen | cores | requests | waits | KB | moves |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 11 | 0.7.0 | 40,000 | 40,032 | 12.8/68 | 24/120 | 41/193, 50 | yes | 2.9/20 | 2.8, 2.1 | 5.7 | 1.28 | 0.03 | 1.8 | 154 |
| | | 40,000 | 40,043 | 11.1/47 | 21/84 | 33/157, 50 | yes | 2.6/16 | 2.0, 2.3 | 4.9 | 1.26 | 0.02 | 1.8 | 47 |
| | | 40,000 | 40,034 | 9.9/30 | 16.8/51 | 23/70, 50 | yes | 2.2/11 | 1.2, 2.5 | 4.6 | 1.26 | 0.02 | 1.7 | 11 |
| 15 | 0.6.0 | 40,000 | 40,035 | 12.0/55 | 21/103 | 39/164, 50 | yes | 2.4/13 | 1.4, 1.8 | 5.7 | 1.27 | 0.02 | 1.8 | 104 |
| | | 40,000 | 39,983 | 10.9/41 | 18.1/68 | 30/92, 49 | yes | 2.2/12 | 0.8, 2.9 | 5.0 | 1.25 | 0.02 | 1.7 | 1 |
| | | 40,000 | 40,048 | 10.8/31 | 19.1/64 | 33/98, 48 | yes | 2.0/8 | 1.5, 1.4 | 5.1 | 1.27 | 0.02 | 1.7 | 0 |
| 19 | 0.7.0 | 40,000 | 40,027 | 12.5/97 | 23/143 | 45/362, 50 | **no** | 2.8/20 | 1.5, 2.2 | 5.6 | 1.27 | 0.02 | 1.8 | 102 |
| | | 40,000 | 40,076 | 12.9/42 | 23/79 | 41/153, 49 | yes | 3.0/15 | 1.2, 2.7 | 4.9 | 1.26 | 0.02 | 1.7 | 24 |
| | | 40,000 | 40,014 | 10.2/38 | 19.1/71 | 31/161, 50 | yes | 2.3/12 | 1.2, 1.7 | 4.5 | 1.26 | 0.02 | 1.7 | 8 |
| 23 | 0.6.0 | 40,000 | 40,026 | 14.7/80 | 25/126 | 51/136, 50 | yes | 2.9/18 | 2.3, 3.5 | 5.8 | 1.27 | 0.02 | 1.8 | 106 |
| | | 40,000 | 39,965 | 18.9/68 | 35/138 | 1,393/4,915, 47 | **no** | 2.8/20 | 3.0, 3.9 | 5.0 | 1.27 | 0.02 | 1.7 | 1 |
| | | 40,000 | 40,047 | 22/79 | 42/181 | 3,129/6,717, 41 | **no** | 2.9/22 | 3.5, 3.0 | 4.9 | 1.27 | 0.02 | 1.7 | 1 |

The releases are level on equal hosts. In run 23 a host took 3 to 3.5 cores from the leader of 0.6.0, which stayed, and the plan starved.

Then `peak-b`. Higher rates speed up the same 3,000 workstations, which also raises contention.

| run | build | offered | carried | read | update | the plan, and changes a second | no backlog | bare | stolen | cores | requests | waits | KB | moves |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 13 | 0.7.0 | 20,000 | 20,001 | | 20/92 | 33/162, 50 | yes | 2.1/14 | 0.8, 2.5 | 6.6 | 1.50 | 0.03 | 3.8 | 18 |
| | | 20,000 | 19,980 | | 23/123 | 36/231, 52 | yes | 1.9/12 | 1.1, 2.5 | 6.7 | 1.52 | 0.03 | 3.8 | 14 |
| | | 30,000 | 29,960 | | 27/143 | 39/118, 51 | yes | 2.4/12 | 1.5, 2.1 | 10.5 | 1.58 | 0.03 | 3.7 | 52 |
| | | 40,000 | 39,975 | | 30/193 | 44/170, 49 | yes | 2.6/14 | 0.8, 2.0 | 10.7 | 1.63 | 0.03 | 3.6 | 49 |
| 17 | 0.6.0 | 30,000 | 29,964 | | 35/334 | 71/251, 50 | **no** | 2.6/23 | 2.2, 2.3 | 13.0 | 1.61 | 0.03 | 3.7 | 7 |
| | | 40,000 | 39,931 | | 74/659 | 97/242, 50 | **no** | 4.0/18 | 1.2, 2.2 | 14.7 | 1.76 | 0.04 | 3.7 | 6 |
| | | 50,000 | 42,978 | | 485/5,276 | 243/774, 48 | **no** | 4.9/25 | 1.8, 2.3 | 16.1 | 1.95 | 0.04 | 3.8 | 12 |
| | | 60,000 | 42,974 | | 260/4,522 | 295/2,228, 43 | **no** | 4.1/22 | 0.9, 2.7 | 16.0 | 1.93 | 0.04 | 3.7 | 6 |
| 21 | 0.7.0 | 30,000 | 29,998 | | 27/148 | 43/249, 50 | yes | 2.4/14 | 0.9, 2.0 | 9.2 | 1.56 | 0.03 | 3.7 | 5 |
| | | 40,000 | 39,938 | | 34/226 | 51/229, 50 | yes | 2.4/14 | 0.3, 1.4 | 13.2 | 1.64 | 0.03 | 3.6 | 7 |
| | | 50,000 | 49,189 | | 72/709 | 82/289, 50 | **no** | 3.1/20 | 0.8, 1.0 | 13.6 | 1.77 | 0.04 | 3.7 | 7 |
| | | 60,000 | 54,256 | | 128/942 | 77/214, 47 | **no** | 3.4/23 | 0.4, 1.0 | 13.5 | 1.79 | 0.05 | 3.7 | 7 |
| 24 | 0.6.0 | 30,000 | 30,015 | | 38/293 | 62/211, 50 | **no** | 3.0/18 | 2.1, 2.0 | 13.7 | 1.62 | 0.03 | 3.7 | 53 |
| | | 40,000 | 39,472 | | 60/1,245 | 88/424, 49 | **no** | 3.6/23 | 2.1, 1.6 | 14.1 | 1.77 | 0.04 | 3.7 | 46 |

0.7.0 had no backlog at 40,000 in both runs, and 0.6.0 had one even at 30,000. Offered 60,000, they carry 54,000 and 43,000, and refuse the rest.

## Twelve servers

The workstations had 29 or 30 machines. The hosts were busier by now, and there is only one pair of each workload. First `swarm`:

| run | build | offered | carried | read | update | the plan, and changes a second | no backlog | bare | stolen | cores | requests | waits | KB | moves |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 30 | 0.7.0 | 40,000 | 37,123 | 41/21,627 | 90/21,889 | 465/22,938, 40 | **no** | 4.2/34 | 1.6, 4.2 | 22.7 | 4.01 | 1.83 | 38.7 | 128 |
| | | 40,000 | 36,247 | 43/24,248 | 91/24,248 | 840/26,214, 34 | **no** | 4.4/27 | 3.1, 2.7 | 21.9 | 4.13 | 1.92 | 41.3 | 58 |
| 31 | 0.6.0 | 40,000 | 37,633 | 52/14,156 | 119/15,991 | 688/1,761, 45 | **no** | 3.9/23 | 1.5, 2.3 | 23.7 | 4.31 | 1.76 | 42.6 | 129 |
| | | 40,000 | 36,915 | 69/13,238 | 132/18,612 | 174/999, 47 | **no** | 4.5/39 | 2.4, 2.9 | 22.7 | 4.61 | 1.93 | 44.7 | 10 |

**Neither carries it.** 0.7.0 has medians 22 to 37% shorter, and needs 7 to 10% fewer requests and 8 to 9% fewer bytes. But it carried 1 to 2% less, its p99 was longer, and the plan got fewer changes. It left 24,000 and 26,000 arrivals unserved, against 0 and 1,500, and refused 11.
The bare round trip was about 4 ms, so these times show little. Five workstation machines had median reads of over 150 ms in each of its slots, and three or four with 0.6.0. The other 25 had p99s of 0.3 to 4.3 s in its second slot.

Then `crowd`. Both first slots miss the mark only by the p99 of the common zone's updates, of 381 and 307 ms. Once warm, 0.7.0's medians are a sixth longer, on slightly busier hosts.

| run | build | offered | carried | read | update | the plan, and changes a second | no backlog | bare | stolen | cores | requests | waits | KB | moves |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 32 | 0.7.0 | 40,000 | 39,992 | 9.7/41 | 20/82 | 40/117, 47 | **no** | 1.9/16 | 3.5, 3.0 | 9.9 | 1.37 | 0.05 | 8.0 | 102 |
| | | 40,000 | 40,007 | 10.3/35 | 18.7/71 | 31/83, 48 | yes | 1.9/10 | 1.4, 2.5 | 9.0 | 1.36 | 0.06 | 7.3 | 26 |
| 33 | 0.6.0 | 40,000 | 39,987 | 9.2/42 | 18.3/82 | 40/105, 47 | **no** | 1.7/11 | 1.3, 2.9 | 10.3 | 1.39 | 0.09 | 8.1 | 111 |
| | | 40,000 | 39,943 | 8.8/31 | 16.1/60 | 32/82, 48 | yes | 1.7/10 | 1.1, 2.8 | 8.5 | 1.40 | 0.13 | 7.5 | 7 |

`drift`. Run 42 had other servers, and no partner:

| run | build | offered | carried | read | update | the plan, and changes a second | no backlog | bare | stolen | cores | requests | waits | KB | moves |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 35 | 0.7.0 | 40,000 | 39,554 | 12.5/205 | 25/354 | 54/2,916, 44 | **no** | 2.2/21 | 2.4, 3.8 | 12.1 | 2.33 | 0.50 | 23.3 | 143 |
| | | 40,000 | 39,983 | 12.0/76 | 25/132 | 41/126, 46 | yes | 2.1/24 | 4.2, 3.0 | 12.1 | 2.47 | 0.51 | 31.4 | 48 |
| 36 | 0.6.0 | 40,000 | 40,017 | 14.0/113 | 28/191 | 68/216, 49 | **no** | 2.3/19 | 2.4, 2.5 | 13.3 | 2.40 | 0.64 | 23.3 | 123 |
| | | 40,000 | 39,881 | 18.3/1,458 | 34/1,466 | 87/352, 50 | **no** | 2.8/39 | 3.6, 4.5 | 12.9 | 2.56 | 0.78 | 26.7 | 43 |
| 42 | 0.7.0 | 40,000 | 39,786 | 14.5/6,816 | 30/6,062 | 186/11,993, 45 | **no** | 2.9/29 | 4.0, 2.8 | 13.5 | 2.38 | 0.54 | 24.4 | 146 |
| | | 40,000 | 39,975 | 13.5/102 | 28/166 | 56/236, 48 | **no** | 2.8/20 | 3.4, 3.1 | 13.0 | 2.49 | 0.51 | 31.8 | 64 |

Twelve servers have medians of 12 to 15 ms, little under six's, on half as many cores again. In every slot a host took 2.4 to 4.2 cores from a server. In run 35 the leader handed over for that reason. Run 42's first p99 is that of one workstation machine, and the other 29 had 54 to 246 ms.

`peak-a`:

| run | build | offered | carried | read | update | the plan, and changes a second | no backlog | bare | stolen | cores | requests | waits | KB | moves |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 37 | 0.7.0 | 40,000 | 39,983 | 9.5/33 | 18.7/59 | 29/68, 42 | yes | 2.2/15 | 3.3, 2.3 | 10.0 | 1.27 | 0.03 | 1.7 | 120 |
| | | 40,000 | 39,955 | 8.8/38 | 17.3/63 | 29/68, 49 | yes | 2.0/14 | 3.1, 1.8 | 8.3 | 1.26 | 0.02 | 1.7 | 34 |
| 39 | 0.6.0 | 40,000 | 39,988 | 10.9/44 | 21/77 | 50/123, 42 | yes | 2.1/16 | 1.2, 3.5 | 9.4 | 1.27 | 0.02 | 1.7 | 116 |
| | | 40,000 | 39,952 | 9.6/39 | 18.1/70 | 45/132, 48 | yes | 1.8/17 | 1.2, 4.7 | 7.6 | 1.26 | 0.02 | 1.7 | 1 |

`peak-b`:

| run | build | offered | carried | read | update | the plan, and changes a second | no backlog | bare | stolen | cores | requests | waits | KB | moves |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 38 | 0.7.0 | 40,000 | 39,972 | | 31/202 | 50/232, 42 | yes | 2.2/12 | 1.6, 3.1 | 15.7 | 1.64 | 0.04 | 3.6 | 65 |
| | | 40,000 | 39,988 | | 30/2,523 | 97/758, 50 | **no** | 2.3/25 | 1.0, 5.1 | 15.7 | 1.64 | 0.04 | 3.6 | 19 |
| | | 60,000 | 56,758 | | 89/2,408 | 204/782, 50 | **no** | 3.2/25 | 1.2, 5.2 | 22.8 | 1.87 | 0.06 | 3.7 | 25 |
| | | 80,000 | 63,088 | | 279/4,489 | 112/401, 45 | **no** | 3.2/21 | 1.0, 3.0 | 22.6 | 1.93 | 0.07 | 3.7 | 25 |
| | | 120,000 | 59,584 | | 987/12,255 | 512/1,229, 48 | **no** | 3.8/26 | 1.7, 3.8 | 21.5 | 1.99 | 0.07 | 3.8 | 27 |
| 41 | 0.6.0 | 40,000 | 38,734 | | 91/1,581 | 276/3,244, 36 | **no** | 2.3/15 | 1.2, 1.7 | 17.1 | 1.79 | 0.06 | 3.6 | 26 |
| | | 40,000 | 32,823 | | 1,155/7,438 | 6,947/13,959, 25 | **no** | 2.1/14 | 1.0, 1.7 | 17.7 | 1.96 | 0.10 | 3.6 | 12 |
| | | 60,000 | 28,290 | | 6,095/17,957 | 12,452/21,103, 20 | **no** | 2.0/15 | 1.0, 1.8 | 13.2 | 2.00 | 0.12 | 3.7 | 18 |

In 0.7.0's second slot a host took 5.1 cores from one workstation machine. The other 28 had p99s of 168 to 313 ms. It carries up to 63,000 a second, and the plan keeps 45 changes or more at three times the peak. 0.6.0 collapsed at 40,000, on quiet hosts.

### `tool` did not run

- Loaded from all 29 machines at once, 17 slices failed within 35 s with "Gave up after 30000 ms: other updates have reserved the objects that this one needs". That is 232 loaders, which add members to one table in batches of 1 MB. We did not find out which object they contend for, or try 0.6.0.
- From two machines, one half of the 19 million parts loaded in 281 s. The three indexes were still being built 17 minutes after the start, by one client on 1 to 1.3 cores, and we stopped it. Load that ship ahead, before borrowing the workstations' machines.

## The leader is lost

These are the last two slots of runs 22 and 42: `drift` on six servers and on twelve. Each fault came in the slot's sixth second. First the leader was frozen for 15 s, which looks like a lost machine. Then its successor was killed. We read every node's metrics five times a second.

| run | build | offered | carried | read | update | the plan, and changes a second | no backlog | bare | stolen | cores | requests | waits | KB | moves |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 22 | 0.7.0 | 40,000 | 39,693 | 27/3,129 | 50/3,359 | 926/7,963, 49 | **no** | 4.1/28 | 1.4, 2.4 | 10.3 | 2.71 | 0.69 | 36.9 | 102 |
| | | 40,000 | 40,024 | 26/305 | 47/449 | 116/1,376, 47 | **no** | 3.8/28 | 1.2, 1.3 | 10.4 | 2.70 | 0.65 | 36.5 | 100 |
| 42 | 0.7.0 | 40,000 | 39,642 | 18.2/3,637 | 37/4,227 | 2,032/10,093, 42 | **no** | 2.8/28 | 4.2, 3.0 | 15.3 | 2.71 | 0.65 | 37.6 | 86 |
| | | 40,000 | 39,966 | 17.9/182 | 38/328 | 228/1,843, 50 | **no** | 2.7/28 | 4.3, 2.5 | 14.8 | 2.62 | 0.61 | 36.9 | 79 |

| | six, frozen | six, killed | twelve, frozen | twelve, killed |
|---|---|---|---|---|
| A successor leads after, in s | 0.35 | 0.20 | 0.40 | 0.14 |
| All nodes follow it after | 0.50 | 0.38 | 0.59 | 0.37 |
| Reads served in the first 0.4 s, and in the next, in % of the usual rate | 20, 145 | 70, 120 | 30, 140 | 90, 105 |
| Reservations that expired in the first 1.2 s | 176 | 142 | 171 | 46 |
| Workstation machines that fell behind | 2 of 24 | 0 | 1 of 30, before the fault | 0 |
| The slot's longest read on those, in s | 9.3 | | 17 | |
| The same on all others | 1.2 | 1.4 | 1.0 | 1.4 |
| The longest change of the plan | 10 | 1.7 | 14 | 2.9 |
| The plan is normal again after | not in 14 | 6 | not in 14 | 10 |

The time goes to three things.

1. **The election: half a second.** The servers had worked off that backlog by 1.6 s. After the kill on six, the reads and updates that began in the next second took at most 0.6 and 0.9 s.
2. **The plan's queue.** After the kills its slowest changes waited 0.8 and 1.2 s for a reservation, and 0.6 and 0.5 for a lane or their client. Reservations expire at several times the usual rate meanwhile. We did not find out why.
3. **Moves.** The new leader sends its workstations away. Among six that is 500 to 600 over 8 s, and four gateways remain, with up to 800 each and tunnels that are 70 to 75% busy. The median read goes from 16 ms to 27, though fuller caches add to that.
   Then the fullest gateway is emptied by half, and the leader fills again. That is 50 to 200 new sessions a second, each with a check of its cache, to the end of both slots. A p99 of 0.8 s, ten seconds after the kill, came with such a move.
   Among twelve the median goes from 14 ms to 18. There a server that lost 4 cores throughout was reopened and emptied again three times: 0, 124, 5, 96, 41, 145 and 1 sessions.

**The longest waits are those of workstation machines that could not catch up.** They were using 4.5 to 5 cores, and their hosts took 2.3 to 3 more. The slowest reads spent 98% of their time waiting for a lane. In those slots the plan's slowest changes waited 4 s for a reservation.
The 2.5 and 5.8 s [on 238 nodes](the-full-size-again.md#what-broke) may have had the same causes, but that run was not repeated. Each fault ran once, and none with 0.6.0.

## The goals

These are the goals that separate machines judge. **None holds in three runs of three.** The last column is what we measured, and none of it is a proven bound. [One machine](the-figures-of-0-7.md) judges the figures for each core, for the disk and for a workstation's CPU.

| goal | result | what stands in the way |
|---|---|---|
| No backlog in `drift` | Four slots of six on six servers, and one of four on twelve | In every slot that missed, a host took 2.3 cores or more from a server, or 4.7 from a workstation machine. Among six, the gateways' tunnels are about 65% busy |
| In `crowd` | One slot of two, on twelve | The common zone's updates had a p99 of 381 and 245 ms, where 250 is allowed |
| In `swarm` | Missed by far: 91 to 93% carried, on twelve | A transaction takes 4.1 requests and 1.9 waits, and nodes send 57 KB for it. Tunnels are up to 68% busy, and the median read takes 43 ms. Five of the workstations' 30 machines could not keep up |
| In `tool` | Not measured | [Its load](#tool-did-not-run) |
| Serial workstations and the plan keep up | Not measured | With four lanes, the slots of `drift` without a backlog had means of 16 to 19 ms, where 30 is allowed. The plan's were 36 to 66, where 40 is |
| `drift`'s median read and update in 3.5 and 7 bare round trips | 5.0 to 5.9, and 9.1 to 10.9. 0.6.0 takes 6.2 to 6.7, and 10.1 to 11.3 | In run 14 a read of 14.4 ms waits 10.7 for its read index, 1.6 for misses and 0.8 for a refresh. An update of 25.4 waits 19.7 for its commit. Each has hops between nodes, whose round trip takes 5.7 ms, or two bare ones |
| 1.6 and 2.2 requests in `drift` and `swarm` | 2.3 to 2.5, and 4.0 to 4.1 | `drift`: 1.0 to end, 0.66 guesses, 0.44 misses, 0.26 refreshes and 0.10 to forget pages. `swarm`: 1.04, 0.74, 1.73, 0.35 and 0.25 |
| A server loses a third of its CPU, and the p99 at most doubles | Not injected. Where hosts took 2.3 to 4.2 cores from one, the reads' p99 was 76 to 205 ms. In the quietest run, on six, it was 58 to 61 | Slots with a workstation machine behind are left out. Workstations leave the robbed server, which is then reopened |
| A lost leader costs 1 s, and all is normal after 3 | Killed: 1.4 s for reads, and 1.7 to 2.9 for the plan, which is normal after 6 to 10. Frozen: 1.0 to 1.2 s on most machines, and up to 17 | [See above](#the-leader-is-lost). The election itself takes under 0.6 s |
| The limits of 25 and 50 ms | `peak-a` came nearest: 30 to read, 51 to update and 70 for the plan | The bare round trip's p99 was 11 ms in that slot, and a read needs two. The floor was not run |
| 60,000 updates a second with no backlog on six servers | 40,000 in both runs. At 50,000 it carries 98%, with a p99 of 709 ms | It ends at 54,000, where admission refuses the rest. Tunnels are then 63 to 73% busy, a round trip between nodes takes 9.3 ms, and an update runs 1.5 times. Nodes use 2 to 2.6 cores of 8 |
| 120,000 on twelve | 40,000 in one slot of two. At 60,000 it carries 95%, with a p99 of 2.4 s | It ends at 63,000, and **we did not find what limits it.** There no core thread was over 73% busy, and no sampled tunnel over 64%. A commit takes 41 ms, an update runs 1.6 times, and a tenth of the reservations expire. More workstations, in place of faster ones, were not tried |
