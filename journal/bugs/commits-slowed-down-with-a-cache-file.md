# Commits of new objects slowed down with a cache file

**Found by** an independent model tester. A program that made and deleted 2,000 objects apart in each of 600 commits did not finish in two minutes.

**Cause.** Each commit waits for a save. Once 2,048 pages had been touched, that save listed every cached page.

**Fix.** A save is incremental until an eighth of the cached pages more have been touched. So what a commit writes is in proportion to what it touched.

| client, with a heap of 1 GB | ms a commit, for each 20 of 200 |
|---|---|
| 0.7.0 | 379, 416, 404, 460, 457, 431, 436, 452, 541, 424 |
| With the fix | 305, 128, 130, 245, 129, 153, 141, 131, 146, 225 |

These are single runs on four busy cores, which the three nodes shared. Without a cache file a commit took 120 ms or more there.

**Not done.** Pages whose objects are all deleted stay until they are evicted, since an offline view can then say that an object is gone.

**Cost.** The list of touched pages can take about 2% of the cache's bound, and is not counted in it.

**Test.** `CacheCostsTest.equalCommitsWriteAboutAsMuchToTheCacheFile`, in which the 60th commit wrote nearly four times as many bytes as the third.
