# A workstation's CPU in `drift`

On [separate machines](where-the-time-goes.md) the workstations used eight times the servers' CPU, and the slowest of them set the tail. So one process of 100 workstations was sampled for 12 s, before the changes to eviction, with TLS and one node, on four cores of a busy machine.

    ./keelson bench --workload drift --workstations 100 --tls --nodes 1 --server-cores 0 --processes 1 --warm-up-seconds 30

| | % of the process |
|---|---|
| Transactions' threads | 48 |
| Of that, bringing pages from memory (`Packed.readAhead`) | 8 |
| Of that, the benchmark's own checks | over 8 |
| The threads that read answers | 18 |
| The compiler | 23 |
| The collector | 6 |

No other line of the library had 4%. I had meant to let a waiting caller read its own answer, and dropped that: waking and parking are about 5%.
The cost is a hundred caches that share a core's memory, which no real workstation has. One at 13 transactions a second uses 2% of a core. Nothing was changed.
