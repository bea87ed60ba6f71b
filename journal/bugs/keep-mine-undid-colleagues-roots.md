# `keepMine` undid a colleague's other roots

Found by an independent model tester. A session in memory set one root, and a colleague added or changed another of its bucket. After `keepMine` the save deleted or reverted his. If that was `keelson.alternatives`, every alternative was gone.

**Cause.** The merge asked the history for the bucket with `Snapshot.get`, which gives null for one. Without a base, every difference counted as the session's own.

**Fix.** See [roots go by name](../decisions/roots-go-by-name.md), which also has the cost.

**Test.** `SessionRootsTest.keepingMyRootLeavesTheColleaguesOthers`.
