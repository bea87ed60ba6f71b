# An upgraded node did not start on a disk that another program had filled

**Found by** an independent model tester. Raising the folder's format in 0.4.0 caused it, and no release had it.

**How it showed.** The node ended with "No space left on device", though its `reserve` file held 36 MB. After an upgrade every voter is needed, so the whole cluster waited.

**Cause.** The first start writes a new marker and the log's mark, before the thread that gives up the reserve exists.

**Fix.** A start that fails for lack of room takes 64 KiB from the reserve and tries again, up to 2 MiB (`Ballast.lendTo`).

**Test.** `BallastTest.aStartOnACrammedDiskGetsTheLittleThatItNeeds`. The suite cannot fill a file system, so only the tester's program, on a tmpfs, has shown the whole start failing before and passing now. **Cost.** None.
