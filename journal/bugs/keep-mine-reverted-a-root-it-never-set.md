# `keepMine` reverted a root that the session never set

Found by an independent model tester. A display showed one root. A colleague changed another of its bucket, before the edit and again after it. `keepMine` put his first change back.

**Cause.** The merge took the displayed bucket for the base, so his first change counted as the session's.

**Fix.** See [roots go by name](../decisions/roots-go-by-name.md), which also has the cost.

**Test.** `SessionRootsTest.keepingMyRootLeavesTheColleaguesOthers`.
