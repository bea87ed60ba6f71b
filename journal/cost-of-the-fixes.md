# What the fixes of 0.6.0 cost

0.5.0 and `612cd9c7` ran alternately, three times each, on a virtual machine of 32 AMD EPYC vCPUs that ran nothing else but shared its host. There were three replicas with fsync, and no TLS. Nothing was tuned, and no run is left out.

    k="--workstations 1000 --server-heap-mb 8192 --warm-up-seconds 20 --seconds 10 --seed 101"
    ./keelson bench --workload peak-a --rate 28000 $k
    ./keelson bench --workload peak-b --rate 14000 $k

| figure, round by round | 0.5.0 | `612cd9c7` |
|---|---|---|
| `peak-a`: transactions per server core-second | 9,454; 11,808; 9,350 | 8,795; 11,339; 11,215 |
| Requests per transaction | 1.05 in each | 1.22 in each |
| p99 of reads, ms | 13.6; 7.6; 32.4 | 19.7; 8.3; 8.3 |
| p99 of updates, ms | 21.9; 13.1; 62.7 | 33.5; 13.3; 13.3 |
| Runs within the limits | 1 | 2 |
| `peak-b`: transactions per server core-second | 3,757; 4,093; 2,926 | 3,646; 4,075; 3,779 |
| p99 of updates, ms | 24.1; 17.7; 729 | 21.8; 22.5; 18.3 |
| Runs within the limits | 1 | 3 |
| Seconds that the vCPUs waited for the host | 19; 5; 59 | 61; 12; 3 |

The host's noise is larger than any difference in CPU or waits, so the better third round is no gain. In the second, which was the quietest for both, `peak-a` did 4% less per core and `peak-b` the same.

One cost is certain. `peak-a` sends a sixth more requests, most likely since [a `read`'s rerun needs an answer of its own](a-cut-off-rerun-committed.md). No fix was measured alone.
