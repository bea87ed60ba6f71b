# A late leader hands over

**This holds.** It adds one rule to [slow machines](slow-machines.md). The successor is [now judged by its last minute](../bugs/the-leadership-went-to-an-unfit-node.md).

## The problem

On separate servers the deck plan [starved at only 6,000 transactions a second](../measurements/where-the-time-goes.md) while the leader's host took 3 of its 8 cores. The leader stayed.
A node is named for a lack of CPU once its timers run 20 ms late, and this one's ran 0.1 to 4 ms late. But changes of the plan go one after another, and each passes the leader twice.

## The rule

Each node has a thread that sleeps for 10 ms at a time, and reports how late it wakes on average. A leader hands over once that has been more than three times its peers' median and 0.75 ms, for a second.
It chooses a voter among its four peers that is not late too, and keeps its workstations. A node that has handed over needs four times as much evidence the next time.

| instead of | why not |
|---|---|
| A lower margin for naming a node | A named node loses all its workstations, which fills the others |
| The lag of the core's timer | That grows with the leader's own work, so the leadership would go round. It [did once](../measurements/slow-gateways-and-large-clusters.md#why-leadership-moved) |
| The kernel's count of stolen time | It misses quotas, stopped processes and other systems than Linux |
| The peers' lower median, so that two robbed peers of four do not hide it | In a large cluster half of the peers may be idle, and `ChoiceOfGatewayTest` saw a hand-over for that |

## On real processes

Five nodes and 60 workstations of `drift`, with 30% updates of which 60% read the plan, and uneven delays. The leader is stopped for a third of the time, in bursts of 1 to 15 ms.
Three alternating runs on a 32-core virtual machine, with the lower median. Each cell is the p99 in ms before the fault, and from 5 s after its start. Every answer was right.

    ./keelson bench --workload drift --workstations 60 --update-share 0.3 --plan-share 0.6 --nodes 5 --jitter --objects 200000 \
      --object-bytes 64 --max-reads 400 --catalogue-share 0 --seconds 27 --slow-node leader --slowdown steal --down-seconds 18 --round-trip-ms 3 --serial

| | before the change | after |
|---|---|---|
| Serial, 3 ms: the plan | 172 to 1,180; 139 to 442; 180 to 442 | 295 to 172; 123 to 180; 164 to 139 |
| updates | 131 to 360; 111 to 246; 111 to 197 | 156 to 156; 102 to 164; 111 to 188 |
| reads | 102 to 393; 94 to 213; 94 to 164 | 131 to 131; 78 to 139; 86 to 164 |
| Four lanes, 5 ms: the plan | 156 to 852; 98 to 360; 107 to 377 | 164 to 123; 139 to 172; 102 to 156 |
| updates | 188 to 213; 139 to 213; 164 to 188 | 197 to 188; 156 to 172; 164 to 180 |

All p99s now stay within twice the healthy ones. The reads' come closest, since the robbed node keeps some workstations.

The hand-over itself costs the plan's writers a move. At a round trip of 5 ms, where their queue drains slowly, the worst simulated wait was 0.8 s.
The rule waits for `upgrade finish`.

## On separate machines

Among 238 nodes the leader handed over four times in nine minutes, when it was 1.3 to 3.3 ms late. It then chose any voter that was not known to be late. One was just as robbed, and the plan fell to 32 changes a second.
So it now needs a voter that it has measured. **Above twelve nodes its peers are gateways, which do not vote, so a late leader seldom hands over there.**
