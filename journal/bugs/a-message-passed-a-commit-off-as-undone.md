# Any message could pass a commit off as undone

**Found by** an independent model tester. The case of the parts was known.

**How it showed.** A group's commit with the message "Undo commit N" made the firm's revert skip N and succeed, even outside the group's areas. One with a part's message made a large undo skip its objects.

**Cause.** The tools believed messages.

**Fix.** [What a commit undoes is recorded](../decisions/what-a-commit-undoes.md), and counts only if the values bear it out. A field alone would have been as easy to forge as a message.

**Cost.** The values of an undo and of its commits are read when it matters.

**Test.** `RevertTest.noWriterCanPassOffACommitAsUndone` and `damageThatCallsItselfARevertIsReverted`, and `LargeUndoTest.laterWorkIsFoundBeforeAnythingChanges`. `aCommitWhoseUndoIsUnfinishedIsRefused` used to fake its part by a message, and makes a true one.
