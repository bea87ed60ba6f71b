# Decoded values in a full cache, and a large cache file

`./keelson bench-records gets types threads file`: 4.8 million parts of 382 bytes, a cache of 2 GiB, a plain JVM, 32 AMD EPYC cores.
The first two columns are single runs on eight cores of a machine at a load of 10 to 30, so only their large differences count.
The last is the median of three on an idle one.

| | `1c2a3c7` | this policy and layout, with the old codec | with the new codec too | floor |
|---|---|---|---|---|
| `get` in 5 MB, ns | 241 | 47 | 98 (88 to 116) | 11 |
| in 200 MB | 4,653 | 864 | 705 (692 to 1,137) | 62 |
| anywhere | 8,317 | 7,316 | 1,712 (1,507 to 1,764) | 84 |
| three types of `Ref`, against one | 239 | 1.2 | 1.1 | |
| four threads in 200 MB, against one | 2.2 | | 4.1 | |
| first transaction on a file of 1.9 GB, against none | | 1.0 | 1.0 | |

**The three `get` rows miss their targets** of 1.5, 2 and 4 times the floor, and so do the pauses: 43 to 65 ms while reads anywhere fill the free room with
values. The 5 MB row took 33 and 47 ns on the busy machine, and why the idle one was slower was not found.

## Which values to keep

Every decode was kept, under the client's lock, and soon dropped again, after the collector had copied it.

| option | why not |
|---|---|
| A larger fixed share | Reads anywhere would then miss on that share of the pages, and a fetch costs hundreds of decodes |
| Keep on a second decode, by a table of recent ids | Kept for values that recur at once. Alone, a table that is large enough to fill 200 MB quickly admits 3% of reads anywhere, and it never sees a long cycle |
| Evict a page once it is older than some number of decodes | No one number suits both a random zone of 200 MB and a cycle through it |
| Periods that end when decodes have revisited their pages 16 times | Chosen: see `DecodedShare`. It needs no size and no time |

Only the last was built. Three things were wrong in its first form:

- Values were always allowed a thirty-second of the cache. In a cache that was 98% full, that evicted pages in use, and quadrupled the bytes fetched. Now they have no share until a page has had to go anyway.
- Values that had displaced pages kept that room against arriving pages, and forfeited it slowly. That was a second mechanism for nothing, since values win room back from cold pages anyway. It was deleted.
- Displaced pages came back one object at a time, since the cache had learned that scattered misses do not pay for a page. The benchmark's step from 200 MB to the whole cache did not end in minutes. `Granularity` now remembers them.

## The way to a value

A read went through the page's packed heads to learn the version, and then through a record for each value. Now a page that is current as a whole leads to an array that holds the
value. Parts of what is left were taken out one at a time, on a synthetic gateway and at a load of about 28. The floors were 8 and 60 ns.

| ns | 5 MB | 200 MB |
|---|---|---|
| all of it | 44 to 68 | 619 to 698 |
| without the view's lock | 36 | 730 |
| without the read set | 30 | 274 |
| without the hints for eviction and reading ahead | 25 | 867 |
| without all three | 10 | 250 |
| reads logged, and added to the set 256 at a time | 42 | 500, against 482 without the log |

The guess that the lock's compare-and-set kept reads from overlapping was wrong. The floor overlaps many lookups in two compact arrays. A read here takes three dependent steps to objects that lie
all over the heap, so address translation is the likely cost. The next thing to try is one array for all pages' values, with each page's valid range in the page table. It was not built.

## The cache file

Opening skimmed every record and loaded every page. A background load alone would have fetched from the servers what the file holds, and a page with a few fetched slots would then have replaced the fuller one
in the file. So the last record now says where each page lies, a page is loaded by whoever first needs it, and until then no gateway's slots are taken for it. After a crash the file is skimmed as before.

## Hints, and the cliffs

- `prefetch` fetched all that it was given. Cutting it short would have left the rest to single misses, so a view keeps the rest and goes on when a miss reaches it. A probe of a few pages before every large batch
  cost the usual batch a second round trip, and is made only once large values have been seen. So a client's first hint of large objects that each have a page can still overrun: 1.8 times the bytes in one trial.
- Many watches of one commit made 27,000 requests. Sharing their fetches left 743 for 3,000 watches, because values that can come as deltas were asked for four to a call, whatever their size.
- A pin that was not renewed looked the same whether its client had closed it or slept. Keeping all pins longer would have kept the room of deleted objects after every backup, so the gateway keeps only those
  of a session that ended in silence. `clientsThatReadAndVanishLeaveNothingBehind` and the simulation's check for garbage now wait those five minutes.
- Roots could have had an object each, which would have changed what is stored. Instead an open transaction checks the names that it used, and makes its changes again on the newer bucket.
