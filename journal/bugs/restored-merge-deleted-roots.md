# Merging a restored alternative deleted a colleague's roots

Found by an independent model tester. An alternative set the first root of a bucket, and a colleague added others there. After a restore, `keepMine` and the save deleted them.

**Cause.** An empty base was told by version 0, which a restore renumbers.

**Fix.** See [roots go by name](../decisions/roots-go-by-name.md), which also has the cost.

**Test.** `SessionRootsTest.keepingMyRootLeavesTheColleaguesOthers` covers alternatives, and `RestoredAlternativesTest` the restore.
