# A move has a price

**This holds.** It replaces the closures and the leader's share in [the leader moves workstations](the-leader-moves-workstations.md).

## The problem

On six servers, with no client coming or going, [70 to 90 workstations a second](../measurements/the-release-at-its-limits.md) opened a new session, and each then checked its cache.
A probe that named the rule behind every move found four things.

| run | what moved them |
|---|---|
| Any first minute | Four fifths go to their homes, once. That was most of the 89 a second in `peak-a` |
| `peak-a`, calm hosts: 15 a second | A node that lost under one core for 2 s sent up to two thirds of its workstations to the leader, which referred them home again. Its commits had taken 9 to 12 ms against 8 |
| `peak-b`, robbed hosts: 84 a second | 60% were referrals home. A robbed node looked quick once it was empty, so it was refilled, 0 to 600 in 8 s, again and again. 27% were sent off slow nodes, and 12% off outliers |
| The same | A robbed node that limited updates **stopped all moves off it, but not those to it.** It grew to 923 workstations while it refused 3,000 updates a second. Four sound gateways carried all 40,000 whenever it was empty |

We had suspected the table of homes and the client's fail-over. The table changed at most seven times in 20 s, and no client moved by itself on the calm hosts.

## The rules

**Each workstation that leaves a slow node costs 0.4 s.** That node gets no referrals for so long, up to two minutes. And a node without a backlog sheds only what the cluster has earned: 2.5 moves a second, saved up to one node's share.
So those moves and the ways back stay near five a second, however the hosts behave. A node whose reads wait 25 ms longer than the median, or that limits updates, sheds whatever it costs.

- A node is slow after three reports of twice the median, where it was 1.5 times. It stays so until ten in a row are not. A slow node takes no workstations at all. One that only rests takes those that others shed.
- The rest ends early if half of the nodes have a backlog, or a sound one is full. That is what [timed closures](the-leader-moves-workstations.md#closures-stranded-nodes-that-had-recovered) lacked.
- Moves stop only when half of the nodes limit updates, and no longer when one does.
- Those still on their way count towards the next quarter, and a node whose backlog is shrinking sheds no more.
- A gateway without a backlog refers its workstations, which loses no call and no reservation. One with a backlog tells them to leave.
- Nobody goes home to a node that has 15% more sessions.
- An outlier keeps its ranges in the table, which is evened out only after 8 s of imbalance. Workstations that have just moved are missing from the loads.
- An outlier whose stalls are under 50 ms is no longer emptied at once. The leader decides, as for any slow node.

**Deleted:** the leader no longer stands in for a slow gateway, and no longer sends its hot writers away.

Clients did not change. The leader's message has two new fields, which are only advice.

## Figures

**Six servers,** `peak-b` at 40,000, with an earlier form of these rules. Hosts took up to 5 cores from one server or another, and differently in each run, so only the counts compare. All checks passed.

| build | moves a second | in the last 45 s | refused |
|---|---|---|---|
| Before, 180 s | 84 | about 100 | 100,778 |
| After, 120 s | 16 | 0 to 2 | 23,085, all while one node lost 5 cores and three others were robbed too |
| Before, on the second run's machines, 80 s | 88 | | 255,000 |

In the second run a quick node rested at 324 workstations, while the table filled another to 817. The rules on a full node and on fuller homes came from that.

**Simulated,** with [this rig](../measurements/moves-rig.diff): six nodes and 300 workstations, of which each stands for ten, so the price is ten times as high. A move costs its gateway 30 requests.
Its gateways fall off a cliff when robbed, so nearly all these moves relieve a real backlog. In `hosts` every node loses 5 to 45% of its time, and the shares change every 20 s. In `wander` two followers lose a third, and others every 15 s.

    java -Dtrial=true … dev.keelson.simulation.world.Moves fault=hosts secs=90 jit=500 rate=3600 open=30 seed=1    # or fault=wander secs=60 rate=4000 open=30

| `hosts`, three seeds | moves a second, for 3,000 | reads' p99, ms | the plan's p99 |
|---|---|---|---|
| Before | 56, 147, 32 | 310, 1,174, 176 | 3,413, 918, 1,611 |
| All rules but the one on a shrinking backlog | 32, 42, 24 | 685, 1,428, 704 | 1,484, 554, 381 |
| **All rules** | 24, 34, 15 | 577, 1,029, 677 | 1,562, 521, 300 |

| `wander`, one seed, without the rule on a shrinking backlog | moves | reads' p99 | the plan's p99 |
|---|---|---|---|
| Before | 160 | 751 | 1,039 |
| The rules, with a price of 0 | 120 | 1,864 | 248 |
| The rules | 59 | 803 | 235 |

**The reads' p99 is worse there on two seeds of three.** While a node rests the others are a quarter fuller, and the leader no longer helps, so the next one to be robbed falls behind sooner.
We accepted that for the plan's sake, and because on real servers the refills were the harm. The other rules were not measured apart.

`ChoiceOfGatewayTest` has 600 readers under theft that wanders every 6 s. They moved 1,311 times in a minute before, and under 300 times now. A pause of 200 ms in any node moves nobody, and did not before.

## What failed

| tried | result |
|---|---|
| Shedding an eighth at a time, where it is a quarter | Better in the rig, with an earlier form of the rules: 24 moves against 34 in `hosts`, and 19 with the rule on a shrinking backlog. Not taken, since a node that loses a third of its time must lose two thirds of its workstations in 5 s |
| The leader refers its writers only to open nodes | When all rested, it kept them for two minutes |
| Choosing a referral or `Leave` by the last 100 ms | A backlog can show no wait in one such report. The referrals were never followed, and counted as on their way for 4 s |
| Waiting 8 s to even out a first table too | It is made from the first few writers, and was followed for that long. `DeckPlanTest` failed on a few seeds. The first 30 s are exempt |
| Three new late reports for each quarter after a quick one | A robbed node kept too many, on one seed of twenty |

Reasoned, and not built: a price that grows with the cache, which would need its size in the reports; and no homes at all, which sends half of all misses to another node.

## What is left

- **Moves that relieve a backlog have no bound.** Where hosts keep pushing gateways over their capacity, there are more than ten a second.
- `swarm` was not compared with 0.6.0 on starved hosts.
- With half of the nodes limiting updates, a robbed one is left to `Judge`, which took 2.5 s longer in the run above.
- A change of leader moves the new leader's workstations, and as many again when the old one is refilled.
- A gateway with workstations of 2 GB caches pays the same price as one with empty ones.
