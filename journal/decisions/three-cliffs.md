# Three cliffs of the client

150,000 typed objects of 56 MB, on one node, with four cores of a busy machine. `CliffsTest` has each case in small.

## `getAll` of more than the cache holds

| order | cache | waits before | after | seconds before | after |
|---|---|---|---|---|---|
| as created | 32 or 8 MiB | 12 to 32 | the same | 0.2 to 0.7 | the same |
| shuffled | 32 MiB | 40,000 to 59,000 | 234 to 272 | 19 to 25 | 1.3 to 1.8 |
| shuffled | 8 MiB | 20,000 to 32,000 | 229 | 9 to 13 | 1.0 to 1.2 |

A shuffled stretch adds objects to pages that are already old, and they are evicted with those before they are read. Each then cost a round trip.
A miss of such an object now fetches what the next reads lack (`Hint`). Teaching eviction about unread objects was not built: it would cover this cause only, and another thread's flood evicts them too.
The shuffled batch still receives 1.4 to 4.7 times its bytes, since some of its pages come whole.

## One decoded value beside a scan

Within one transaction a page counts as used once, so the scan evicts it. The view then reads it from its held pages, which keep no decoded values.
An object of 200 KB that was read 15,000 times in a cache of 8 MiB was decoded 13,300 times.

A view now keeps a value at its third decode (`ViewValues`). It counts decoded bytes in 16 cells, where other objects subtract, so only one that makes up a good part of the decoding is kept.
Keeping every repeated decode would measure and churn a working set that is merely larger than the cache.

## 30,000 small watches

| | before | after |
|---|---|---|
| One commit changes them all | 16.0 s | 1.2 s |
| Opening them one by one | 12.7 to 18.6 s, and 14 to 16 s of CPU | 13.1 s, and 8.4 s of CPU |

Each round had started a platform thread. Rounds now share up to 64, and more are added while they wait behind slow listeners (`WatchThreads`).
The figures are with eight, which made a round wait for the next check when listeners computed on more cores than that.
Opening a watch still takes a read index and a fetch. That is linear, and one watch of many objects avoids it.
