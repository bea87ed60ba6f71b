# A disk that was full from the start stopped its shards

**Fixed.** Found by a model review, as what [an earlier fix](a-restart-forgot-who-filled-the-disk.md) had left.

**How it showed.** A node was started for the first time on a disk that another program had filled. It took its own data for the cause, so its shards stopped growing, although the other replicas had room.

**Cause.** `LostCapacity` blamed others only for a fall from an earlier peak, and there was none.

**The fix.** It also blames them if they leave the folder less than one margin in all, its own files included. That is a twentieth of a small disk, and at most 1 GiB. It needs no earlier measurement.

**What no node can know.** With no record, a folder that already holds more than that cannot tell who filled the disk. That is one of 0.5.0 at its first start, or one whose limit has just been changed. It counts as full, which is right if the limit was lowered.

**The price.** A node that others have always left under a margin counts as failed, and not as full, once its own data has filled that.

**Test.** `LostCapacityTest.soIsOneThatFilledItBeforeTheFirstStart`. Its neighbour asserted the wrong state for the same disk, and now asserts only that the disk is full until space is freed.
