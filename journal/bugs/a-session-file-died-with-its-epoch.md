# A session's file died with its epoch

**Found by** an independent model tester, who stepped a node's clock 10,200 times. A closed session's file could then not be saved, and an open snapshot ended at its next reconnection. Both said that the database had been replaced.

**Cause.** Each election and each step of the clocks begins an epoch. The ledger remembered 10,000, and a client from an earlier one counted as from another history.

**Fix.** The epochs of one term now count up from a random first one, so they share their high bits. Of an epoch that leaves the list, `OldTerms` keeps those bits and the term's last commit number.
Clock steps then take almost no room, and 100,000 more terms are remembered.

| option | why not |
|---|---|
| Trust whatever is older than the list, as [nodes do](away-for-many-terms.md) | After a rollback of all disks, a cache or a file would pass off other values under equal version numbers |
| Compare a file's reads by value | It does nothing for snapshots, or for files of 0.5.0, which have no digests |

**Cost.** The ledger gains a field in the format of 0.6.0, of up to about 2 MB, and fills it only after `upgrade finish`. An old term is told from a foreign one by 16 bits fewer.

**Left.** A client that is away for over 110,000 elections is still refused, and so is one whose epoch was forgotten before the upgrade.

**Test.** `LedgerTest.aNumberIsStillTrustedAfterManyClockStepsOrElections`.
