# The leader moves workstations off a slow gateway

**This holds in part.** [A move now has a price](a-move-has-a-price.md), which replaced its thresholds, its closures and the leader's share.

## Problem

On six separate servers, one whose host took a third of its CPU left its workstations up to 18 s behind. A busy node was never judged slow, and homes followed writes alone. [The simulation showed the same](../measurements/slow-gateways-and-large-clusters.md).

## The rule

Each gateway measures what a read waits there: for the thread, for admission, and for its read index. Nodes report the mean to the leader twice a second, with the load that they already reported.

- A node is slow if three reports in a row pass 1.5 times the median, plus 1 ms. The cause does not matter, so a node that only has too many workstations is treated alike.
- After each such report, the leader names a destination for a quarter of its sessions. Active workstations go, and the writers of hot objects go last.
- The node gets no referrals until one report is within 0.25 ms of the median. If it has no readers, its thread's lag is compared instead. A leader takes the hot writers again as soon as it is not late.
- Under about 4,000 commits a second, the leader takes some of those that leave: up to two thirds of what others take.
- No node takes more than it would if a fifth of the nodes were lost, and none that is late itself takes any.
- A node with 1.5 times the mean number of sessions gets no referrals either.
- Nobody is moved while the median is over 100 ms, for 3 s after any node has limited updates, with under eight sessions a node, or in the first 30 s of the leader's process.

A workstation keeps its cache, which is checked as after any move. Clients of 0.6.0 follow too, since they are sent the `Leave` that they know.

`Judge` changed with it. A node that is late while it gets under 85% of its CPU is robbed, whatever its peers use, and a leader then hands over after 1.5 s.
A leader that is late and does get that much is full of its own work. No symptom but a stuck disk convicts it, since its successor would be as full.

## Figures

Simulated, with [this rig](../measurements/gateway-rig.diff): six nodes and 300 workstations, and the busiest follower stopped for a third of the time. Each cell is the reads' p99 in ms, in that second. Each row is one run. Only the third has all of the rule: the others predate its guards against crowding and overload, and took two reports.

| gateways' load | build | before | 2nd second | 4th | 6th | 7th |
|---|---|---|---|---|---|---|
| Three quarters of capacity, round trips of 3 ms | Before | 48 | 1,092 | 2,315 | 3,598 | 4,186 |
| | After | 48 | 886 | 503 | 63 | 61 |
| The same, with all of the rule | After | 53 | 1,040 | 1,437 | 61 | 72 |
| Two thirds, another seed | After | 36 | 1,141 | 908 | 43 | 44 |
| A quarter, round trips of 0.2 ms | With referrals in place of `Leave` | 3.1 | 12 | 4.8 | 3.5 | 3.4 |

The worst wait of the second and third rows was 2.9 s. Real nodes on one machine never fell behind, even before. On robbed separate servers [moves cut the p99](../measurements/where-the-time-goes.md#against-060-at-the-same-time) by 10 to 70%.

## Closures stranded nodes that had recovered

At first a slow node was closed for 16 s, and for twice as long after each relapse. But hosts rob one server after another. [On six real ones](../measurements/where-the-time-goes.md#six-servers-19-million-objects) two stayed closed, one of them the quickest of all, while three others filled their networks.

The same rig shows it, with [theft that wanders](../measurements/wandering-theft.diff): two followers lose a third of their time, and others every 15 s, for 90 s. Five gateways are at 62% of their capacity. In the steady case one follower is robbed for good, and the first 5 s are left out.
Each cell has the reads' p50/p99 in ms, for two seeds. Healthy, they are 15/35.

    java -Dtrial=true … dev.keelson.simulation.world.Go fault=wander robbed=2 secs=90 rate=5000 gw=330 oneway=1500 settle=28 warm=5 step=5 burst=15 seed=1    # or fault=steal secs=45 from=5

| rule | wandering | the plan's p99 there | steady |
|---|---|---|---|
| No moves | 27/9,047, 22/21,045 | 290, 294 | |
| Closures of 16 to 256 s | 51/19,373, 44/12,146 | 351, 359 | 17/52, 17/53 |
| For 16 s, open only after three reports at or under the median | 24/2,683, 25/2,081 | 321, 319 | 17/94 |
| The same, after one such report | 23/1,179, 23/1,365 | 284, 375 | 17/94, 17/55 |
| **Closed until one such report, with no timer** | 23/1,340, 23/1,120 | 325, 301 | 17/40, 17/42 |
| **That, and the leader stands in for two thirds of a share** | 19/980, 19/917 | 362, 289 | 16/34, 15/34 |
| The third row, and the leader stands in for a whole share | 19/856, 19/1,022 | 870, 1,019 | |
| The third row, and the leader always serves a whole share | 18/835, 19/809 | 278, 1,202 | |

So under wandering theft the old rule was no better than no moves, and its median was twice as long. The rows in bold are the product's two steps. [The others](ways-to-reopen-a-gateway.diff) were switches.
At first a report had to be at or under the median. Among three nodes a sound one then never reopened, as `ChoiceOfGatewayTest` found. A margin of 0.25 ms cured that, and gave 19/1,081 and 19/887 under wandering theft, and the same steady figures. With 1 ms those were 15/40 and 15/37.
Any timer reopens a node that is still robbed, which the steady case pays for.

**The leader's idle network stays idle while all is well.** With a whole share the hot writers wait behind its workstations. At 10,000 a second, which overloads all gateways, the plan got 10 changes a second with the leader serving, and 50 without.
Under heavy writes it does not stand in either. That guard is by reasoning: in `peak-b` its network is over 70% busy without workstations.

## What failed

| tried | result |
|---|---|
| Urgent referrals in place of `Leave` | Three workstations a second left, and the p99 was still 3,340 in the 6th second. A referral waits for a moment with no call in flight, and a slow gateway's clients keep pinging it. Our first guess was that admission hid the delay. Counting that wait changed nothing there |
| No limit on what a node takes | The backlog went along with the workstations, so their new nodes were judged slow in turn. The last open one had 154 sessions of 316, and the cluster carried two thirds of the load |
| A first closure of 4 s | The node was refilled, and the p99 was 239 again in the 10th second |
| Moving idle workstations too, and in any overload | Two scripts of `StarvedNodesTest` failed. Nodes that are seconds behind have no time for handshakes |
| Closing nodes to evacuations too, with no limit on referrals | On six separate servers, of which hosts robbed three, the one quiet node got 1,817 sessions of 3,000, and `crowd` carried 28,000 of 40,000. By reading, referrals and evacuations had only that node left. Both are changed, and **that run was not repeated** |
| Moving workstations in an overload of updates | `SixServersTest` failed once other changes had shifted its schedule: 2 s after the overload the p99 was 2,273 ms, against 43 with no moves. The fullest node lost three quarters of its workstations, and backlogs were left that are otherwise refused. It still failed when moves stopped only once most nodes limited updates, since the first came before that. Stopping at any node, with three reports of evidence for two, passes |
| Judging from the start | After a restart of three real nodes on overloaded cores, 644 of 1,000 workstations were moved among cold nodes |
| [A leader that hands over when 5 ms late](a-leader-that-is-a-little-late.diff), not 20 | Worse than staying: reads' p99 went from 41 to 85 to 100. The old leader is avoided and the new one spared, which leaves four gateways of six. Staying was within twice the healthy p99 for reads and updates. The plan's was 117 to 183, against 76 to 83 |

**Not built:** a race in the client, which pings two gateways side by side. A study's prototype cured the same case. But it needs a new client, each workstation decides alone, and [extra dials make overloaded nodes collapse](../bugs/a-stall-taken-for-a-queue.md).

## What is left

- **Near the network's limit, workstations go back and forth.** With `drift` on [six real servers](../measurements/where-the-time-goes.md#alternately-with-060) there were 150 moves a second, against 5 without the rule and up to 19 with timed closures. The rig's caches are tiny, so a move costs nothing there. A real one checks about 2,000 pages.
  So the gain of reopening at once is **shown only in the simulation.** Next, give the rig real caches, and try a least closure of a few seconds, or smaller steps.
  [On quiet hosts](../measurements/the-release-on-separate-machines.md#drift-on-six-servers) there are only 7 to 14 moves a second. They still go back and forth beside a robbed server, and [after a leader's loss](../measurements/the-release-on-separate-machines.md#the-leader-is-lost).
- A node that is so short of CPU that it limits updates stops all moves, its own too. Under heavy writes only `Judge` then helps.
- **Beside a somewhat slower peer, a robbed node may keep its workstations.** Among three nodes, two that are slow make the median. Among six, the others were already at their limit. In `ChoiceOfGatewayTest` a peer whose thread waits 320 µs a step was enough, and those scripts now [run on equal nodes](../measurements/scripts-on-other-seeds.md#seeds-301-to-352).
- Only the node's own side is measured. A gateway whose path to its workstations alone is slow is not left.
- A leader that loses a third of its CPU in bursts of under 20 ms stays. Where round trips are far shorter than the bursts, every transaction's p99 is then more than doubled.
- The plan's writers are still referred to a slow leader during the first second, until it is found out.
