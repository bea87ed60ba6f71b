# Revoked node numbers stood in the operator's way

**Found by** an independent model tester, as leads from reading the code. Tests with real nodes then showed them.

| what | cause | fix |
|---|---|---|
| A standby refused every backup once the original had added a node and drained it | Any revoked number from the standby's first one upwards counted as a clash | Only a number that the standby has is one. A backup that names no members is judged as before |
| `add-node` chose a number that the cluster had revoked, and was refused. The local cluster chose it again at every run | Only the folder's list of revoked names was looked at, and an unfinished change kept its number | The cluster's list counts too, and a revoked node ends an unfinished change |

**Not closed.** A node that was added after both the last copy of the folder and the backup is known to neither, so a restored cluster can get its number.
If that node was revoked, the clients that heard so refuse the new one, and must: the two certificates have the same name. `replace-node` gives it another.

**Tests.** `RestoreTest.aStandbyTakesTheBackupOfAClusterThatHasRevokedALaterNumber` and `aNewNodeGetsNoNumberThatOnlyTheClusterKnowsToBeRevoked`, and `MembershipTest.theLocalClusterDoesNotInsistOnARevokedNumber`.
`aTargetThatCouldRepeatARevokedNodesNumberIsRefused` had demanded the needless refusal. Its backup now revokes the target's own number too, and `aBackupThatNamesNoNodesRulesOutEveryNumberUpToARevokedOne` keeps its old case for older backups.

**Cost.** None.
