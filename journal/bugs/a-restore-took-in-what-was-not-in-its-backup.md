# A restore took in what was not in its backup

**Fixed.** Found twice by independent model testers, on real processes.

**How it showed.**

- `import --rehearsal` committed to an unfinished restore. The restore ended, and was promoted with those objects and without `--keep-changes`.
- A cluster with an area passed for empty. The backup's objects on that area's shard were then a group's to read and write. A baseline of that cluster stood in for the backup's of that name.

**Cause.** All that a database holds at its restore's last commit counts as the backup. Every admin's command could commit before that, and areas and baselines need no commit.

**The fix.** The leader begins no restore where there are areas or baselines. While it lasts, a gateway refuses commits, grants and the dropping of baselines to all sessions but the restore's, which are those that take a database of either kind.

**What it costs.** The loading connections of 0.7.0's `restore` ask for a rehearsal, like its `import`, so they are refused too. The message says to use the nodes' release.

**Rejected.** A check in `import` alone would leave the other commands, and `Admin`'s users.

**Tests.** `RestoreResumingTest.nobodyElseChangesAnUnfinishedRestore` and `aClusterWithABaselineOrAnAreaIsNotEmpty`.
