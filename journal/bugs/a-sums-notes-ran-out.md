# A sum's 1,000 notes lost an addition twice, and refused good undos

**Found by** two independent model testers.

**How it showed.** After an undone revert, a second undo took a sum from 300 to -999,700. A revert of 1,000 additions could not be undone, and made other people's commits "undone already". A longer one lost to any colleague who used the sum. After an import, commits were "undone already" too.

**Cause.** A short list was taken to be complete, though an undo could shorten it. Past a full list, each commit searched the messages by itself inside the transaction, and a revert's message counted for its whole span. Imported notes named another database's commits.

**Fix.** [What a commit undoes is recorded](../decisions/what-a-commit-undoes.md). The log is read once, before the transaction, which reads only what is new.

**Cost.** An undo of an old addition to a sum that is not spread reads the log since then.

**Test.** `RevertModelTest.soDoesASumWithThousandsOfAdditions`, `SumUndoTest` and `AdditionsTest.notesThatAnImportBroughtDecideNothing`. The latter two replace tests that expected the refusal.
