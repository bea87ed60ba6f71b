# A hiccup stays a hiccup

**This holds.** Where every node is a replica, commits wait for a busy log that is full, and are not staged beside it. One sync of a node's log takes all that has gathered.

## The problem

`peak-b` at 14,000 a second [held its limits in three runs of nine](../measurements/the-release-at-its-limits.md). A stall began within one second, in which hundreds of reservations expired, the compiler took three cores and gateways changed threads.
The guess was that a hiccup runs code that the compiler has never seen. Nobody had caused one on purpose, or read the deoptimizations.

## Making it happen

[`pauses.py`](../measurements/pauses.py) runs the benchmark and disturbs it every 5 s. It stops one process for 200 ms, or holds all logs' syncs for 200 ms, or adds 20 ms to every sync for a second.
[Throwaway switches](a-hiccup-stays-a-hiccup-switches.diff) on `0860b765` changed between the hiccups, in shuffled order.

    python3 pauses.py leader,slow -,w,s,n,r,f,1,wsnrq --workload peak-b --workstations 1000 --rate 14000 --server-heap-mb 8192 --warm-up-seconds 24

Six runs of 16 hiccups on an idle virtual machine of 32 cores, all with right answers. One had a starved host, whose processors waited 437 s. It refused 2,834 updates, and is left out below but for its first hiccup.
Figures are the updates' p99 in ms, for each second. The script's clock was ahead of the benchmark's, so the first figure begins some tenths of a second after the hiccup did, by the same amount within a run.

**The stall is a process's first hiccup.** Later ones of the same kind cost a tenth as much:

| a run's first hiccup | switch | p99 | staged commits | deoptimizations | the compilers' core-seconds |
|---|---|---|---|---|---|
| The leader stops | none | 1,311; 885; 111 | 8,331 | 249 | 2.7 |
| The leader stops | none | 1,016; 442; 16 | 6,627 | 227 | 2.2 |
| The leader stops | `1` | 377; 18 | 2,553 | 198 | 1.4 |
| All disks stop, on the starved host | `w` | 1,442; 983; 328 | 11,626 | 284 | 2.4 |
| All disks stop | `1` | 426; 15 | 2,429 | 209 | 1.4 |
| All disks stop | `s` | **156; 16** | 0 | 88 | 1.1 |
| and that run's second, the first to stage | `w` | 623; 16 | 6,193 | 253 | 2.0 |

So the guess was right, and the code has a name. Three nodes put every small commit's writes [in the log](writes-in-the-log.md). With over 1 MB uncommitted, which is 25 ms of this load, the leader sent them back to be staged.
The nodes had not staged a small commit for as long as they had been compiled. So the busiest methods of gateway, sequencer and replicas were thrown away together, just when each commit needed two syncs in place of one.

## Each switch by itself

Without the first hiccups. A cell has the first second of each run, and the next second where that was over 50 ms.

| switch | the leader stops | all disks stop | syncs take 20 ms more |
|---|---|---|---|
| None | 90 | 106, 164 | 819 then 115, 852 then 111, 885 then 213 |
| `w`: a sync takes up to 16 MB, and not 512 KB | 98, 78, 74 | 59 | 557, 508, 557 |
| `s`: nothing is staged | 139, 90, 19 | 98 | 590, 590, 590 |
| `r`: reservations last at least 120 ms | 90, 82, 90 | 98, 197 | 983 then 328, 918 then 295, 885 then 262 |
| `n`: compilers and the store's threads run at a low priority | 43, 86, 246 | 188, 115 | 918 then 279, 1,016 then 459, 918 then 279 |
| `f`: no agent gets a further thread | 41, 377, 90 | 147, 45 | 1,049 then 557, 950 then 311, 918 then 238 |
| `1`: each client runs one update at a time | 53, 22 | 61 | 819 then 164, 819 then 254, 754 then 59 |
| `w`, `s`, `n` and `r`, and threads spread after one sample | 17, 16, 43 | 17, 12 | 205, 246, 262 |

A follower's pause gave 12 to 94 ms with any switch.

- **The log's batches were a second amplifier.** A node logs 38 MB a second. With 512 KB a sync it fell behind once a sync took 13 ms, however much bandwidth the disk had. That is why the syncs "filled" whole seconds beside a merge.
- **Expired reservations are a symptom.** `r` cut them from 400 to 70 after a pause, and shortened nothing.
- **So are the changes of thread.** Forbidding them made it worse.
- **The compiler's cores are no harm in themselves.** Lowering their priority changed nothing. The harm is the interpreted code that waits for them.
- **`1` helps after a pause,** since a workstation's queued updates doom one another. It was not kept: where a commit takes 30 ms, one lane cannot carry 13 updates a second without a queue.

## What was built

- **The leader's bound only guards memory,** at 12 MB. Each gateway already kept what it has in the log to 100 ms of what has lately passed, which is the rule for staged writes too.
- **A commit waits at its gateway while that is full.** The trial simply sent it, but on a narrow link heartbeats would then queue behind megabytes.
- **Staging begins once the log has been full for a second,** or at once if the gateway has lately sent it under 1 MB a second. The leader's links are then the likely limit, and staging spreads the values over all links. With more nodes than replicas nothing changes: staging is the usual way there.
- **A batch of the log is up to half a segment,** which is 8 MB, or less on a small disk.

`HiccupTest.commitsWaitForALogThatHasPaused` and `WriteAheadLogTest.whatGathersDuringASlowSyncTakesOnlyOneMore` fail without these.

## With all changes

Two runs on a calm host, which also had [longer batches](longer-batches-for-updates.md), still without their rule for slow commits. The first figure is now that of the second in which the hiccup began. Nothing was staged or refused, and every answer was right.

| hiccup | updates' p99, for each second | the plan's longest change | deoptimizations |
|---|---|---|---|
| The leader stops, as a run's first | 721; 590; 35 | 950; 950; 90 | 121 |
| The leader stops | 377; 111; 26 | 655; 344; 20 | 35 |
| All disks stop, as a run's first | 393; 147; 29 | 590; 311; 59 | 72 |
| A follower stops | 492; 246; 70, and 360; 39; 32 | 492; 492; 127, and 426; 147; 49 | 31 and 11 |
| A quarter of the workstations stop | 246; 39, and 238; 25 | 119; 28, and 279; 18 | 4 and 7 |
| Syncs take 20 ms more for a second | 221; 279; 30 | 721; 754; 28 | 10 |

**"Normal within 1 s" is not shown.** A pause of a node spoils two of these seconds, and once a third. That is between a few tenths of a second and two, and the script cannot tell more.
What stands in the way is the backlog itself. The load generator needs about 11 of its 24 cores, so it carries twice the load at best, and queued updates doom one another, so 200 ms take several times as long to work off.
A first hiccup also still deoptimizes 70 to 120 times, in place of 230 to 280.

## Wrong guesses

- We first blamed the load generator. On a small, busy machine its run queue held the plan's writers back, and every run looked like an overload. Only the idle machine showed the first hiccup apart from the others.
- A client dials a second gateway after 175 to 300 ms of silence, and half of a paused node's clients did. On six servers with TLS [no pause was amplified](../measurements/the-peak-for-minutes.md), so it stays.
- **Our first rule waited for any full log.** A leader whose link alone was narrow then failed calls or lost an election on 9 seeds of 20, where none had. Another developer found that by trying other seeds. A shorter patience made it 16. With the rule on 1 MB it is none again. We did not trace how the waiting commits did that harm, and a narrow link that carries several MB a second was tried only with all links alike.
