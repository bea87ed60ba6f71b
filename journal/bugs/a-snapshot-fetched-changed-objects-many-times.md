# A snapshot fetched changed objects many times over

**Found by** an independent model tester, in a recorded run. One `getMany` received 5,325 bytes for each object of 60, in a cache of 900 kB.

**Cause.** Replaced versions get an eighth of the cache, so a larger batch of them pushed itself out, and nothing noticed:

- Each of a prefetch's three steps asked again for what the one before had brought.
- Every read of a replaced version counted as a miss of the batch, and fetched up to 2 MiB of what came next. That relied on the view to hold it, but a view held only pages.
- The batch went on until it had filled the whole cache's free room.

**Fix.** A view holds up to 4 MiB of the replaced versions that its batches bring (`HeldCopies`), and one prefetch fetches none twice. A batch of such versions stops at half their share, and goes on when the reading gets there.

| changed objects | cache | call | bytes received, against their size | waits |
|---|---|---|---|---|
| 20,000 of 500 bytes | 32 MiB | `getMany`, or `prefetch` and `get` | 1.01 | 21 |
| 20,000 of 500 bytes | 2 MiB | `getMany` | 1.03 | 360 |
| 2,500 of 4,000 bytes | 32 MiB | `prefetch` and `get` | 1.64 | 176 |
| 400 of 30,000 bytes | 32 MiB | `prefetch` and `get` | 1.68 | 30 |

Before the fix, the first test below counted over 200 times the size.

**What stays.** A `prefetch` begins with up to half the cache, before it knows that the versions are old. What does not fit of that comes a second time.

**Cost.** The held versions share the 32nd of the heap that views have for evicted pages.

**Tests.** `CacheCostsTest.aSnapshotFetchesChangedObjectsOnceIntoASmallCache` and `aSnapshotFetchesALargeBatchOfChangedObjectsAboutOnce`.
