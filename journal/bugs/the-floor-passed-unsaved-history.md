# The floor passed history that only one replica had saved (K3)

From the project's own journal: one simulated run with longer objects lost old history, and its seed was not kept.
It cannot have gone [through a copy that filled the share](a-copy-pushed-out-the-history.md): lost history was then checked only in runs with no limit on the share.
The cause below needs none, and `oneLostDiskAmongThreeReplicasLosesNoVersion` fails on 0.3.0. It is the only such cause known, but that is no proof. In 30,000 more seeds of 0.3.0 with the longer objects, no run lost history that it had to keep.
The case of a move came from reading the code while fixing [a full disk's history](a-full-disk-forgot-the-history.md).

**Cause.** One lost disk was enough:

1. A copies a shard, so it has a hole in its history, which it has yet to fill.
2. B applies some commits, and crashes before its checkpoint. It still has their staged writes.
3. A and C checkpoint, and the floor rises. B returns below the floor, copies, and drops what it had staged.
4. C loses its disk, and with it the only copy of those versions.

A move also ended as soon as the new replicas had run out of room for history, however briefly, even if only the leaving one had it.

**Fix.** A replica lets the floor rise only once it has saved the history above the floor, or a million commits have passed. A move waits 15 s for room if no staying replica has all the history.

**Checks.** The simulation now has the longer objects. It excuses lost history only by its age, by a share that was in fact full, or where half of a shard's disks were lost or full at once.
The torture run no longer excuses it after a full disk, unless most replicas' disks were too small or other faults overlapped.

**Test.** `HistoryInAMoveTest`. **Cost.** The ledger keeps decisions longer while a replica fetches history.
