# An undo believed an application's message

Found by reading, and shown in a test.

**How it showed.** An application's commit split a leaf of an index, and had the message "Undo commit N". An undo of an earlier change to that leaf was then not refused, though the leaf no longer covered its keys.

**Cause.** An undo passed over all commits from N to the one that said it undid N. Only the message said so.

**Fix.** The two cancel out only if each index node that either changed is back as it was before N. The commits between them are looked at too.
The message is still enough to make an undo check more nodes, which can only refuse it.

**Test.** `IndexUndoTest.aSplitStandsInTheWayThoughItsMessageCallsItAnUndo`.

**Cost.** An undo reads more of the history if its index nodes were changed by later undos.
