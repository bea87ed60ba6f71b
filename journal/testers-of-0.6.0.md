# What independent model testers tried for 0.6.0

All worked on real processes. Each bug that was fixed has its own entry, and the others are in the [known issues](../README.md#known-issues).

| part | code | finds | what held |
|---|---|---|---|
| The record of clients' requests | 0.5.0 | 3 | 82,909 commits under changes of membership, kills, cuts and lost disks, and 71,272 with baselines and cache files. Its new checks had no planted fault |
| Caches, site nodes, tables and typed objects | 0.5.0 | 7 | 44,403 commits under faults, with every view, watch and followed query checked |
| The operator's tools | 0.5.0 | 7 | Backups, restores and salvages against 42,554 recorded commits |
| The fixes to sessions, alternatives and undo | `e5ee714b` | 9, four of them regressions | About 3,000 random sessions, 600 of them written by 0.5.0 |
| The fixes to the server, and the rolling upgrade from the real 0.5.0 | `51efc6ac` | 1 | About 36,000 commits with leaders and clients of both releases, going back, and `upgrade finish` |
| The fixes to the operator's tools | `9482cb3b` | 5 | Commits that race a promotion, and tools mixed with 0.5.0 |
| The fixes to Python, typed objects and tables | `56c06bba` | 6, four of them regressions | 3,991 updates beside racing `addIndex` and `dropIndex` |
| The core and the record | `86719b20` | 0 | About 30,000 commits under 20 power cuts, lost zones and faults on 23 nodes. `peak-a` on five nodes with three leaders killed, at only 600 a second. The runs were short and light. Its checker caught 16 planted faults |
| Python, typed objects, undo, caches and site nodes | `86719b20` | 8, three of them regressions | 2,335 undos, 117 copies and 4,261 watched changes, mostly under faults |
| Promotion, backups and revocation | `86719b20` | 7 | Sites and cache files across an upgrade and a promotion, and halting |
| The fixes to session files, merges and redo | `29986c08` | 7 | 1,900 random files across a restore, and 1,900 alternatives across an import |
| The fixes to tables, cache files and nested records | `8032fd2c` | 7 | 14,229 random queries, and 45 tables converted under writers beside the real 0.5.0 |
| The fixes to the server and to promotion, and the changed tests | `c713fee9` | 4 | Killed promotions and lapsed locks |
| The fixes to site nodes, copies and versions | `b6917e32` | 3 | 10,035 reads and 5,319 commits behind site nodes under 23 faults. None of 3,081 refused updates had committed |
| The core and the record | `0bce2c14` | 1, a hang | About 73,000 commits and 930 scans of baselines under power cuts, lost and full disks and long absences. No network cuts, a light load, and no planted fault |
| Clients and connectors | `0bce2c14` | 2 | 1,973 random worlds of sessions, and 1,102 comparisons across imports and restores |
| The operator's tools, and the upgrade with sites and tables | `0bce2c14` | 2, needless clashes | About 41,600 commits through a rolling upgrade from the real 0.5.0. No planted fault |
| The fixes to merges, tables, defaults and offline reading | `7f7a89c4` | 5 | 1,426 checks of queries in edits, and 54 killed laptops |
| The fixes to promotion and export | `68cb9ab1` | 6 | 648 imported alternatives. Only clusters of one node |
| The fixes to redo and taken ids | `d33b3b64` | 6 | `keepMine` of a read index, in 18 combinations |
| The fixes for overload and moves | `18184dd3` | 2, both regressions | Locks and reads under faults and through an upgrade |
| Slowing writers, refetched versions, clocks and the narrowed checkers | `700dc901` | 1, a regression | 10,247 transactions on tiny caches, and three planted faults |
| Sessions in memory across a restore, and nested records | `57816494` | 4 | 1,000 random sessions across one or two restores, on one node |
| The core and the record | `0f8fce2a` | 0 | 194,465 commits under 74 rounds of faults with 29 power cuts of all nodes, and 23,900 under 63 more. The replay window on real nodes. Its checker caught 22 planted faults |
| Clients and connectors | `0f8fce2a` | 8, four of them in large alternatives | About 10,600 saves of random sessions, and 2,902 commits behind a site node under faults |
| The operator's tools, and the upgrade | `0f8fce2a` | 5 | 27,002 commits through three upgrades from the real 0.5.0, 8 salvages, and 1,554 alternatives across exports and restores |
| The fixes to alternatives, redo and restored sessions | `b7ffb3f1` | 3 | 30 killed writers and 40 paused rewrites, on one node |
| The fixes to typed objects, tables and Python | `cdc14dac` | 5, all regressions | 11,657 saves with 20,161 queries |
| The fixes to locks, cache files and elections | `cdc14dac` | 3, two of them regressions | 15 holders that were cut off in a transfer, 54 crashes beside disk faults, and 15,425 recorded commits |
| The fixes to promotion, revocation and export | `e1e36144` | 7, two of them regressions | 7,550 commits through faults and a promotion, and 370 exported alternatives |

Every tester of the fixes found a new bug in them. The worst came from fixes that guess which old object or element a new one stands for.
These fixes did more harm than their bugs, and were undone: slowing writers for a restarted node (twice), leaving a slow site node, guarding the ids that a redo keeps, and a table's list of records.

## Changes that nobody has tried to break

- The fixes for the finds at `68cb9ab1`, `d33b3b64`, `18184dd3` and `57816494`, the guard of an alternative's large pieces, moving a taken id beside plain bytes, a bulk commit on a full node, the bound on a hung cache disk, and index nodes beyond their share.
- The replay window (`KeepDecisions`), which no run on real processes is known to have opened, and a full leaver's baselines. Both were shown only in the simulation.
- `getMany` on a tiny cache, the bridge's held lanes, dialling all addresses, the reservations for long readers, `SlowRounds`, `EditReserver` and `PeerLane`.
- `RedoIdsTest`, which asks less of a redo's ids. The other changed tests have had [a second reading](changed-tests-read-again.md).

Most programs for promotion passed only once or twice, as did those for two outages, for dropping a baseline, and four for tables.

## Leads

- A restarted node that only interpreted refused connections after 66 s under load. Its log is gone.
- A killed import by 0.5.0 with `@table` started afresh under 0.6.0, instead of resuming.
- At 14 to 15 ms an event, a contended `write` sometimes throws `ConflictException` in the simulation.
- A second restore may not ask again about plain bytes that were accepted after the first.
- `MergesUnderFaults` failed once on overloaded cores, with an `InDoubtException` that it does not catch. It was not traced.
- A reader can write a part of a backup, as it can a whole one.
- Alternatives from 0.5.0 clash on buckets of roots after an undone merge. A 0.5.0 client that saves an alternative skips the check of a query's accepted members.
- `backup begin`'s pin outlives its backup by up to 90 days.
- A `keep` that has not returned can take effect twice around a colleague's drop.
- `connect`, `close` and reads of a large cache file's unloaded pages wait for a hung disk without a bound.
- A shard has one replay window at a time. A drain that only lowers the number of replicas trusts those that stay.
- Small answers and pushes for paused workstations are bounded only per workstation on a site node.
- A long burst of changes on a full link may send a whole office away from its site node, since a sync waits only 4 s.
- Four conflicts of `begin` in the record were not traced.
- Not run: power cuts of a laptop or during moves, floods, cuts between a relay and its group, and the new `promote` against live 0.5.0 nodes.
