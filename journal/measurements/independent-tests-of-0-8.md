# Independent tests of 0.7.0, and of its fixes

Independent model testers ran real nodes as separate processes, on a very busy machine. Each find has its own file in [bugs](../bugs/README.md), or its row in the [known issues](../../docs/known-issues.md).

## Of 0.7.0

| part | finds | what held |
|---|---|---|
| The core, and a record of clients' requests | Two ways to lose a shard after a change of site, and a slow read at a snapshot | Six runs with 722,045 commits, 8 take-overs, 15 restores, upgrades, areas, failing system calls and overload. Six planted faults were caught. One run failed on the slow read, one on a client of 0.6.0, and a seventh stopped at a refused take-over |
| Clients and connectors | Five in Python, and a Java query that missed a fallback | 25,276 commits under 24 faults, 9,408 random Python queries, 22,296 transactions with constraints |
| The operator's tools | A lost shard after a switch-over, a restore into a prepared cluster, forgotten revocations, a trial grant that went live, a salvage of an abandoned history, and a refused undo after an import | 35,232 commits beside interrupted changes of the cluster, killed restores, and three round trips through an export |

The record did not check promotion, the promises of time, or most promises on schemas, Python and the command line.

## Of the fixes

Each tester had 17 to 28 minutes. **Every one found something,** and nobody has tested the repairs of those finds.

| changes | finds | outcome |
|---|---|---|
| Areas | Cut buckets of roots lost other ships' roots, and hid granted ones | [That fix was undone](../decisions/a-group-gets-its-own-roots.md) |
| Rights across restores and take-overs | Six rights that came back or went wrongly | Four fixed, two open |
| Disks, the history and backups | `salvage` refuses a deposed leader's folder. Commands refuse a directory that they may not search | The first is open, and the second names its remedy |
| `undo` and `revert` | Slow stacks of undos, false refusals at the horizon, and an undo of a reverted commit | Two fixed. The third is open, and 0.7.0 has it too |
| Sheets, editing and Python | An untouched 99999999999.99 was rounded up. A table's own reads let a stale `put` through | Both fixed |
| Mirrors | A rolled-back site served on if it lacked one change of voters | Fixed, unless the revoked node leads |

`peak-a` ran on five nodes and three mirrors while the leader was killed, and passed its checks. That was once, at 300 transactions a second.

Three of the earlier testers' programs expect what is no longer so, and the tester of those changes agreed in each case.
`UpdateIgnoresAnEditOfANumber` needs a long number to be plain. `RolledBackSiteConfirmsALostCommit` needs a rolled-back site to commit. `SwitchOverLosesAShard` needs a switch-over to mirrors with a backlog, so its drain has not been rerun.

## Leads

- With a history of 40 MB, a node had lost its earlier history after a kill. Seen once on each release. It did not repeat in 12 kills of all nodes, of one and of three, with a share of 40 MB or with no limit: the oldest commit was the same before and after each. A history that has outgrown its share loses its oldest quarter only 5 s later, so a kill just after a load looks like the cause. The tester's script was not kept, so that is likely and not proven.
- A restore that 0.7.0's command began keeps its short leap of commit numbers. Seen once.
- `add-mirror` under load on a narrow link had not ended after 75 s, on either release.
- `take-over` went on without a running mirror on busy cores, and once blamed a node that ran.
- A claim of 0.7.0 whose holder's group is uncertain at `upgrade finish` locks that holder out. By reading.
- Undoing an addition reads the whole later log once any undo has touched the sum: 0.9 s for 180,000 commits.
- Not tried: take-overs that lose an area's shard, overlapping reverts with `--keep-conflicts`, a disk that stays full, and Excel.
