# A batch fetched its pages again and again

Found by the simulation in CI, on seed 1169 at `17c118b5`: a `getMany` on a cache of about one page fell behind its round trips.

**Cause.** Large values are asked for once their page has come, and only while it is cached. A tiny cache has evicted it by then. So each large value cost its page again, and a round trip of its own.

**Fix.** When a `getMany` on a cache of up to 256 KiB meets such a page, it fetches the rest of its objects at its snapshot past the cache, 512 at a time (`UncachedBatch`). They are validated like reads of evicted pages.

**Cost and limits.** Those objects are not cached. A `prefetch` followed by single reads is as slow as before.

**What failed.** The first version left out clients that keep an offline picture, and seed 1973 at `681076b5` failed for one. A cache that has overflowed promises nothing offline, so the exception went.

**Test.** `BatchOnATinyCacheTest.aBatchKeepsItsPaceWithACacheOfAboutOnePage`. The seed was not run again at its own commit.
