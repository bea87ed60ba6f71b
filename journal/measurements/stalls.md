# Stalls

The mean was fine and the p99 was not: most seconds of a run held the limits, and a few missed them tenfold. We had blamed the machine.
Logging each turn of the loop and each fsync that took over 14 ms, beside the collectors' logs and the disk's counters at 4 Hz, gave four causes.
The counters `loop_slow_turns` and `wal_slow_syncs` remain from that. Figures are single runs on a 32-vCPU virtual machine.

| what we saw | cause | change | after |
|---|---|---|---|
| All three nodes' fsyncs took 20 to 100 ms, for a second or two | A compaction had ended and its inputs were deleted. The file system discarded 2 to 4 GB a second, and flushes queued behind that | The [store](../decisions/compaction.md) merges in small steps and overwrites old files | 0.1 slow fsyncs a second, from dozens in each burst |
| One node's turn took 20 to 25 ms, every 0.37 s, for ten seconds on end | That is how long `peak-b` takes to fill 8 MB. A generation's next array was memory that the guest had never touched | Another thread makes it (`81cf514`), and the heap never shrinks | 0.1 slow turns a second, from 2.2 |
| Young collections of 10 to 20 ms | What survives is log entries and unsettled batches, which were copied up to 15 times | They are promoted after one | 2.9 ms of pauses a second, from 5.7; the servers also had more cores |
| Read p99 of 12 ms at 18,000 a second | Three nodes were pinned to 4 cores, and their threads queued for them | None: the benchmark's default is 8, and CPU is counted as used, not as pinned | 6.6 ms on 7 cores |

A stall matters more than its length suggests. The deck plan's changes go one after another, so 50 ms without commits became 460 ms for its
writers while the loop was two thirds busy. See [overload.md](../decisions/overload.md) for the stalls that never ended.

Still unexplained: about one second in ten has a read p99 of 20 to 30 ms with nothing in any log of the servers or the workers. It comes and goes
with the host's other tenants. Young collections of up to 20 ms also remain while a heap is still growing.
