# The client's layers

This holds. It goes on from [the split of `Tx`, `Session` and `Cache`](splitting-tx-session-and-cache.md).

**The problem.** Transactions imported tables and indexes, the cache matched CBOR with regular expressions, and three other places parsed it again in their own ways. So a change to a stored form could break the cache, and nobody could read the commit path without knowing tables.

## What was built

The order of the packages is in [the design](../../docs/design.md#parts), and `ArchitectureTest` keeps it.

| seam | built | the other way, and why not |
|---|---|---|
| What the core may know of a value | `ValueFormat`: nine questions about composites, with defaults for opaque bytes. The package `format` answers them | The module `objects` answers them. But a program with only the byte layer must still version, watch and lock a sum as a whole, and refuse to break a table |
| Reading CBOR in the client | `TypedBytes`, which walks items in place. It replaces eleven regular expressions and two small parsers | The reader of `objects`, for the same reason. It also throws on plain bytes |
| Tables and sums at a commit | `CommitHook`, which `TableHook` implements above `txn` | A list of hooks. There is one |
| A query's use of part of a definition | `PartialReads.Part`, a test of a later value | The hook is asked about each read. That is a call on the path of cached reads |
| Edits | `Draft` is in a package of its own, and still extends `Tx` | Wrapping it, as the review proposed. It overrides some twenty steps inside a read, and each would need a callback |
| `Tx` | `UpdateAttempt` reads, and `Tx` has the application's calls and the end. `Writer` makes all writes. From 1,016 lines to about 490 and 520 | A reader that `Tx` holds. Its methods override `Attempt`'s, so it has to be a subclass. The chain is one class longer |
| Modules | Packages | `Database` has sessions and undo among its documented calls, so they cannot leave its module |

Four types of the API still name internals: two factories, and two default methods. The test allows only those.

A conflict in a table's index used to name a node. A node does not know its table, so `ConflictAuthors` goes by the first member in its tree, and learns all of that table's roots at once.

**Reads were not timed after these moves.** The one attempt failed on its class path. By reading, a cached read gains no call or allocation, and a transaction that can write makes its `Writer` at once. [Members' slower first reads](../measurements/what-the-codecs-rules-cost.md) were not won back.

## One loader: not built

The review counted 3,088 lines for copy, import and restore, and proposed one loader with three sources. Read side by side, they share little:

| | copy | import | restore |
|---|---|---|---|
| Ids | New pages, with the same slots | Laid out anew | The same |
| After a crash | Discarded | Resumed by any process, which stops the old run | Resumed, in parts, by several |
| Its journal | One object of bytes | A chain of typed lists, and a token | A position in each backup |
| Sets | Built anew | Sorted in place | Untouched |

All three now write through `Writer.load`, and the first two clear through `Dropper`. One journal for copy and import would be new code, and both old readers would have to stay, since a 0.6.0 database may hold either. That would be more lines, by reading, and was not tried.

A second reading, before the release, agreed. The nearest pair is import's `Loader` and restore's `Loading`: both send batches under a token, and save their progress about twenty times.
That is some thirty lines each, and even there an import's progress is a count, while a restore's is a position for each shard. Merging them would have rewritten how both recover from a crash, with no time for an independent test. So there are still three.

## One job for each file: nearly

`CacheFile` both loaded and saved. `CacheLoader` now loads, which took `CacheFile` from 626 lines to 526 and added 77 in all. Of the largest files, these were read and still have more than one job:

| file | jobs | why it stays |
|---|---|---|
| `Fetcher`, 611 lines | Fetches pages, moves the cache to the present, and keeps each thread's deadline | Some thirty files call the last two, on the path of every read. That was being timed for the release |
| `Client`, 537 | Puts the library together, and orders the cache file's catching up at the start and the close | The second is three short methods, which use most of its parts |

## 4,000 fewer lines: missed

These are all lines of Java in the shipped modules' `src/main`, without `examples`. A file that Git finds renamed counts as the same file. A part that was split off counts as a new one, which flatters the first row.

| | 0.6.0 | `afaa1031` | change |
|---|---|---|---|
| The files of 0.6.0, of which 20 were deleted | 145,814 | 148,258 | +2,444 |
| All files, with the new features | 145,814 | 167,694 | +21,880 |
| Of those, the client | 50,211 | 57,837 | +7,626 |

The move above added 340, for its interfaces and imports.

Two searches found almost nothing to delete. One for repeated runs of seven lines found little but constructors and command options. One of the bytecode, for members that no shipped class uses, found four unused methods, which are gone, and some thirty members that only tests and rigs call. No counter is unused. The lines are in mechanisms, and the large ones are the review's cuts 1, 4 and 5, which were ruled out.

Both searches were repeated before the release, with one for fields, enum constants and constants that nothing reads, and one for system properties. They found nothing more that was worth deleting.
The fields belong to keys and stored layouts. The properties choose the threading, or inject faults into clocks and disks for the rigs.

## The quick tests

`./keelson test-fast` takes just under two minutes on four cores, if the tree is compiled. Each row is one run, on a shared machine. [The whole suite](the-schedule-of-the-tests.md) has its own page.

| | time | CPU | tests |
|---|---|---|---|
| At first, on overloaded cores | 3:37 | 610 s | |
| Four JVMs, no optimizing compiler, and seven more classes left out, on cores that were busier still | 3:17 | 520 s | |
| About the same, on four cores of its own | 2:47 | 498 s | 1,943 |
| Eighteen more classes left out, and two modules at a time | 1:53 | 339 s | 1,623 |

So the gain comes from running less: the classes that took over eight seconds, among them six of the server's guards. `./keelson test` still runs them. A new slow test joins the quick ones unnoticed: one took 119 s by itself.
