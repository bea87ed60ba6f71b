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

Every tester of the fixes found a new bug in them. The worst came from fixes that guess which old object or element a new one stands for.

## Changes that nobody has tried to break

- The fixes for the finds of the last four rows.
- Halting, the note of own commits beside a cache file, and a site node's hung disk and idle laptops. Their programs have one pass at most, and those for halting none in which the fault struck.
- `SlowRounds`, `EditReserver` and `PeerLane`, which was only read.
- Changed tests that nobody else has checked: `EntryClashTest`, which asks less of a redo's ids, `LocksTest`, those of typed objects, and the narrower excuses.

The programs for two outages, for dropping a baseline, and four for tables passed only once or twice. The first also ran out of time twice, on overloaded cores.

## Leads

- Undoing the same drop twice may revive an alternative that was merged since. Alternatives from 0.5.0 clash on buckets of roots after an undone merge.
- `backup begin`'s pin outlives its backup by up to 90 days, and a reader's replaces an admin's.
- After a killed `promote`, a run that refuses early resumes no node. A baseline dropped in a rehearsal also needs `--abandon-later-commits`.
- Marks of damage live only in memory, so a restart may let a drained node go too early. `backup` does not name a lost baseline.
- A `keep` that has not returned can take effect twice around a colleague's drop.
- `QueryWatch` compares versions across histories. A 0.5.0 `dropIndex` over two variants of an index may leak a tree.
- A table takes records of any type through a root of another type. `TablePropertyTest` fails 6 of 40 other seeds, on 0.5.0 too.
- Four conflicts of `begin` in the record were not traced.
- Not run: power cuts, floods, loss of a zone, the feed's relay, partitions beside sessions, and sites across a promotion.
