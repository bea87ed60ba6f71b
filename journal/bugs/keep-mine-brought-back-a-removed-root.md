# `keepMine` brought back a root that a colleague had removed

Found by an independent model tester. An edit set one root, and a colleague removed another of its bucket. After any resolution the save brought it back.

**Cause.** The merge began with both sides' names, and skipped those that the session had not changed.

**Fix.** See [roots go by name](../decisions/roots-go-by-name.md), which also has the cost.

**Test.** `SessionRootsTest.keepingMyRootLeavesTheColleaguesOthers`.
