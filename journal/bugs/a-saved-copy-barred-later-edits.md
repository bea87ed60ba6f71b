# A saved copy barred the later edits of its run

**Found by** a model review, and listed as a known issue of 0.5.0. A session's file was copied while the program ran, and the copy was saved. The original's later edits of that run could then only be discarded.

**Cause.** All edits of a run shared one seal, the unused id that a save uses up.

**Fix.** Each edit has a seal of its own, up to 4,096 in a file. Without a bound, seals alone could take a long session past the 100,000 writes of a transaction, and use up its spare ids offline.

**Cost.** A save has one more write for each such edit, and a display one more read. The format is unchanged.

**Left.** Past the bound, the later edits of a run share a seal. An edit that read the work of a saved one is still discarded with it, which needs a way to rest it on the committed version instead.
Two copies that gave out the same ids offline still cannot both be saved.

**Test.** `SessionFileTest.editsAfterACopyWasTakenCanBeSavedOnceTheCopyHasBeen`.

[One seal for a save](seals-are-objects.md) has since replaced this.
