# The torture run: what it found

All figures are from one 32-core machine that other work kept at a load average of 30 to 110. Pauses and
rates are therefore worse and noisier than on a quiet one.

## Runs

| commit | nodes, replicas | seed | transactions | faults | longest pause, ms | violations |
|---|---|---|---|---|---|---|
| 16510f6 | 3, 3 | 5 | 1,075,746 | 68 | 1,353 | 0 |
| 16510f6 | 7, 3 | 6 | 795,334 | 80 | 964 | 0 |
| ba9f9ed, before a rebase | 5, 5 | 7 | 2,088,997 | 102 | 1,177 | 0 |
| the same with 5812063's changes | 3, 3 | 8 | 1,443,787 | 91 | 3,419 | 0 |
| e73964a | 3, 3 | 10 | 943,938 | 62 | 1,117 | 0 |
| **these five** | | | **6,347,802** | **403** | | **0** |
| 5812063, before a rebase | 5, 3 | 9 | 92,654 | 16 | 1,742 | 4, see below |
| e73964a, on 500 MB file systems | 3, 3 | 11 | 78,036 | 20 | 911 | 0 |
| 36bac59 | 5, 3 | 9 | 435,159 | 34 | 877 | 0 |

In the five, 35% of the transactions were updates across shards, each of the 21 faults came 17 times or
more, and no lock outlasted its holder's silence by more than 7.2 s. No single commit has had the whole
5,000,000; only the runs at e73964a and later include the paced staging of a08f5b7.

No run found a wrong answer or a lost commit. What they found was about waiting.

## Pauses

The longest pauses in those five runs were:

| one node is | longest pause of any client |
|---|---|
| killed | 0.66 s |
| restarted, or killed and its disk lost | 1.03 s |
| frozen | 1.08 s |
| cut off from the others, or from one | 1.33 s |
| cut off one way | 1.88 s once, with three times more runnable threads than cores; otherwise 0.96 s |
| dropping its replies | 1.03 s |

Earlier runs had longer ones:

| seen | cause | change |
|---|---|---|
| 2.1 s with a frozen gateway | A client's patience stayed doubled for 10 s after its last move | 7fcfdc7: it returns after prompt answers, and starts at 0.75 s, not 1 s |
| 1.6 s with a leader that could send but not hear | It kept the followers loyal for 0.7 s before the election's own wait began | 16510f6: 0.4 s |
| 1.7 s with a gateway that had lost only the leader | It took the silence for an election, for 2 s | 16510f6: 1 s |
| 3.4 s, the whole fault, with only the way to a gateway cut | A watch's pushes counted as signs of life. Inferred from the code; nine such faults afterwards stayed under 0.92 s | e73964a |

One pause of 1.9 s with a deaf leader, at a load average near 110, was not explained. The aim of 0.7 s is met
when a node is killed, and missed when it falls silent. Meeting it would mean leaving a gateway after about
half a second, which ordinary stalls on this machine reached.

## Overload

The first measurement collapsed. Three nodes sharing one core carried 8,300 updates a second; offered three
times that they committed almost nothing after five seconds, and had not recovered 10 s after the load fell.
Each gateway admitted 3,072 commits, over a second's work between them. Clients and gateways took the delay
for a failure and dropped their sessions, and reopening and resolving used up the rest.

5812063, which [admission](../decisions/overload.md) has since replaced, made the gateway's limit fall while even its quickest commits are slow, and gave each client a window
that halves on a refusal. The quickest commit was the signal because commits that wait for a reservation or a dead
shard are slow without any overload.

| set-up | capacity | at three times | recovery |
|---|---|---|---|
| before; one core, 2 writes an update | 8,322 | 29% | not in 10 s |
| after; the same | 6,428 | 27% | not in 10 s |
| after; three cores, 16 writes an update | 9,587 | 79% | 4 s |
| the same at 36bac59 | 12,277 | 89% | 4 s |

On three cores every failure was an explicit refusal, no node left its 1 GiB heap, and the counters added up.
The old code was not run on three cores, so the table does not show how much of that is the change's doing.
**Three nodes on one shared core still collapse.** The change moved the onset from the capacity itself to three
times it, and cut the commits in doubt from about 80,000 to about 3,000. Nodes that get no CPU for 300 ms hold
elections and drop their sessions; a run on cores that other programs saturated fared as badly.

The first run's counters did not add up to the known commits. That audit took a forgotten outcome for an abort,
and the likely cause is that thousands of threads each registered a new incarnation when their client's lanes
were spent, which pushed old ones out of the sequencer's 50,000. This was not confirmed, but the threads now share
one registration. The audit now counts
forgotten outcomes; later runs had none and added up exactly.

## Other checks

- With all three replicas of one shard stopped among seven nodes, a client made 302 commits on another shard
  while its own calls to the dead one waited out their 5 s.
- 300 clients read 500 pages each, pinned a snapshot and froze. Sessions, connections and tracked pages were
  back at their base 12 s later, and the pins 24 s later.
- With file systems filled to the last byte, nodes refused writes, held their checkpoints back, and went on once
  there was room.

## Mistakes in the harness

- The run with four violations wiped one node while it drained another and killed that one for good. Both held
  shard 6, so two of its three disks were gone, which is outside the promise. The third replica lacked a write and
  waited, saying why, rather than serve. The test was wrong, but its first repair (36bac59) went too far: with
  three replicas it kept every disk fault apart from adding or draining a node, which is within the promise.
  They overlap again, and only the killing of the draining node is left out when no disk can be spared.
  Five minutes of just these faults on 5 nodes, under a light load, then had 55 faults, 9 such overlaps and no violation.
- The time between making the dataset and the first update counted as a pause, although the workstations had not
  started. 0bdc5ce leaves out commits that only create. Read again, it is as strict: no fault is dealt before every
  workstation has committed, and leaving a commit out after that can only lengthen a gap.
- Two outages of over 30 s came from keeping a killed node down until a backup returned, while another node had
  restarted. The backup was waiting for that very node.

## Why the checker is built this way

Whole lists, as in Elle, make a history grow with the square of its length. Here a value holds its list's length
and newest elements, and each run records what it extended before it commits, so the chain gives the same order
from a few bytes a read. Discarded runs join the graph as readers without a lower bound in time, which checks their
pictures with no second algorithm. Real time is one chain of nodes, so the edges stay linear in the runs.
