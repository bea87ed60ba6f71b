# A node miscounted its own files

**Found by** model reviews of the store. Neither case was staged on a real disk.

**How it showed.** A large file that was being written counted as another program's, so a node that its own data had filled could count as failed. The manifest and the checkpoint's image did not count towards `disk_limit_bytes`.

**Cause.** The store and the history give their size from their lists of finished tables and files.

**Fix.** Files that are being written count as the node's own, and the manifest and the image count as used. A shared table still counts twice, and a full folder may still pass its limit by its margins. [Both are meant](../measurements/a-node-passed-its-limit.md).

**Cost.** A look at the size of each unfinished file, for each measurement.

**Tests.** `LostCapacityTest.filesThatAreBeingWrittenAreTheNodesOwn` and `aCheckpointsImageCountsTowardsTheLimit`.
