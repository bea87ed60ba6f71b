# A start on a nearly full disk ended a snapshot

An independent model tester showed it on 0.3.0, where a node that had just started knew of no pins. What was left of it came from reading the code.

**How it showed.** Every node restarted with under 5% of its disk left for writes. A snapshot that had been opened since their last checkpoints was then too old.

**Cause.** [Checkpoints hold the pins](an-outage-ended-snapshots.md), but not the newest, and none at all after an upgrade. A node that has started waits for the clients to name theirs
before it drops history for age or share. It did not wait before it dropped some to restore that 5%, which is only a margin.

**Fix.** It waits for that too. Only a node whose writes already wait for room drops history at once, since it might otherwise never catch up.

**Test.** `SnapshotsTest.aSnapshotThatNoCheckpointKnowsOutlastsAStartOnNearlyFullDisks`.

**Cost.** Such a node uses its margin for 10 s longer after a start.
