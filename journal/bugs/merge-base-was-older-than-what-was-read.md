# A merge's base was older than what the edit had read

The rule chosen here has since been [replaced](a-merge-by-field-undid-a-colleagues-change.md).

Found by an independent model tester. Ada displayed a pipe of length 1, Bo made it 2, Ada's `modify` changed the bore, and Bo made it 3. The base had length 1 and hers 2, so a merge by field saved 2 over his 3.

**Cause.** An edit's version of an object is lowered to the displayed one, so that it clashes. The base went by that version.

**Fix.** Each write records what it was made from (`RecordedEdit.madeFrom`): the value that it replaces if the body read that, and otherwise the displayed one.

**Turned down.** Always taking the replaced value. A tool that computes a record from the display and `put`s it has the opposite bug then: its old length looks like a change.
A typed `put` reads the stored value to check it, so that read is told apart (`Draft.readToReplace`).

**A regression,** found by a second independent model tester: a body that only checked that the object exists, and then put a value from the display, got the wrong base.
So where the body has read and the two candidates differ, the fields decide: the displayed one is the base if the value has all of them as displayed.
A first rule asked for only one such field, and `SessionModelTest` showed wrong bases. With only some, either source is possible, so the base is null. The model now allows that, and still no wrong base.
A guess remains where the body happens to set all the colleague's fields back, and a merge by field then keeps his. If the value is like neither, or the displayed one has expired, the base is what was read.

**Cost.** A field in the stored edit. 0.5.0 did not store whether the body had read, so such an edit's base is null where the two candidates differ.

**Test.** `MergeBaseTest`.
