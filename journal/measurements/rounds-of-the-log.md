# Rounds of the log, and replicas that answer the leader

## The problem

[Six servers](six-servers.md) carried `peak-b` only just, at 312 µs of CPU a commit in their best slot. That slot's counters, for each commit:

| | |
|---|---|
| Requests of workstations | 1.82, of which 0.35 are lost commits and 0.31 ask for the deck plan |
| Socket writes of the nodes | 2.41, so 0.6 or more go to other nodes |
| Turns of the agents' threads | 0.80 |
| Batches of staged writes | 0.70 |
| Reads of shards | 0.11 |
| Fsyncs | 0.079, or 516 a second on each node |
| Entries of the log | 0.034, or 1,330 a second |
| Quorum reads | 0.017, or 655 a second for twelve reads |
| Bytes sent, logged and checkpointed | 12,300, 9,000 and 7,300 |

So each node got 2.6 entries for every fsync that it made, and each entry cost a packet and a pass of three agents over the feed.

A commit took 28 ms, in six hops between nodes. That matters more than CPU. A workstation runs two updates at once when they conflict, so at 13 a second it falls behind once an attempt takes about 85 ms.
With uneven delays the simulation shows the same: it carries 35,000 a second while no card is full.

A profile of four nodes on three busy cores, at 1,200 commits a second, is mostly fixed costs. Of 24,201 samples, the log's thread had 21%, sending 15, receiving 13, sleeping and waking 11, and the compiler 7.
All the agents' logic had 24%. On the real followers at the peak, checkpoints and merges also took 20 to 80% of a core.

## What was built

| change | how |
|---|---|
| One entry a round | The sequencer keeps its batch open until the leader would next fsync (`EntryPace`). Every node fsyncs an entry at once. So the wait has only moved from the followers to the leader. A grant, a deferral and any request but a commit end the round early |
| Staged writes on the same beat | A gateway sends its batches when its own node's replicas answer. On one thread they then share packets with that node's answers |
| Fewer probes of lag | One for each time that admission adapts, unless a core lags |
| Replicas answer the leader | The request for a decision leaves with the writes, and the sequencer counts the majorities (`StagingQuorums`). That is five hops for six |

The last had been [put off](staged-batches.md#not-tried) for the packets that it would add at the leader. With rounds it adds none: a replica's word goes with its acknowledgement of the log.

The sequencer knows only the good case. After 80 ms it hands the request back, and the gateway, which has had the same answers, goes on as it always did. So refusals, full disks and slow disks have no second implementation.
A gateway asks ahead only where a majority have stored its last six batches, since a commit that has been asked for is in doubt if the leader is lost.

## What each gains

Rounds now apply [only above 4,000 commits a second](ordinary-load.md). The simulation uses them at any rate.

`./keelson simulate capacity`, seed 1, one run each, with graces. Times are p50/p99 in ms.

| | at 33,000 | the leader's card there | at 40,000 | carried of 84,000 | `--uneven` at 36,000: carried, and p50 |
|---|---|---|---|---|---|
| before | 21/51 | 74% | | | 31,700 to 34,800, 76 to 170 |
| the first three changes | 21/51 | 63% | | | |
| also [the window](commit-window.md#it-refused-what-the-cluster-could-carry) and [moves](../decisions/quick-fail-over.md#the-new-leader-kept-its-writers) | 21/48 | 63% | 22/57 | 44,200 to 45,200 | 34,100 to 35,100, 72 to 154 |
| **also replicas that answer the leader** | | | 19/48 | 46,700 to 48,700 | 35,100 to 36,100, 55 to 75 |

The first three were not measured apart.

On real processes, two clusters of four nodes ran at once on three busy cores, one with all of this and one without, each at about 1,030 commits a second. They took 1,337 and 1,352 µs a commit, with 7.7 and 7.1 socket writes.
So **at a low rate there is no gain**: a round then has two commits. Six nodes, one cluster after the other, made 10,400 socket writes and 2,100 fsyncs a second against 14,900 and 2,900.
But starved workstations let them carry only 1,880 and 2,480 commits, at 1,002 and 795 µs each, so that pair says nothing about CPU.

Six separate servers then ran it while two of their hosts took 35 to 50% of their CPU. Even the floor was not carried, and Keelson carried 24,000 to 32,000 a second at 450 to 500 µs each. So **no gain has been shown on real machines**.
Entries had fallen from 1,330 a second to 320 to 470. But 0.16 to 0.24 attempts for each commit were staged and lost, against 0.12 on a network twice as quick.
And gateways sent about 100 referrals a second, many of which were not followed. A workstation with a backlog nearly always holds or awaits a reservation, which may be why.

## TCP is not what delays the peers

We had suspected TCP's windows, since a round trip between nodes takes three or four bare ones. `ss` was read on three of six separate servers during `peak-b`, with all of this built.
The links for small messages had windows of 21 to 162 packets and at most 28 in flight, and had resent fewer than one packet in a thousand. TCP's own round trips on them were 4 to 24 ms. So the delay is below TCP.

In that run two hosts lost up to 30% of their CPU, and their nodes were judged to have a slow network four times in 85 s, for 3 to 6 s each.
Each verdict sends a node's workstations away, and they are then referred back. What that costs was not measured, and it should be next.

## Tried, and not kept

| option | result |
|---|---|
| Four updates at once in a backlog, where there are two | With uneven delays it carried no more, at 1.9 attempts against 1.7. After a fail-over, with a window share of two or more as well, it carried 26,000 of 33,000 at 2.4 attempts, and never caught up |
| Probing seldom even while a core lags | The plan got 30 changes a second in `OverloadTest`, which wants more |
| `O_DSYNC` in place of a write and an fsync | 66 and 78 µs of CPU against 150 and 73, on a busy machine. No gain was shown |

## What grows with the cluster

`./keelson simulate capacity --nodes N --messages` counts the messages by kind. Its capacities mean little beyond six nodes, since it weighs ids seven times too heavily, and packets between nodes as they were fitted for six.

- **The leader's link.** It sends each node about 47 bytes of feed for a commit, up to 20 copies. It receives about 250 bytes of request and answers, and more with real read sets. It is also a replica.
  By arithmetic that is 130 MB/s at 80,000 a second on twelve nodes, and 260 at 150,000 on 24. The followers' tunnels were strained at 170.
- **The feed at every node.** The core and each gateway apply every commit. A gateway with almost no sessions took 11% of a core at 40,000 a second.
- **The sequencer** took 36% of a core at 40,000, so one thread ends near 110,000.

So twelve nodes may carry 80,000, and 24 will not carry 150,000 without relays from fewer nodes, a leader without replicas and a cheaper sequencer.

## Left to do

- **The aim of 1.3 times the floor's CPU is far off.** The store's checkpoints and merges alone cost about half as much as the whole floor, which has none.
- A node's two gateways do not know each other's commits in flight, and a commit that asked ahead is not checked again before it reaches the sequencer.
- Reads of other nodes' shards keep to no beat, and are now a large part of the packets between followers.

## An independent model review

It read asking ahead against changes of leader, restarts and lost disks, moves, expiry, unstaging, resends, fences, deferral, full disks, bulk commits and the leader's memory. It found no way to a decision without a durable majority.
`AskingAheadGuardsTest` now scripts a lost disk, a lost leader and full disks.

| found | fix |
|---|---|
| A commit that joined an open batch was dated before it was sent, so `asOf` of an earlier time showed it. That was by a round (seed 70352), or by as long as the leader had been paused: 1.5 s in `OpenBatchGuardsTest` | A batch is dated when it is proposed. The first fix closed batches older than 50 ms, and missed the short case |
| A referred writer in a hot object's queue held back its commit, and would not move either, since it had a reservation. So it sat on the object for up to 100 ms | It moves as soon as it is granted, as it used to |
| The simulation did not notice a leader that took one replica's word for a majority: 0 of 24 seeds failed | `StagingCheck` compares each decision with the fsyncs. 13 of those seeds then failed, and 15 when replicas told the leader before their fsync |
| The warm-up did not run `StagingQuorums` | It does. The gain was not measured |

Asking ahead does not seem to lose more staged commits. `staged_conflicts` also counted those that the gateway's second check caught, and it rises with overload.
On separate servers it was 0.11 a commit at 28,000 a second and 0.18 to 0.20 at 40,000, against 0.05 to 0.12 and 0.20 to 0.24 in two earlier runs on other machines. No node was judged slow in those later slots, so the verdicts were left alone.

Eighteen power cuts of three to five nodes, with lost disks and moves, lost nothing. They ran before these fixes.
So did a torture run of five nodes on four cores that were also compiling and running other tests. It had no wrong answer, but 21 calls timed out while the leader changed five times in 7 s. Nodes logged the same election up to 1.5 s apart, so they were probably starved. The same seed had no violation after the fixes, which need not be why.

Not checked: how well the window and the refusals steer, and why `DeckPlanTest.distantReadersGoInRounds` fails on some other seeds.
