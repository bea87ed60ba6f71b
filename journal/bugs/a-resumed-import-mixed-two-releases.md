# A resumed import mixed two releases

**Found by** an independent model tester, before the release.

**How it showed.** An import by 0.5.0 was killed, and 0.6.0 resumed it and reported success. The table had 141,809 of 150,000 members.

**Cause.** A run was known by its text and its layout. But 0.6.0 [makes other bytes](an-imported-table-had-no-members.md) of a member's line, and skipped the batches that 0.5.0 had stored.
Where the layout differed too, as an earlier tester had seen, it started afresh and left the first run's objects behind.

**Fix.** The release is part of what names a run. An unfinished import of the same text by another release is deleted, and the import starts again. Storing all batches again on the same pages was not built: it would overwrite the definitions of tables whose indexes were half built.

**Cost.** The first run's time. No upgrade ever promised to resume an import.

**Test.** `TransferTest.anImportThatAnotherReleaseBeganIsDeletedAndStartedAgain`.
