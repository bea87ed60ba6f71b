# A later folder missed the restores made before it

**Found by** an independent model tester, who read the fix that makes `promote` look for a restore's whole line. A test then showed it.

**How it showed.** Two clusters are made from the original's folder, and the first is promoted. A third is made from the second's folder. `promote --folder`, given the second's,
promoted the third beside the first, so two databases took commits.

**Cause.** `init --authority-from` noted the new cluster's addresses in the earlier folder, but did not hand on those that were noted there already.

**Fix.** It copies them, as it does the revoked names. The first try also copied the addresses in the earlier nodes' settings. That adds little, since the backup names those, and a damaged
settings file would then have stopped a recovery.

A cluster that is made from the original's folder afterwards is noted only there, so the manual asks for that folder.

**Test.** `RestoreTest.aLaterFolderLeadsToTheRestoresThatWereMadeBeforeIt`.

**Cost.** `promote` asks a few more addresses.
