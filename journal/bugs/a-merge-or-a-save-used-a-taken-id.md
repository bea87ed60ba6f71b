# A merge or the body of a save used a taken id

**Found by** an independent model tester. After a `Taken id` clash was kept or discarded, a merge or `save(body)` stored the `Ref` that the program still held. It was saved, and led to the copy's object.

**Cause.** [The guard](a-held-reference-meant-a-copys-object.md) ran only for edits.

**Fix.** All three ways to write go through `TakenIds`. A merge may use such an id only if one of its inputs has it, and the body of a save only if a value that it read does.

**Cost.** After a discard or a redo in a file, a save parses what its body reads. A body that takes the copy's object from a root is refused needlessly, until the session is reopened.

**Left.** As in an edit, a body that also reads a reference to the copy's object is not refused. In a save, that includes any entry of a leaf that it reads.

**Test.** `SessionCopiesTest.neitherASaveNorAMergeUsesAHeldReference`.

**A removal from a set** still took out the copy's object, as an independent model tester found. Its id is only in the entry's key, and the check looked at values. Keys now count too (`UsedIds.membersIn`), and a save's changes to sets are checked before the library reads their leaves (`SaveBody`).
The test is `SessionCopiesTest.aHeldReferenceDoesNotRemoveTheCopysObjectFromASet`.
