# A dropped table could not return

**Found by** an independent model tester. After a table's members were deleted and the table dropped, neither commit could be undone. The refusal advised `addIndex` or `dropIndex`.

**Cause.** `Undo` refused every commit whose earlier value was a table's definition, and so a deletion too.

**Fix.** A deleted definition returns by its bytes, with its list of users and the nodes under its roots. The upkeep then runs as usual, so constraints are checked for members that return in the same commit.
Restoring every deleted node would be wrong: the same commit may have merged nodes of a table that still exists.

**Cost.** None known.

**Test.** `TableUndoTest`, which also undoes the undo of a table's creation with 3,000 members.
