# An undo put keys into a leaf that no longer covered them

K39. Found by an independent model tester. It stored a damaged index, in plain use.

**How it showed.** The highest key was removed, 33 were added below it, and the removal was undone. The index then had keys twice and out of order.

**Cause.** An undo compares bytes. The split had left the old leaf with the same bytes and a smaller range, which only its parent records.

**Fix.** If a node was written since, the undo goes back through those commits. It passes over each that was undone, and is refused if another wrote a branch, as every split and join does.
`IndexNodes` tells nodes by their first bytes, so the byte layer and `keelson undo` are covered, and so are indexes that are stored already.

**What the first fix missed.** An undo wrote nothing to a leaf whose bytes stayed, though it changed the leaf's range. A second tester undid such an undo over a colleague's key, which was then not found,
and saw commits refused that were undone newest first. An undo now writes that leaf. One that 0.3.0 made did not, so undoing an undo also checks the nodes of the commit that it undid.

**Not taken.** Comparing versions of all objects would refuse an undo after a value was set back by hand. Looking each key up needs the index's root, which a node does not name.

**Test.** `IndexUndoTest`.

**Cost.** An undo is also refused if a key came and went in its leaf in a commit that split some other node. An index that was damaged earlier is not mended.
