# One deck's export or copy took the whole ship

**Found by** an independent model tester.

**How it showed.** `ExportOfADeckListsTheWholeShip`: a deck with 2 pipes of a table of 100 gave a parts list of 100, and so did its copy.

**Cause.** `Reachable` and `Originals` followed the mark as a reference, and a table leads to all its members.

**Fix.** A mark brings only the definition along. The members that are taken form a new table with the same indexes, so their declared references still hold. A member of such a table may now stay shared.

**Considered.** Adding the copies to the same table would break every unique key, and show an unfinished copy to its readers.

**Cost.** A copy or export of a ship takes only the articles that it uses, unless a field refers to the catalogue.

**Test.** `TableTransferTest.otherMembersAreExportedAndCopiedOnlyIfAFieldLeadsToTheirTable` and `aCopyMayShareAMemberOfATableThatNoFieldLeadsTo`.
