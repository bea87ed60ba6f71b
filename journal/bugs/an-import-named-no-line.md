# An import's index errors named no line

**Found by** an independent model tester.

**How it showed.** `ImportNamesNoLineForABadMember`: a repeated tag, a bad date or box, and a dangling reference were reported with ids that are not in the file.

**Cause.** Indexes are built from the stored objects, and the message was passed on.

**Fix.** `Loader.withLines` replaces each new id in the message by its line.

**Cost.** One pass over the graph for each id in an error.

**Test.** `TableTransferTest.aBrokenConstraintNamesItsLines`.
