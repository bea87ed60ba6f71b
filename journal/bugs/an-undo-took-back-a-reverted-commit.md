# An undo took back a commit that a revert had taken back

**Found by** an independent model tester of [the record of undos](../decisions/what-a-commit-undoes.md).

**How it showed.** A script spoiled a field, and a later commit of it mended that. After a revert of both, `undo` of the second stored the spoiled value. Likewise an object returned that the script had created and deleted.

**Cause.** An undo reads no log if its objects are unwritten since the commit, since whoever takes a commit back must have written them. A revert did not write an object whose value stayed.

**Fix.** Make that true. If a revert leaves all of a commit's objects as the commit left them, it writes one of them again, or deletes it again. An addition to a sum has always left such a trace, in the sum's root.

- An undo or a revert of that revert repeats the write, since the commit goes in and out of force with it.
- A later revert does not count it as work. Any other write that changes nothing counts as setting every field.
- A revert of commits that cancel each other out is now a commit. It used to say that nothing was left to revert, and recorded nothing.

| option | why not |
|---|---|
| Always read the log | It is the least code. But the commonest undo would take as long as the log behind it, 0.9 s for 180,000 commits. And it is not enough: a revert that commits after that read writes nothing that the undo has read, so both would commit |
| Look for an earlier version with the same value | That walks the object's whole history, and proves nothing once some of it is dropped |
| A reserved root that each revert writes | A group cannot write roots |

These were judged by reasoning.

**A wrong guess.** The first version also read the log for every commit that 0.7.0 had made, since its reverts were thought to leave no trace. A test with the real release showed that they do: it takes the commits back one by one, and so writes every object that they changed. That code was deleted.

**Cost.** At most one more write for each reverted commit. A lock or a claim on that object stops the revert, and a later change of it stops the revert's undo, as for any other object of the script.
A follower sees an object written with the same bytes, or deleted twice. `History.changes` lists the first and not the second.

**What it missed.** Roots, entries and all but one object get no trace. That was judged harmless, [and was not](cancelled-changes-returned-on-another-value.md).

**Tests.** `RevertTest.aRevertedCommitWhoseValueStayedCannotBeUndone`, `norCanARevertedDeletionOfWhatTheAuthorHadCreated` and `theTraceOfARevertIsNoConflictForAnother`, and `PreviousReleaseUndoTest`. `RevertModelTest` now has work without a sum, which it lacked, and so missed this.
