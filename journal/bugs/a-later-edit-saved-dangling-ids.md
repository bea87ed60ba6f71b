# A later edit saved dangling ids in plain bytes

**Found by** an independent model tester, as a regression from [letting plain bytes be kept](plain-bytes-barred-a-whole-file.md). One edit created objects, and another stored their ids in plain bytes.
A restore gave 86 of 100 other ids. Only the first edit clashed, and once it was kept, the second saved the old ids.

**Cause.** Only an edit that created or read a moved object was taken to know its id. A program can store an id that it holds without reading anything.

**Fix.** Every edit with plain bytes, from the first such creation on, clashes as `Unverified` (`Renumbering.mayHideIds`). That holds for files, sessions in memory and taken ids.

**Cost.** The user is also asked about later plain bytes that hold no id.

**Test.** `SessionFileRestoreTest.aLaterEditWithPlainBytesClashesThoughItNeverReadTheMovedObject`.
