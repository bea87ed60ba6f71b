# A short queue used up the room for following index splits

**Found by** an independent model tester, in plain use, while trying to break [the bound on followed nodes](index-split-unreadable-offline.md).

**How it showed.** A laptop had looked into a queue of at most 1,000 entries, and into another index. Colleagues put 40,000 entries through the queue, and then split the other index.
The entry that had been read there could not be looked up offline, although the cache was 95% empty.

**Cause.** `ChangedIndexes.findsRoom` charged each node as if full, and gave nothing back when the node was deleted or evicted. It also asked for free room for its whole total, so cached nodes counted twice.

**Fix.** Each search first recounts the added nodes. One that is deleted or not cached costs nothing. Free room is asked only for what the cache does not hold yet.

A page that holds only such deleted nodes leaves the cache and its file, once no picture is older than their deletion.

**Wrong guess.** Those pages at first stayed, and were charged 360 bytes a node. An eighth of a 16 MiB cache was used up after about 5,800 nodes, and splits were then no longer followed.

**Tests.** `IndexOfflineTest.aQueueThatStaysShortIsFollowedLongAfterItsNodesHaveAddedUpToTheShare`, `ChangedIndexesTest` and `FollowedNodesTest.deletedNodesLeaveTheCacheAndItsFile`.

**Cost.** Only with a cache file: a map entry for each added node, and one pass over them, under the client's lock, for each level that a refill follows.
