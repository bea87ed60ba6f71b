# A half-restored database was exported as if whole

**Found by** an independent model tester.

**How it showed.** `ExportOfAnUnfinishedRestore`: `export --rehearsal` listed 4 objects of 8, and exited with 0.

**Cause.** An admin is served during a restore on purpose, and only `backup` checked for it.

**Fix.** `export`, `check`, `diff` and `get` refuse (`UnfinishedRestore`). `get` still shows the restore's own mark, and `roots` lists it.

**Cost.** These commands read the roots once more.

**Test.** `RecoveryTest.anInterruptedRestoreShowsNothingAndIsFinishedByTheNext`.
