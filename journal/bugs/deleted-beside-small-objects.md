# Deleting four fifths of the data freed little room (K88)

**Found by** an independent model tester.

**How it showed.** Each page held one body of 8,000 bytes and 63 parts of 16. With every body deleted, the store went from 73 to 69 MB and stayed full.

**Cause.** An index knows a block's length and its objects, so waste was reckoned as if those were of one size: 1.6% here, below the 2% at which a file is rewritten. What the history held was misjudged in the same way.

**Fix.** When a short disk has nothing left to clear by that guess, `Waste` reads the sizes from the end of each block that is partly hidden. It does so in slices, between which merges run.

**Test.** `ObjectStoreTest.deletingLargeObjectsBesideSmallOnesMakesRoomOnAFullDisk` and `largeObjectsThatOnlyTheHistoryHoldsCountAsRoom`.

**Cost.** One small read for each such block, only on a disk that is short of room. It was not timed on a large store.
