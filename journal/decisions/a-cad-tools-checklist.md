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
| `tool` takes at most twice the server CPU of `drift --typed` | 1.3 times, in runs an hour apart | `bench` |
| `tool` holds the limits | **Not shown:** [p99 of 14 ms for reads and 52 for updates](the-tail-of-tool.md), against 25 and 50, before two last changes | `bench` |
| A warm query on 3 million objects takes one round trip | 1.00 requests and 0.4 to 0.7 ms, by tag, range, item and box | `bench features` |
| Sessions with different keys never clash | None of 1,000 with neighbouring tags and boxes, one item and one sum | `bench features` |
| 3,000 writers lose under one attempt in twenty | 0.4 to 3.6% on 32 cores. **[Half on overloaded ones](writers-of-a-table.md#a-crowd-with-one-value), and 11 to 22% if all add to one sum** | `bench features` |

## An independent model review

| finding | cause | now |
|---|---|---|
| **A phantom.** An edit found a box empty, a colleague filled it, and the edit was saved | The index was half dropped. Writers no longer maintained it, and the save checked its outdated entries | The first commit of a drop moves the roots, so the edit finds its index deleted. Checking the definition instead would need each edit to store its tables |
| **An id passed to another pipe's copy** | The body created blank, numbered objects and then filled them in. Ids went by the blank values | The last value must be unchanged too. If it is not, the whole type gets new ids: barring one id at a time would rerun a chain once for each link |
| A route lost its ids if it looked up the last tag for each leg | Its own entries counted as sources, by their keys | They count by their objects |
| `LocalDate.MAX` sorted before today, and a range up to it was refused. So was a member with `Instant.MAX` | Dates were indexed as text, and that instant lies beyond all dates | Both are indexed as times |
| A part's id passed for a sum's, so the bridge could delete a part | Both decode alike | Refused |
| A deleted sum gives an edit 65 clashes | Only its root says which parts it had | The history tells, unless it has expired |

Validating only leaves held. `TableRaceTest` lets a colleague split, join and empty leaves between a query and its commit, and passed 4,500 rounds once.
Eight threads with updates and sessions, beside repeated builds and drops of an index, made 1,018 commits that replayed in order, with the right sum.

`SessionPropertyTest` holds less than "new objects keep their ids": a body that loses a source and changes its objects still gets new ones. That refuses later edits, and gives no wrong answer.
A difference of two baselines lists a spread sum's parts, and not its root. No release has stored a sum or a table.
Python's keys, the bridge's cursors and watches of sums were only read, and not tried beyond their own tests.
