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

Every tester of the fixes found a new bug in them. The worst came from fixes that guess which old object or element a new one stands for.
Two fixes for hangs did more harm than their bugs, and were undone: slowing writers for a restarted node, and leaving a slow site node.

## Changes that nobody has tried to break

- The fixes for the finds of the last three rows, and those for redo.
- The replay window (`KeepDecisions`), which no run on real processes is known to have opened, and a full leaver's baselines. Both were shown only in the simulation.
- `getMany` on a tiny cache, the bridge's held lanes, dialling all addresses, the reservations for long readers, `SlowRounds`, `EditReserver` and `PeerLane`.
- Changed tests that nobody else has checked: `EntryClashTest` and `RedoIdsTest`, which ask less of a redo's ids, `SessionModelTest`, which allows one seed one case of an open bug, the audit's narrower excuses, and `ShortAuditTest`, which has no flood and no short timeouts.

Most programs for promotion passed only once or twice, as did those for two outages, for dropping a baseline, and four for tables.

## Leads

- `keelson check` ran out of a 384 MB heap on 2.3 million objects in 16,000 tables.
- Alternatives from 0.5.0 clash on buckets of roots after an undone merge. A 0.5.0 client that saves an alternative skips the check of a query's accepted members.
- `backup begin`'s pin outlives its backup by up to 90 days. `backup` does not name a lost baseline.
- A `keep` that has not returned can take effect twice around a colleague's drop.
- `connect`, `close` and reads of a large cache file's unloaded pages wait for a hung disk without a bound.
- A shard has one replay window at a time. A drain that only lowers the number of replicas trusts those that stay.
- Small answers and pushes for paused workstations are bounded only per workstation on a site node.
- A long burst of changes on a full link may send a whole office away from its site node, since a sync waits only 4 s.
- Four conflicts of `begin` in the record were not traced.
- Not run: power cuts of a laptop or during moves, floods, cuts between a relay and its group, and the new `promote` against live 0.5.0 nodes.
