# A revert took back a later change that ended on the same value

**Found by** an independent model tester.

**How it showed.** A script set 65, and a colleague 50 and then 65. The revert stored 0 and named no conflict. `undo` did the same.

**Cause.** Both compared only the present value.

**Fix.** A revert goes through the later versions of its objects, and any write of the field that is in force is a conflict. A write that changes no field counts for all of them. It also reads the later commits that wrote the same roots or nodes. An undo asks the log about an object that has been written since.

**Left open at first,** and [fixed later](an-undo-took-back-an-entry-that-was-set-again.md): an undo compared roots and entries by value, and a revert missed a key that a split had moved.

**Cost.** Those reads. An undo that used to work after a value was put back by hand is refused until those writes are undone.

**Test.** `RevertTest.aLaterWriteIsAConflictWhateverItsValue` and `AdditionsTest.laterWorkThatEndsOnTheCommitsValueIsInTheWay`. `anUndoOfTheUndoAllowsOneMore` put a value back by hand, and undoes that write instead.
