# A session's file could not be saved after a restore

**Found by** a model review of the promises. After a restore, a rollback of all disks or 110,000 elections, a file's edits could only be listed and discarded.

**Cause.** An edit knew its reads only by version, and those numbers mean other things in another history. And a backup had no record of which edits a copy of the file had saved.

**Fix.** Each read has a digest, as in an alternative, and [seals are objects](seals-are-objects.md). Opening a file that the cluster does not vouch for compares its reads by value (`SessionRebase`, `Rebase`), and writes it anew.

| question | answer |
|---|---|
| A restore, or an unrelated database? | The database's source names its ancestors, and the file notes the earliest of its own. A rehearsal is refused, since a save there would empty the file |
| Do ids mean the same? | Pages leap at each restore and term, so an id of a lost history names nothing, with the [known exception](ids-after-a-rollback.md) |
| New objects on pages that this database has not reached | They get other ids, and typed references follow (`Renumbering`) |
| A seal on such a page | It is replaced. The root `keelson.seals` holds the choice, so all copies of the file agree |
| A save whose outcome the file never heard | The seal also names the save |
| An edit of 0.5.0, whose save leaves nothing in a backup | It clashes as `Unverified`, and the user decides. If its new objects exist, it can only be discarded |
| What the display showed | It counts as changed, unless an edit read that version and the read is current |

**Turned down.** Putting deleted ids into backups would have kept the old seals, but needs a new backup format, and a write for every object ever deleted.

**Wrong guesses,** both caught by the new tests. One random number for a whole run sent the seals of two saves to one entry of the directory, so a saved copy counted as unsaved.
And a rollback that loses no commit can still lose a file's pages. The file passed as current, and its save was refused. Opening now checks the pages too.

**Cost.** An edit in a file takes a SHA-256 of each value that it read, and 8 bytes for it. Opening asks the gateway for its description up to twice. Neither was timed.

**Left.** Plain bytes cannot be searched for ids, so [the user must check them](plain-bytes-barred-a-whole-file.md) if new objects need other ids. Sessions in memory [followed later](a-session-in-memory-died-in-a-restore.md).
A file of 0.5.0 clashes over all that it read without replacing it.

**Tests.** `SessionFileRestoreTest`, and two on rollbacks in `LastingWorkTest`. The elections were not run: the test gives the file an epoch that the cluster does not know.
