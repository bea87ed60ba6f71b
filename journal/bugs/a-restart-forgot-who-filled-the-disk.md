# A restart forgot who filled the disk

**Found by** a model review of the code, which confirmed a known issue's cause.

**How it showed.** A node started on a disk that another program had filled. It blamed its own data, and stopped its shards from growing, although the other replicas had room.

**Cause.** `LostCapacity` compares the room with its peak, which was kept only in memory.

**Fix.** The peaks are saved in the data folder's file `capacity`. It is ignored if it is damaged, or if the disk or the limit has another size.

**Cost.** One more small file, which earlier releases ignore. A restart no longer makes a node accept what others have taken. A folder that has never run with this release knows no earlier peak. That is now a stated limit: the disk counts as full, with the usual refusal. Guessing a peak from the disk's size was rejected, since a node that had always shared its disk would then count as failed when its own data filled it.

**Test.** `LostCapacityTest.aProgramThatFillsTheDiskWhileTheNodeIsDownIsToBlame`.
