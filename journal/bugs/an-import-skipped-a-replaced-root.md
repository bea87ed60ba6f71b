# An import reported success, and its root led elsewhere

**Found by** an independent model tester, in the fix for [an import that ran twice](a-finished-import-ran-twice.md).

**How it showed.** An import was killed just after it set its root, and another replaced that root. The first, run again with `--replace-roots`, said "Imported" and changed nothing.

**Cause.** A completed journal stood for the import while roots of those names existed, wherever they led.

**Fix.** It stands for the import only while each root leads to the id that the journal's pages give it.

**Cost.** A run that was killed while it removed its lists of pages is not recognised, and the next counts as a new import.

**Test.** `TransferTest.suchAnImportIsRepeatedOnceItsRootLeadsElsewhere`, which failed before the fix.
