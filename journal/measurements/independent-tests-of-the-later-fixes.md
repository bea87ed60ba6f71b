# Independent tests of the later fixes of 0.8.0

Independent model testers ran real nodes as separate processes, on a very busy machine. Each find has its own file in [bugs](../bugs/README.md), or its row in the [known issues](../../docs/known-issues.md).

## After the work on speed

The build is `2f963945`.

| part | finds | what held |
|---|---|---|
| The core, and a record of clients' requests | None | Eight runs with 483,466 commits, 10 take-overs, 20 switch-overs, 6 restored chains, an upgrade from the real 0.7.0 and back, a flood, and 8 power cuts. Five planted faults were caught |
| Clients and connectors | 14. A merge lost an update, two answers were wrong, and viewers stalled or lost their offline view. Most of the others came from our own earlier fixes | 60,399 transactions through a site node under faults, 3,355 edits under faults, and 3,923 open transactions |
| The operator's tools | 8. A query followed a planted reference, a sheet stored an abandoned database's values, a group exported half an import, a lost commit was confirmed, and groups lost rights or the log | Three rolling upgrades from the real 0.7.0 with 49,348 writes, 6 take-overs, and 128 restored or salvaged states |

The record checked no promise of time, nor site nodes, promotion, salvage, revocations, changes of members, Python or the data tools.
It tested only the safety of the changes for speed, and did not confirm by counters that each of their paths was reached.

## Of the fixes that followed

Each tester had about half an hour.

| changes | finds | what held |
|---|---|---|
| A group's roots and export, ids after recoveries, the new format of tables | 6, none a loss, a leak or a wrong answer. No group could create a table, 0.7.0 could use no new one, and a change of rights failed unrelated transactions | 13,176 commits on roots, 24 restores in a chain with 27,644 ids, and 34 faults in switch-overs |
| Offline edits, the cache file, puts after a restore, large undos | 6, none a loss or a wrong answer. Two are fixed, and four are known issues. Three of those are regressions from 0.7.0 | 26 outages with about 1,100 saved edits, 168 cuts inside an edit, 30 random large undos, and two restores with 1,770 overwrites |
| Switch-overs, take-overs and rights | 4. [Withdrawn rights returned](../bugs/a-withdrawn-right-returned-in-a-promotion.md) in two ways, so that fix was undone. [A node followed a dead leader for ever](../bugs/failed-redials-put-an-election-off.md), since the work on speed. Young mirrors all copy at once, as in 0.7.0 | 12 switch-overs with about 15,700 commits, and 11 cuts or kills. The first commit after six take-overs took at most 4 s |

Nobody has tested the repairs of these finds.

## The programs of 0.7.0's bugs

All 100 ran once at `d0c864a2`, and 94 passed. `ForeignKeyStopsAGroupsDeletions`, `LargeUndoShowsHalfAState`, `ManyLoadersOfOneTable` and `UnambiguousEditIsRefused` are known issues.
`RolledBackSiteConfirmsALostCommit` and `UpdateIgnoresAnEditOfANumber` [expect what is no longer so](independent-tests-of-0-8.md).

## Leads

- After a followed query's first report, or a `lock`, `offline()` can show an older state.
- A merge lost a session's `table.remove` unasked, after a colleague had removed the member unseen and added it again. Seen once, and on 0.7.0 too.
- Python's inserts under a unique index of times ran at a quarter of 0.7.0's rate, in one noisy run.
- An update with a timeout of 2 s took 4 s, once, in a new JVM on slow disks. Three wiped mirrors took up to 66 s to count, and one logged nothing for 30 s.
- `backup --help` does not say that an increment is refused once a take-over has lost its base.
- `keelson get` prints the lagging total of a sum during a large undo. A part of such an undo may pass the limit of a transaction if a deleted index has nearly 64 MiB.
- By reading, the wait after a take-over may last while a mirror is absent and the others lack recent history, since their floor waits for commits. One run with little room for history did not show it. No change of site has been tried beside nodes of 0.7.0 since those fixes.
- By reading: a hung read stops merges, and a redo cannot see a key that changes across two redos.
