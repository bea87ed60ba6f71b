# An import went on in a restored database

**Found by** an independent model tester.

**How it showed.** A backup was taken during an import, which then stored some more batches. The database was restored from that backup at the same address. The import
went on, reported 400,001 objects and set its root, but 81,920 of the references led nowhere.

**Cause.** `update` runs its body again in a restored database. Each batch checked only that the import's journal was there, and the backup had it.

**Fix.** Every transaction of an import writes the journal's head, and requires its version to be the import's last commit. A restored head has another version, and so has
one from a history that went back. The import then deletes what the restored database has of it.

**Siblings.** `backup`, `restore`, `promote` and `Admin.restore` also took several steps on connections that follow a restore. Theirs now stay with one database, and fail once
it is replaced. No wrong result of those was seen. `export` reads one snapshot, which already failed, and each step of `discard-import` stands alone.

**Tests.** `RestoreTest.anImportDoesNotGoOnInARestoreThatLacksSomeOfIt` and `aToolsConnectionDoesNotFollowARestore`.

**Cost.** One small write in each batch of an import's second pass.
