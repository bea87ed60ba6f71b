# Objects that were read or prefetched were missing offline (K94)

**Found by** an independent model tester, in four ways. Reading the code gave the last two rows.

| how it showed | cause | fix |
|---|---|---|
| Of 60 meshes on one page, the file kept only some | A page's record took 32 MiB of values and dropped the rest | Each large value has a record of its own (`PageRecords`) |
| `prefetch` skipped every fourth mesh of 3 MB | A full answer withholds values, and nothing asked again | `Fetcher.fetchEach` asks again |
| Objects that changed during a prefetch never came | Only a head that had had a value counted as lost | A page knows what is wanted, and what is missing is [worked out](own-work-unreadable-offline.md) |
| A tool with a small cache emptied the file's pages | Its record of one object replaced that of the page | Such a run merges with the earlier record |
| Saving a page of 32 MiB took 130 MB | The record was encoded and copied whole | A large value is written from the cache's array, in pieces, and only once |
| A page fetched through a very old snapshot stayed untracked | The gateway cannot track from there, and nothing asked again | It is queued for checking |

**Tests.** `OfflineModelTest`, and in `WholeCacheTest`: `theFileHasAllOfAPageOfLargeObjectsAndWritesEachOnce`, `prefetchAsksAgainForValuesThatAFullAnswerWithheld`, `aRunWithASmallerCacheTakesNoObjectFromTheFile`
and `aPageFetchedThroughAVeryOldSnapshotGetsTracked`. Saving a page of 32 MB now allocates 9 MB in all, a megabyte at a time.

**Cost.** The cache file is format 4. What a run with a smaller cache reads or writes on part of a page may not reach the file. Values that 0.3.0 dropped from a file must be read once more.
