# A sum refused to undo an old addition

**Found by** [a model review of the code](../decisions/what-an-undo-and-a-session-file-still-refuse.md). After 1,000 undos of later additions, an addition could not be undone.

**Cause.** A sum keeps 1,000 notes of undos, and could not tell whether an older commit had had one.

**Fix.** Where the notes cannot tell, the undo searches the history for an earlier undo's message. The history has every commit after one that can be undone. The same serves a note that an import brought from another database.
Such an undo leaves no note, so it reads the total and then searches on from where it was. Of two that race, one therefore conflicts, and finds the other.

**Cost.** That undo reads the log from its commit on, and conflicts with additions.

**Left.** An undo that has itself dropped out of the notes cannot be undone. Nor can an old addition be undone a second time after its undo was undone. Both would need the chain of undos to be rebuilt from messages, which any commit may imitate.

**Test.** `SumUndoTest`. The imported note has none.

What is left has since become a stated limit. The refusal names it and the remedy, which is an addition, and `SumUndoTest` checks that it changes nothing.
