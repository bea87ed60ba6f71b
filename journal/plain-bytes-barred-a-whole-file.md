# Plain bytes barred a whole session file after a restore

**Left open by** [the fix that carries files across a restore](a-session-file-died-in-a-restore.md). If a new object needed another id, and plain bytes might name it, none of the file's edits could be saved.

**Cause.** Plain bytes can hold an id in any form, so the library can neither change it nor rule it out.

**Fix.** The objects move, and each edit with such bytes clashes as `Unverified`. The user checks or corrects the bytes, and keeps the edit.

**Turned down.** Saving without a clash could store a dangling id unnoticed. Keeping the id needs a shard that the restored database may lack.

**Left.** An id that a copy of the file has taken is still refused if its references are uncertain. There the old id names the copy's object, and one edit may mean both.

**Test.** `SessionFileRestoreTest.plainBytesAreSavedThoughTheDatabaseLacksTheirPages`.
