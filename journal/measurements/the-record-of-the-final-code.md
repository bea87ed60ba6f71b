# The record of the final code

An independent model tester ran the simulation, the torture run, the audit and the power cuts, and held them against [the promises](promises-of-0.7.0.md).
The product is that of 43070fe3, unless a line says otherwise. Each run had eight cores of a 32-core machine, and three runs of power cuts shared eight. No limit, timing or workload was changed, and no run was repeated to make it pass.

**It found one wrong answer, which is fixed. After that fix, no run was found to lose a commit or to answer wrongly. But the checks did not pass as a whole.**

| check | passed | what failed |
|---|---|---|
| Simulation at a7a07923, stopped for the fix | | One seed: a wrong answer |
| Simulation, 10,000 seeds | 9,999 | One, through the simulation's model of a link |
| Torture with all faults, 13 seeds | 11 | An early refusal, and a rule that asks more than is promised |
| Torture with the two faults that those missed, 2 seeds | 1 | That rule again |
| The audit's 7 scenes | 1 | Too many attempts, late calls and two timeouts |
| The 13 scenes of power cuts | 12 | `salvage`, whose checker is out of date |

The lead read the corrected checker of `salvage`, found it as strict, and took it in after these runs. The torture checker was [corrected later](../bugs/the-checker-ordered-a-discarded-attempt.md). The simulation's link is unchanged, and nobody else has read the trace behind that verdict.

## Simulation

`./keelson simulate --from 7400001 --seeds 10000`

**Seed 7401680, at a7a07923.** [An overwrite brought a deleted object back](../bugs/an-overwrite-revived-a-deleted-object.md). That run was stopped after 14 minutes, with no other failure. All 10,000 seeds then ran on the fix, so the first of them were no longer new. They covered 84 simulated hours.

**Seed 7408882: "the second site does not catch up".** One mirror was still fetching a shard's history after 120 s without faults.
Its answer of 468 kB had left at 20 s, while the link carried 2.6 kB/s. `Network.Pipe` fixes a message's arrival when it is sent, so the message kept that rate after the link was widened. It was due at 200 s, and the check ended at 144 s.
The mirror waited because bytes were arriving, as it should. The seed still fails.

## Torture

`./keelson torture --faults all --nodes N --seconds 120 --seed SEED`. Ten seeds were planned, and three more fitted the time.

| seed | nodes | faults | acknowledged | longest pause, ms | lost | violations |
|---|---|---|---|---|---|---|
| 99001 | 3 | 8 | 72,339 | 1,273 | 0 | 0 |
| 99002 | 5 | 7 | 97,973 | 1,152 | 0 | 0 |
| 99003 | 3 | 15 | 96,425 | 1,746 | 0 | **2** |
| 99004 | 5 | 8 | 112,438 | 850 | 0 | 0 |
| 99005 | 3, without epoll | 8 | 80,557 | 1,160 | 0 | 0 |
| 99006 | 5 | 13 | 69,227 | 1,503 | 0 | 0 |
| 99007 | 3 | 13 | 101,076 | 649 | 0 | 0 |
| 99008 | 5 | 4 | 102,972 | 605 | 0 | **1** |
| 99009 | 3 | 14 | 78,917 | 984 | 0 | 0 |
| 99010 | 5, without epoll | 5 | 108,256 | 1,427 | 0 | 0 |
| 99011 | 3 | 5 | 108,591 | 1,176 | 0 | 0 |
| 99012 | 5 | 4 | 80,859 | 777 | 0 | 0 |
| 99013 | 3 | 8 | 115,608 | 674 | 0 | 0 |

Two pauses were over the goal of 1.5 s. Each run ended with the drill of a restore, which passed. The seeds dealt 39 of the 41 other kinds of fault, and never `kill-all` or `read-errors`. So two more ran with only those:

| seed | nodes | faults | acknowledged | lost | violations |
|---|---|---|---|---|---|
| 99014 | 3 | 16 | 51,284 | 0 | **1** |
| 99015 | 5 | 13 | 32,076 | 0 | 0 |

**Seed 99003: two `CALLER_ERROR`s in `small-disks`.** Two calls with a timeout of 4 s ended with "out of disk space". That was 0.1 s before the node's gauge said that it was full, and the checker allows the error only from then on.
Writes had first stalled 4 s earlier. By reading, the cause is that a node stops its shards' growth once its backlog exceeds its spare bytes, which the gauge does not show. No record of the backlog confirms that.

**Seed 99008: a `STALE_READ`, which breaks no promise.** The cycle has four runs. Times are in ms of one second.

| run | ended as | span | what it read of the hot object |
|---|---|---|---|
| A | Discarded. Its call ran again, and committed as 62128 | To 830 | D's value, which had no number yet |
| B | Commit 62124 | 834 to 863 | The value from before C |
| C | Commit 62125 | 729 to 881 | That value, which it replaced |
| D | Commit 62126 | 752 to 862 | C's value, which it replaced |

C and D were deferred, and an update [may read such values](../../docs/guarantees.md#2-serializability). B, C and D fit real time, since B asked to commit before either was acknowledged.
The cycle exists only because the checker also orders a discarded attempt before all that begins after it. So a program that lets values escape from a discarded attempt can see a state that a later transaction does not yet have.

**Seed 99014: the same cycle.** A discarded attempt had read a deferred value, and its call then committed as 20626. A transaction that wrote nothing began after that attempt, and ended with the older value before either deferred commit was acknowledged.

## The audit

`rigs/audit/run FOLDER record-SCENE`, with its default load. `upgrade` began on the real 0.6.0, and half of its clients stayed on that release.

| scene | seed | faults | calls | checks, millions | broken rules |
|---|---|---|---|---|---|
| `site` | 530624 | 13 | 44,347 | 2.7 | None. All 68 planted errors were caught |
| `upgrade` | 673879 | 12 | 48,710 | 2.9 | `FEW_ATTEMPTS` once, `ONE_FAULT_IS_MASKED` twice |
| `releases` | 726556 | 11 | 39,357 | 2.3 | `FEW_ATTEMPTS` once |
| `mirrors` | 605755 | 12 | 33,279 | 2.0 | `FEW_ATTEMPTS` once |
| `history` | 410297 | 11 | 30,168 | 1.7 | `FEW_ATTEMPTS` twice |
| `three` | 904660 | 16 | 53,272 | 2.4 | `TIMEOUT_HOLDS` 55 times |
| `six` | 108069 | 14 | 49,415 | 2.2 | `TIMEOUT_HOLDS` 292 times, `FEW_ATTEMPTS` once |

Those are all rules of availability. None of durability, serializability, aborts, leases, history, watches, tables, sessions or releases was broken, and each scene reached its subject.

- **`FEW_ATTEMPTS`.** Six of 170,000 updates ran 9 or 10 times, where the rule allows 8. Each committed once, within 0.55 s. Since [quick updates race](../decisions/quick-updates-race.md), the product allows 32 losses in the first half second. So the rule and the design disagree, and the audit will go on failing until one changes.
- **`TIMEOUT_HOLDS`.** Calls of the flood's process ended up to 1.9 s after their timeouts, while the cores had 7 to 22% to spare. That matches a [known issue](../../docs/known-issues.md#in-your-program), which the audit's page expects only on four cores.
- **`ONE_FAULT_IS_MASKED`.** Two updates with a timeout of 3 s gave up in a queue for reservations. It was in the load's first seconds, on nearly full cores, and before the first fault. Their client and all nodes still ran 0.6.0.

## Power cuts

`rigs/audit/run FOLDER power-SCENE`, with two rounds in each scene.

| scenes | seed | cuts | commits | result |
|---|---|---|---|---|
| `commands`, `small` | 772357 | 10 | 2,114 | Passed |
| `moves`, `founding` | 31145 | 15 | 3,096 | Passed |
| `six`, `session` | 815253 | 3, and 16 of a workstation | 1,507 | Passed |
| `four`, `vouch` | 699232 | 9 | 5,755 | Passed |
| `heavy`, `one`, `bulk` | 893542 | 7 | 2,080 | Passed |
| `wiped`, `salvage` | 725759 | 3 | 3,977 | **`salvage` failed:** "the backup of commit 1788 has a wrong object" |

As a control, `heavy --break-fsync all` failed at its first cut, as it must.

**`salvage`.** Since 68e49174 a salvaged backup begins with its baselines. The checker is older, and compares each object's first value in the file, which is that of the oldest baseline.
In a salvage of one of that run's disks, 662 of 833 objects ended with another value than their first, or deleted. The rig had deleted the two backups that failed, so those could not be checked again.
With a checker that reads to the end, a new run of the scene passed, with six cuts, twelve salvaged backups and 6,220 commits. Neither checker compares the salvaged baselines.

## Not run

- A take-over on real processes. Only the simulation had those, and the torture run's `second-site` and `long-outage` were not named.
- A client of 0.5.0 in `releases`, and the files of earlier releases.
- `--ballast`, `--founders`, five replicas, and `torture overload`.
- Any check aimed at areas, the command-line tools, D1, D3, D4 or M12.
- Separate machines, and a real loss of power.
