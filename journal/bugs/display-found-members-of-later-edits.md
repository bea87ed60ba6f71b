# A display found members of later edits

Found by an independent model tester. Beside an editing thread, a sixth of redraws showed members that did not fit the query, or did not exist in that view.

**Cause.** A view has a prefix of the edits, but its queries took candidates from all of them, and checked only those whose member the prefix had written.

**Fix.** A candidate counts only if the view has written its member.

**Cost.** None.

**Test.** `SessionQueryTest.aViewFindsNoMembersOfLaterEdits`, and `SessionModelTest` with threads.
