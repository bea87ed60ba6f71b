# The cluster's folder forgot a revocation, or noted the wrong cluster's

**Found by** an independent model tester, who took back what `credentials revoke` had not synced. A restore from the last backup then let the name in.
The other rows were leads from reading the code.

| what | cause | fix |
|---|---|---|
| A power cut undid the note | Appends were not synced, nor was the name of any new file or folder | `PrivateFiles` syncs all that it writes, and ends a torn line before it appends |
| A revocation in a rehearsal kept the name from the live folder's credentials and restores | Any folder with the same authority took the note | A rehearsal's notes go only to its own folder, and `add-node` takes no other |
| A restore revoked its own admin | `admin-N` was assumed to be new | `init` picks a name that its folder has neither issued nor revoked. If only the backup has revoked it, `restore` refuses before it begins |
| The new folder issued names that the backup had revoked | Nothing told it | `restore` and `revoke` copy the cluster's list to the folder |

**Tests.** In `SetupTest`: `theNameOfEveryNewFileIsSynced`, `aTornLineDoesNotSwallowTheNextRevocation` and `aSuccessorsAdminHasANameThatWasNeverUsed`. In `RestoreTest`:
`aRehearsalLeavesTheLiveClustersFolderAlone` and `noNameThatOnlyTheBackupHasRevokedIsIssuedOrUsedForItsRestore`. **Cost.** One more fsync for each file that `init` makes.
