# A load's notice stayed for ever

**Found by** an independent model tester.

**How it showed.** 0.8.0's `import --area ferry` was killed, and 0.7.0's command imported the file again. The root `keelson.loading/N` and its object stayed. `discard-import` refused that root, and programs may not remove a reserved one. Exports were right.

**Cause.** [The notice](a-groups-export-had-half-an-import.md) was removed only together with its journal. 0.7.0 deletes the journal, and knows no notice.

**Fix.** `discard-import` takes a notice's root, and removes it if the journal that it names is gone. One transaction checks and removes, so a load that is unfinished keeps its notice. The pages that the notice lists are not touched.

**Cost.** The operator has to run that command: nothing removes such a root by itself.

**Test.** `AreaPlacementTest.noticeOfALoadIsDiscardedOnlyOnceItsJournalIsGone`, which deletes the journal as 0.7.0 does.
