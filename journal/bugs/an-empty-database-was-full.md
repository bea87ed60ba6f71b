# An empty database was out of disk space (K87)

**Found by** an independent model tester, in two ways.

**How it showed.** Sixty saves of 4 MB that were refused for a lock filled a limit of 200 MB for five minutes. A `reserve` file of 228 MB kept an emptied database full for good under a limit of 150 MB.

**Cause.** Only applied writes made a checkpoint due or delayed writers, but refused ones are in the log too. The `reserve` file never shrank, and came on top of the reserve that it was meant to hold.

**Fix.** What the log has gained since the last checkpoint counts as on its way to the store, whatever became of it. A node that starts on a short disk checkpoints once. A spare log file is cut back to its size.
The `reserve` file counts as half of the room for a rewrite, shrinks with the store's files, and yields to data down to a fortieth of the limit.

At first all of the file counted as free. Eight writers then took a 200 MB tmpfs to its last byte, where 21 MiB had been left before. Counting it as all of a rewrite's room still left only 0 to 8 MiB. A merge now also leaves the log some, and filling leaves 10 to 19 MiB.

**Test.** `FullDiskGuardsTest.aShortDiskGetsBackTheLogThatRefusedCommitsTook` and `BallastTest`.

**Cost.** More checkpoints on a nearly full disk while commits are refused.
