# A snapshot that was opened on a full disk ended at a restart

**Found by** reading the code, and shown on real processes.

**How it showed.** Three nodes were 50 MB over their limit. Eight objects of 1 MiB were made smaller, a snapshot was opened, and an object was deleted. After a restart of all nodes the snapshot was too old. Without the eight it was read.

**Cause.** A full disk lets the history grow by a two-hundredth of its size, and then refuses its files. A pinned generation whose file was refused stayed in memory alone.

**Fix.** The file of a pinned generation is written from the reserve, unless the node has no room left to work in. It goes again with its last pin, if the disk is still full.
A fixed second allowance was tried first, and only moved the loss to the next snapshot.

**Left open then.** [A commit that was pinned only after its file had been refused](a-declined-commit-was-pinned-too-late.md).

**Tests.** `HistoryTest.aSnapshotThatIsOpenedOnAFullDiskOutlastsARestart` and `whatAFullDiskSavedForAPinGoesWithIt`, in the server.

**Cost.** Each open snapshot may take one checkpoint's versions from a full disk's reserve.
