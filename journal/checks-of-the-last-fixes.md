# What was checked after the last fixes

**The known bugs' programs,** once each at `6231db6e`, on a loaded machine. Two small fixes came later. Of 116, 113 pass. Two of those had to follow a changed message's constructor first, and a further script shows that 0.2.0 refuses today's folder.
Three fail, and are among the README's known issues: `K8CutAndRebuild`, `UndoBulkDelete` and `K20LargeHotObject`. They were not run three times each, and not every one was checked to still stage its trigger.

**The record check,** the power cuts and a torture run are in [record-check.md](record-check.md). They ran on the last change to the product.

**The upgrades** from all three releases are `ReleaseSamplesTest`, which every test run includes. An independent model tester also upgraded 20 running clusters of 0.3.0, on earlier code.

**The changed tests** were read by an independent model reviewer, up to `4f962775`. Four checks that had become too loose were tightened, and nobody has reviewed those four changes. A fifth [hides a bug](history-lost-in-a-drain-and-a-wipe.md).
The simulation's ballast was made four times larger and half as frequent, and its first size was dropped. Seeds now draw either, each as often as it had been drawn.

**Not tried by a tester:** the fixes for nearly full nodes and for the 30 s of doubt after a clock's step.
