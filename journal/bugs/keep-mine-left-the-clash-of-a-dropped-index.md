# `keepMine` left the clash of a dropped index

Found by an independent model tester. It returned and added an edit, but the clash stayed, so a loop until none was left never ended.

**Cause.** The check that a structure still exists did not ask whether a later edit had resolved that.

**Fix.** It asks.

**Cost.** None.

**Test.** `SessionQueryTest.keepMineEndsTheClashOfADroppedIndex`.
