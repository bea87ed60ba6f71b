# What was checked after the last fixes

**The known bugs' programs,** once each at `23f30932`, on a loaded machine. Later fixes were to clocks, slow links, restores, overwrites on a full disk, clearing, sets and offline indexes.
Of 116, 110 passed. Two more passed on the last product code, after following a changed message's constructor. `LinkedOnJava21` was not run, for lack of a Java 21.
Three failed. `K8CutAndRebuild` and `UndoBulkDelete` are among the README's known issues. `DeletedBesideSmallStaysFull` led to [a fix](../bugs/last-deletions-were-not-cleared.md), and still fails in about half of its runs.
`K20LargeHotObject` passed, but its bug is open. They were not run three times each, and not every one was checked to still stage its trigger.

**The record check,** the power cuts and a torture run are in [record-check.md](record-check.md). They ran on the last change to the product.

**The upgrades** from all three releases are `ReleaseSamplesTest`, which every test run includes. An independent model tester also upgraded five running clusters of 0.3.0 and one of 0.2.0, at `ff928818`.

**The changed tests** were read by independent model reviewers, up to `2bd1eae6`. The first found five checks too loose, and the second found those closed, and tightened three more tests.
Nobody has reviewed those three changes. One excuse stays in the torture run: once history has been cut, "unavailable" passes for any past commit while a node is away.
