# Tests that changed with the first speed work

An independent model tester read each change, and said whether the test is as strict as it was.

| test | change | verdict |
|---|---|---|
| `ClocksTest`, `UndatedTimesTest`, `HeatTest`, `BulkTest` | Scripts force their order of events | As strict. One of them had also raised a limit from 60 s, and that was taken back |
| Cases that need a cluster at version 0.5 | Deleted with that protocol | Fine |
| `SessionModelTest`, and three tests of restores | The model had two of the bugs that [the second test of editing](second-independent-test-of-editing.md) found | As strict, or stricter |
| `SyncCheck` | A read may use a read index that was asked for after its first call, and not only its last | **Looser,** by exactly what I3 allows |
| `AskingAheadGuardsTest`, `CommitGuardsTest`, `ScenarioTest` | They speak of rounds, and of answers from the feed | As strict, but a lost `CommitResult` is no longer scripted |
| `HeatTest`'s count of losses | The rule changed to races | The new cases pin both sides of each bound |
| Two expected failures in `StarvedNodesTest` | They fail more seldom now, so one runs 30 seeds and the other also a slower node | They prove less than they did |
| `LargeAlternativeTest.thePartsThatACrashLeftAreIgnored` | It lets the node rest first. Its first commit had come to be refused as overloaded, after 65 MB of edits | As strict, by reading |

**A wrong guess about time.** Two fixes of lost work shifted one simulation seed of 4,000 into [a slow rerun](../README.md#fixed). That was first blamed on other changes, and a whole run of the suite was spent without them. All 4,000 seeds take three minutes on 16 cores, so run them before the suite.

## With the later speed work and the features

Another model tester read these.

| test | change | verdict |
|---|---|---|
| `SlowMachinesTest.aSlowRelayOfTheFeedIsPassedOver` | It finds a relay by its messages | Stricter, since the slow node is now sure to be one |
| `SecondSiteTest`'s long outage | It moved to `LongOutageTest`, on six mirrors, since three no longer copy at once | As strict. It has the same three checks, and also opens a shard in the outage |
| `SecondSiteTest`'s mirror that was ahead of its site | The take-over is first refused, and then made with that node declared gone | Stricter |
| `ChangedIndexesTest` | Its fake node is well formed | No assertion changed |
| `PulledPagesTest.aLongReadHearsFromItsGatewayAgain` | One request after the body, in place of one `Refresh` at any time | As strict for promise 4, and it now checks when. It no longer bounds the requests before that |
| `FullLinksAndDisksTest.theDisksAreFullOfLargeWritesOnAnySeed` | An expected failure on 200 seeds became a test of 24 | Stricter, since it must pass. A fault of one seed in twelve would still slip past it one time in eight |
| `SixServersTest` | It takes a seed, by default the old one | Unchanged |
| `PageReadTest` | Two cases have a third of the index cache | As strict. Otherwise the smaller indexes would all fit |
| `SumUndoTest`'s forgotten undo, `ImportOfManyRoots`, and `WriteThrottleTest`'s large writes during a checkpoint of half a minute | Expected failures became tests of a clear refusal | **The demand is weaker:** these bugs are now stated limits, and none is fixed. The last was added to this list later, by the lead. The new tests are exact, and check that nothing changes |
| `HistoryTest`'s undo that no transaction can hold | It succeeds in parts, where it was refused | As strict for the new behaviour. Its bound on fetched bytes is gone, and `SmallHeapTest` bounds the heap instead |
| `ReplicaGuardsTest.refusesSnapshotsThatNeedAVersionWhichNoPeerStillHad` | Both peers now say that they lack the version | As strict, and truer to its name. A new case covers a silent second peer |
| `HistoryTest.oneDeadNodeMakesNoCallFail`, in the simulation | It waits for the horizon to rise before it crashes the node | As strict. The test was wrong: the horizon may rise between `oldest()` and a read there. No assertion, limit or seed changed |
| `JudgeTest.amongFullDisksOnlyOneThatHangsIsConvicted` | Its peers' disks are now slow too, and a new case convicts a slow disk beside idle ones | As strict for the corrected rule. The old case contradicted its own name, and the two cases pin both sides |

[The last independent test](independent-test-of-the-last-changes.md#the-changed-tests) has the verdicts on the tests that changed after these.
