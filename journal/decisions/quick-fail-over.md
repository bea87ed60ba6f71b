# Three delays in recovery

Figures are from five or three local nodes on four shared cores of an AMD EPYC virtual machine.

## Elections that took two terms

Every follower sees the leader's connections close at once. Voters grant any number of pre-votes, so two that overlap are both won, and four survivors can then split two to two.
An older rule settled that between candidates with equal logs, but under load their logs differ.

| option | verdict |
|---|---|
| Stand in the order of the nodes' numbers | The first may have the shortest log, and each turn costs its delay |
| One pre-vote for each voter | It moves the split into the pre-vote |
| **A node that grants a pre-vote drops its own, and waits 100 ms** | Kept. It does so once between leaders, or a candidate that cannot win would hold off all others |

Our first test passed without the change, because its logs were equal. `ElectionTest` now has unequal ones. Ten real kills under a light load took one term each even before, so the gain is shown only in the script.

## Cold code

A node ran the leader's code for the first time while every transaction waited. `WarmUp` now has three logs in memory elect a leader and decide some thousands of commits, 2 s after a node's process starts. That takes about half a second of one core.

| ms from the kill until all updates go on | the successor has never led | it has |
|---|---|---|
| before | 252, 147, 108, 154 | 70, 57, 71, 60, 67, 57 |
| after | 105, 68, 78 | 84, 71, 73, 64, 66 |

Warming it up is cheap only because the sequencer [no longer needs a node around it](a-leader-that-only-orders.md).

## Nodes behind a herd

Nodes' TLS handshakes queued on the same threads as those of thousands of workstations. A node now asks for a server name of its own. The accepting thread reads that from the first message, keeps nodes, and passes all others to further threads.
A second port would have done the same, but every firewall and settings file would have had to change.

With 3,000 lock holders, all three nodes were killed and started again on two cores, which the clients shared. One run each. The later build also has the client's new dialling.

| | locks lost | all work again after |
|---|---|---|
| before | 2,096 | 27.5 s |
| after | 71 | 22.7 s |

So locks are still lost there. Connecting the 3,000 in the first place took 21 s on those cores, which is three leases.

## A kill under load

`2f10605c` against `379fa6e8`, which has many other changes too. Three alternating runs on 32 vCPUs with TLS: [that command](a-leader-that-only-orders.md#figures) with default threading,
`--rate 12000 --kill-node=leader --warm-up-seconds 18 --seconds 21`. Every answer was right.

| | before | after |
|---|---|---|
| worst wait, ms | 729, 791, 795 | 696, 594, 565 |
| an update's p99, ms | 224, 216, 197 | 155, 137, 145 |
| seconds until the limits held again | 2, 2, 1 | 6, 1, 7 |
| server cores | 6.5, 6.0, 5.9 | 6.8, 7.2, 6.5 |

The last two rows got worse, and neither was traced. The dead node starts again after 3 s, so the late misses may come from workstations that are sent back to it while it is cold.

## The new leader kept its writers

`./keelson simulate capacity --kill-leader-before N` shows why waits stayed long after a quick election. The new leader is home to a fifth of the writers, and its card stays full until they leave.

1. **A workstation followed a referral only with no call in flight, so one with a backlog never did.** It now holds back new calls for up to 400 ms, until those in flight have ended.
2. The leader waited 3 s before it revised the homes, and referred ten sessions a second to each. It now waits 1 s, and refers forty.
3. Its writers then overloaded two other nodes, whose own could not move on for a minute after their last move. A stay is now 4 s, and doubles up to a minute.
4. [The window](../measurements/commit-window.md#it-refused-what-the-cluster-could-carry) gave up in the first second, and the backlog then cost 1.7 attempts for 1.35.

At 33,000 a second, on seed 1, with one run each:

| | the new leader's share of commits | the backlog | refused, of a fifth of the updates |
|---|---|---|---|
| before | 12% after 14 s | 35,500 after 14 s | 3,240 |
| with 1 and 2 | 2% in the fourth second | 12,700 after 9 s | 0 |
| with all four | 2% in the fourth second | gone after 4 s, and a p99 of 56 ms from then on | 184 |

Moving more often showed another fault. A distant workstation moved just after it was granted a reservation, which then expired with the plan's writers waiting. It now moves only without one.

## A kill on cores that were full

Six real nodes shared two cores, which were nine tenths busy with 700 updates a second from 100 workstations. One run, read from the nodes' logs and each second's p99:

| after the kill | what happened | p99, ms |
|---|---|---|
| the first second | Every node knew the new leader within 0.4 s | 786 |
| the next two | | 139 and 188 |
| from 3 s | The dead node's JVM started on the same cores, and took 19 s to listen | 426 to 2,490 |
| from 15 s | A second election, with nobody dead | up to 3,408 |

The restarted node counted 7 s after it listened. So the long waits there came with the start of a JVM on full cores, and not with the election. Separate machines do not share that cost.
There were also 232 referrals, each with its check of a cache. A gap of 100 commits a second between two homes is therefore left alone after a fail-over too. That was not measured again.

Referring workstations more slowly to a node that has just restarted is [a diff](slow-start-of-a-home.diff). It was never run, since no run has shown that it is needed.

## Left to do

- Nothing was done about how soon a restarted node counts again, and that was not measured.
- A frozen or cut-off leader was run only on overloaded cores, where the worst waits were 2.2 and 9.4 s, and 9.2 s for a kill.
- One torture run, beside a compiler and other tests on its four cores, had eight calls time out in its first seconds. The same seed without those was clean, which does not clear it.
