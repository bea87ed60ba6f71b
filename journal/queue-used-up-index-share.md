# A short queue used up the room for following index splits

**Found by** an independent model tester, in plain use, while trying to break [the bound on followed nodes](index-split-unreadable-offline.md).

**How it showed.** A laptop had looked into a queue of at most 1,000 entries, and into another index. Colleagues put 40,000 entries through the queue, and then split the other index.
The entry that had been read there could not be looked up offline, although the cache was 95% empty.

**Cause.** `ChangedIndexes.findsRoom` charged each node as if full, and gave nothing back when the node was deleted or evicted. It also asked for free room for its whole total, so cached nodes counted twice.

**Fix.** Each search first recounts the added nodes. One that is not cached costs nothing, and a deleted one costs a page's overhead. Free room is asked only for what the cache does not hold yet.

**Not taken.** Charging nothing for a deleted node. Its page stays cached, so a queue would in time fill the cache with such pages and push out what was read.

**What stays.** Those pages still add up, at 360 bytes a node. An eighth of a 16 MiB cache holds about 5,800 of them. After that, splits are not followed until some are evicted or the program connects anew.

**Tests.** `IndexOfflineTest.aQueueThatStaysShortIsFollowedLongAfterItsNodesHaveAddedUpToTheShare` and `ChangedIndexesTest`.

**Cost.** Only with a cache file: a map entry for each added node, and one pass over them, under the client's lock, for each level that a refill follows.
