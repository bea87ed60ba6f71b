# An import that was run again after its last commit stored everything twice

**Found by** an independent model tester, by reading.

**How it showed.** With `--replace-roots`, the second run stored a second graph and moved the roots to it. Without, it advised that option. A run that another had taken over and finished said "Nothing was imported".

**Cause.** Only a journal that was still loading counted as the same import, and a missing journal counted as discarded.

**Fix.** A complete journal of the same text, whose roots exist, is only cleaned up. A run that finds no journal looks at the roots and its first object. Looking at the first object alone failed the test, in which the new owner deletes objects.

**Cost.** None. A run that is killed after it has removed its journal, just before it prints, leaves no trace, so the next one counts as a new import.

**Test.** `TransferTest.anImportThatWasKilledAfterItsLastCommitIsNotRepeated`, `TableTransferTest.aRunThatWasOvertakenAddsNoEntries`.
