# Seals took room from a save, and copies of a file lost work

**Found by** an independent model tester and a model review. The first 4,096 edits of a file [each counted as a write](seals-made-a-session-too-large-to-save.md), so 4,100 edits with 98,400 writes no longer fitted, though they did in 0.5.0.
And once a copy of a file was saved, [some other edits could only be discarded](a-saved-copy-barred-later-edits.md).

**Cause.** A seal was a deleted id, which holds one bit. A discard took all that rested on an edit, even if the edit's work was in the database. Two copies have the same spare ids.

**Fix.** A save writes one small object with the ranges of the edits that it saved (`Seals`). Scans, lists of changes and undos leave it out, and backups keep it.
Discarding a saved edit turns what later edits read of it into reads of the committed objects and entries, compared by value (`SavedWork`).
An id that the copy has used is a clash of its own, and `keepMine` gives the objects other ids (`Copies`). Two equal files cannot be made to choose different ids for certain.

| option | why not |
|---|---|
| One deleted id for a run, and one for its last saved edit | It still takes an id for each edit, cannot tell a discarded edit from a saved one, and is in no backup |
| One seal for all saves of a file | A client of 0.5.0 could then undo only the last save |

**Cost.** Each save leaves an object of some tens of bytes for good, in place of a deleted id. So a save that only deletes now also adds that much. Clients of 0.5.0 see it as plain bytes.
A save has two writes of its own, as it had in 0.5.0 after one run. Discarding a saved edit needs the cluster.

**Left.** `keepMine` refuses if plain bytes may hold the id, or if an edit used it after the copy's save. An edit that read a sum or queried a table over the saved ones may clash needlessly.
One that deleted an index which they had changed can only be discarded, as after a colleague's change.

**Tests.** In `SessionFileTest`: `theNumberOfEditsAndOfRunsTakesNothingFromTheLimit`, and those on copies.
