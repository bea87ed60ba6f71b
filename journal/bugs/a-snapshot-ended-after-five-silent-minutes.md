# A snapshot ended after five minutes of silence (K27)

From the project's own notes.

**How it showed.** A laptop was suspended for six minutes. Its snapshot, promised until it is closed, was too old, with room to spare.

**Cause.** A silent workstation was taken for dead when a node would be, because its pins cost the history its share.

**Fix.** Pins are [outside the share](each-snapshot-cost-a-new-disk-a-copy.md), so a silent workstation's are kept for 90 days. Where room is short they go before any history does.
Some limit must stay, since a machine that is switched off never says so. At first a closed connection cut that to five minutes, [which was wrong too](a-closed-connection-ended-a-snapshot.md).

**Test.** `SnapshotsTest.aSleepersSnapshotOutlastsRestartsNewDisksAndTheSilenceOfADeadNode`.

**Cost.** A workstation that loses power with a snapshot open holds one version of each replaced object for 90 days, if there is room.
