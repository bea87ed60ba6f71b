# A revocation missed the restored cluster's folder

**Found by** an independent model tester, by reading. It was then shown on the real programs.

**How it showed.** After a promotion, `credentials revoke ann --credentials restored/admin` noted the name only in `./keelson-cluster`. A cluster made from `restored` and an earlier backup would let ann in.

**Cause.** Only `--folder` took the note, and its default is the original's.

**Fix.** The folder that the admin's credentials lie in takes it too, if it is that database's.

**Test.** `RestoreTest.aRevocationIsNotedInTheFolderThatTheAdminsCredentialsLieIn`.

**Cost.** None.
