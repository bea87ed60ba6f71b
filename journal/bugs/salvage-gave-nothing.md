# Salvage gave nothing from disks that held the database (K84)

**Found by** an independent model tester.

**How it showed.** Two survivors that had stopped 40 s apart had "no commit at which these folders hold every shard". Two that had one flipped byte each, in different objects, ended in an
error that advised wiping the folder. A log that ended before its mark stopped salvage as it stops a node. From the code: a half-restored database was salvaged as if it were whole.

**Cause.** Salvage knew only each disk's last checkpoint, read each shard from the first disk that had it, and opened folders as a node does.

**Fix.** A shard's copies now come from the store, from every span, patch and pinned copy of the history, and reach back to the shard's last write (`StoppedShards`). A range that one copy cannot read is taken
from the next, and is halved until only the damage that all share is left (`ShardRebuild`). That is named and left out. `StoppedDisk` opens a folder without changing it, reads the log up to any damage, and
finds damaged indexes and missing files only as it reads. An unfinished restore is refused, and so is a backup that an earlier release salvaged from one. A node's message about damage no longer says "wipe".

**Not closed.** Sound batches after a log's damage are not used.

**Tests.** `SalvageTest` in the server and in the simulation, `RecoveryTest.aDamagedLastCopyGivesAllThatIsSoundAndStaysAsItIs` and `anUnfinishedRestoreIsNotSalvaged`.
