# Objects where pages do not pay

On `aged`, `2506db9` shipped 28 MB for a transaction that reads 350 KB, and its cache was full of objects that nobody read. Both follow from the page being
the only unit. [The design](../../docs/design.md#pages-and-objects) has the rules that replaced that.

**The 32-core machine was shared, at a load average of 30 to 120.** Counts can be trusted. Figures per core are rough, and latencies are left out. Each is a single run.

## Results

    ./keelson bench --workload aged --rate saturate --concurrency 16 --workstations 40 --processes 2 \
        --server-cores 0 --server-heap-mb 1536 --warm-up-seconds 20 --seconds 10

| `aged` | fetch waits | shipped per uncached byte | a second | per server core | client CPU, ms |
|---|---|---|---|---|---|
| `2506db9` with `--prefetch` | 79 | 162 | 18 | 11 | 188 |
| `3ec8415` with `--prefetch` | 42 | 1.36 | 178 | 125 | 30 |
| `3ec8415` with `--typed` | 50 | 3.87 | 82 | 56 | 90 |
| `3ec8415` | 48 | 3.66 | 79 | 55 | 80 |
| PostgreSQL | 28 | 2.17 | 682 | 191 | 6 |

Without `--prefetch` the release waits [1,037 times](../measurements/realistic-traffic.md). The fall to 48 is read-ahead's, and so are the extra bytes: it fetches all of an assembly's parts,
of which half are read, and some neighbours.

**Three times PostgreSQL per core was missed,** and so was 1.5 bytes with `--typed`. At these rates a node spent about 30% of its CPU serving calls and 28% compiling.
The rest was mostly the deck plan and the reviewers. The workers, not the servers, limited the rate, and 39% of their CPU was the collector. Each miss gives an old page a new `Packed`, which
Shenandoah's remembered set must then find. A higher rate on a quiet machine was not run.

`drift` at 3,000 a second, at a load average near 100, carried 2,554 at 2,674 per server core, and `2506db9` 2,576 at 2,566. **Twice the release was not shown.**
One pair of `peak-a` at 1,500 a second, with 8 s of warm-up, gave 0.027 fetch waits against 0.042, and 1,156 per server core against 1,465. That gap was not looked into.

## What to cache

| option | result |
|---|---|
| A second cache of single objects beside the pages | Not built. It needs its own ranges of validity, checks after a gap, eviction and file records, and a read looks in two places |
| **A page that knows some of its slots** | Kept. The known slots share one verified number, so I5 and I6 rest on the same code. An unknown slot shows a number too new for any snapshot, so reads need no new check |

Entries are kept only for known slots, since an aged cache holds about six objects a page, and 64 entries would have added a fifth.

## What to ship

Whether a page pays shows in how much of it is read after a miss. That can be seen whichever was fetched, so the policy needs no trials of the other choice.

| first version | what went wrong | now |
|---|---|---|
| The evidence lived in the cached page | A simulated client with a tiny cache made 4,000 fetches of one object each. Its pages were evicted at once, and their evidence with them | Recent misses are kept apart from the pages |
| The starting guess filled all 32 samples | Rare classes kept shipping pages for dozens of misses | It counts as four |
| `getMany` went in stretches of so many pages | 400 scattered objects took 24 waits in a 16 MB cache | Stretches count objects |

A cache that has never been nearly full takes whole pages for small misses, whatever the samples say. A database that fits will be read in the end, which the samples'
short horizon cannot see. The price is one cacheful of waste on a large, scattered database.

## What to track

A workstation that holds a tenth of an aged ship has an object on nearly every page, so tracking pages would tell it of nearly every commit. The gateway keeps a slot mask for each
holder of part of a page. That is 16 bytes, against a quarter of a byte to 8 for a whole page. Past the table's bound, objects go untracked, and cost a check in each transaction that reads them.

## Reading one object

Thread CPU for random reads of a 400 MB file in the page cache, from a small C program:

| | ns |
|---|---|
| `pread` of a 25 KB block | 6,400 |
| `pread` of 400 bytes | 1,760 |
| `mincore` | 500 to 860 |
| copying 400 bytes from a mapping | 160 to 300 |

So objects are copied from the mapping. A fault there would hold up the collector, so `mincore` is asked first, once in 3 s for each block. A checksum for each object on disk would have
needed a new format and a second read for the object's place. Digests are made in memory instead, when a block is first checked. They take 8 bytes an object, and only while the index
cache is half empty. Without room, a read checks its whole block.

A gateway reads its node's replicas itself. Lending it a counted picture would have needed a message back for each. A quick read may always fail instead, so a closed table or a
version newer than the snapshot just sends the query to the core. Reads for other nodes still run on the core, and pages are still taken apart and encoded for each answer.

Searching the feed for each object of a batch took 7% of a node's CPU, as much as half of reading them, and is now skipped.

## What a fetch costs a server

We expected copies and checksums to lead. `perf` on `e6df964d`, 15 s after the load began, showed the compiler first: 34% of the servers' CPU on `aged` and 29% on `drift`. The whole path of a fetch, from
decoding to the socket, was 20 to 25%. **So no design of that path can double `drift` per core.** Within it, scattered objects cost misses in the processor's cache, taken one after another.

Two single nodes ran side by side under the same throwaway driver, with a million objects. Microseconds of server CPU for each call, without the compiler, at a load average of about 60:

| a fetch of | a page at a time | in passes over the batch (kept) |
|---|---|---|
| 17 scattered objects | 79 to 107 | 60 to 86 |
| a whole page | 60 to 71 | 56 to 66 |
| one object that changed lately | 91 to 126 | 39 to 47 |

The last row went through the core and a reader thread, in case it was hot. Residency is now asked for 256 KiB at a time, and an index entry lies in one cache line. What is left is flat: some 35 µs for a call, mostly
in the kernel, and 2 µs for an object. A whole page spends a quarter in the store and an eighth in encoding, so sending the store's blocks as they are was not built.

The other design kept local pages at the gateway, as it keeps other nodes' (`d0c20484`, removed). On `drift` with one node and 24 workstations, side by side, it answered 65% of the pages from memory and
did 1,195 per server core against 1,359. One noisy pair shows no loss for certain, but no gain either, and it takes heap.

A full cache sent a `Forget` with almost every fetch. Batching those took an `aged` transaction in [the rig](read-ahead.md#scattered-parts-without-hints) from 52 calls to 32.

At saturation the workers limit `aged`, and not the servers. A third of their CPU was Shenandoah. The array pool now accepts arrays up to four steps longer, which cut new arrays from 109 KB a
transaction to 38. Each miss still makes a new `Packed`.

OO7's hot T2b is the typed codec: a visit decodes for 1.2 µs and writes for 3.1, of which 2.2 look for fields that the program does not know. It was left as it is.

## The collector

`Turnover` replaces 2,000 pages a second in a full 2 GiB cache, under G1 with `-XX:MaxRAM=16g -XX:ActiveProcessorCount=4`:

| | p99, ms | longest pause, ms |
|---|---|---|
| a new array for each page | 12.1 | 47 |
| arrays reused | 0.9 | 22 |

Large frames, as in Thor, would also spare the first fill its copying. They need a cleaner, and were not built.

Reuse first waited for every open view to close. On `aged` one transaction replaces megabytes of small arrays, which overflowed the pool, and the collector took 63% of
the workers' CPU. A replaced array is now free once each view has started a fetch.

## Checks after a gap, and decoded values

`./keelson bench features CACHE --size 50000`, 30 ms away at 100 Mbit/s, after 100 unrelated commits:

| 50,000 records in a cache file | connect, with the check | then reading them | requests |
|---|---|---|---|
| side by side | 0.17 s | 0.11 s, no waits | 7 |
| one in thirty, on 23,000 pages | 0.62 s | 0.13 s, no waits | 95, in five rounds |

Ordinary fetches in growing rounds were enough, so no new message was made. Thousands of workstations at once were not run.

A decoded value is weighed by a guess, which was left as it is. Decoded values now go first, and 38 MB of records read twice in a cache of twice that had no miss the second time.

## A cached read

`CachedRead.assemblies` in 5 MB, the best of 100 slices in each of two JVMs, took 31 and 32 ns before `3bdbeab`, and 39 and 33 after it and read-ahead's hook. Whole pages have since been spared
the counting of bits, which was not measured. The [view's lock](shared-views.md) still costs its 8 ns.
