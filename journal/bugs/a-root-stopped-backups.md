# A root's name stopped every backup

**Found by** an independent model tester, who read what `backup` and `salvage` take as proof of an unfinished restore.

**How it showed.** A writer set the root `keelson.unfinished-restore` in a live database, or imported an export of a half-restored one. Both tools then refused the whole database.

**Cause.** The restore's mark is an ordinary root, and nothing reserved its name.

**Fix.** `setRoot` and `import` refuse that name. The first idea was to trust the ledger alone. But a restore that 0.2.0 left unfinished has only the root, and a backup with such a root
could not have been restored, since the mark would take its place.

**Test.** `TransferTest.theRootOfAnUnfinishedRestoreCanBeNeitherImportedNorSet`.

**Cost.** One name is reserved. A database in which an earlier release set it must remove that root before its next backup.
