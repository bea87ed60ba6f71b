# A resumed backup could fail in two ways

**Found by** an independent model tester, as leads from reading the code. Neither was seen on a running cluster.

**A closed file.** If the history lost its commit while a backup was being resumed, the first failure interrupted the other workers. An interrupt during a write closes
the file's channel, so "Starting again" failed. The workers are now stopped by closing their connections. Test: `WorkersTest`.

**A file without its first sector.** Nothing of `FILE.partial` was synced, so a power cut could leave it beginning with zeros. Every later backup then refused it as a stranger's file.
The first 15 bytes are now synced before any more is written, and a file of at most that many zeros is taken over. Test: `BackupFileTest.takesOverAPartialFileWhoseFirstWriteAPowerCutLost`.

**Cost.** One fsync for each backup.
