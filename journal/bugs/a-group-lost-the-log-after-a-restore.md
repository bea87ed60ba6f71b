# A group could not read the log after a restore

**Fixed. Found by** an independent model tester, whose load had a group undo its own commits through three take-overs.

**How it showed.** After the second take-over, or any restore, a group's `log`, `undo` and `revert` failed for good with "The group yard may not see that".

**Cause.** A commit's record has the id of the log's first shard plus its number. From commit 2^40 on, that id is in a later shard. `RestrictedLink` knew only the first, took the record for an object outside the group's areas, and denied it. Restores of 0.7.0 stayed below that number, and those of 0.8.0 begin far above it.

**Fix.** It asks `CommitLog.shardOf`, as the history does. No other code takes the shard of a record's id.

**Cost.** None.

**Test.** `GroupAfterARestoreTest`, which also checks that the records are still cut down to the group's areas.
