# A scattered batch fetched its pages many times

**Found by** the simulation, on seed 900444 at `c0d29c66` with more faults of clocks than usual: a `getMany` had used up its allowance of a page for each object.

**Client or checker?** The client. The change that drew those faults was not kept, and 23 guesses at it did not bring the same failure back.
One did give a batch of 1,011 objects on 133 pages, on a cache of 4 KB. It fetched 642 pages, and checked 166 more in the background. So the background's share is small.
A script then fetched 1,241 pages for 1,000 objects on 140 pages, with a site node or without.

**Cause.** A batch that is larger than the cache is fetched in stretches. In a scattered one each stretch meets many of the same pages, which the last has evicted.
[Fetching past the cache](a-batch-fetched-its-pages-again-and-again.md) began only at an evicted page with a large value.

**Fix.** On a cache of up to 256 KiB that has overflowed, it begins at the batch's first miss. The script fetches 305 to 356 pages, in 5 to 7 round trips.

**Cost.** Such a cache keeps only the first stretch of a batch. One that has never overflowed keeps all, as it must for offline work. Larger caches still fetch in stretches.

**Test.** `BatchOnATinyCacheTest.aScatteredBatchFetchesEachPageOnlyAFewTimes` fails without the fix in all four cases.

**Left.** That one guess failed because a bulk load's bodies ran five times, where `BulkLoad` allows four. It counts a run that began during the faults, which is stricter than any promise. The checker is unchanged.
