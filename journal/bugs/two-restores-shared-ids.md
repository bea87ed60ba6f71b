# Two restores of one backup could share ids

**Found** in the chances that [ids-after-a-rollback.md](ids-after-a-rollback.md) discusses. An independent model tester refuted our argument that two restores share no folder.

**How it showed.** Each restore leapt at random from the backup's pages, so one could land among the other's. No shared id was seen.

**Fix.** A promotion moves each shard's pages 2²⁶ or more past those of the [siblings that it knows of](second-restore-left-a-revoked-cache.md).

**Cost and limits.** Each promoted sibling uses up page numbers as a further generation of restores does. Chance still decides for unknown siblings, for ids made in a rehearsal, for shards opened later, and for commit numbers.

**Test.** `PromotionGapsTest.eachPromotedRestoreOfABackupTakesItsIdsPastTheEarlierOnes`.
