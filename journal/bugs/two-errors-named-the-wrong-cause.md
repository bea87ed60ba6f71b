# Two errors named the wrong cause

**Found by** independent model testers.

| call | it said | cause | now |
|---|---|---|---|
| An `addIndex` that a `dropIndex` overtakes | That an index with an internal id does not exist | The sweep read the index's trees without checking that the table still has them | Every step begins with that check, and says that the index was dropped while it was being built |
| An `overwrite` after the transaction's own `delete` | "Deleted by commit" and the number of the object's last change | A version is always the committed one. `get`, `put` and a session's later edits and displays said the same | A deletion that is not committed is named as such |

**Cost.** Each read of a build also reads the table's definition.

**Tests.** `IndexBuildRaceTest.aBuildThatADropOvertakesSaysSo` and `KeelsonTest.aDeletionThatIsNotCommittedBlamesNoCommit`.
