# A group could undo a step of a copy

**Found by** an independent model tester.

**How it showed.** One undo emptied the ship's set, and the next deleted the ship under its root.

**Cause.** A journal that the group could not read was taken for none.

**Fix.** Each step's record in the log says that it is one, and a group's undo and revert refuse it. The firm's go by the journal, so no writer can use the mark against them.

**What failed.** The first fix went by the journal's root, and refused any commit of that time that changed no older object. It refused some of the group's own, and stopped working once such roots were hidden from groups.

**Cost.** A few bytes for each step. Steps that 0.7.0 made, or that were made before the upgrade was finished, have no mark.

**Test.** `AreasTest.groupCannotUndoAStepOfACopy`.
