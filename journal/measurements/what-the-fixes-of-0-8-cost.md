# What the fixes of 0.8.0 cost

`d3f2e2e2` and `4214940a` ran alternately, three times each, on a calm virtual machine of 32 cores. Every run passed its checks.

    ./keelson bench --workload W --workstations 300 --warm-up-seconds 10 --seconds 12 --brief

| workload | figure | 0.7.0 | with the fixes |
|---|---|---|---|
| `peak-a --rate 12000` | Servers' cores | 2.00, 2.01, 1.92 | 1.72, 2.07, 2.01 |
| | Reads' p99 in ms | 7.1, 6.6, 7.3 | 7.0, 6.6, 6.1 |
| `peak-b --rate 6000` | Servers' cores | 1.96, 1.90, 1.75 | 1.76, 2.05, 1.77 |
| | Updates' p99 | 13.8, 15.7, 12.0 | 11.1, 12.4, 12.2 |
| `swarm --round-trip-ms 3 --jitter` | Updates' p99 | 67, 64, 63 | 68, 70, 66 |

The peaks show no cost. `swarm`'s p99 is about 3 ms longer, which may be [the shorter race](../bugs/a-quick-update-raced-32-times.md).
The runs are short, and well below the rates of the manual's figures. They cannot show what a long history's further spans cost, nor the race under heavy contention. `drift` and mirrors were not timed.

## With the work on speed, and the later fixes

`d3f2e2e2` and `a3c22d9d` ran alternately, three times each, with 300 workstations and 15 s each of warm-up and measurement. Every run passed its checks and held its limits. Times are p50/p99 in ms.

| workload | 0.7.0 | now |
|---|---|---|
| `peak-a --rate 12000`, reads | 1.8/5.4, 1.9/5.4, 1.8/6.2 | 1.9/6.2, 1.9/5.8, 2.2/7.0 |
| Its updates | 3.1/8.3, 3.3/8.5, 3.2/8.8 | 3.3/10.1, 3.2/9.2, 4.0/11.8 |
| `peak-b --rate 6000` | 4.0/11.1, 4.2/11.3, 4.5/11.9 | 6.1/16.9, 6.3/18.7, 6.6/20.7 |
| `drift --rate 6000`, reads | 2.3/7.2, 2.4/7.8, 2.9/9.5 | 2.3/7.1, 2.6/8.3, 2.7/9.3 |
| Its updates | 4.1/11.9, 4.2/13.1, 5.3/16.4 | 4.1/13.3, 4.8/15.6, 5.0/17.8 |

The last run of the new build had a starved host, so nothing follows from its column's third figures.
**`peak-b`'s updates take half as long again.** That is about the known price of [longer batches](../decisions/longer-batches-for-updates.md), but this timing cannot tell those from the fixes. `peak-a`'s updates have a p99 that is 1 to 2 ms longer.

We cut the servers' cores out of the output by mistake, so the cost in CPU was not measured. None of these workloads has a cache file, a session or an area, where most of the later fixes lie.
