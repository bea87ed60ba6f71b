# A name that was revoked before a promotion got in

**Found by** an independent model tester.

**How it showed.** A standby's folder was made, ann was then revoked in the live cluster, and an earlier backup was restored and promoted beside the live folder. Ann committed to the promoted database.

**Cause.** Only `init` read the earlier folder's revocations, and `restore` only the backup's.

**Fix.** `restore` and `promote` revoke whatever their `--folder` has revoked, if it has the same authority (`RestoredNames`). The new cluster's own folder then notes those names.

**Not closed.** A revocation after both the backup and the standby's folder is known only to the original's folder. If the operator gives neither command that folder, nothing can tell them.

**Test.** `RestoreTest.whatTheOriginalsFolderHasRevokedSinceTheTargetWasMadeStaysOut`. **Cost.** A promotion is refused if that folder has revoked the admin who asks for it.
