# What a CAD tool was promised, and what it gets

Checked against the manual and by the tests named. Figures are single runs: [the writers and the workload](writers-of-a-table.md) on 32 cores,
and `./keelson bench features TABLE --nodes 1 --size 3000000` on four busy ones.

| wanted | state | shown by |
|---|---|---|
| Sessions, displays, redo, discard and undo go by key and range, with no phantoms | Yes, and now nested reads too | `EntryClashTest`, `SessionPropertyTest`, `SerialReplayTest` |
| New objects keep their ids through a redo | [Unless that could mean another object](ids-through-a-redo.md) | `EntryClashTest` |
| Additions to sums and sets commute | Yes | `AdditionsTest`, on plain and spread sums |
| A clash names type, key and author | Yes. A table's index is only called `Index<Table>`, and far away the search for authors of keys ends after 3 s | `EntryClashTest`. That limit has no test |
| A session in a file survives a crash, edits offline, and is saved once | Yes | `SessionCrashPropertyTest`, `SessionFileTest` |
| Alternatives are viewed, merged and dropped | Yes | `AlternativesTest` |
| Unique, composite, reference and box indexes, maintained by every writer | Yes. Scripts cannot query them | `TablePropertyTest`, `TableTransferTest` |
| No declared reference dangles, and a watch follows a range or a box | Yes. Ids that a tool joins into text still break in an import | `TableTest` |
| An index is added to a large live database | 16 to 23 s for 3 million members. One writer beside it had a p99 of 11 to 15 ms, and waited 187 ms at most | `bench features` |
| Baselines, in backups, and their differences | Yes | `CopyAndBaselinePropertyTest`, `BackupBaselinesTest` |
| A copy for a sister ship | 65 s for 3 million members and their indexes | `CopyAndBaselinePropertyTest`, `CopyTest` |
| A database that uses none of it pays nothing | **Not quite:** a raw `overwrite`, or a write of a large object that was not read, [reads one root](ids-through-a-redo.md#the-root-that-a-blind-write-reads) | `TableTest` |
| Each part is in the simulation and the torture run | Yes. `Shipyard` adds builds and copies to the latter | `TableWork`, `LastingWork`, `Historian` |
| An example with no upkeep of its own | `Outfitting` | `OutfittingTest` |
| `tool` takes at most twice the server CPU of `drift --typed` | 1.4 times, but in a run that missed the limits | `bench` |
| `tool` holds the limits | **No:** p99 of 381 ms for reads and 717 for updates, at medians of 5.5 and 17 | `bench` |
| A warm query on 3 million objects takes one round trip | 1.00 requests and 0.4 to 0.7 ms, by tag, range, item and box | `bench features` |
| Sessions with different keys never clash | None of 1,000 with neighbouring tags and boxes, one item and one sum | `bench features` |
| 3,000 writers lose under one attempt in twenty | 0.6 to 4.9% on 32 cores. **About 40% on four overloaded ones, and then a timeout** | `bench features` |
