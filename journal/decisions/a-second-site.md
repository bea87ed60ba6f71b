# A second site

This holds.

**The problem.** The loss of the server room lost everything since the last backup, and a restore of 1.5 TB takes two to four hours.

## The options

A model's study compared three designs in the simulation, before any was built. Times are p50/p99 in ms.

| option | result |
|---|---|
| Far replicas that do not vote | **Chosen.** One identity and one ledger, so history, claims and revocations come along. Updates 12/32 with them, 12/30 without |
| A second cluster fed by `history.follow` | It has other commit numbers, so every cache goes. It loses claims and outcomes |
| A cluster stretched over both sites | Loses nothing, but updates went from 10/20 to 155/1,521 |

## The design, and where it left the study

| question | built | the study's plan, and why not |
|---|---|---|
| Where mirrors are listed | A second list of nodes and placements in `Topology`. All code that counts or chooses nodes keeps to the main site unchanged, a switch-over swaps the lists, and the same classes move replicas and mirrors | Mirrors inside `Placement`. Its 58 uses of `replicas()` and every count of nodes would have needed a review. In the prototype the mirrors were called slow, and commits went undated |
| Who works out the cut | Each mirror node, from the others' reports. The leader does it again, only for status and waits | The leader, as the mirrors' commit index. That adds a round trip to the loss, and the cut stops where the leader died |
| Where a take-over ends the log | At the least, over the shards, of the most that any live whole mirror holds. That is at or past every cut | At the highest cut that was announced |
| How values cross | One mirror of a shard asks the main site, and the others ask it. The log goes through one relay | Each mirror for itself: three times the bytes |
| How the old site is known | By an *era* in the high bits of terms. An old node halts on the first message, before its log is touched | By I10's check of applied entries. A restarted old node has applied little, so the new leader would have **replaced its last commits** |
| How a client refuses the old site | The old gateway refuses a cache that is 4.5 × 10¹¹ commits ahead. So clients of 0.6.0 are covered too | A new rule in the client |
| What a client keeps | Each *object* whose version is not past the loss | Whole pages |
| A take-over's agreement | A promise of a term by a majority, as in an election, and then all of the site as voters | One node forces the voters. A delayed second run could then have overwritten the first |

A promise is for good: a node that has made one never follows the old site again. Otherwise a main site that came back in the middle would pull the mirrors past the chosen end, and both sites would then halt.

Commit numbers skip to a multiple of 10¹², as a restore's do. The skipped range is no hole in the history, or the horizon would rise past it. Gateways answer for it with one empty commit.

## Wrong guesses and bugs on the way

- A mirror that had passed some entries without their values, for lack of room, stayed the feeder. The others asked it for ever, and it waited for them. One seed in 120 found it. A neighbour that declines what it has passed is now passed over.
- For a moment after a switch-over, a former voter may have applied more than the cut. A take-over then leaves it out, and it halts. That is safe, and was left.
- A client without a cache file did not remember its last commit, so it was never told of a loss. The oracle found that in 15 of its first 20 seeds.
- Letting a mirror serve a neighbour only up to what it holds of *all* shards deadlocks as soon as two nodes feed each other. It serves by shard.
- The first leader asked the lost site's clocks for the time, and waited 0.8 s for them.
- A replica that is catching up may give up its queue and copy, since the shard's floor shows that a majority has those writes. That majority is at the main site, so with mirrors it does this only if it lacks a value. This came from reading, and has no test.
- The first node of a new site was given every shard, and might have had room for only a few. Until a shard has been whole somewhere, it is now handed to later nodes outright.

[An independent model tester](../measurements/independent-test-of-the-second-site.md) then found these on real processes, and reran them after the fixes. Those about `promote`, drained nodes and `--wait` have no test in the repository. The script for the first fails without the readmission's fix, but not without the quorum read's.

| find | cause, and what was done |
|---|---|
| After a take-over by a site that lagged, no workstation got a session | A quorum read, and a restarted mirror's readmission, waited for the old leader's index, which the take-over had cut off. Such waiters now ask again in a new era. The simulation had never asked a mirror anything before the disaster |
| A follower resumed from a lost commit | Gateways answered for every skipped number with the empty commit. They now refuse, except for the search by time |
| Creations failed after a take-over that lost no commit | Pages, locks and registrations are lost without a commit number. Every client now starts afresh with its pages kept, and unused shards leap too |
| `promote` overlooked the mirrors, or refused for ever beside them | Backups name them now. A mirror no longer counts as hearing the other site |
| Drained old nodes served again | Nobody called them. They now ask the mirrors about revocations, and halt |
| `status` showed an old site that still served as healthy mirrors, and `--wait` did not wait for mirrors | Both mended |

Python's `on_lost_commits` passed its tests, which stood in for the bridge on both sides, and failed at the first real take-over: the bridge did not list its argument.

## Measurements

`keelson torture --faults second-site`: three nodes and three mirrors as real processes, 80 ms apart, and 12 workstations that make about 1,000 transfers a second between 20,000 cached objects. Three runs on an otherwise idle 32-core virtual machine:

| | goal | runs |
|---|---|---|
| Lost with the main site | at most 1 s | the last 105, 103 and 105 ms |
| All workstations commit again after the command | 10 s | 2.4, 2.5 and 2.6 s |
| Slowest commit in the last switch-over | none lost or failed | 0.84, 0.85 and 0.86 s |

The main site's latency was timed apart, on a quiet machine of the same size: the drill's load [with and without mirrors](../measurements/timing-the-drill-with-and-without-mirrors.diff) in turn, for 12 s after the same warm-up. All six nodes, the workstations and the proxy that delays the link share the machine and its disk.

| load | p99 without mirrors, ms | with them | medians | p50 without, and with |
|---|---|---|---|---|
| 12 workstations, 1,000 commits a second | 5.52, 4.00, 3.59 | 4.14, 3.86, 3.63 | 3% lower | 1.77, 1.98 |
| 72 workstations, 4,600 to 4,900 a second | 12.06, 10.54, 9.69 | 13.19, 11.30, 11.50 | 9% higher | 4.92, 5.36 |

So the medians are within a tenth. The worst pair, the third under the heavier load, was 19% apart. No commit waits for a mirror, but the main site serves one more read of each value, and here the mirrors took half as much CPU again from the same machine. It was not timed at the peak, or on separate machines.

`keelson torture mirror-cost` has since replaced that diff. It ran twice at `ac025f9e`, on a quiet 32-core virtual machine whose vCPUs waited about a second or less for their host meanwhile. A third pair was left out for lack of time. For the same reason the runs with and without mirrors went **side by side,** on 16 cores each, and swapped cores for the second pair.

| pair | workstations | commits a second without mirrors, and with | p50, ms | p99, ms | p99 with mirrors |
|---|---|---|---|---|---|
| 1 | 12 | 1,028, 1,012 | 1.74, 1.93 | 3.42, 3.76 | 9.9% higher |
| 1 | 72 | 4,673, 4,603 | 5.31, 5.48 | 10.96, 11.56 | 5% higher |
| 2 | 12 | 1,006, 1,011 | 1.96, 1.92 | 4.25, 3.66 | 14% lower |
| 2 | 72 | 4,445, 4,730 | 6.01, 5.05 | 12.77, 10.57 | 17% lower |

No call failed, and the mirrors had the last commit after 227 and 226 ms. No p99 rose by over a tenth, but this is weak evidence. Whichever run had the first 16 cores was faster, so the noise is as large as the goal. Both runs also shared one disk, so the mirrors' writes could slow the run without them too.

The drill ran three more times at `a7a079237`, once mirrors [waited for the history](../bugs/a-take-over-lost-the-history.md). All its processes shared four cores of a machine with a load of about 100 to 135. No run had a violation.

| | goal | runs |
|---|---|---|
| Lost with the main site | at most 1 s | the last 96, 124 and 105 ms |
| All workstations commit again after the command | 10 s | 2.4, 2.7 and 2.5 s |
| Most that one then received, for a cache of 4,000 kB | 5% | 78, 52 and 60 kB |
| Slowest commit in any switch-over | none lost or failed | 1.4, 1.6 and 1.7 s |
| p99 without mirrors, and then with them, in ms | within a tenth | 22.9 and 21.3, 40.9 and 63.1, 38.8 and 26.2 |

The last row shows only the machine's noise, and says nothing about the goal.

In two of the first three runs a workstation counted all 20,000 objects as misses, which looked like a lost cache. A read that is under way at the take-over asks about every object, but is sent few. On a busy machine, with that forced, it received 47 kB for a cache of 4,000 kB. The drill now prints the bytes.

In the simulation, the last 272 runs with two sites (152 seeds, on four builds) had no failure. A cluster without a second site was not timed against the build before.

## Each rule, broken on purpose

The numbers are the scripts of `SecondSiteTest` that then fail.

| broken | scripts |
|---|---|
| A mirror applies what it alone holds (I13) | **none at first**, now 1 |
| Commit numbers do not skip | 5 |
| A cache keeps lost versions | 3 |
| A site node's disk keeps them | 1 |
| An old node follows the new leader | 2 |
| The old site serves a client of the new one | 1 |
| A switch-over does not wait for the last commit, or does not hold commits | 2, 1 |
| A take-over neither waits for quiet nor refuses | 9 |
| The skipped numbers count as missing history | 1 |
| A deferred commit survives without its values | **none at first**, now 1 |
| Page numbers do not leap | **none at first**, now 1 |

## Not built

- An independent model tester saw wiped nodes take 45 to 78 s to fetch a history of 25,000 small commits and 210 baselines, 60 ms away, after several take-overs. The cause is not traced. We guessed a round trip for each checkpoint, but in the simulation 480 checkpoints took 4 s, and 300 baselines 8 s.
- A mirror that refuses a workstation does not name the main site, so a program that starts must have been given both.
- [Some sites](catching-up-in-two-groups.md) still cannot take over while they copy after a long outage.
- If the *new* main site is lost in the seconds while a switch-over moves the votes, the old one has no whole mirror yet. That is [fixed since](../bugs/a-switch-over-that-was-cut-short.md).
- A workstation keeps its cache only if its epoch is one that the second site knew. One that worked on under a later leader of the old site starts afresh.
- Closing an alternative after a take-over logs a stack trace.
- A clash over a read of a lost commit says so, and names no author. One over an index's entry, or over a plain `put` of what the session only showed, may still name a surviving commit.
- Without TLS, old nodes that were drained serve again if they are started.
- The tester saw mirrors on a link of 150 kB/s hold no further commit for 30 s while they caught up with small values. Nobody followed that up.
- No witness, so nothing but the operator keeps two sites from both taking commits. Safety would rest on clocks, and a yard that lost its outside links would stop.
- The simulation's runs with two sites have their own workload and oracle, since the main oracle keeps commit numbers in bit sets. So locks, sessions and alternatives meet a take-over only in scripts, and tables not at all.
