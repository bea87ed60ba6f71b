# Slow machines

## Problem

With 30 ms of delay on the leader, updates waited up to 13 s at the peak, nothing moved the leader, and `status` said healthy. Timeouts find only the dead.
[design.md](../docs/design.md#slow-machines) has the scheme, and [performance.md](../docs/performance.md#faults) the latest figures.

## Choices

These were reasoned, not built side by side.

| question | chosen | instead of | why |
|---|---|---|---|
| Who judges | Each node, against four peers | The leader, from everyone's reports | A slow leader would judge itself by its own late clock, and its work would grow with the cluster. A node that is too slow to judge is silent, which the leader does see |
| Against what | The peers' upper median, now | Fixed limits, or the node's own past | Both convict every node when the whole cluster is slow. The past also misses a node that starts slow |
| What is measured | Pulses, and samples of real log writes | The latency of syncs and commits | Those mix in the leader's and the replicas' speed, and vanish once the workstations have left |
| Round trips | The lower quartile | A mean or a p99 | Delay raises the floor. Scheduling noise raises only the tail |
| Where verdicts live | Soft state, repeated by the leader | The log | A node whose disk hangs must still be heard, and nothing stored changes |
| Handing over | Step down, then invite | Raft's usual way, which resumes if the successor fails | A sequencer is built from the applied ledger, so it cannot resume in a term that has unapplied entries (I2). A failed invitation costs an ordinary election |

An invited election has no pre-vote, so it can be won only by a majority of voters that count, never by re-forming ([I9](rejoining-model.md)). `HandoverTest` holds each rule.
A node sends at most 40 pulses a second. At the peak it makes some 8,000 socket writes a second in all.

The election timeout stayed at 300 to 450 ms. Workstations notice a dead gateway in parallel and no sooner, so a shorter one would only add false elections.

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

## What is left

- Most of the longest waits are not the slow node's own. Its workstations hold turns on the deck plan, whose queue then takes seconds to drain.
- Only the paths between nodes are judged. A gateway whose path to its workstations alone is slow is not left until it falls silent.
- A node that is the busiest of a busy cluster is never convicted for CPU, even if its processor is slow.
- After all nodes restart, the last JVM listened at 4 s and a leader was elected at 5.5 s. The rest is cold code working off the arrivals.
