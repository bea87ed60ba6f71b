# A held `Ref` outlived its id

A session created an object on a shard that was opened after the last backup, and put it in a list. After a restore the object got another id, and the list followed.
The program still held the old `Ref`, and an edit that filtered the list by it removed nothing. The save went through without a word.

**Cause.** The library refuses an old id that is read or stored. It cannot see one that is only compared.

**Fix.** Each edit that created or read such an object clashes as `Unverified`, as edits of plain bytes already did. Nothing is saved or redone until that clash has been listed, and its text says to look the objects up again.
The new test showed that `redo()` took an unlisted `Unverified` clash for known, since its version is 0. It no longer does.
The rule is the same for files, since a program may reopen one and keep its `Ref`s.

**Turned down.**
- One exception from the first call after the restore. A redraw on another thread could swallow it.
- Marking only creations. A lost object that a merge brings back has another id too.
- A table of old ids behind `Ref.equals`. Equality would change while a `Ref` is in a hash table.

**Cost.** An edit of a lost object on such a shard has two clashes: one for its value, and one for its id. Three tests now answer the second.
A program that keeps every `Unverified` edit without telling anybody can still compare with an old id.

**Tests.** `MemorySessionRestoreTest`.
