# A saved root led to a discarded object

K41. Found by an independent model tester. It stored a root that led nowhere, in place of a good one.

**How it showed.** One edit created an object and a later one named it. After `discard` or `redo` of the first, the name was saved.

**Cause.** `Editor.append` gave the bucket of roots to the application's finder of references, which found none in it.

**Fix.** `Tx.forEachReference` also tells of the objects that were given names. The last body of a save, which was not checked at all, is now refused too if it refers to a discarded object.

**Tests.** `EditorTest.discardTakesBackTheEditThatNamedItsObject` and `redoLeavesNoRootToTheObjectThatItReplaces`.

**Cost.** After a discard or a redo, `save(body)` looks through the values that it writes.
