# An overwrite starved on a full disk

**Found by** an independent model tester. [An earlier fix](two-overwrites-counted-the-same-bytes.md) had caused it, and no release has it.

**How it showed.** A transaction halved four objects of 4 MB on a full disk. It also overwrote a status of 8 bytes, which another client overwrote about 30 times a second.
It was staged again and again, and timed out.

**Cause.** `Savings` counted every blind write in the order of ids, up to the one that made the room. So the status was validated, though its bytes were not needed.

**Fix.** `Savings` reads until the blind writes that shrink their objects suffice, and then counts those that save the most, as few as make the room.
If an answer is too large, it halves the read until it knows which objects hold the bytes.

**Left open then.** A commit that needed a busy object's bytes to make its room was weighed again each time that it lost the race for that object.

**Test.** `FullDiskGuardsTest.overwritesThatMakeRoomAreDecidedOnceThoughASmallOneBesideThemIsOvertaken`. Its first form passed without the fix, since it began to watch for a second decision too late.

**Cost.** On a full disk, weighing blind writes may fetch up to twice the commit's bytes, and takes a few more reads.

**That fix was incomplete,** as another tester showed. A transaction that deletes 4 MB, and overwrites two large objects at their old size and a busy one of 8 bytes, still timed out.
`Savings` took overwrites in order of what they save, though each pays off its whole old size, so the small one was counted first.

**Second fix.** `Savings` leaves out the overwrites that the rest make needless, smallest first. And a commit that has lost the race for an object does not validate it again:
what that object would have paid for is charged to [what a full node lends](data-moves-onto-a-full-disk.md). So each object costs it one more try at most.
The gateway remembers such objects for 30 s (`BusyObjects`). Without that the testers' programs still timed out: the lost try had filled the disk's log, so the next was refused, and the client began afresh.
Only if the node has nothing left to lend does it race again. The other writers then have to shrink that node's data too.

**Tests.** `FullDiskGuardsTest.aSmallOverwriteIsNotCountedBesideLargeOnesThatKeepTheirSize` and `anOverwriteThatNeedsABusyObjectsBytesLosesTheRaceOnlyOnce`.
