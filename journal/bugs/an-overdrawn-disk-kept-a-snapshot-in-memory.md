# An overdrawn disk kept a snapshot in memory alone

**Found by** a model review of the code, and listed among the known issues of 0.5.0. [The model test](../measurements/pins-against-a-model.md) then showed it.

**How it showed.** A snapshot was opened, all disks filled before the next checkpoint, and all nodes crashed. The snapshot was too old.

**Cause.** A full disk [saves a span's file from its reserve](a-snapshot-on-a-full-disk-ended-at-a-restart.md), but not once it is overdrawn, even if the span is pinned.

**Fix.** A pinned span may always use the reserve. The other half of that known issue, a commit that went before its pin was logged, [cannot befall a snapshot that has been returned](a-snapshot-returned-before-its-pin.md).

**What remains.** If the file fits the reserve of no replica, and all restart before there is room, the snapshot ends. That is the full disk which the manual names. A baseline is not acknowledged in that state.

**Cost.** Each open snapshot may take one checkpoint's versions from the reserve of an overdrawn disk too.

**Test.** `PinsUnderFaultsTest`: five seeds of twelve failed with only this fix left out. It was not tried on real file systems.
