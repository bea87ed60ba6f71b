# Independent review of the changed tests of 0.8

An independent model reviewer read what was removed or replaced in the tests, checkers, workloads and user docs between 0.7.0 (`d3f2e2e2`) and `d492199fc`.
Verdicts are by reading, unless they name a run. Tests that were only added were not judged.

## The torture checker

[The change](../bugs/the-checker-excused-more-than-deferred-reads.md) is accepted, with one repair.

| question | answer |
|---|---|
| Does it excuse only deferred reads? | Yes, and only in an attempt that was aborted or failed. It also excuses what a deferred commit overwrote unseen, which no record can classify. A recording without marks is judged as at `4de1b10a` |
| Are the earlier review's seven records tests? | Yes, all are in `CheckerTest` |
| Does it miss a true violation? | **It missed one, which is repaired.** A deferred value was read, its client died or stayed in doubt, and the final audit lacked it. Both planted records passed, and fail with the repair |
| Other planted records | Half of a deferred commit, one that aborted, and a stale read after a reader that was not discarded are caught. A chain of two deferred commits passes. All are tests |
| False alarms? | **One, left open.** With `--clock-skew-ms`, a deferred commit on another machine counts as ended by that machine's clock, with no allowance (`next.to <= run.to`). A run on one machine cannot meet it |
| Are real reads marked? | Yes. A run of 25 s with `kill`, `pause` and `kill-client` (seed 512932) marked 313 of 17,859 runs: 310 committed and 3 aborted. It has no violation, with or without the repair |
| On every path? | Only `requireValue` records a deferred value. The other reads ask for a number first, which ends such an attempt, so the value that they got goes unchecked. The mark is the client's own word |

## Tests and workloads

| test | verdict | why |
|---|---|---|
| `TablePropertyTest` | **Weaker, restored** | It read each member before every kind of write, in every kind of transaction. So no write or deletion of an unread member was left |
| `UnguardedPiecesTest`, `BookkeepingTest.assertIsGuarded` | **Weaker, restored** | `modify` replaced the plain `put` outside edits too |
| `MergeBaseTest` | **Weaker, restored** | `overwrite` replaced the plain `put` even after a read, where that is allowed |
| `DataCommandsTest` | **Weaker, restored** | Nine more texts must be marked. But `fuel-1` and `2 inch` were dropped, where their verdict had changed |
| The audit's `Fittings.put` | **Slightly weaker** | Its plain `put` reads first, outside edits too. `forcePut` and `overwrite` still meet unread members |
| `PreviousReleaseTest` | **Narrower than the promise** | It moves on to 0.7.0, while the manual also promises rolling upgrades from 0.6.0 |
| `SiteNemesis` | Stricter, **but its seeds changed** | It has one more fault and one more disaster, with the same checks. Its author reports that seed 476 fails, and blames the link's model. That was not checked |
| `SecondSiteTest`, the rolled-back site | As strict | The link is cut while the site commits. `RolledBackSiteTest` demands that it serve nobody otherwise, and that `awaitSecondSite` confirm nothing early |
| The tester's program for that case | Stricter | It demands that the site take no commit, and not only that none be confirmed |
| `HeatTest` | Stricter | An update reserves after four losses, not 32. The product moved to the audit's limit |
| `RedoModelTest` | As strict | The oracle demands one more kind of refusal, exactly. The seeds and the floor of accepted redos are the same |
| `CrashAfterCommitTest.aLateSaveHidesNoCommit` | As strict | It copies the file later, but refuses every other value. A new test has the earlier moment |
| `QueryAndUpdateTest` | As strict | Its edits follow the file's shorter numbers and new heading |
| `FailedOpenTest`, `WorkersTest`, `SalvageTest`, `HistoryTest`, `StoreOnDisk`, `ShortOfRoom`, `RevocationWatchTest`, `ReturningOriginalTest`, `LedgerTest`, `LapsedLocksTest`, `LostCapacityTest`, `HistorySurvivesTest`, `Wires` | As strict | Only set-up or signatures changed |
| The simulation's `Body`, and the other edits that use `overwrite`, `modify` or a read | As strict | An edit refuses a plain `put` of an unread object. No assertion changed |
| `SumUndoTest`, `AdditionsTest`, `BookkeepingTest`'s drop, `RevertTest` | As strict or stricter | They demand the right result once and then a refusal, where they pinned a false refusal or faked an undo by its message |
| `SpellingTest`, `test_values.py` | As strict | One exact value replaces a refusal, and another follows the rounding down of times |
| `AreaGuardsTest`, `AreasTest`, `LargeUndoTest`, `ObjectPagesTest`, `PromotionGapsTest`, `HistoryCommandsTest`, the samples' tests | Stricter | More refusals, assertions or releases |

The restored tests were run, and pass.

## Promises

The five promises and the failure model are no weaker. Two cases left the list of exceptions and count as bugs, and a third is narrower. These statements are weaker:

| page | 0.7.0 | 0.8 |
|---|---|---|
| [Known issues](../../docs/known-issues.md) | None loses data, answers wrongly or lets somebody in | Several do. The README still had the old claim at this review |
| [Upgrades](../../docs/operate/upgrades.md) | Clients of 0.6.0 work, and follow a take-over | They are turned away once there is an area, a second site or a take-over |
| [Editing](../../docs/develop/editing.md) | A plain `put` works on any object | It is refused unless the body has read the object. `redo` refuses one more case |
| [Areas](../../docs/operate/areas.md), [guarantees](../../docs/guarantees.md) | Locks and claims outlast a withdrawn right | They end for those objects. An offline edit may be refused for lack of its area's ids |
| [Spreadsheets](../../cli/README.md) | The file has all digits, and a rounded number counts as unchanged | It has ten digits, and a number with fewer is refused |
| [Revert](../../docs/develop/questions.md) | Only a changed value or a deletion is a conflict | Any later write is one, and some keep the whole commit |
| [Second site](../../docs/operate/second-site.md) | No commit waits for mirrors | A restarted main site waits up to 2 s. Revocations fail until the mirrors confirm them, and writes after a take-over may wait |
| [Limits](../../docs/limits.md) | None stated | 256 characters for a client's name, and 500,000 locked pages for a group |

All but the first and the last trade a convenience or a wait for safety.
