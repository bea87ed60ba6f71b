# A view fetched the same objects for each read

**Found by** the simulation, on seed 708435 at `2acd9ce1`: the recovery took over a minute. A client with a cache of 402 bytes, 160 ms away, made 382 fetches at one snapshot, nearly all of two index nodes.

**Cause.** Its editing session looked for clashes, and walked the index once for each key. A view holds on to the pages that it fetched when they are evicted, so a small cache should cost nothing here.
But a page has only the newest versions. The nodes had been replaced since the snapshot, and replaced versions get an eighth of the cache. So each read fetched the page as it is now, found it too new, and fetched it at the snapshot.
Scripts showed the same without any change, for objects that are read in turn from two pages.

**Fix.** One rule, whatever made the cache lose the version: a view keeps what it has had to fetch twice (`RefetchedVersions`).

| option | why not |
|---|---|
| Keep all that a view fetches | With a roomy cache every miss would be held twice, and idle snapshots would use up the memory that views share |
| Give replaced versions a least share of the cache | The cache would pass its size, and only one of the cases would end |

With the fix applied only from that snapshot on, so that the faults before it stay the same, the seed passes, with 47 fetches at that snapshot.

**Cost.** Up to 4 MiB for a view that refetches, within the thirty-second of the heap that held pages already had. Any view notes the ids of its last 1,024 fetches.
A view that cycles through more than either bound, on a cache that is smaller still, fetches as before.

**Test.** `RepeatedReadsTest`. A first script with an index, in a plain transaction, passed without the fix. A stack trace from the seed then showed the editing session.
That script needs a colleague who commits during the search. It then takes over a minute without the fix, and 60 fetches for 199 keys with it. Two tighter bounds were guessed first, and were wrong: 40 fetches, and no identical request three times.
