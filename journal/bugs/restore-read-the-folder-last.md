# `restore` read the folder's revoked names last

**Found by** an independent model tester, by reading. It was then shown on the real programs.

**How it showed.** With an admin whom the original's folder had revoked, `restore` loaded everything and then refused. That left a rehearsal which had shut out none of the folder's names.

**Cause.** The folder was read only once the restore had ended.

**Fix.** Its names are checked and revoked with the backup's, before the loading, and read again afterwards.

**Test.** `RestoreTest.aRestoreThatTheFolderRulesOutLoadsNothing`.

**Cost.** None.
