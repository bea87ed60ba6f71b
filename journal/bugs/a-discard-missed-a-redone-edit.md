# A discard missed a redone edit

An independent model tester held a drag's `Edit` across a `redo`. `discard` of it returned an empty list and left the step in the session.

**Cause.** A redo makes a new `Edit`, which equals no earlier one, so that old clashes accept nothing.

**Fix.** All runs of an edit share a token, and `discard` goes by that. The serial number would not do, since another session's edit has the same.

**Cost.** None.

**Test.** `RedoIdsTest.anEditThatIsHeldThroughARedoCanBeDiscarded`.
