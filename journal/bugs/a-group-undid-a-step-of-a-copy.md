# A group could undo a step of a copy

**Found by** an independent model tester.

**How it showed.** One undo emptied the ship's set, and the next deleted the ship under its root.

**Cause.** A journal that the group could not read was taken for none.

**Fix.** The group sees the journal's root. A load writes only its own objects and tables' nodes, so while one is unfinished, a commit that changed no older object is refused. A mark on each step would be exact, but would miss the steps that 0.7.0 made.

**Cost.** A group cannot undo its own commit of that time either, if it only created objects. The firm can.

**Test.** `AreasTest.groupCannotUndoAStepOfACopy`.
