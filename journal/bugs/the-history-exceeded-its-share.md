# The history exceeded its share

**Found by** an [independent model tester](../measurements/second-independent-test-of-editing.md), on a store alone.

**How it showed.** Objects of 8,000 bytes, each beside 40 of 20 bytes, were deleted. The store kept 32 MiB for the history, which was charged 0.9 MiB.

**Cause.** An index does not tell the sizes of a block's objects, so a tally takes them to be equal. They were measured only for a disk that was short of room.

**Fix.** They are also measured whenever the store and the history's files together exceed the share, since only then can the guess matter. That takes what the tallies' budget has left.

**Cost.** Up to 2,048 small reads for each checkpoint, or for each five seconds of rest, until no guess is left. So the charge follows a large deletion at about 3 MB a second on an idle node. A disk that is short of room is measured at full speed, as before.

**Test.** `MassDeletionTest.largeObjectsAmongSmallOnesAreChargedInFull`.
