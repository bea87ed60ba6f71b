# Plain bytes barred a whole session file after a restore

**Left open by** [the fix that carries files across a restore](a-session-file-died-in-a-restore.md). If a new object needed another id, and plain bytes might name it, none of the file's edits could be saved.

**Cause.** Plain bytes can hold an id in any form, so the library can neither change it nor rule it out.

**Fix.** The objects move, and each edit with such bytes clashes as `Unverified`. The user checks or corrects the bytes, and keeps the edit.

**Turned down.** Saving without a clash could store a dangling id unnoticed. Keeping the id needs a shard that the restored database may lack.

**Ids that a copy of the file has taken** now follow the same rule, if all edits that mention them precede the copy's save. A display after those edits used to bar the move too, since displays were not dated.
Each edit now knows the newest commit that was displayed before it. A reopened file takes that from the order of its steps, so no format changes. A rewrite of the file loses the order, and all its displays then count.

**Left.** The move is still refused if such an edit, or a display before it, may have seen the copy's save. One edit may then mean both objects by one id.
An `Unverified` clash was turned down there: accepting it would point references to the copy's object at a stranger.

**Tests.** `SessionCopiesTest`, with one that is expected to fail, and `SessionFileRestoreTest.plainBytesAreSavedThoughTheDatabaseLacksTheirPages`.
