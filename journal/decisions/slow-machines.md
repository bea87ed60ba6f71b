# Slow machines

## Problem

With 30 ms of delay on the leader, updates waited up to 13 s at the peak, nothing moved the leader, and `status` said healthy. Timeouts find only the dead.
[design.md](../../docs/design.md#slow-machines) has the scheme, and [performance.md](../measurements/figures-before-0.5.0.md#faults) the latest figures.

## Choices

These were reasoned, not built side by side.

| question | chosen | instead of | why |
|---|---|---|---|
| Who judges | Each node, against four peers | The leader, from everyone's reports | A slow leader would judge itself by its own late clock, and its work would grow with the cluster. A node that is too slow to judge is silent, which the leader does see |
| Against what | The peers' upper median, now | Fixed limits, or the node's own past | Both convict every node when the whole cluster is slow. The past also misses a node that starts slow |
| What is measured | Pulses, and samples of real log writes | The latency of syncs and commits | Those mix in the leader's and the replicas' speed, and vanish once the workstations have left |
| Round trips | The quickest of twelve | A mean, a p99 or, at first, the lower quartile | Delay raises the floor. Scheduling noise raises only the tail |
| Where verdicts live | Soft state, repeated by the leader | The log | A node whose disk hangs must still be heard, and nothing stored changes |
| Handing over | Step down, then invite | Raft's usual way, which resumes if the successor fails | A sequencer is built from the applied ledger, so it cannot resume in a term that has unapplied entries (I2). A failed invitation costs an ordinary election |

An invited election has no pre-vote, so it can be won only by a majority of voters that count, never by re-forming ([I9](../measurements/rejoining-model.md)). `HandoverTest` holds each rule.
A node sends at most 40 pulses a second. At the peak it makes some 8,000 socket writes a second in all.

## What the runs showed

| run | seen | cause | change |
|---|---|---|---|
| Reading the code | A voter 30 ms late stayed in quorum reads for good | The retry after 20 ms was put off by each round that finished, and rounds overlap | A round is hedged by its own age |
| 5 servers of 2 cores | Five verdicts of `cpu` on sound nodes, while loading or just after a start | The compilers' threads took the cores, and only the main thread's use was looked at | The whole process's use counts as being busy |
| The same, and 12 servers | Verdicts of `loss` at 0.8 to 1.1% with no fault. Two moved the leader | See the next row | A median of five samples, and a margin of 1.2%. An injected 2% read 1.5 to 4.2% |
| One machine, load 87 on 32 cores | Three verdicts of `loss` at 1.8 to 3.5%, on loopback | Tail-loss probes to receivers that were late. Of the machine's 102,878 resends, 100,962 were reported as duplicates | Resends are discounted by that share |
| Torture | A pause of 1.8 s when the leader froze just after another node's disk had hung | By reading: the node that was still an outlier sent workstations back to the frozen one | A client does not follow to the gateway that it has just lost, and a node stops sending them away when its symptom goes |
| 12 servers | A node with a tenth of its CPU cost waits of 4 s, although it was named in 0.9 s | It sent a few workstations away at each tick, and had a tenth of the ticks | They go by the clock |
| 12 servers | Gateways dropped 22,772 sessions in the run, and four nodes were convicted just after all restarted | By reading: cold gateways took the slow start for being cut off | For its first 10 s a gateway leaves that to the workstations, and a busy node under 30 s old needs 5 s of evidence |

On that overloaded machine, after the change, loading a ship drew no verdict of `loss` and one of `cpu`, for 3 s. Before it, 40 s of `peak-a` on five nodes and 40 s of saturated `peak-b` on three had no verdict and no election, with a second's read p99 of up to 294 ms.

## The table on separate machines

One run of `peak-a` at 40,000 a second with TLS: 3,000 workstations in 24 processes on 12 virtual machines, and 12 servers of 4 cores, built between `8eacc48` and `ef1e1c1`.
Every answer was right, and nothing was lost, refused or left in doubt. The limits did not hold between the faults, so "usual" is a second's read p99 of
up to 40 ms and update p99 of up to 130. Faults lasted 4 to 6 s. Each cell gives the worst wait of any transaction, then the whole seconds until both were usual again.

| fault | leader | voter | another node | target |
|---|---|---|---|---|
| 30 ms of delay | 3.0 s, 5 | 1.2 s, 2 | 1.6 s, 3 | 1.5 s, 3: **missed** but for the voter |
| 2% loss | 0.34 s, 1 | 0.43 s, 2 | 0.44 s, 2 | Met |
| A tenth of the CPU (stopped for 90 ms in every 100) | 3.9 s, 9 | 3.7 s, 4 | 4.5 s, 7 | **Missed** |
| Fsyncs of 100 ms | 0.62 s, 0 | 0.17 s, 0 | 0.11 s, 0 | Met |
| A hung fsync | 0.26 s, 0 | 0.16 s, 0 | 0.18 s, 0 | Met |
| A freeze | 0.95 s, 2 | 0.66 s, 1 | 1.6 s, 1 | 0.7 s, 2: the wait **missed** but for the voter |
| Power loss, in silence | 1.1 s, 1 | | | The same: the wait **missed** |
| An orderly restart | 1.05 s, 9 | 0.39 s, 0 | 0.36 s, 0 | The limits in 95% of the seconds: **not shown** |
| Killed, and rebuilt on an empty disk | | | 0.31 s, 1 | The same |

Each slow node was named within 1.0 s for delay and CPU, 1.3 s for loss and 1.9 s for its disk. When all nodes were killed and started again, the worst wait was 16 s and reads were usual after 16 s, against a
target of 10. Updates were not usual when the run ended 30 s later. `drift`, a backup under load, and two silent nodes of five were not run at this size.

## Where the time went

The runs on separate machines missed for delay, CPU, a freeze, and restarts of all nodes or all workstations. No such machines could be had afterwards, so two smaller rigs traced the misses.

- **Simulated:** 12 nodes, round trips of 2.2 to 3 ms, 96 engineers at 13 transactions a second, and 24 planners at 50 in all. Arrivals do not wait for answers. It has no handshakes and no CPU cost.
  It was a scratch model; `PeakUnderFaultsTest` keeps its three main cases.
- **Real:** nodes with TLS in network namespaces, joined by a delay line with a round trip of about 3 ms. Other work kept the 18 cores at a load of 60 to 95.
  At 50 changes a second the deck plan was in a backlog before any fault, so the runs below have 10.

| miss | the time went on | designs, with the worst wait or the cost | chosen |
|---|---|---|---|
| Delay, CPU | 0.7 to 1.0 s until the verdict. The plan's queue grows all that time, and then has to drain | Stricter figures that need less evidence (`d53bafe5`): real verdicts in 0.6 to 0.75 s. With a simulated slow leader, 1.28 to 1.35 s became 0.92 to 1.03 | Yes |
| | | Reservations of 5 ms for an outlier's workstations (`8239ec36`): the mean of nine simulated runs went from 775 to 650 ms | No. It would starve long bodies at a node that keeps its workstations |
| A freeze | 375 to 500 ms of silence, and only then a handshake of 0.1 to 0.3 s | A standby connection (`8edd8650`): with a simulated frozen follower, 0.51 to 0.55 s became 0.39 to 0.44. A pause of all nodes for 0.6 s opened 7 to 9 sessions instead of 112 to 119 | Yes |
| | | An election timeout of 200 ms (`505f301f`): the mean of six runs with a frozen leader went from 591 to 558 ms | No. One resent segment would start an election |
| All nodes restart | 3.7 to 4.0 s until a node listened: 0.5 s each for the command line, the settings and the codecs, 1 s for TLS, and the rest for the log | Loading those side by side (`6db3846d`, `fa6df43b`): 1.7 to 3.5 s in alternating runs, with the new compiler options too | Yes |
| | | The JVM's ahead-of-time cache, which needs no code: 3% and 12% sooner in two pairs of runs | No. It needs a training run for each JVM and build |
| All workstations restart | Their own CPU, and the benchmark's heap, which held the old caches too | Skimming the file (`fbcdb6ab`): loading 31 MB from a file of 57 took 37 ms instead of about 80. Then no key derivation and no flush, and a larger heap (`72b1daa7`): 40 workstations waited 5.0 s instead of 8.4, which was under a profiler | Yes |
| | | Starting before the pages are checked (`f5a64e7d`): 6.3 s, in one run | No |

At first a standby that answered took the client at once. After a pause of all nodes half of the workstations then still moved, since both answers come together. The old gateway now has 40 ms more.

After all nodes had restarted, one was convicted against peers that had measured nothing yet, and in another run the leadership moved twice in 2 s. Peers now count once they have figures, and their own stalls lengthen the evidence.
A young, busy leader with 30 ms of delay was not named at all in 5 s, so youth no longer excuses the network.

Single real runs with the chosen designs. Each cell gives the worst wait, then the whole seconds until each p99 was under twice that of the run's median second. The `drift` run is of `8edd8650`, and the other of `210380ba`. Every answer was right.

| fault | `drift`, 800 a second, 5 nodes and 5 replicas | `peak-a`, 1,000 a second, 7 nodes |
|---|---|---|
| The leader is 30 ms late | 0.66 s, 2 | 0.46 s, 1 |
| A tenth of the CPU | 0.69 s, 2, for a voter | 1.1 s, 2, for the leader |
| The leader loses power, or freezes | 0.59 s, 1 | 0.56 s, 2 |
| The leader and a voter freeze | 1.1 s, 2 | |
| An orderly restart of the leader | | 0.11 s, 1 |
| A rebuild | | 0.34 s, 1 |
| A backup | 0.12 s, 0 | |
| Half of the workstations are cut off for 11 s | 3 s from their return | |
| All nodes are killed | | 12.6 s, and about 16: **missed**. The last JVM listened after 7.1 s |

## What is left

- None of these changes has been measured at 40,000 a second.
- Most of the longest waits are not the slow node's own, but those of the deck plan's queue. It drains at the rate by which its chain of changes exceeds 50 a second.
- Only the paths between nodes are judged. A gateway whose path to its workstations alone is slow is not left until it falls silent.
- A node that is the busiest of a busy cluster is never convicted for CPU, even if its processor is slow.
- By reading: after all nodes restart, up to 30 s of the log is applied only once there is a leader, by cold code. A node does not store how far the log was committed.
- With three replicas, two silent nodes can leave a shard without a majority. Its writes then wait for one of them.
