# An update's rerun fetched its objects one by one

**Found by** the simulation, whose seed 1378 did not recover within a minute on `e41cf4a6`.

**How it showed.** A client with a cache of a few pages, 47 ms from the cluster, ran an update of 400 scattered objects. That took 19 s and lost. It reserved its objects, and then took another 19 s to fetch them again, long after the reservation had lapsed.

**Cause.** Before a rerun, the client refreshed only those of the last run's reads whose pages were still cached.

**Fix.** It also prefetches those that were evicted, as far as a view can hold them, and the rest as the body gets there. In the test, 200 objects take ten waits instead of one each.

**A wrong first try** also asked for the slots in which the last run had created objects, since those count as read. That cost distant writers a round trip while others waited, and `DeckPlanTest` failed.

**Not changed.** A `read` runs at most twice and holds up nobody, so its rerun still fetches as its body goes.

**Test.** `BatchOnATinyCacheTest.anUpdatesRerunFetchesWhatTheLastRunReadInBatches`.
