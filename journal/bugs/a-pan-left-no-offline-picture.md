# A pan left no offline picture

An independent model tester panned a viewer with `readRecent` beside a colleague, and cut the link. Nothing could be read offline, also after a restart.

**Cause.** The pan fetched objects that the offline picture's commit lacked, so the picture was given up. `read` then waits briefly for a new one, and `readRecent` did not.

**Fix.** A `readRecent` that has missed the cache waits like `read`. One that has not still waits for nothing.

**Cost.** With a cache file, a pan can take another round trip or two.

**Not covered.** The background renewal could give a picture up too. That [is fixed](the-picture-was-given-up-too-soon.md).

**Test.** `WholeCacheTest.aCutJustAfterARecentViewHasFetchedLeavesAWholeViewThatHasIt`.
