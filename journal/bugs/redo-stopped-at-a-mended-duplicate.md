# A redo stopped at a duplicate key that a later edit had changed

Found by an independent model tester. After `DuplicateKeyException` and the advised second edit, a redo of the first threw it again.

**Cause.** Each redone edit had to keep the constraints by itself.

**Fix.** A redo leaves constraints to the save.

**Cost.** A redo that breaks one now succeeds, and the save reports it.

**Test.** `SessionQueryTest.aRedoPassesADuplicateKeyThatALaterEditChanges`.
