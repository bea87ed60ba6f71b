# An undone merge lost the alternative

**Found by** a model review of the code, and shown on the real programs. An alternative was merged or dropped, somebody began another, and the merge was undone. The edits left the database, and the alternative did not return.

**Cause.** A merge deletes the head, and leaves its entry in the directory. The next new alternative prunes that entry, in a commit of which the undo knew nothing.

**Fix.** `UndoPlan` finds the head's name in the directory as of the commit, and lists it again in the same transaction. It refuses if another alternative has the name by then.
The head returns without a writer, since its claim is gone. Removing the entry in the merge itself was turned down: it would not help merges by 0.5.0, and each new alternative would prevent the undo of all earlier merges.

The alternative then still clashed with its own merge, whose objects had their old values under new versions. So its steps return marked as of no database, and their reads are compared by value, as after a restore.

**Cost.** The undo writes the steps anew. No format changed.

**Test.** `BookkeepingTest`.
