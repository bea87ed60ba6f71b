# The audit of 0.5.0

An independent model tester, who wrote none of the product, held it against [the promises](promises.md) with [the audit rig](../../rigs/audit/README.md).
No record and no power cut showed a lost commit or a wrong answer. A script found [one lost edit](../bugs/resolution-dropped-a-change-of-table.md), which is fixed.
On [the final commit](#the-final-commit), all five records and 12 of the 13 scenes of power cuts passed. `founding` **failed**: a cut in the very first start can leave a new cluster waiting for ever. That is fixed, and [the whole audit then passed](#after-the-last-fix).
In earlier runs on overloaded cores, updates failed after 30 s although at most one node was away. And in a flood, calls return seconds after their timeouts, since their threads get no core. These break C35 and C29, and are known issues.

Each run is listed, and none was repeated to make it pass, though two that stopped early were started again. Two or three ran at once on six cores, at times beside other work that had priority, so they say nothing about speed.

## The promises

The list for 0.3.0 had 149. One is gone, five are weaker, ten stronger and 17 changed otherwise, and 29 are new. The brief's eight stand.
The weaker ones: a quick rerun of a `read` needs no new answer (C15), contact has a longest round trip (C17), commits can be undated (C38), and a full disk refuses shrinking and stops its shards sooner (O23, O24).

## The record check

[The earlier load and checker](record-check-of-0.5.0.md) ran first, as they were, on `7906e282`. They passed on three nodes (17 faults, 23,528 commits) and on six (14 faults, 12,865 commits).
They were then rewritten, with tables, sums, sets, sessions in files, baselines, a site node, a flood and mixed releases. The *wide* load adds nested reads, roots, alternatives, discards, more writers of the tables, distant ones too, and nodes with threads of their own.

| commit | scene | load | faults | commits | result |
|---|---|---|---|---|---|
| `7906e282` | `site`, a trial | first | 2 | 3,923 | The checker did not know the commit with which a reopened file cancels its save |
| `7906e282` | `site` | first | 13 | 17,508 | Passed |
| `7906e282` | `history` | first | 3 | 23,067 | Stopped early: the rig gave a new node one setting twice |
| `7906e282` | `releases` | first | 11 | 15,727 | Passed |
| `7906e282` | `six` | wide | 14 | 26,386 | 180 calls past their timeout (1) |
| `f154aa17` | `three` | wide | 16 | 24,107 | 363 calls past their timeout (1) |
| `f154aa17` | `history` | wide | 11 | 16,190 | One save past its timeout (2) |
| `5fcf20d8` | `six`, overloaded | wide | 14 | 22,152 | Passed |
| `5fcf20d8` | `site`, overloaded | wide | 13 | 17,091 | **Failed:** five errors beside one fault (3). No designer died just after a commit |
| `f154aa17` | `site`, far overloaded | wide | 4 | 5,947 | **Failed:** 15 such errors (3), and a client in contact lost its lock |
| `e3c8f434` | `site`, far overloaded | wide | 4 | 4,931 | **Failed:** 46 such errors (3) |
| `fa69e059` | `site` | wide | 13 | 21,053 | Passed |
| `fa69e059` | `three` | wide | 1 | 9,535 | Stopped early: a frozen node was told to stop by a signal that the rig did not send, just as the run's shell ended |
| `fa69e059` | `three`, overloaded, the same seed | wide | 16 | 18,991 | **Failed:** 1,613 calls past their timeout (1) |
| `33ebeedb` | `history`, overloaded | wide | 11 | 16,491 | Passed |
| `33ebeedb` | `releases`, overloaded | wide | 11 | 21,721 | **Failed:** seven errors beside one fault (3) |

Every group of promises that the last column does not name held: durability, serializability, aborts, leases, availability, history, watches, tables, sessions and releases.
In the two records that stop early, the last few commits are not in the copy of the log, and so could not be checked.

1. Those that were looked at were the flood's, whose process has 4,800 threads and few cores. The checker allowed a flat second for that. It then took off the stalls that each process measures in itself, and half a second. One later flood passed, and in one, calls with a timeout of 3 s still took 9 s. [Their threads got no core](#calls-past-their-timeout), and the rig missed it.
2. The manual gives each fetch a timeout of its own, and a save fetches outside its body. The checker then allowed two such timeouts where the library may fetch. Both changes have since been [tightened](#calls-past-their-timeout).
3. Updates gave up after 30 s, at the head office too, while the median took 0.2 to 2 s. [The queue of reservations starved them](#the-updates-that-gave-up), at least where this was reproduced.
   It shows both before and after the change to slow rounds in `f9aa5b98`. The load was left as it is.

**What was reached.** A run fails unless its counters show its subject. Some of them:

| scene, at | counters |
|---|---|
| `six`, `7906e282` | 49,560 batches of staged writes, 401 referrals, 7,200 answers held back, 490 updates refused as overloaded, 14 commits in doubt |
| `site`, `7906e282` | 968 deferred commits, 484 deferred values shown, 5,586 pulls, 8,615 fetches that the site node answered alone, and four to six workstations at it before each of its faults. 707 updates refused by a constraint, 23 builds of an index under load |
| `site`, `fa69e059` | 30 deaths in a save, of which 15 had committed |
| `history`, `f154aa17` | The horizon rose to commit 14,912, and baselines behind it were read 181 times |

No counter says that a gateway called a page busy. The rig counts the pulls of a new client, which has seen too little to choose them itself: 4 to 23 a run.

**Planted errors.** There were 67, and are now 68. At first one was missed, a commit whose caller was told that it wrote nothing, and one found no place. Both were mended. In the record of `site` at `fa69e059`, all 67 were caught.
An error is tried in up to three places, since in some it is none. The rules that a process judges on the spot, those of releases and of a claim's holder, have no planted error.

**What the checker allows.** Errors while several nodes are away or in a flood, and for clients with a timeout of 3 s. A lapsed lock of a holder that was frozen or cut off. Undated commits in a fault of several nodes. In `history`, a rising horizon. Measured stalls and 0.1 s on a timeout, or 0.5 s for an edit or a save.

## Calls past their timeout

An independent model review traced the flood's late calls, and changed neither the library nor the load.

**The probe of stalls was blind.** It wrote to the tape itself, behind 4,800 threads. In the failed record, its stall that ended 5.8 s into the flood was written at least 11.8 s later, and it measured nothing meanwhile. Another thread now writes for it.

**The threads got no core.** These floods ran on `f11965c8` (the first three) and `36fde829`, on cores that other work shared. The carriers of the virtual threads were timed by the kernel's `schedstat`. A call is late past its timeout, its bodies, the second to resolve and 0.1 s.

| run | cores | longest call, less its bodies | stalled | carriers ran | carriers waited for a core | late calls | not explained by stalls |
|---|---|---|---|---|---|---|---|
| Flood alone | 8 | 4.5 s | 10.7 of 14.3 s | 6.1 s | 22.6 s | 71 | 0 |
| `three`, the seed that failed | 8 | 5.6 s | 12.8 of 15.8 s | 4.5 s | 35.1 s | 892 | One save, outside the flood |
| Flood alone | 4 | 6.5 s | 11.3 of 14.4 s | 3.8 s | 29.5 s | 210 | 0 |
| `three`, that seed | 6 | 6.3 s | 13.6 of 15.5 s | 3.3 s | 31.4 s | 1,530 | 0 |
| Flood alone | 2 | 12.4 s | 14.2 of 16.6 s | 1.7 s | 30.7 s | 3,805 | 49 |
| That flood, under the final rule | 2 | 10.1 s | 15.2 of 17.3 s | 1.9 s | 35.4 s | 2,351 | None of the flood's. **Failed** on one save |
| `three`, that seed, under the final rule | 6 | 4.2 s | 11.2 of 15.5 s | 6.1 s | 25.7 s | 6 | 0. Passed, with 36,825 commits |

The first two failures were of drafts of the new rule. The first counted only stalls after the deadline, and the save, 117 ms late, had stalled for 93 ms at its start. That record passed once this was counted.
The second took every body to lie before the deadline. The 49 calls had stalled past it, and then ran a body that waited its own 3 s. The record now has each body's times.
As a control, a library whose deadlines were 2 s late failed in a flood, 52 times, under the second draft.

**The checker's three allowances:**

- *Stalls and half a second* excused too much: stalls in a body counted twice, and so did those in a wait whose timeout ran on. For a `read` or an `update` only those at its start or after its deadline now count. The margin is 0.1 s, but for edits and saves, which sync a file. Only a call that may have sent a commit gets the second to resolve.
- *Two more timeouts* follow the manual, but went to calls that fetched nothing. They now need fetches in the client's counters, which its other threads share. An undo keeps both.
- *The cancellation of a save* is sound, but any commit with that message passed. It must now write nothing, delete one unused id, and match an earlier unanswered save of its author that never commits. A planted error tests that. Commits for alternatives still pass by their message, if they touch nothing in the model.

**Left.** The probe cannot tell who took the CPU, so a library that spins would be excused. On two cores, a save with a timeout of 3 s took 12.2 s to report a conflict, with no fetch counted. It was not traced. Reading shows that a session in a file gives each of its read indexes and allocations a new timeout. That breaks C29, and is a known issue. A reservation inside a body also starts a new timeout, as a request that the body causes.

## The updates that gave up

**They were passed over.** In the records of `site` at `5fcf20d8` and `releases` at `33ebeedb`, 550 to 1,400 other updates committed while one waited its 30 s, and its own process stalled for 1.1 s at most.
Lack of CPU made the queue: a commit took about 110 ms there on average, and 8 ms on eight cores.

`site` on two cores failed likewise, with a sequencer that printed each request and its blocker four times a second. Some 20 to 50 reservations were held or waiting in a backlog. Those that lasted over 4 s spent their time so:

| share | waiting for | why that was unfair |
|---|---|---|
| Over 41% | As a quick reader, other readers that it clashes with | It could be passed 32 times, and holds took tenths of a second |
| 22% | As a slow request, a quick one that had already waited for a round | Each round left new ones behind. One request of the head office waited 28 s and 14 rounds, behind readers that came up to 26 s after it |
| 17% | As a slow request, the next round | It is not |

On such cores near requests often count as slow, and distant ones as quick.

**The fix:** a quick reader that comes over 2 s after another request no longer goes ahead of it in either way. Quick writers keep their rights, and the pauses stay.
The 2 s were not tuned, and the two halves were not measured apart. Each row is one run of the unchanged load and checker, on cores that other work shared. The last two have the same seed.

| `site` at `f11965c8` | cores | near updates, p50/p99 in s | longest wait for one grant | errors beside one fault |
|---|---|---|---|---|
| As it was | 8 | 0.01/0.37 | Not traced | 0 |
| As it was | 3 | 0.07/1.7 | 12 s | 0 |
| As it was | 2 | 0.18/4.6 | 28 s | **3** |
| With the fix | 2 | 0.15/4.3 | 11 s | 0 |

Both runs on two cores also **failed** `RUN_REACHES`, since no workstation was at the site node before one of its faults. With the fix, the slowest update still took 26 s.

**What is left.** An update queues anew for each attempt, so its waits add up, and cores that are slower still will time it out. The fix was not measured in the benchmark.

**The lost lock was not traced,** since its record was deleted, and no run here lost one. That run's cores were the most starved: a commit took 154 ms on average, a read index 90 ms against 8, and four faults saw 11 campaigns and 11 lapsed sessions.
The checker calls a holder "in contact" unless the rig froze it or cut it off, and does not look at its round trips. So the failure shows neither that the promise was broken nor that it held.

## Power cuts

| commit | scenes | cuts | commits | result |
|---|---|---|---|---|
| `7906e282`, the earlier rig | All but three | 44 | 16,624 | Passed. `commands` lacked the new option of `promote`, and `five` drew one port twice, so neither ended and `one` did not run |
| `7906e282` | `session`, `commands`, `six`, `one` | 16, and 24 of a workstation | 5,488 | Passed |
| `e3c8f434` | `moves`, `salvage`, `vouch`, `bulk`, `founding` | 21 | 4,818 | Passed |
| `fa69e059` | `small`, `heavy`, `wiped`, `four` | 12 | 6,375 | Passed |

The rig now also checks baselines, cuts at the store's manifest, has six nodes, and cuts a workstation's power amid a session in a file. `heavy` fails as it must when fsync does nothing, or nothing for folders. That control of `session` showed nothing, since on overloaded cores its workstation never started in time.

## Reading

The tester read where the features meet: the upkeep of tables beside deferred values and repeated bodies, undo, sessions' files and alternatives, the site node's cache and link, the gateway's commit, the sequencer's validation, baselines and lapsed locks.
A script then tried 29 suspicions. Beside the lost edit it found two lesser faults, now known issues: a second undo of a merge, and the exceptions for a dropped table.

## The final commit

Another independent model tester ran the whole audit once on `a627cfb4`, with new seeds, six runs at a time on 18 overloaded cores. Nothing was repeated, and neither the product nor the checker was changed.

| scene | faults | commits | result |
|---|---|---|---|
| `site` | 13 | 18,182 | Passed. All 68 planted errors were caught |
| `six` | 14 | 29,641 | Passed. Stalls excused 661 late calls |
| `releases` | 11 | 16,975 | Passed. Stalls excused one late call |
| `three` | 16 | 28,926 | Passed. Stalls excused 477 late calls |
| `history` | 11 | 12,662 | Passed |

| power cuts | cuts | commits | result |
|---|---|---|---|
| `commands`, `small` | 11 | 1,986 | Passed |
| `moves` | 7 | 2,782 | Passed |
| `founding` | 3 | 0 | **Failed** in its first round, so the round with one node did not run |
| `six`, `session` | 7, and 16 of a workstation | 673 | Passed |
| `wiped`, `salvage` | 4 | 3,099 | Passed |
| `four`, `vouch` | 5 | 4,163 | Passed |
| `heavy`, `one`, `bulk` | 7 | 7,174 | Passed |

**`founding` found a fault of the product.** After three cuts, all three nodes still waited for one another's database after 90 s. Node 1 had `found-once.json.moved`, and no `found-once.json`.
`FoundingTicket.isRemovable` renames the ticket and renames it back, with no sync of the folder. A cut kept only the first rename, and no later start looks for that name. A kill between the two would do the same.
The cluster had never served, so no commit was lost. By reading, renaming the file back and emptying the data folders mends it. A fix must take up the moved ticket, without letting a used one come back.

**Reviews,** by reading alone. None found a lost commit or a wrong answer.

| change | verdict |
|---|---|
| The checker's rule for timeouts | It places the deadline rightly, and is lax in three ways: calls other than `read` and `update` count a body's stalls twice, a busy client's other threads earn a call its two extra timeouts, and the time in a body has no bound. The planted error does not probe these excuses |
| `855eddb9`, late readers | No deadlock. The new wait is of an unplaced reader for a strictly older one, as after 32 passes, and the other half only removes a wait. No quick request waits for one that stands aside. A late reader can now wait for several rounds, which was not measured in the benchmark |
| `d8c10a77`, a sum's notes | Sound. An undo lengthens the list by one or by none, so a full list stays full. It evicts only the horizon, which is never noted again, and whatever touches a note at or below that is refused. `ShipModel` is as strict: the test demands both its refusals and its successes, and the check of notes to clear, which it lacks, follows from its others. It has no horizon, so one scripted test covers a full list |
| `e30f70e9`, lapsed locks | Sound. `isHeld` and a repeated request both go through `confirm`, and the client asks again until its timeout, when it throws |
| `dbe88177`, a member's table | Sound. The replaced version is stored with the edit, and an unknown base refuses the resolution |
| `9dd2bbcc`, a disk's capacity | Sound, with its later correction. The figure only chooses between full and overfull |

## After the last fix

`7acea6a1` takes up a ticket that lies aside, and syncs the folder before it founds anything. Its author ran the unchanged rig on it once. All five records and all 13 scenes of power cuts passed, and all 68 planted errors were caught. Nobody else has reviewed that fix.

These ran once each on `a627cfb4`, just before it:

| check | result |
|---|---|
| The upgrades from all four releases | Passed |
| 4,000 seeds of the simulation | Passed |
| `torture --seconds 150 --nodes 5 --seed 564151`, which had once failed on a full disk | 9 faults, no violation |
| `torture --seconds 150 --nodes 3 --faults all`, seed 902974 | 18 faults, no violation, and 17 errors that the checker allows |
| `torture --seconds 60 --nodes 3 --seed 5 --faults full-disk` | 10 faults, no violation, and 46 such errors. Three faults filled all disks. On overloaded cores this seed had failed on three timeouts, which were not traced |

## Not checked

- **By the record:** that `begin` or a save conflicts only with cause, so L24 and the "never" of L49 and L55. An edit over a later version than was displayed (L27), resolving by value (L60), `copy` (L54), and a crash of an alternative's writer (L59).
- Limits and memory (C21, C26, C33, L39 to L44), C20, C24, C25, costs and rates (C27, C31, C32, C53), C34, and more than one wrong clock.
- Typed values and older tools (L14 to L22), threads that share a transaction (L11), Python (L61), access (O10 to O15), zones, full disks beyond one small one, import and export.
- Upgrades of stored data (O45, O46), ledgers that differ (O50), and O52 to O55. The next release is this one with other layouts, and not other logic.
- More than about 220 connections, narrow or lossy links, anything that takes hours, and real machines and disks.
