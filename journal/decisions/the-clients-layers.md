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

## 4,000 fewer lines: missed

The shipped files that existed in 0.6.0 have about 1,700 more lines than then, net of the 20 that were deleted. That leaves out the parts that were split off, which count as new files. The move above added 340, for its interfaces and imports.

Two searches found almost nothing to delete. One for repeated runs of seven lines found little but constructors and command options. One of the bytecode, for members that no shipped class uses, found four unused methods, which are gone, and some thirty members that only tests and rigs call. No counter is unused. The lines are in mechanisms, and the large ones are the review's cuts 1, 4 and 5, which were ruled out.

## The quick tests

`./keelson test-fast` took 3:37 and 610 s of CPU on four cores of an overloaded machine. With four JVMs, no optimizing compiler and seven more classes left out, it took 3:17 and 520 s, on a machine that was busier still. So it misses two minutes on four cores. A new slow test joins it unnoticed: one took 119 s by itself.
