# A session in memory could not be saved after a restore

**Left open by** [the fix for files](a-session-file-died-in-a-restore.md), after a model review of the promises. Once a running client had moved to a restored database, or had been away for 110,000 elections, its edits in memory could only be discarded.

**Cause.** They knew their reads only by version, and only the opening of a file rebased anything.

**Fix.** These edits take digests too. When the client's cache has been replaced, the session's next online call runs the code that files use (`SessionRebase`), and then goes on. The edits keep their bodies unless a new object needs another id, so `redo` works.

The program outlives this rebase, and so does what it holds:

| it holds | so |
|---|---|
| A clash, with a version number of the old history | `redo` ignores it and `resolve` refuses it. A high old number would accept a colleague's later change unseen |
| The former id of a new object | Edits that refer to it are refused, as after a discard |
| A display | What it showed counts as changed, as in a file |

**The same mistake elsewhere.** A session without edits already followed a restore, but kept its display's old version numbers. An edit could then replace a colleague's unseen value with no clash. It now takes the same path.

**Turned down.**
- Seals, which would tell whether a backup has a save in doubt. Every save from memory would leave an object behind. Without them a rebase could save twice, so such a session is refused, like any whose outcome is `Unknown`.
- Keeping the replaced values, as a file does. Edits that fit the heap in 0.5.0 would be refused. A merge after a restore may therefore have no base.
- A ledger that remembers every election, which the expected-to-fail test asked for. It would grow without bound. That test now asserts that a forgotten term is not trusted.

**Cost.** A SHA-256 and 8 bytes for each value that an edit reads. A client's first edit asks for the database's origin, without waiting. Neither was timed.

**Tests.** `MemorySessionRestoreTest`. It runs no elections, but gives the cache an epoch that the cluster does not know. Its doubt is thrown by a listener, and is no lost answer.
