# A large box query in an edit missed a colleague's change

Found by an independent model tester. An edit counted 5,000 fittings in a box, a colleague added one, and the stale count was saved.

**Cause.** A scan was recorded in pieces of 4,096 entries. The searched box stands in the key at which a range starts, so later pieces took an entry's own box for it.

**Fix.** `QueryScan` records every scan of a table in one piece, in nested reads too, and counts its heap as it goes. `Grid.matters` takes only a search key for a box, so in the later pieces that 0.5.0 stored every change clashes.

**Cost.** Such a stored edit may clash with a change just outside its box.

**Test.** `SessionQueryTest.aLargeBoxClashesWithEachChangeInItAndWithNoOther`.
