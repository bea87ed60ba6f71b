# A revoked node took a moving shard's history with it

**Found by** reading the code, and shown in the simulation.

**How it showed.** A cluster that keeps one copy drained a node. Its certificate was revoked after the shard had moved, and before the new replica had fetched the history. The history was gone.

**Cause.** A revocation was refused only for a node that some group needed for its majority. A leaving replica is in no group, and a revoked node is not waited for.

**Fix.** It is also refused until the replicas that stay have saved the shard's last writes, and one of them has its history. A node that has been silent for five minutes is not waited for, as in a drain.
A later reading found the same for a replica that stays, while all its peers refill new disks from it. That one is waited for only while it is up, so a node that is switched off is revoked at once.

**Tests.** `HistoryInAMoveTest.theOnlyHolderOfTheHistoryIsNotRevokedWhileItLeaves` and `aReplicaIsNotRevokedWhileAllOthersFetchTheHistoryFromIt`.

**Cost.** Such a revocation must be repeated, or left to the drain. Where a replica that stays has the whole history, as is usual with three copies, it waits only for a checkpoint.
