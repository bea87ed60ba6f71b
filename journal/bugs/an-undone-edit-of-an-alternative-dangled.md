# An undone edit of an open alternative left a dangling reference

**Found by** a model review of the code, and by an independent model tester. A writer undid her last commit, which was an edit of her open alternative. Her session still had the edit, and the next one referred to its object.
Reopened, the alternative had only the second edit, and saved a reference to an object that never existed.

**Cause.** `Undo` put back the head like any object, and the writer compared only the head's token.

**Fix.** The undo is refused, with the advice to discard the edit. A client of 0.5.0 can still make it, so the writer also compares the head's chunks with those that it last wrote. If they differ, it stores all its edits again.
An alternative in which 0.5.0 has already stored an edit on top of a missing one refuses to save until that edit is discarded.

**Cost.** That refusal.

**Test.** `BookkeepingTest.anEditOfAnAlternativeIsNotUndone` and `aWriterStoresAllItsEditsAgainAfterAnEarlierReleasesUndo`.
