# Salvage could take an outdated value from a newer copy

**Found by** an independent model tester, as a lead from reading the code. Disks written by hand then showed it. [Letting copies of other ages stand in](salvage-ignored-copies-of-other-ages.md) caused it, and no release had it.

**How it showed.** An object was damaged in the copy that salvage read, and the backup silently had an earlier value of it.

**Cause.** A newer copy stands in for objects that it has not changed since the backup's commit. But a replica that catches up skips versions that its peers have replaced and forgotten. If it was checkpointed before it reached the replacement, such an object looked unchanged.

**Fix.** A newer copy stands in only if it is whole at the number at which it was stored.

**Test.** `SalvageTest.aNewerCopyThatHasSkippedAVersionDoesNotStandIn`. **Cost.** Such objects are now named as lost.
