# Credentials from a rehearsal's folder refused the live nodes

**Found by** an independent model tester.

**How it showed.** `promote` was killed between revoking the original's nodes and retiring them. Credentials that were later issued from the rehearsal's folder refused the original, which still served.

**Cause.** `restore`, `promote` and `credentials revoke` each copied all of the rehearsal's revoked names into its folder.

**Fix.** A folder takes a node's name from a rehearsal only if the backup, another folder or the operator names it too (`NameClashes.toNoteOf`). The rest follow once it is promoted. It costs nothing.

**Test.** `PromotionGapsTest.credentialsFromARehearsalsFolder...`.
