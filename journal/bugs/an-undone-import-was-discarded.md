# An undone import was discarded under its users

**Found by** a model review of the code, and shown on the real programs. Colleagues used an imported table, and an operator undid the import's last commits. It then counted as unfinished.
An export called its objects deleted, and `discard-import` deleted them in spite of `restrict()`. Copies did the same.

**Cause.** `Undo` put back a journal like any object, and its readers trust that nobody has reached the objects of an unfinished load. Five places each had their own list of the library's roots.

**Fix.** `ReservedRoots` names the library's roots, and `Bookkeeping` finds the objects that they lead to. `Tx` refuses an application's writes to either. `UndoPlan` refuses a commit that changed a journal,
or wrote a page that a load was filling then: a killed import would otherwise resume without an undone batch. Of the commit that sets a load's roots, only those roots go back, so a mistaken `--replace-roots` can still be mended.

| option | why not |
|---|---|
| Reserve all of `keelson.` | A keelson is part of a ship, so a program may well have such a root |
| Give the objects a reserved type | What 0.5.0 stored has none |
| Go by their first bytes alone | An application may store a session's file as a value, or have a class `UnfinishedImport`. The bytes only decide whether a write looks at the roots |

A journal that 0.5.0 has already put back counts as complete, so its objects are exported and never discarded. That goes by the message of the commit that last wrote it, and so holds only while the history has that commit.

**Cost.** An undo reads the roots as of its commit, and each journal that was there. Every write compares a few first bytes.

**Left.** A write is checked only if its client has the value that it replaces. Deleting a large piece of an alternative by its id, unread, still succeeds, and opening the alternative then fails with a message that says so.
Fetching every replaced value would turn blind writes into reads. Clients of 0.5.0 check nothing.

**Tests.** `BookkeepingTest`, `UndoneLoadsTest`, `CopyTest.ofACopysCommitsOnlyTheNamingIsUndoneAndItsObjectsStay`, and `TransferTest.noCommitOfAKilledImportCanBeUndoneSoItResumesWhole`.
