# A moment without room dropped all history

**Found by** an independent model tester, who made two writes of one history file fail with ENOSPC on a disk with 70 GiB free.

**How it showed.** Seven seconds later a database of one node had no history, and had logged nothing.

**Cause.** A checkpoint went on without a file that was refused, and discarded the log. The span stayed in memory for five seconds, but nothing tried again. The hole then took all earlier history along, since the history has one horizon.

**Fix.** While the disk shows room, the checkpoint waits for that file as it does for its table, and keeps the log (`HistoryStore.insistOn`). The node logs it, and `disk_writes_refused` counts it.
A file that a disk refused while it was short is tried again as soon as it has room.

Trying again at a later checkpoint, which was the first idea, is not enough: the log is gone by then, and a restart would lose the span.

A quota refuses writes for good while the disk shows room, and losing all history was what had got a node past one. So once any write has waited for 15 s, the oldest part of the history goes, and another each 15 s. After two minutes the checkpoint goes on without its file.

**Cost.** Under a quota, checkpoints stall for 15 s for each part that must go.

**Tests.** `HistoryTest.aCheckpointInsistsOnItsFileWhileTheDiskShowsRoom` and `aFileThatAFullDiskRefusedIsWrittenOnceThereIsRoom`, and `HistoryFolderTest.aRefusalIsWaitedOutUnlessTheDiskIsKnownToBeShort`.
Giving way has no test of its own. On a real node whose history files were refused for 35 s, the horizon rose from 0 to commit 3 and then 6 of 13, and the refused commits were readable after a restart.
