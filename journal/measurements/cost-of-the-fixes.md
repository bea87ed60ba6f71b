# What the fixes of 0.6.0 cost

0.5.0 and `cc1c8f8f` ran alternately, three times each, on a virtual machine of 32 AMD EPYC vCPUs that ran nothing else but shared its host. There were three replicas with fsync, and no TLS. Nothing was tuned, and no run is left out.
The two fixes after that commit change `promote` and merges, which these workloads do not use.

    k="--workstations 1000 --server-heap-mb 8192 --warm-up-seconds 20 --seconds 10 --seed 101"
    ./keelson bench --workload peak-a --rate 28000 $k
    ./keelson bench --workload peak-b --rate 14000 $k

| figure, round by round | 0.5.0 | `cc1c8f8f` |
|---|---|---|
| `peak-a`: transactions per server core-second | 10,068; 10,670; 10,464 | 10,619; 10,228; 7,653 |
| Requests per transaction | 1.05 in each | 1.22 in each |
| A workstation's CPU per transaction, µs | 613; 615; 611 | 638; 622; 700 |
| p99 of reads, ms | 9.6; 11.8; 10.6 | 7.6; 8.7; 218 |
| p99 of updates, ms | 16.5; 19.5; 17.8 | 13.3; 14.5; 231 |
| Runs within the limits | 1 | 2 |
| `peak-b`: transactions per server core-second | 2,789; 4,131; 3,670 | 4,158; 4,113; 4,137 |
| p99 of updates, ms | 1,294; 26.2; 22.1 | 18.1; 21.4; 20.7 |
| Runs within the limits | 1 | 3 |
| Seconds that the vCPUs waited for the host | 63; 15; 42 | 21; 10; 59 |

The host's noise is larger than any difference in the servers' CPU or in waits. Each side's worst run came in its noisiest round, so the better figures are no gain.
In the second round, which was the quietest for both, `peak-a` did 4% less per core and `peak-b` the same.

One cost is certain. `peak-a` sends a sixth more requests, most likely since [a `read`'s rerun needs an answer of its own](../bugs/a-cut-off-rerun-committed.md). Its workstations used 1 to 15% more CPU. No fix was measured alone.

## An earlier measurement

The same commands, with the first fixes, gave the same 4% in their quietest round.

| figure, round by round | 0.5.0 | `612cd9c7` |
|---|---|---|
| `peak-a`: transactions per server core-second | 9,454; 11,808; 9,350 | 8,795; 11,339; 11,215 |
| p99 of reads, ms | 13.6; 7.6; 32.4 | 19.7; 8.3; 8.3 |
| p99 of updates, ms | 21.9; 13.1; 62.7 | 33.5; 13.3; 13.3 |
| `peak-b`: transactions per server core-second | 3,757; 4,093; 2,926 | 3,646; 4,075; 3,779 |
| p99 of updates, ms | 24.1; 17.7; 729 | 21.8; 22.5; 18.3 |
| Seconds that the vCPUs waited for the host | 19; 5; 59 | 61; 12; 3 |
