# A restart ended a view of a commit that full disks had declined to save

**Found by** the model that made [the earlier fix](a-snapshot-on-a-full-disk-ended-at-a-restart.md), by reading the code. It was then shown on real processes.

**How it showed.** Three nodes were 40 MB over their limit. An object was made smaller three times and deleted. `asOf` opened the third commit 1.6 s later, and all nodes were killed 5 s after that. The view was too old.

**Cause.** Only the checkpoint that ended a generation could write its file. If the disk declined that, a later pin kept the generation in memory, and nowhere else.

**Wrong guess.** The first program passed without the fix. Probably its history had outgrown its share and was dropped, which left room for the file.

**Fix.** A checkpoint also writes the file of each earlier generation that is pinned and unsaved (`SpanFile`), from the reserve. Such a pin brings on one checkpoint at once.

**Tests.** `HistoryTest.aSnapshotThatIsOpenedAfterAFullDiskDeclinedItsCommitOutlastsARestart` and `aFileIsNotLeftBehindIfItsPinEndsWhileItIsWritten`, in the server.

**What stays.** `asOf` does not wait for that checkpoint, so all replicas can still be lost in the moment that it takes. That is the race of [a young snapshot](a-young-snapshot-went-with-a-disk.md), where a wait was tried.
`SnapshotInMemoryAlone` shows it on real nodes, and passes with a pause of 2 s after `asOf`.

**Since then** a full disk saves every commit from its reserve, pinned or not, so `SnapshotInMemoryAlone` passes without the pause (`HistoryTest.aFullDiskSavesACommitBeforeAnybodyHasPinnedIt`). The race remains only on a disk that has no room left to work in, where a full disk may end any snapshot.

**Cost.** One more checkpoint for each such generation.
