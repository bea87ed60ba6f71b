# A new user, four upgrades and the shorter manual

An independent model's try of `f154aa17`, on one overloaded Linux machine. It read the manual and the commands' help before any code.
It found no lost data and no wrong answer.

## As a new user

From a fresh clone it ran the demo, the README's program, and the tutorial with its own Maven project on Java 25 and 21. From the archives it ran a secured cluster of three, the steps of a rolling upgrade, a backup with an increment, a restore and a promotion.
A tool on Java 21 used tables with unique, restricting and box indexes, a session in a file with a merged clash, and baselines. A Python script queried and changed the same table, and loaded a CSV file into it.
Three workstations 100 ms from a node found their site node unaided, and read current values through it.

Some twenty deliberate mistakes in the API each got a message that named the cause. These did mislead:

| what happened | now |
|---|---|
| `import` of a spreadsheet's CSV said "invalid JSON: Unrecognized token". The manual's contents and the changelog seemed to offer such an import | It says that CSV cannot be imported, and both pages say "export" |
| After one new fitting and one changed, `keelson diff` listed ten bare ids. Eight were index nodes | It names each type, and omits a table's nodes |
| The examples use `IO` and `_`, which the promised Java 21 lacks | The page says what to write |
| The upgrade's backup did not say which release's command takes it. The new one is refused by old nodes | It says so |

Left as they are: a command without `--rehearsal` waits its 30 s before it names that option, `keelson get` of a table prints its definition and not its members, and a member's CSV has a column for `@table`.

## Upgrades

Each of the four releases made a secured cluster of three with its own programs. It had 6,000 records of 31 fields, changed and deleted in three stages, two indexes, 300 roots, plain objects of up to 5 MiB and a revoked name.
Each also left a backup, an export and a cache file, and from 0.2.0 on a history, a claim and an increment. Under four writers, with a lock and a snapshot open, one node was killed, and 500 commits later the others. One of 0.3.0's was stopped in good order.

Every expected value is computed from its key and stage, and not read from the old release. All of this passed for all four:

- Every value, entry, root and acknowledged commit, each stage by `asOf`, authors, messages and times, and all versions of a hot object.
- Undo of old commits, further writes, old objects added to a table, and a baseline of an old commit.
- The same after killing all nodes, and then replacing each disk in turn.
- The old cache file, both current and out of date. That of 0.4.0 also offline.
- The old backups restored and promoted, for 0.2.0 and 0.4.0 with a new increment on top. The old export imported and rewritten.
- An old client, an old node among new ones, and an old node on a converted folder are refused with the reason.

Tried once: clusters of 0.2.0 and 0.4.0 killed while growing to six nodes, draining one and holding an unfinished import. Salvage of unconverted folders of 0.1.0. Promotion of a rehearsal that 0.3.0 restored. A local cluster of 0.4.0 with the new archive unpacked over it.

The program of 0.4.0's guide compiles unchanged. It fails only where an older record replaces a newer object, and the exception and the changelog both give the step.
A comparison of the public signatures found that the changelog omitted the new methods of `Database` and `EditingSession`.

**One harmful message.** An old commit's index changes are undone by node, and that undo restores nodes of the old format, so it cannot be undone itself. The refusal said "Changed since" of nodes that nobody had changed, and "Undo the later commits first".
Following that advice writes the nodes again, so the user would lose later work and still be refused. The message now gives the reason and says that this will not help (`IndexUndoTest`). The limit is a known issue.
Lifting it needs a way to tell this release's undos from those of 0.3.0, which [left a leaf unwritten](../bugs/undo-broke-an-index.md).

An older release's unfinished import cannot be resumed, and is exported with the rest. The changelog now says to finish or discard it first.

## The manual against `7906e282`

Most old pages were read beside the new pages, Javadoc and help. A word match also listed each old sentence of `develop` and `operate` without a near counterpart. No upgrade step was lost. These had changed their meaning, and are mended:

| where | the shorter text |
|---|---|
| `Database.offline` | Promised that a view hides nothing that the client has read. It can be a few seconds older |
| `EditingSession.redo` | Lost the case of types created in another order, and that a value must be unique to keep its id |
| Guarantees | Said that only a deletion conflicts with `overwrite`, which holds only for bytes. Seemed to say that a session's `read` never conflicts, and that a broken claim fails all of its holder's commits |
| Tables | Said that any null field gives no entry, which holds for the first. Left to the Javadoc that keys with a null need not be unique |
| Schema changes | Left to the Javadoc that a nested record's unknown fields are lost silently unless passed on |
| Import | Left to the reference that ids in bytes and numbers are not updated |

`Database.edit(Path)` and `ObjectTransaction.put` had kept their meaning.

By the names of their cases, the tests that the design names are about their invariants, with two weak ones. I6 named the whole simulation, and now names the cache's tests. I9 named a model and a test of staged writes, and now names the tests of the real election and replica. I10 gained the test of its halt.

## Not tried

Separate machines, systemd, a real later release, the browser pages, Windows and macOS. The CSV files were written by hand in Excel's forms. Old folders held some 20 MB, and no history had expired in them. Old clusters' power was not cut.
