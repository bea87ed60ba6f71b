# An undo changed an alternative's format

**Found by** an independent model tester, before release. A new client undid the merge of an alternative that only 0.5.0 had edited. Its owner, still on 0.5.0, could not open it again.

**Cause.** The undo [writes the steps anew](an-undone-merge-lost-the-alternative.md), and wrote them all in format 2.

**Fix.** Each step keeps its format (`StepCodec.replaceAll`). That costs nothing.

**Left.** A client of 0.5.0 that opens an alternative which 0.6.0 has edited takes its claim, fails to read it, and keeps the claim until somebody releases or breaks it.
A new format for the directory would refuse it in time, but would also shut it out of its own alternatives.

**Test.** `BookkeepingTest.anUndoneMergeLeavesAnEarlierReleasesStepsInItsFormat`.
