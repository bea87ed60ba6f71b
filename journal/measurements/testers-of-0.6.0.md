# What independent model testers tried for 0.6.0

All worked on real processes. Each bug that was fixed has its own entry, and the others are in the [known issues](../../README.md#known-issues).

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
| The mends of typed objects and sessions | `ec330c5b` | 4, one a new loss | 4,000 redone bodies against 0.5.0, and 886 merges beside changed or deleted sides |
| The mends of locks, cache files and promotion | `7909b285` | 3, none a regression | 143 offline views beside slow disks and kills |
| The mends of merges and promotion | `cc1c8f8f` | 3, none a regression of those mends | 19,904 random puts, and all but 19 of 8,286 merges |
| The last two fixes, for ten minutes | `f276d737` | 1, a regression | About 5,500 random merges, and two promotions |

Every tester of the fixes found a new bug in them. The worst came from fixes that guess which old object or element a new one stands for.
These fixes did more harm than their bugs, and were undone: slowing writers for a restarted node (twice), leaving a slow site node, guarding the ids that a redo keeps, and a table's list of records.

## The last checks

These ran at `9168d5fa`. The one fix after it, with its mend, changes only the check of a merge's unknown fields.

| check | result |
|---|---|
| The record of clients' requests under 17 faults | Passed, with 11,841 commits. Its checker caught 22 planted faults |
| Power cuts | Passed, with 19 cuts and 9,728 commits |
| The rolling upgrade from the real 0.5.0 | Passed, with 10,416 commits, leaders of both releases, going back, and a kill during `upgrade finish` |
| The programs for 0.5.0's known bugs | 86 of 88 passed, once each, and none failed. The other two, which wait out long absences, were still running when this was written |
| `peak-a` on five nodes, with the leader killed | Every check passed at `f276d737`, at 2,600 a second. The worst wait was 194 ms, and the read p99 missed its limit on the shared cores |

The [simulation's seeds and the torture runs](scripts-on-other-seeds.md) have their own page. `MergesUnderFaults` was changed: it now expects the `InDoubtException` that an alternative's unconfirmed edit throws since 0.6.0.

## Changes that nobody has tried to break

- Leaving a frozen gateway after slow answers, a voter's longer wait, the backoff of the watch for revocations, and a promotion after a refused one.
- Exports of foreign CBOR, the note of the last commit across two crashes, and a large alternative on several nodes.
- The bound on a hung cache disk with a file of gigabytes, index nodes beyond their share, and a full leaver's baselines.
- The bridge's held lanes, dialling all addresses, the reservations for long readers, `SlowRounds`, `EditReserver` and `PeerLane`.

Most programs for promotion passed only once or twice on any one commit, as did those for two outages, for dropping a baseline, and four for tables.

## Leads

- A restarted node that only interpreted refused connections after 66 s under load. Its log is gone.
- A bulk commit that a full cluster refuses often ends as `InDoubtException` instead of `OverloadedException`, on saturated cores.
- `drain-node` once said "The cluster has no node 1" just as the drain ended. `finishLeaving` and `member` look at the cluster separately.
- A few seconds of read errors end a node. A damaged index did not stop a running one, although the manual says so.
- A rewrite of an alternative after a doubt must send all its edits within one timeout, which a slow link may never manage.
- An inherited "gone" may retire a later promotion if the folders are separate copies. A `promote` that is killed just before its last note may let both sides retire.
- A promotion skips a rehearsal's node that does not answer, and with it the revoked names that only that node has heard. It names the node, but by the code not one that is draining.
- The calls to a successor's own addresses add about eight connections a second to a paused node's backlog.
- A `put` of a tree 100 deep, with 10,000 records that lack a field, takes 2 s. 0.5.0 took 0.1 s.
- Python's check of keys skips one that `__post_init__` supplies over a `default_factory`.
- At 14 to 15 ms an event, a contended `write` sometimes throws `ConflictException` in the simulation.
- Alternatives from 0.5.0 clash on buckets of roots after an undone merge. A 0.5.0 client that saves an alternative skips the check of a query's accepted members.
- A `keep` that has not returned can take effect twice around a colleague's drop.
- A shard has one replay window at a time. A drain that only lowers the number of replicas trusts those that stay.
- Small answers and pushes for paused workstations are bounded only per workstation on a site node.
- A long burst of changes on a full link may send a whole office away from its site node, since a sync waits only 4 s.
- Four conflicts of `begin` in the record were not traced.
- Not run: power cuts of a laptop, and cuts between a relay and its group.
