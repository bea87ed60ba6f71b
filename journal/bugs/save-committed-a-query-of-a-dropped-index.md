# A save committed on a query of a dropped index

Found by an independent model tester. While a save was on its way, `dropIndex` began and a colleague added a member that the edit's query would have found. The save committed a count of 100 for 101 pipes.

**Cause.** A save knows that an index stands only by its roots, which the first commit of a drop deletes. A root that is a branch was then taken out of the read set, like any other branch.

**Fix.** A save keeps the roots that it checked, and any node that an edit read as an object (`Tx.keepRead`).
By reading, nothing else goes away unnoticed: updates and the upkeep read the definition, deleting a table or a plain index deletes its leaves in one commit, and sums have no branches.

**Cost.** A save runs again if a leaf just beneath such a root splits meanwhile. That is no clash.

**Test.** `SessionQueryTest.aSaveConflictsIfTheDropOfItsQuerysIndexBeginsAfterItsCheck`.
