# A promoted cluster gave out a node's number again

**Found by** an independent model tester, who read the fix for repeated node numbers.

**How it showed.** The original added node 3 after its last backup. The standby was restored and promoted with the original's folder at hand, and its `add-node` certified a second node 3.

**Cause.** `restore` and `promote` took the revoked names from that folder, but the highest number only from the backup.

**Fix.** They take the higher of the two.

**Test.** `RestoreTest.aRestoredClusterGrowsPastANumberThatTheOriginalGaveOutAfterItsBackup`.

**Cost.** None.
