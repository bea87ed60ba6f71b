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
