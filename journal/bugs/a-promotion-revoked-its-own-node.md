# A promotion revoked its own node

**Found by** an independent model tester. [An earlier fix](revoked-before-a-promotion.md) had caused it, and no release has it.

**How it showed.** A standby with nodes 2 to 4 was made from a copy of the cluster's folder. After the backup, the original added a node 2 and drained it.
`promote` beside the original's folder then revoked the standby's node 2 and exited with 0. The database stopped with the next lost node.

**Cause.** `RestoredNames` checked the folder's revocations against the admin's name, but not against the target's nodes, as `Restore` did with the backup's.

**Fix.** Both use `NameClashes`, which refuses before anything is revoked and names the `--first-node` to give.

**Test.** `RestoreTest.aTargetWhoseNodeTheOriginalsFolderHasSinceRevokedIsRefused`.

**Cost.** Such a standby must be made again. `restore` says so only after it has loaded the backup.
