# A table for 500 full caches, and a crowd with old ones

All runs had four cores of a busy machine, and one run a row.

## Scattered objects

500 caches of 75,000 whole pages, each with 50,000 objects that it had fetched alone, filled a gateway's 512 MiB at the 137th. A lone object took 77 bytes: a key, and a list with one holder.
The gateway stood still for 610 ms to double the table, and for 350 ms to list its keys after one workstation left.

| option | bytes for a lone object | outcome |
|---|---|---|
| A sole holder inside the key's cell | 27 to 50, calculated | Too large |
| Small sorted buckets, split one at a time | 19, calculated | Over a million arrays for the collector to copy, and three cache misses to find no holder |
| Tracking whole pages or extents once the table is full | | A cache of scattered objects would be sent 64 times the changes, or more |
| Pairs of object and seat in open tables, hashed by page | 16 | Chosen. A page with over four pairs goes to the old lists, so that no probe grows long |

The table is cut into up to 4,096 segments of about 1 MiB, which grow and are swept alone. All 500 caches now take 430 MiB, a later workstation's warm read takes one request in place of nine,
and the worst read after one left took 17 ms.

**The filling still had pauses past 20 ms.** The collector's took up to 113 ms, and the worst heartbeat 586 ms, while a test suite shared the cores. That needs a quiet machine.
A node of 4 to 8 GB with four gateways gives each only 256 MiB, so 500 such caches fit the node, and not each gateway.

## A crowd with old caches

200 sessions check 75,000 pages each against a number that the gateway no longer remembers. Four objects of every page have changed, and the store fits in memory. One more workstation reads its warm cache, and another starts on an old file of 2,000 pages.

| | the warm one's p50, p99 before | in the crowd | pages checked a second | the starter's first read ends after |
|---|---|---|---|---|
| A checked page takes 2 KB of the read window | 1.3, 9.0 and 1.0, 4.4 ms | 33, 72 and 33, 67 ms | 313,000 and 333,000 | 0.64 and 0.55 s |
| It takes 16 KB (kept) | 0.6, 3.3 ms | 4.4, 28 ms | 304,000 | 0.21 s |

The window of 8 MB counted the bytes of answers, and a check brings few. So sixteen calls of 256 pages ran in one step. Now two do.

Not tried: thousands of real workstations, files of 2 GB, and a store whose checks read the disk. The p99 is still above the limit of 25 ms, and was 43 ms in the first three seconds.
