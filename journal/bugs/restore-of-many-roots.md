# A backup with many roots could not be restored (K85)

**Found by** an independent model tester.

**How it showed.** A backup with 270,000 long root names verified, and its restore ended with "A transaction writes at most 67108864 bytes".

**Cause.** The restore set all roots in its last transaction. They lie in 64 buckets of up to 16 MiB each. Past 96 MiB the file was also unreadable, since its last section, which holds the roots, had a message's limit.

**Fix.** The restore sets them by whole buckets, in several transactions, and removes its mark in the last. The last section may be as long as all buckets together, so such files of earlier releases can be read too.

**Tests.** `RestoreResumingTest.moreRootsThanOneTransactionHoldsAreRestored` and `BackupFileTest.holdsMoreRootsThanAMessageCould`.

**Not closed.** Backup, salvage and restore hold all roots in memory.
