# Slow disks failed every fetch

**Found by** the simulation. `SlowDisksTest` had then been changed to avoid it.

**How it showed.** While a read of the disk took over 3 s on every replica, no uncached object could be fetched.

**Cause.** A shard read had a fixed deadline, and dropped the answer that came after it. Each retry began anew, and so did each repeat of the call within a try.

**Fix.** A replica answers a repeated call whose read is under way with `WORKING`, and does not read twice. That starts the deadline again, for a minute at most. A dead or silent shard still fails after 3 s.

**What failed.** Our first fix listened for late answers, and gave that shard's next reads more time. It needed no new message. But a refused client moves to the next gateway, and each had to learn for itself: a 5 s read took 14 s on three nodes.

**Cost.** A new status between nodes, so the fix holds only once the upgrade is finished. A read that only a hung disk could answer holds its credit for a minute, where it held it for 3 s.

**Tests.** `SlowDisksTest.anObjectIsFetchedThoughEveryDiskTakesSecondsToReadIt`. `writesAreStagedOnceHoweverSlowTheDisks` has its first workload back.
