# The peak for minutes, on six servers

**The questions.** [0.7.0's table](the-release-at-its-limits.md) showed machines that mostly wait, and not why. One machine of 32 cores [offers a fifth of the peak](where-the-round-trips-go.md), and its network is free. So only separate machines can answer these:

1. Where does a change of the deck plan spend its 38 to 46 ms, and why do reservations expire?
2. Which rule moves 70 to 90 workstations a second, and do they settle within minutes?
3. What starts a backlog in `peak-b` at 40,000 a second, what sustains it, and who refuses?
4. How long does a pause of 200 ms in one process last, and a restart of all nodes?
5. What does each change against those gain by itself, and what do all gain over 0.7.0?

The smallest cluster that offers the whole load is six servers and 18 machines for the workstations, each of 8 cores.

**The answers.**

1. It waits for its slowest reader, most of whose time is hops between nodes. On calm servers a change took 18.7 ms before any change of ours.
2. Four fifths move home once. After that, slow nodes shed workstations, and the table of homes sent them straight back.
3. Workstations on a gateway whose host takes its cores, or a leader in that state. Four calm gateways carry the whole load.
4. A pause was over within 2 s. A restart of all lasted 48 s, since 2,590 workstations waited at one node.
5. The plan's changes are 9 to 15% shorter side by side, and there are fewer moves beside a robbed server. **On these hosts `peak-b` still has a backlog and refusals, and we showed no gain over 0.7.0 there.** [The goals](#the-goals) are at the end.

All this took 231 core-hours.

## Method

The machines are virtual, and their network is [a tunnel with one thread](where-the-time-goes.md#the-limit). Each of four clusters was the quietest 24 of 28 to 42 machines. We gave the last three back early, each when a run's bare round trip passed 4 ms, and dropped the runs that had just begun.
All runs had TLS, seed 1 and default settings, but for heaps of 10 GB side by side. Every one that ended passed its checks and its audit.

    keelson bench join $cluster --name N --slice $I/18 --workstations 3000 --workload peak-b --rates 40000 --seconds 180 --warm-up-seconds 20 --hops --json --worker-jvm-arg=-XX:+AlwaysPreTouch

Every second we read each machine's cores and threads, and each node's metrics. [A patch](probes-of-the-peak.py) in every build logged each move with its rule, each refusal, each window's state, and the life of the plan's reservations and of one in 23 of the others.
Times are p50/p99 in ms. "Bare" is the round trip of a ping during the run, **from the first workstation machine alone.** We noticed that late: in runs 16, 17 and 21 that machine was itself losing 3 cores. "Stolen" is the cores that hosts took, on average, from the worst server and from the worst workstation machine.

**Theft changes within seconds, so alternate runs of one minute compare hosts and not builds.** Two clusters of half the size, side by side on the same machines, meet the same theft. What a change did not touch then agreed within 3%. They share each tunnel, so that method cannot judge where workstations should sit.

## Before the changes

The build is `0860b765`, which has 0.7.0's rules for reservations, moves and admission.

| run | load | s | carried | refused | read | update | the plan | its mean | moves a second | bare | stolen |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `peak-a` | 100 | all | 0 | 6.8/28 | 12.5/43 | 17/55 | 18.7 | 15 | 1.5/17 | 0.3, 1.1 |
| 2 | `peak-b` | 180 | 39,453 | 100,778 | | 37/2,376 | 86/3,572 | 187 | 84 | 2.4/26 | 1.7, 2.5 |
| 3 | `peak-a`, serial | 40 | all | 0 | 9.4/101 | 17/131 | 49/631 | 26.9 | 46 | 1.7/12 | 1.1, 3.2 |
| 4 | `peak-b` at 30,000, with nine pauses | 130 | 29,968 | 7,357 | | 37/950 | 68/713 | 103 | 99 | 2.5/28 | 1.7, 2.9 |
| 5 | The same, all nodes killed | 70 | 26,587 | 243,328 | | 135/22,938 | 17,826/34,341 | 1,300 | | 1.9/28 | 0.6, 2.2 |

The plan's mean leaves out its wait for a lane.

### A change of the plan

These are means in ms. The plan's writers all sit at the leader.

| | run 1 | run 3 | run 2 from 60 to 108 s, with no robbed gateway | all of run 2 |
|---|---|---|---|---|
| It waits for its grant | 0.9 | 0.4 | 4.4 | 54 |
| It holds, until its commit has come | 4.0 | 4.3 | 6.8 | 8.3 |
| **It waits for its number, behind readers** | **7.3** | **14.5** | **30.5** | **95** |
| The log, and the rest | 6.5 | 7.7 | | 30 |
| A reader waits for its grant | 2.0 | 5.8 | 14 | 23 |
| A reader holds | 10.0 | 14.9 | 22 | 31 |
| Of that, its workstation's turn | 2.7 | 2.4 | 7.8 | 10 |
| Readers that pass their limit, and those for which somebody waits | 3.4%, 1.1% | 3.7%, 1.6% | 7.7%, 0.1% | 22%, 0.1% |

- **On calm servers the mean was already under 25 ms.** The 38 to 46 ms of the earlier runs were the same hops on robbed hosts.
- **Three quarters of a reader's hold are hops between nodes:** to its gateway, to the replicas and their fsync, and back to the leader. A change waits for the slowest reader of a group.
- **Expiry is mostly by design.** The readers' limit adapts so that 3% pass it. In `peak-a` those came a median of 24 ms after their grant, from all gateways alike, which is the tail of the network.
- **With full gateways a second limit appears.** A writer's grant shows the last change's value, so it leaves only when that is in the log, and the voters are those gateways. In run 6 a writer held for 23 ms with a turn of 4.7, so the plan got 41 changes a second, and each queued for 1.6 s.

### What makes a backlog

**In these runs, workstations on a robbed gateway, or a robbed leader.** We had suspected the log, the merges, the compiler and the leader's thread. In run 2 the log took 1 to 2 ms on every calm node, and the leader's busiest thread under half a core. Nothing was merged, since this build's first merges come after about six minutes.

| run 2, in s | what happened | commits there, and elsewhere | updates' p99 | refused |
|---|---|---|---|---|
| 0 to 28 | A node loses 1 to 2.7 cores. It is emptied and refilled twice | 22 to 35, and 15 to 25 | 1,200 to 3,400 | 2,800 |
| 28 to 52 | Another loses 4 cores, and is emptied. The first limits updates, which stops all shedding. Referrals go on, and it **grows from 521 sessions to 923** | 37 to 72, and 15 to 28 | 1,700 to 4,100 | 54,900 |
| 60 to 108 | It has no sessions. **Four gateways carry all,** with tunnels 50 to 66% busy | 13 to 20 | 140 to 300 | 0 |
| 112 to 124 | The leader loses 3.5 cores, and hands over after 4 s. Its successor's workstations are referred to it | 30 to 110 everywhere | 2,400 to 4,500 | 24,200 |
| 124 to 180 | Two robbed nodes are emptied and refilled in turn | 26 to 120, and 20 to 38 | 500 to 5,500 | 18,800 |

Every refusal was the client's own, after its gateway's window had said to refuse. Outside the hand-over that was one or two gateways, while the others were not even limiting.
A gateway's commits follow its theft: 16 to 22 ms with under a core stolen, 25 to 35 with two, and 45 to 110 with three or more. Its readers are then the slowest of each group, so it also sets the pace of the plan, and thereby of every other reader.

### Which rule moves workstations

- **Four fifths move home once,** in the first 20 s of load. That was most of the 89 a second in the earlier table's first slot.
- **In `peak-a` all later moves were there and back.** A node lost up to a core for a few seconds, and its commits took 9 to 12 ms against 8. It shed 168 or 388 sessions, onto the leader, which referred them home again. In run 3 the plan's slowest changes came in those seconds.
- **In `peak-b` the table of homes refilled robbed nodes.** An empty node looked quick for one report, and was then sent 100 to 150 workstations a second. In run 4 one grew from 0 to 637 sessions while it lost 3 to 4 cores and refused updates. The table itself seldom changed.

### Pauses, and a restart of all nodes

Run 4 stopped the leader, a follower and a process of 83 workstations for 200 ms, three times each. **None was amplified.** The leader's pause gave a p99 of about 600 ms to the two seconds around it, and 900 to 1,000 expiries. A follower's gave 260 to 490 ms. All was as before within 2 s, with no election. The pause of the workstations did not stand out from the theft.
One pause of the leader came while a robbed gateway was already refusing, and cannot be judged.

In run 5 one node listened about 1.5 s before the others, so **2,590 workstations waited there.** It was elected, and they left by referrals at 100 a second: 2,290 remained after 8 s, and a fair share after 25. Meanwhile 12,000 a second were carried, and the plan got almost nothing for 35 s. Updates were normal 48 s after the kill.

## Each change by itself

Runs 6 to 13 had the second cluster, whose hosts were busier, and 14 to 17 the third.

| run | build | load | s | carried | refused | update | the plan | its mean | moves a second | bare | stolen |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 6 | A draft of the priced moves, with the plan's first change | `peak-b` | 120 | 39,776 | 23,085 | 56/4,850 | 1,335/17,039 | 928 | 16 | 3.0/47 | 2.1, 3.3 |
| 7 | The same | At 30,000, all nodes killed | 55 | 12,763 | 753,477 | 12,255/34,341 | 30,015/41,943 | 4,131 | | 4.9/141 | 3.4, 1.6 |
| 8 | Before | `peak-b` | 80 | 36,633 | 255,307 | 101/3,080 | 1,974/18,612 | 1,151 | 88 | 3.5/31 | 1.8, 1.9 |
| 10 | Before | `peak-a`, serial, at 20,000 | 45 | all | 0 | 17.5/71 | 30/213 | **22.3** | 40 | 1.9/8 | 0.8, 2.1 |
| 11 | Beside it, the plan's changes | | 45 | all | 0 | 17.8/74 | 23/112 | **19.0** | 39 | 1.9/8 | 0.8, 2.1 |
| 12 | Before | `peak-b`, serial, at 16,000 | 45 | 14,210 | 0 | 187/30,015 | 27,394/34,865 | 96 | 52 | 4.3/55 | 4.6, 1.5 |
| 13 | Beside it, the plan's changes | | 45 | 14,224 | 0 | 218/30,015 | 27,656/35,914 | 102 | 78 | 4.2/53 | 4.6, 1.5 |
| 14 | Before the longer batches | `peak-b` at 17,000 | 40 | all | 0 | 26.9/133 | 30/98 | 32.8 | 4 | 2.4/11 | 1.2, 1.3 |
| 15 | Beside it, with them (`f66b08c0`) | | 40 | all | 0 | 29.3/205 | 34/154 | 39.4 | 14 | 2.4/11 | 1.3, 1.3 |
| 16 | `25be6465` without the plan's changes | `peak-b` at 17,000 | 40 | all | 0 | 46/315 | 80/264 | **90** | 3 | 8.9/46 | 0.8, 3.1 |
| 17 | Beside it, with them | | 40 | all | 0 | 45/311 | 71/285 | **82** | 3 | 8.7/47 | 0.8, 3.1 |

Run 9 had the plan's changes in `peak-b`. It passed its checks, and a mistake in our script deleted its figures.

- **[The plan's changes](../decisions/changes-go-first.md)** cut the wait for a number from 8.8 to 5.2 ms. Readers pay for it: their grant takes 6.2 ms against 2.6. In `peak-b` those are 40 to 34, and 24 to 30. With two servers robbed of half their cores they gained nothing.
- **[Longer batches](../decisions/longer-batches-for-updates.md) saved no CPU here:** 5.80 cores against 5.79, for 1.2 ms more a commit. Run 14 had emptied its robbed node and run 15 had not, which blurs both figures. They were then limited to nodes whose commits are quick.
- **With [priced moves](../decisions/a-move-has-a-price.md) a robbed node stays empty,** and there were at most two moves a second in the last 40 s. But four gateways of 570 to 860 sessions were too few on these machines: tunnels were 65 to 79% busy, and commits took 26 to 38 ms.
- In run 8 the first hand-over went to a node that was robbed next, and a second followed. Those 12 s made two thirds of the refusals.
- In run 7 a node that lost 4 cores took 22 s to start, and an election after a restart of all needs every voter. No pile formed, but only because the waiters had given up and dialled again. Calls threw `Unavailable` 2,700 times, and 898 commits were left in doubt.
  Two nodes then grew to 1,140 sessions each while a quicker one had 510, since referrals home did not compare loads.
- **A long outage brings a storm of handshakes.** From about 7 s without a leader, gateways close each new connection, and clients dial again within 400 ms. That was 10,000 handshakes a second, with tunnels 50 to 60% busy. Four nodes' connections with the late one then timed out once. We did not change it.

The pacing of merges and the shared thread of the gateways were not tried on these machines.

## After the changes

The build is `22eef8e9`, on the fourth cluster. Each row is one run, and the hosts differed between them, so **they do not rank the builds.**

| run | build | load | s | carried | refused | read | update | the plan | its mean | moves a second, in each half | bare | stolen |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 18 | New | `peak-a` | 80 | all | 0 | 10.1/49 | 18/82 | 22/114 | 26.9 | 22, 24 | 2.4/12 | 1.5, 1.8 |
| 19 | New | `peak-a`, serial | 40 | all | 0 | 11.8/350 | 22/371 | 2,884/7,209 | 29.2 | 51, 41 | 2.1/13 | 1.4, 3.5 |
| 20 | New | `peak-b` | 180 | 39,506 | 101,666 | | 56/4,293 | 307/16,908 | 647 | 54, 16 | 3.4/37 | 2.1, 2.1 |
| 21 | 0.7.0 | `peak-b` | 120 | 39,199 | 97,614 | | 50/9,765 | 901/18,743 | 803 | 48, 8 | 5.1/80 | 1.1, 3.1 |

Run 21 had a kind of backlog that no other had. Its servers all merged from 48 to 84 s, and one's log then took 12 to 25 ms. As a workstation machine recovered from losing 5.9 cores, all five windows refused 40,000 updates. We cannot tell those two causes apart.

### Where the time goes

The limit is [the one counted earlier](where-the-time-goes.md#the-limit): 4.4 ms for a read, and 8.4 or 8.7 for an update.

| at 40,000 a second | `peak-a` before, on calm servers (run 1) | `peak-a` (run 18) | `peak-b` (run 20) |
|---|---|---|---|
| Carried | all | all | 39,506, and 565 refused |
| Read | 6.8/28 | 10.1/49 | |
| Update | 12.5/43 | 18/82 | 56/4,293 |
| Median against the limit | 1.5 and 1.5 times | 2.3 and 2.2 times | 6.4 times |
| The plan, and changes a second | 17/55, 51 | 22/114, 51 | 307/16,908, 51 |
| Bare round trip, and the mean one between nodes | 1.5/17, 3.8 | 2.4/12, 5.7 | 3.4/37, 12.3 |
| Median on the middle machine, the 90% one and the last | 7, 8, 8 | 10, 11, 12 | 54, 78, 90 |
| Their p99 for updates | 39, 55, 68 | 81, 98, 137 | 2,179, 7,045, 14,942 |
| Servers' cores in %: computing, sending, disk, stolen, idle | 8, 21, 1, 2, 69 | 7, 20, 1, 9, 62 | 18, 24, 1, 10, 46 |
| Workstations' cores, the same | 18, 10, 0, 6, 65 | 17, 11, 0, 13, 59 | 23, 12, 0, 10, 55 |
| A median read waits for | its read index 5.7 | 8.7 | |
| A median update | its commit 11.2 | 16.4 | its commit 38, its client's limit 6.6, lost commits 4.8, a reservation 4.4 |
| The slowest 1% of updates | commit 29, reservation 26 | reservation 52, commit 43 | a lane 6,832 |
| A change of the plan, once it has a lane | reservation 4.4, commit 13.2 | 9.4, 16.3 | 539, 87 |
| Reservations a second, and how many expire | 464, 1.3% | 463, 1.3% | 12,045, 7.6% |
| New sessions a second | 15 | 23 | 35 |
| Why the last were last | Their hosts took about a core | Their hosts took 1.3 to 1.6 | Their hosts took 1.2 to 2.1, and over 4 for many seconds |

"Sending" is the kernel's time, which is nearly all sockets and the tunnel. The machines still mostly wait, now chiefly for hops whose threads the hosts have stopped.

## The goals

| goal | result | what stands in the way |
|---|---|---|
| A change of the plan in 25 ms at the peak of `peak-a` | **Missed in the one run of the new build:** 26.9. The old one took 18.7 on calmer hosts | It takes 4.7 to 4.9 round trips between nodes in both, and theft stretched those from 3.8 to 5.7 ms. In run 18 it waits 7.6 for its number |
| Two serial writers keep up | Yes by the mean, of 29 ms. **But they were 7 s behind** at the start, and caught up after 28 s | The leader lost 3 cores in the warm-up, and commits took 35 to 47 ms. Its successor then lost as many. Two writers have little to spare for a backlog |
| `peak-b` for three minutes with no backlog and no refusal | **Missed** | See below |
| Under 10 moves a second, once settled | **Missed:** 24 in `peak-a`, and 16 in `peak-b`. There were none from 144 to 168 s of run 20, when hosts were calm | Nodes that were closed are refilled later, by 200 to 450 referrals at a time, and a gateway with a backlog still sheds. In run 18 nearly all late moves were such referrals |
| `swarm` on starved hosts, against 0.6.0 | **Not measured** | The clusters went back first |
| A restart of all nodes | **Not measured** on the final build. Run 7 did not exercise the new rule | The same |

Three things made the backlogs of run 20.

1. **A robbed leader in the first 42 s, which had 88,000 of the refusals.** The first lost 2 to 4 cores from the third second, and **handed over only 17 s later.** Commits took up to 137 ms everywhere. We did not find out why it waited so long, when run 2's took 4 s. Two other nodes were robbed too, and it compares itself with the median. Its successor lost 2 cores ten seconds later.
2. **Too few sound gateways.** Hosts often took a core or more from two or three of the five. Where the others had 730 to 820 sessions, workstations stayed on a robbed one, or it shed them to another. Those made most of the other refusals.
3. **Robbed workstation machines.** In almost every six seconds one lost 3 cores or more. Even from 144 to 168 s, with commits of 17 to 20 ms and no refusal, the worst second had a p99 of 508 ms, and the longest change of the plan took 754.

We guess that this row needs servers whose cores are their own, or more than six. Neither was tried.
