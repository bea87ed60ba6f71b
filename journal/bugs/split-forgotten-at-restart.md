# A restart forgot that an index's new nodes were still to come

**Found by** an independent model tester.

**How it showed.** A colleague split leaves that a laptop had read. The laptop committed, and its program ended before the new leaves had come. The next run never fetched them, and those entries were missing offline.

**Cause.** The file had the new branch. Its [old children](index-split-unreadable-offline.md), which tell what has moved, were only in memory.

**Fix.** Each checkpoint of the cache file holds the branches that are still to be compared, and the next run goes on with them.

**Test.** `FollowedNodesTest.nodesThatOneRunCouldNotFetchAreFetchedByTheNext`.

**Cost.** One more list in the checkpoint of format 4, which no release has written yet. It is nearly always empty.
