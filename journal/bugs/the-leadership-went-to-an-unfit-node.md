# The leadership went to an unfit node

**Found by** an independent model tester, and in runs on six servers. A leader that lacked CPU handed over to a node that had been named slow 5 s before, or that did not count in its shards yet.
In seven minutes of `peak-b` there were five hand-overs. In another run two came within 8 s, the first to a robbed node, and cost 170,000 refusals. A node that was catching up also won the election after a kill.

**Cause.** `Leader.successor` looked only at the log and at the present outliers, and `Judge` clears a node after 3 s. A late leader compared only the last second. Each node counted only its own hand-overs, so every new leader gave up as readily as the first.

**Fix.** A node is judged by its last minute, in `Successors`.

- Any hand-over prefers a node that counts in all its groups, then one that was not named slow in the last minute, then the one whose machine wakes threads soonest.
- A leader that lacks CPU passes over a node unless that is three times as prompt, both now and at twice its mean of the last 30 s. So among machines that are all robbed in turn it stays.
- In an election, a node that is catching up stands 150 ms later. So does an outlier when the leader's connections close.

## Why a hand-over halved the throughput for 15 s

From one traced hand-over on six servers:

| seconds | what happened | now |
|---|---|---|
| About 5, before it | The robbed leader slowed every commit, and all gateways began to refuse | Unchanged |
| 4 | The new leader ordered all commits with cold code, and still served 740 workstations | Unchanged |
| 20 | **500 of those were referred to the old leader,** as the emptiest node. It was still robbed, so it refused their updates, was emptied and was refilled | A new leader takes the old one for slow until that has been quick for 5 s, and lets it [rest](../decisions/a-move-has-a-price.md) for 30 |

**Wrong guess.** Our first test robbed three nodes in turn, and passed without the fix: with so few, each had soon handed over once and become more patient.

**Cost.** If all voters are catching up, a lost leader is replaced 150 to 225 ms later. A robbed leader stays while the others have been robbed as badly. After a hand-over the cluster has one gateway fewer for 30 s, unless the others fill.

**Left.** Only a node's four peers are measured. In a large cluster those seldom vote, so only the first two preferences apply there.

**Tests.** The four of `FitSuccessorTest`, which fail without the fix. The tester's program passes with either follower as the unfit one.
