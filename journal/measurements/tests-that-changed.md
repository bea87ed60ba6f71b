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
