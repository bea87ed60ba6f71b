# Slower than 0.4.0 at ordinary load

**The problem.** [Medians were 12 to 40% longer](against-0.4.0-on-one-machine.md) than in 0.4.0, and some workloads did less per core.

**The result.** A follower's longer batches were the main cause, and are deleted. `storm` is now better than in 0.4.0, and `peak-a` and `aged` are level.
`drift` and `crowd` were still about a tenth worse in their one pair of runs each, which is as much as two runs of one build differ. So "better in every workload" is **not** shown.

## Method

Two runs of one build on one quiet virtual machine differ by a tenth, which hides most causes. So [a trial build](switches-within-a-run.diff) changes its switches every 0.4 to 3 s, in all processes at once and in shuffled order, and reports each setting by itself.
Machines had 32 AMD EPYC vCPUs, and runs 10 or 12 s of warm-up. Times are medians in ms. CPU is that of the servers' agent and log threads, in µs a transaction. Every run's answers were right.

    ./keelson bench --workstations 600 --rate 20000 --server-heap-mb 6144
    ./keelson bench --workload drift --workstations 400        # and crowd
    ./keelson bench --workload storm --workstations 500
    ./keelson bench --workload aged --workstations 40 --rate saturate --concurrency 16 --prefetch
    ./keelson bench --workload peak-b --workstations 600 --rate 12000 --nodes 6

## Each suspect, switched off alone

Each row is from one run, with the mechanism and then without it.

| switched off | workload | read | update | CPU | verdict |
|---|---|---|---|---|---|
| A follower's longer batches | `drift` | 3.03, 2.62 | 5.48, 4.72 | 256, 288 | [Deleted](stretched-batches.diff). An update crosses a follower four to six times |
| | `peak-a` | 2.45, 2.38 | 4.97, 4.76 | 89, 88 | It saved nothing at the peak, where CPU counts |
| Rounds of the log | `peak-a` | 2.33, 2.37 | 4.86, 4.57 | 92, 93 | Now only above 4,000 commits a second |
| | again | 2.38, 2.37 | 4.81, 4.45 | 86, 87 | |
| | `drift` | 2.82, 2.85 | 5.17, 5.08 | 315, 310 | |
| | `storm` | 1.43, 1.44 | 3.36, 3.33 | 242, 246 | |
| | `peak-b` | | 21.3, 21.7 | 377, 383 | Kept there for the leader's packets, which one machine does not show |
| Reserving a hot object first, by a threshold five times as high | `storm` | 1.43, 1.48 | 3.36, 3.53 | 242, 249 | No cause |
| Reserving after a body that fetches | `drift` | 2.82, 2.83 | 5.17, 5.12 | 315, 311 | Little. It is probably why updates take 1.15 attempts, against 1.07 |
| | `aged` | 40.9, 40.8 | 46.0, 43.3 | 4,117, 4,211 | Kept, since it [protects the plan](../decisions/busy-pages.md#why-the-plan-starved) |
| Pulling busy pages | `drift` | 2.88, 2.81 | 5.25, 5.31 | 292, 292 | No cause |
| A gateway's shared pages | `drift` | 2.88, 2.98 | 5.25, 5.39 | 292, 302 | No cause |
| Reruns in place of a round trip | `peak-a` | 2.38, 2.44 | 4.81, 4.86 | 86, 88 | No cause |

The first two rows include the warm-up, by a mistake in the trial, and so are rough. Other settings of that run without the longer batches had reads of up to 2.86 and updates of up to 5.15.

A leader now moves its sockets away at half a core only above 4,000 commits a second. No thread moved in `peak-a` on a quiet host after that, where [it had cost 14 µs](cpu-of-a-read.md#the-gain-cost-the-limit).
The sequencer and the links never left the main thread at these loads, so their wake-ups were no cause. The figure of 4,000 lies between the loads measured, 1,000 and 12,000, and was not tuned.

## Against 0.4.0 afterwards

One pair each, 0.4.0 first, with 10 to 18 s measured. The pair for `aged` is from before the change to rounds.

| workload | read | update | plan | per server core | the compilers' µs |
|---|---|---|---|---|---|
| `storm` | 1.93, 1.39 | 3.75, 3.32 | 4.18, 3.54 | 2,592, 2,970 | 51, 46 |
| `peak-a` | 2.43, 2.37 | 4.43, 4.57 | 6.78, 7.10 | 8,610, 8,231 | 9, 14 |
| `aged` | 42.2, 40.9 | 43.8, 46.0 | 7.46, 7.48 | 202, 208 | 585, 456 |
| `drift` | 2.55, 2.66 | 4.52, 4.97 | 5.58, 5.68 | 2,854, 2,622 | 32, 45 |
| `crowd` | 2.00, 2.08 | 3.46, 3.94 | 4.47, 4.89 | 3,621, 3,267 | 38, 46 |

The profiler ran in `peak-a`, `aged` and `drift`. Without it, on another machine, the new build did 8,746 in `peak-a`, and 3,154 in `drift` at 2.47 and 4.51.
Of `drift`'s 31 µs more, the compilers are 13 and the agents 6. `peak-b`, `spiral` and `silent` were not compared again.

## Tried, and not kept

| option | result |
|---|---|
| A follower sleeps until the leader's next message, so that the cluster keeps one beat | In `peak-a` reads took 2.07 for 2.33, at 2 µs more. Nothing in `drift`, and it needs a native call |
| The same with batches of 700 µs, and fsyncs 1.3 ms apart | 2.26 and 4.31 for 2.33 and 4.86, at 2 µs more |
| Batches of 280 µs | In `drift` 2.20 and 4.24 for 2.82 and 5.17, at 11% more CPU. Nobody notices that wait |
| A batch as soon as an fsync ends | Worse: 3.05 and 5.56 for 2.82 and 5.17 |
| Every entry proposed and fsynced at once | In `peak-a` updates took 4.05 for 4.86, at 3 µs more |
| Half the compiler's inlining | In `peak-a` the compilers took 7 µs for 13. But the agents took 2 to 13% more in three pairs, and they run for months |

**A wrong guess.** `drift` seemed to take a tenth more requests and bytes than in 0.4.0, and we blamed pulled pages. Those grow with the length of a run, and the two runs had differed in that. At equal lengths they are equal.
