# A passing read error erased history

**The handling below has been replaced** by [one policy for read errors](../decisions/one-policy-for-read-errors.md).

**Found by** an independent model tester, who took a single node's file descriptors away for half a second.

**How it showed.** The read succeeded on its retry. Ten seconds later the history before it was too old, for good.

**Cause.** `HistoryFolder.read` and `Overlay` took any `IOException` for damage, and `Files.exists` said "missing" for any error. No peer had the file, so the horizon rose past it.

**Fix.** Damage is bytes that are wrong or missing in two reads. Any other failure is a plain `ReadFailedException`: the replica declines, and nothing is marked. That also holds for a reader's index, which used to stop the node, and for the manifest's scrub. [Damage no longer raises the horizon](a-repair-left-a-baseline-damaged.md) either.

A bad sector gives no wrong bytes, only an I/O error, and would never be replaced by that rule alone. So `ReadErrors` counts bytes as lost once reads of an open file have failed there for a minute. A salvage does not wait.

**Cost.** A bad sector is repaired a minute later, or at the next scrub. Meanwhile other replicas answer. A write, or a merge's read of an index, that fails for lack of descriptors still stops the node, which loses nothing.

**Tests.** `StoreDamageTest.anErrorThatPassesIsNoDamage`, `HistoryFolderTest.aFileThatCannotBeOpenedForAMomentIsNotLost` and `HistoryTest.bytesThatAreWrongInOnlyOneReadAreNoDamage`.
